package io.balticrelay.transport.tls;

import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.transport.DeviceKeys;
import io.balticrelay.transport.Security;
import io.balticrelay.transport.packet.ConnectionIds;
import io.balticrelay.transport.packet.HandshakePacket;
import java.io.ByteArrayInputStream;
import java.net.InetSocketAddress;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Provider;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManager;
import org.conscrypt.Conscrypt;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Conscrypt's TLS 1.3 with mutual authentication. One instance serves one thread at a time. */
public final class TlsSecurity implements Security {
  static final Provider PROVIDER = Conscrypt.newProvider();
  private static final String EXPORTER_LABEL = "EXPORTER-baltic-relay packet protection 2";

  private static final String TCP_PROTOCOL = "baltic-relay";

  // The first byte of each kind of message that the deployment's secret authenticates.
  private static final byte FLIGHT_DOMAIN = 1;
  private static final byte TCP_HELLO_DOMAIN = 2;

  /** One key protects 2^23 packets, the limit for AES-GCM in RFC 9001, section 6.6. */
  private static final int KEY_EPOCH_BITS = 23;

  private final SSLContext context;
  private final CredentialTrustManager trustManager;
  private final SecureRandom random;
  private final Hmac cookieMac;
  private final Hmac deploymentMac;
  private final AeadSession.Buffers buffers = new AeadSession.Buffers();

  // Direct, because for heap buffers each engine would allocate a direct one of its own.
  private final ByteBuffer input =
      ByteBuffer.allocateDirect(
          HandshakePacket.MAX_FRAGMENT_COUNT * HandshakePacket.MAX_FRAGMENT_BYTES);
  private final ByteBuffer output =
      ByteBuffer.allocateDirect(2 * Conscrypt.maxEncryptedPacketLength());

  /** Creates a TLS key, and certifies it with the device's key. */
  public TlsSecurity(DeviceKeys keys) {
    trustManager = new CredentialTrustManager(keys.isTrusted(), PROVIDER);
    try {
      // Conscrypt registers BoringSSL's generator under this name.
      random = SecureRandom.getInstance("SHA1PRNG", PROVIDER);
      byte[] cookieKey = new byte[32];
      random.nextBytes(cookieKey);
      cookieMac = new Hmac(cookieKey);
      deploymentMac = new Hmac(keys.deploymentSecret());
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC", PROVIDER);
      generator.initialize(256, random);
      KeyPair pair = generator.generateKeyPair();
      byte[] certificate =
          CredentialCertificate.createCertificate(keys, pair.getPublic().getEncoded(), PROVIDER);
      context = SSLContext.getInstance("TLSv1.3", PROVIDER);
      context.init(
          new KeyManager[] {new DeviceKeyManager(parseCertificate(certificate), pair.getPrivate())},
          new TrustManager[] {trustManager},
          random);
      context.getServerSessionContext().setSessionCacheSize(1);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Conscrypt cannot create a TLS 1.3 context", e);
    }
  }

  /** Loads the native library and the classes of a handshake. For a background thread. */
  public static void preloadClasses() {
    byte[] key = new byte[Credential.PUBLIC_KEY_BYTES];
    Credential credential = new Credential(key, new byte[Credential.SIGNATURE_BYTES]);
    new TlsSecurity(new DeviceKeys(key, credential, key, peer -> false))
        .startKeyExchange(1)
        .close();
  }

  /** Uses the parser of the peers' certificates. Conscrypt's own would load the locale data. */
  private static X509Certificate parseCertificate(byte[] bytes) throws CertificateException {
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(bytes));
  }

  /** Creates the engine of a TCP connection. */
  public SSLEngine createTcpEngine(boolean isClient) {
    SSLEngine engine = createEngine(isClient);
    Conscrypt.setApplicationProtocols(engine, new String[] {TCP_PROTOCOL});
    return engine;
  }

  /** Tells whether the peer of a TCP handshake is of a release that sends and expects no tag. */
  public boolean isLegacyPeer(SSLEngine engine) {
    return !TCP_PROTOCOL.equals(Conscrypt.getApplicationProtocol(engine));
  }

  /** Returns a function of a ClientHello that only the members of the deployment can compute. */
  public byte[] computeTcpHelloTag(ByteBuffer record) {
    deploymentMac.update(TCP_HELLO_DOMAIN);
    deploymentMac.update(record);
    return deploymentMac.doFinal();
  }

  @Override
  public long computeFlightTag(long receiverId, int fragmentIndex, byte[] fragment) {
    deploymentMac.update(
        ByteBuffer.allocate(Long.BYTES + 2)
            .put(FLIGHT_DOMAIN)
            .putLong(receiverId)
            .put((byte) fragmentIndex)
            .array());
    return ByteBuffer.wrap(deploymentMac.doFinal(fragment)).getLong();
  }

  /** Creates an engine that requires a trusted credential of its peer. */
  private SSLEngine createEngine(boolean isClient) {
    SSLEngine engine = context.createSSLEngine();
    engine.setUseClientMode(isClient);
    SSLParameters parameters = new X25519Parameters();
    parameters.setProtocols(new String[] {"TLSv1.3"});
    parameters.setNeedClientAuth(true);
    engine.setSSLParameters(parameters);
    return engine;
  }

  /** Frees an engine's native state, whose two descriptors would otherwise await finalization. */
  public void releaseEngine(SSLEngine engine) {
    try {
      engine.closeOutbound();
      do {
        ((Buffer) output).clear();
      } while (engine.wrap(ByteBuffer.allocate(0), output).bytesProduced() > 0);
      engine.closeInbound();
    } catch (SSLException e) {
      LoggerFactory.getLogger(TlsSecurity.class).debug("Cannot close a TLS engine", e);
    }
  }

  /** Returns the peer of a completed handshake, or null. A resumed session is checked again. */
  public @Nullable MemberId verifyPeer(SSLEngine engine) {
    try {
      return trustManager.verifyChain(engine.getSession().getPeerCertificates());
    } catch (CertificateException | SSLException e) {
      return null;
    }
  }

  @Override
  public KeyExchange startKeyExchange(long localId) {
    return new TlsExchange(localId);
  }

  @Override
  public long generateRandomLong() {
    return random.nextLong();
  }

  @Override
  public long computeCookie(InetSocketAddress address, long value) {
    byte[] host = address.getAddress().getAddress();
    ByteBuffer message =
        ByteBuffer.allocate(Long.BYTES + Integer.BYTES + host.length)
            .putLong(value)
            .putInt(address.getPort())
            .put(host);
    return ByteBuffer.wrap(cookieMac.doFinal(message.array())).getLong();
  }

  /**
   * Selects X25519, with which each flight fits one packet. Conscrypt finds the method, which Java
   * 20 added, by reflection. Without it the first two flights have a hybrid key and two packets.
   */
  public static final class X25519Parameters extends SSLParameters {
    @SuppressWarnings("MissingOverride")
    public String[] getNamedGroups() {
      return new String[] {"X25519"};
    }
  }

  private final class TlsExchange implements KeyExchange {
    private final long localId;
    private final SSLEngine engine;

    TlsExchange(long localId) {
      this.localId = localId;
      engine = createEngine(!ConnectionIds.isAcceptor(localId));
    }

    @Override
    public byte[] processFlight(byte[] flight) throws GeneralSecurityException {
      ((Buffer) input).clear();
      ((Buffer) input.put(flight)).flip();
      ((Buffer) output).clear();
      try {
        while (input.hasRemaining()) {
          SSLEngineResult result = engine.unwrap(input, output);
          if (result.bytesProduced() > 0 || (result.bytesConsumed() == 0 && !writeRecords())) {
            throw new GeneralSecurityException("a flight has bytes that are not of the handshake");
          }
        }
        writeRecords();
      } catch (SSLException e) {
        throw new GeneralSecurityException("the TLS handshake failed: " + e.getMessage(), e);
      }
      ((Buffer) output).flip();
      byte[] reply = new byte[output.remaining()];
      output.get(reply);
      return reply;
    }

    /** Returns false if the engine had nothing to send. */
    private boolean writeRecords() throws SSLException {
      int start = output.position();
      SSLEngineResult result;
      do {
        result = engine.wrap(ByteBuffer.allocate(0), output);
      } while (result.bytesProduced() > 0);
      return output.position() > start;
    }

    @Override
    public Session createSession() throws GeneralSecurityException {
      MemberId peer = verifyPeer(engine);
      if (peer == null
          || engine.getHandshakeStatus() != SSLEngineResult.HandshakeStatus.NOT_HANDSHAKING
          || engine.isInboundDone()
          || engine.isOutboundDone()) {
        throw new GeneralSecurityException("the peer has not completed a full TLS handshake");
      }
      return new AeadSession(
          peer,
          exportKey(ConnectionIds.toPeerId(localId)),
          exportKey(localId),
          KEY_EPOCH_BITS,
          buffers);
    }

    @Override
    public void close() {
      releaseEngine(engine);
    }

    /** The id binds the key to one direction and, for a link, to the ticket's nonce. */
    private PacketKey exportKey(long receiverId) throws GeneralSecurityException {
      try {
        byte[] material =
            Conscrypt.exportKeyingMaterial(
                engine,
                EXPORTER_LABEL,
                ByteBuffer.allocate(Long.BYTES).putLong(receiverId).array(),
                PacketKey.MATERIAL_BYTES);
        if (material == null) {
          throw new GeneralSecurityException("the TLS handshake is incomplete");
        }
        return new PacketKey(material);
      } catch (SSLException e) {
        throw new GeneralSecurityException("TLS cannot export the packet keys", e);
      }
    }
  }
}

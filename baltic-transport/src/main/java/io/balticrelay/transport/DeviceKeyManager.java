package io.balticrelay.transport;

import io.netty.handler.ssl.util.LazyX509Certificate;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.HexFormat;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;

/** Presents the device's credential and key to TLS, as client and as server. */
final class DeviceKeyManager extends X509ExtendedKeyManager {
  private static final String ALIAS = "device";
  private static final byte[] PKCS8_PREFIX =
      HexFormat.of().parseHex("302e020100300506032b657004220420");

  private final X509Certificate certificate;
  private final PrivateKey privateKey;

  DeviceKeyManager(DeviceKeys keys) {
    certificate =
        new LazyX509Certificate(CredentialCertificate.encodeCredential(keys.credential()));
    privateKey = new EncodedKey(keys.privateKey());
  }

  @Override
  public String chooseEngineClientAlias(String[] keyTypes, Principal[] issuers, SSLEngine engine) {
    return ALIAS;
  }

  @Override
  public String chooseEngineServerAlias(String keyType, Principal[] issuers, SSLEngine engine) {
    return ALIAS;
  }

  @Override
  public String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
    return ALIAS;
  }

  @Override
  public String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
    return ALIAS;
  }

  @Override
  public String[] getClientAliases(String keyType, Principal[] issuers) {
    return new String[] {ALIAS};
  }

  @Override
  public String[] getServerAliases(String keyType, Principal[] issuers) {
    return new String[] {ALIAS};
  }

  @Override
  public X509Certificate[] getCertificateChain(String alias) {
    return new X509Certificate[] {certificate};
  }

  @Override
  public PrivateKey getPrivateKey(String alias) {
    return privateKey;
  }

  /** BoringSSL needs only the encoding, so no security provider has to load for the key. */
  private static final class EncodedKey implements PrivateKey {
    private static final long serialVersionUID = 1;

    private final byte[] seed;

    EncodedKey(byte[] seed) {
      this.seed = seed;
    }

    @Override
    public String getAlgorithm() {
      return "Ed25519";
    }

    @Override
    public String getFormat() {
      return "PKCS#8";
    }

    @Override
    public byte[] getEncoded() {
      return ByteBuffer.allocate(PKCS8_PREFIX.length + seed.length)
          .put(PKCS8_PREFIX)
          .put(seed)
          .array();
    }
  }
}

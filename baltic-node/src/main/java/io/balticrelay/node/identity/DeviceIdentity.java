package io.balticrelay.node.identity;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * A device's key and credential, and the authority that it trusts. Thread-safe. Loading an identity
 * does not load the cryptography provider; the first signature or check does.
 */
public final class DeviceIdentity {
  private static final String DIRECTORY_NAME = "identity";
  private static final String KEY_FILE = "device.key";
  private static final String CREDENTIAL_FILE = "credential";
  private static final String AUTHORITY_FILE = "authority.pub";
  private static final String CLASS_FILE = "device-class";
  private static final String NAME_FILE = "name-certificate";
  private static final String TOKEN_FILE = "api-token";
  private static final String ENROLLMENT_ADVICE = "enroll the device with `baltic device enroll`";

  private final byte[] privateKey;
  private final Credential credential;
  private final byte[] authorityPublicKey;
  private final DeviceClass deviceClass;
  private final ByteString nameCertificate;
  private CryptoProvider.@Nullable Signer signer;

  /**
   * A direct-mapped cache, so that a neighbor's statement, or an author's first range in a further
   * channel, costs one verification instead of two.
   */
  private final AtomicReferenceArray<Credential> trustedCredentials =
      new AtomicReferenceArray<>(4096);

  DeviceIdentity(
      byte[] privateKey,
      Credential credential,
      byte[] authorityPublicKey,
      DeviceClass deviceClass,
      ByteString nameCertificate) {
    this.nameCertificate = nameCertificate;
    this.privateKey = privateKey;
    this.credential = credential;
    this.authorityPublicKey = authorityPublicKey;
    this.deviceClass = deviceClass;
  }

  /** Returns the directory that holds the identity files of {@code dataDirectory}. */
  public static Path getDirectory(Path dataDirectory) {
    return dataDirectory.resolve(DIRECTORY_NAME);
  }

  public static DeviceIdentity loadIdentity(Path dataDirectory) throws IOException {
    SecretDirectory files = new SecretDirectory(getDirectory(dataDirectory));
    files.requireFile(KEY_FILE, ENROLLMENT_ADVICE);
    byte[] credentialBytes =
        files.readHex(CREDENTIAL_FILE, Credential.PUBLIC_KEY_BYTES + Credential.SIGNATURE_BYTES);
    DeviceClass deviceClass =
        switch (files.readLine(CLASS_FILE)) {
          case "phone" -> DeviceClass.PHONE;
          case "laptop" -> DeviceClass.LAPTOP;
          default ->
              throw new IOException(
                  getDirectory(dataDirectory).resolve(CLASS_FILE) + " must hold phone or laptop");
        };
    return new DeviceIdentity(
        files.readHex(KEY_FILE, CryptoProvider.KEY_BYTES),
        Credential.readFrom(new WireReader(ByteBuffer.wrap(credentialBytes))),
        files.readHex(AUTHORITY_FILE, CryptoProvider.KEY_BYTES),
        deviceClass,
        Files.exists(getDirectory(dataDirectory).resolve(NAME_FILE))
            ? files.readHex(NAME_FILE)
            : ByteString.EMPTY);
  }

  /** Returns the bearer token of the local HTTP API, which is never empty. */
  public static String readApiToken(Path dataDirectory) throws IOException {
    SecretDirectory files = new SecretDirectory(getDirectory(dataDirectory));
    files.requireFile(TOKEN_FILE, ENROLLMENT_ADVICE);
    String token = files.readLine(TOKEN_FILE);
    if (token.isEmpty()) {
      throw new IOException(getDirectory(dataDirectory).resolve(TOKEN_FILE) + " is empty");
    }
    return token;
  }

  /**
   * Stores this identity and a new random API token under {@code dataDirectory}.
   *
   * @throws IllegalArgumentException if {@code dataDirectory} has an identity already
   */
  public void saveIdentity(Path dataDirectory) throws IOException {
    Map<String, String> linesByFileName =
        new HashMap<>(
            Map.of(
                KEY_FILE, SecretDirectory.formatHex(privateKey),
                CREDENTIAL_FILE,
                    SecretDirectory.formatHex(WireWriter.encodeValue(credential::writeTo)),
                AUTHORITY_FILE, SecretDirectory.formatHex(authorityPublicKey),
                CLASS_FILE, deviceClass.name().toLowerCase(Locale.ROOT),
                TOKEN_FILE, SecretDirectory.formatHex(Authority.generateSecret())));
    if (!nameCertificate.isEmpty()) {
      linesByFileName.put(NAME_FILE, SecretDirectory.formatHex(nameCertificate.toByteArray()));
    }
    new SecretDirectory(getDirectory(dataDirectory)).createFiles(linesByFileName);
  }

  /**
   * Checks that the key, the credential and the authority's key belong together.
   *
   * @throws IOException with the names of the files that do not
   */
  public void checkConsistency() throws IOException {
    byte[] statement = Statements.encodeStatement("self-test 1", new byte[0]);
    boolean hasMatchingKey =
        Crypto.getProvider()
            .verifySignature(
                credential.getPublicKey(), statement, getSigner().signMessage(statement));
    boolean isTrusted = isTrusted(credential);
    if (!hasMatchingKey) {
      throw new IOException(
          isTrusted
              ? KEY_FILE + " is not the key of this device's " + CREDENTIAL_FILE
              : CREDENTIAL_FILE + " matches neither " + KEY_FILE + " nor " + AUTHORITY_FILE);
    }
    if (!isTrusted) {
      throw new IOException("the key in " + AUTHORITY_FILE + " has not signed " + CREDENTIAL_FILE);
    }
  }

  public MemberId getMemberId() {
    return credential.getMemberId();
  }

  public Credential getCredential() {
    return credential;
  }

  public DeviceClass getDeviceClass() {
    return deviceClass;
  }

  /** Returns {@link Authority#getDeploymentId} of the authority that this device trusts. */
  public String getDeploymentId() {
    return MemberId.fromPublicKey(authorityPublicKey).toString();
  }

  /** Returns the authority's public key, which only an enrollment discloses. */
  public byte[] getDeploymentSecret() {
    return authorityPublicKey.clone();
  }

  /** Returns the name that the authority has signed for this device, or null. */
  public @Nullable String getDisplayName() {
    return verifyName(credential, nameCertificate);
  }

  /** Returns the signed form of the display name, which is empty if the device has none. */
  public ByteString getNameCertificate() {
    return nameCertificate;
  }

  /** Returns the name in {@code certificate} if the authority has signed it for {@code device}. */
  public @Nullable String verifyName(Credential device, ByteString certificate) {
    return DisplayName.verifyName(this, device, certificate);
  }

  /** Returns a copy of the raw Ed25519 private key. */
  public byte[] getPrivateKey() {
    return privateKey.clone();
  }

  /** Returns the credential of {@code member} if the cache of verified ones has it, or null. */
  public @Nullable Credential findTrustedCredential(MemberId member) {
    Credential cached = trustedCredentials.get(getCacheIndex(member));
    return cached != null && cached.getMemberId().equals(member) ? cached : null;
  }

  private int getCacheIndex(MemberId member) {
    return Math.floorMod(member.hashCode(), trustedCredentials.length());
  }

  /** Returns whether this device's authority has signed {@code other}. */
  public boolean isTrusted(Credential other) {
    int cacheIndex = getCacheIndex(other.getMemberId());
    Credential cached = trustedCredentials.get(cacheIndex);
    if (cached != null
        && Arrays.equals(cached.getPublicKey(), other.getPublicKey())
        && Arrays.equals(cached.getAuthoritySignature(), other.getAuthoritySignature())) {
      return true;
    }
    boolean isSigned =
        isSignedByAuthority(
            Statements.encodeCredential(other.getPublicKey()), other.getAuthoritySignature());
    if (isSigned) {
      trustedCredentials.set(cacheIndex, other);
    }
    return isSigned;
  }

  /** Returns this device's signature of a statement of {@code kind}. */
  public byte[] signStatement(String kind, byte[] subject) {
    return getSigner().signMessage(Statements.encodeStatement(kind, subject));
  }

  /** Returns whether {@code member} is trusted and has signed the statement. */
  public boolean isSignedByMember(
      String kind, byte[] subject, Credential member, byte[] signature) {
    return isTrusted(member)
        && isSignedBy(member.getPublicKey(), Statements.encodeStatement(kind, subject), signature);
  }

  /** Returns whether this device's authority has signed {@code revocation}. */
  public boolean isAuthentic(Revocation revocation) {
    return isSignedByAuthority(
        Statements.encodeRevocation(revocation.member(), revocation.id()),
        revocation.authoritySignature());
  }

  /** Signs {@code posts} as consecutive messages of this device, with one signature. */
  public VerifiedRange signRange(
      ChannelId channel, long firstSequence, Hash previousHash, List<Post> posts) {
    List<Hash> hashes =
        MessageHasher.hashChain(channel, getMemberId(), firstSequence, previousHash, posts);
    byte[] signature =
        getSigner().signMessage(Statements.encodeMessage(hashes.get(hashes.size() - 1)));
    Credential firstCredential = firstSequence == 1 ? credential : null;
    return new VerifiedRange(
        new MessageRange(
            getMemberId(), firstSequence, previousHash, firstCredential, posts, signature),
        hashes);
  }

  /** Returns {@code range} with its hashes, or null unless {@code author} has signed it. */
  public @Nullable VerifiedRange verifyRange(
      ChannelId channel, MessageRange range, Credential author) {
    Credential attached = range.credential();
    if (!author.getMemberId().equals(range.author())
        || (attached != null
            && !(Arrays.equals(attached.getPublicKey(), author.getPublicKey())
                && isTrusted(attached)))) {
      return null;
    }
    VerifiedRange hashed =
        new VerifiedRange(
            range,
            MessageHasher.hashChain(
                channel,
                range.author(),
                range.firstSequence(),
                range.previousHash(),
                range.posts()));
    byte[] statement = Statements.encodeMessage(hashed.getLastHash());
    return Crypto.getProvider().verifySignature(author.getPublicKey(), statement, range.signature())
        ? hashed
        : null;
  }

  public boolean isSignedByAuthority(String kind, byte[] subject, byte[] signature) {
    return isSignedByAuthority(Statements.encodeStatement(kind, subject), signature);
  }

  private static boolean isSignedBy(byte[] publicKey, byte[] statement, byte[] signature) {
    return signature.length == Credential.SIGNATURE_BYTES
        && Crypto.getProvider().verifySignature(publicKey, statement, signature);
  }

  private boolean isSignedByAuthority(byte[] statement, byte[] signature) {
    return isSignedBy(authorityPublicKey, statement, signature);
  }

  private synchronized CryptoProvider.Signer getSigner() {
    if (signer == null) {
      signer = Crypto.getProvider().createSigner(privateKey);
    }
    return signer;
  }
}

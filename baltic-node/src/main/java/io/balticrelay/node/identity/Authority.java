package io.balticrelay.node.identity;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.identity.Revocation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import org.bouncycastle.crypto.CryptoServicesRegistrar;
import org.jspecify.annotations.Nullable;

/** A deployment's signing key, which enrolls and revokes devices. Thread-safe. */
public final class Authority {
  private static final String KEY_FILE = "authority.key";

  private final byte[] privateKey;
  private final byte[] publicKey;
  private final CryptoProvider.Signer signer;

  /** Null for a test deployment, which has no directory. */
  private final @Nullable DeviceRoster roster;

  private final @Nullable SignedVersions versions;

  private Authority(byte[] privateKey, @Nullable Path directory) {
    this.roster = directory == null ? null : new DeviceRoster(directory);
    this.versions = directory == null ? null : new SignedVersions(directory);
    this.privateKey = privateKey;
    this.publicKey = PortableProvider.derivePublicKey(privateKey);
    this.signer = Crypto.getProvider().createSigner(privateKey);
  }

  /**
   * Generates a key and stores it in {@code directory}.
   *
   * @throws IllegalArgumentException if {@code directory} exists and is not empty
   */
  public static Authority createKey(Path directory) throws IOException {
    byte[] privateKey = generateSecret();
    new SecretDirectory(directory)
        .createFiles(Map.of(KEY_FILE, SecretDirectory.formatHex(privateKey)));
    return new Authority(privateKey, directory);
  }

  public static Authority loadKey(Path directory) throws IOException {
    SecretDirectory files = new SecretDirectory(directory);
    files.requireFile(KEY_FILE, "create a deployment with `baltic deployment create`");
    return new Authority(files.readHex(KEY_FILE, CryptoProvider.KEY_BYTES), directory);
  }

  /** Returns whether {@code directory} holds an authority's private key. */
  public static boolean hasKey(Path directory) {
    return Files.exists(directory.resolve(KEY_FILE));
  }

  /** Derives a test deployment's authority. Whoever knows {@code seed} has all its keys. */
  public static Authority fromSeed(long seed) {
    return new Authority(deriveKey(new byte[0], seed), null);
  }

  /** Returns the deployment's identifier, 16 hexadecimal digits. */
  public String getDeploymentId() {
    return MemberId.fromPublicKey(publicKey).toString();
  }

  /** Returns a new device with a random key. {@link DeviceIdentity#saveIdentity} stores it. */
  public DeviceIdentity enrollDevice(DeviceClass deviceClass) {
    return enrollDevice(deviceClass, null);
  }

  /** Like {@link #enrollDevice(DeviceClass)}, with a display name. See also {@link Enrollment}. */
  public DeviceIdentity enrollDevice(DeviceClass deviceClass, @Nullable String name) {
    return certifyKey(generateSecret(), deviceClass, name);
  }

  /**
   * Enrolls a device and stores its identity in {@code dataDirectory}. After a failure, the roster
   * does not list it.
   *
   * @throws IllegalArgumentException if {@code dataDirectory} has an identity already
   */
  public DeviceIdentity enrollDevice(
      DeviceClass deviceClass, @Nullable String name, Path dataDirectory) throws IOException {
    new SecretDirectory(DeviceIdentity.getDirectory(dataDirectory)).checkUnused();
    DeviceIdentity identity = enrollDevice(deviceClass, name);
    try {
      identity.saveIdentity(dataDirectory);
    } catch (IOException | RuntimeException e) {
      if (roster != null) {
        roster.removeDevice(identity.getMemberId());
      }
      throw e;
    }
    return identity;
  }

  /** Returns the roster, ordered by id. It lacks the devices that release 0.1.0 enrolled. */
  public List<EnrolledDevice> listDevices() throws IOException {
    return roster == null ? List.of() : roster.listDevices();
  }

  /** Returns whether {@code member} is in the roster. */
  public boolean hasDevice(MemberId member) {
    return roster != null && roster.hasDevice(member);
  }

  /** Returns the credential of {@code member}, or null if the roster lacks its public key. */
  public @Nullable Credential findCredential(MemberId member) throws IOException {
    byte[] devicePublicKey = roster == null ? null : roster.findPublicKey(member);
    return devicePublicKey == null || !MemberId.fromPublicKey(devicePublicKey).equals(member)
        ? null
        : signCredential(devicePublicKey);
  }

  private Credential signCredential(byte[] devicePublicKey) {
    return new Credential(
        devicePublicKey, signer.signMessage(Statements.encodeCredential(devicePublicKey)));
  }

  /** Returns whether the roster marks {@code member} as revoked, also if it lacks that device. */
  public boolean isRevoked(MemberId member) {
    return roster != null && roster.isRevoked(member);
  }

  /**
   * Returns the version for a new statement about {@code channel}: at least {@code minVersion}, and
   * above each that this authority's directory has recorded.
   */
  public long reserveVersion(ChannelId channel, long minVersion) {
    return versions == null ? minVersion : versions.reserveVersion(channel, minVersion);
  }

  /**
   * Returns the days of the retention policies that this authority's directory has recorded, by
   * version.
   */
  public Map<Long, Integer> readPolicies(ChannelId channel) {
    return versions == null ? Map.of() : versions.readPolicies(channel);
  }

  /** Replaces the result of {@link #readPolicies}, unless the directory is absent or read-only. */
  public void writePolicies(ChannelId channel, Map<Long, Integer> policies) {
    if (versions != null) {
      versions.writePolicies(channel, policies);
    }
  }

  /**
   * Records that attestations for {@code revocation} are about to be signed, or throws if the write
   * fails. Returns false if the roster has an earlier attestation or revocation of that device.
   */
  public boolean reserveAttestation(Revocation revocation) {
    MemberId member = revocation.member();
    return roster == null
        || (!roster.isRevoked(member) && roster.markAttested(member, revocation.id()));
  }

  /** Returns the device whose key depends only on this authority and on {@code deviceIndex}. */
  public DeviceIdentity deriveDevice(int deviceIndex, DeviceClass deviceClass) {
    return certifyKey(deriveKey(privateKey, deviceIndex), deviceClass, null);
  }

  /** Returns the identifier of {@link #deriveDevice}'s result, without signing a credential. */
  public MemberId deriveMemberId(int deviceIndex) {
    return MemberId.fromPublicKey(
        PortableProvider.derivePublicKey(deriveKey(privateKey, deviceIndex)));
  }

  /** Signs a revocation of any id. Check an id that a person has typed with {@link #hasDevice}. */
  public Revocation revokeDevice(MemberId member) {
    if (roster != null) {
      roster.markRevoked(member);
    }
    return signRevocation(member);
  }

  /** Like {@link #revokeDevice}, but leaves the roster as it is. */
  public Revocation signRevocation(MemberId member) {
    // The retry of an interrupted revocation must match the attestations that it has signed.
    long id = roster == null ? Revocation.LEGACY_ID : roster.readAttestedRevocationId(member);
    while (id == Revocation.LEGACY_ID) {
      id = CryptoServicesRegistrar.getSecureRandom().nextLong();
    }
    return new Revocation(member, id, signer.signMessage(Statements.encodeRevocation(member, id)));
  }

  /** Returns the signature of {@code subject}, which is valid only for this {@code kind}. */
  public byte[] signStatement(String kind, byte[] subject) {
    return signer.signMessage(Statements.encodeStatement(kind, subject));
  }

  static byte[] generateSecret() {
    byte[] secret = new byte[CryptoProvider.KEY_BYTES];
    new SecureRandom().nextBytes(secret);
    return secret;
  }

  private DeviceIdentity certifyKey(
      byte[] deviceKey, DeviceClass deviceClass, @Nullable String name) {
    return approveKey(PortableProvider.derivePublicKey(deviceKey), deviceClass, name)
        .createIdentity(deviceKey);
  }

  Enrollment.Approval approveKey(
      byte[] devicePublicKey, DeviceClass deviceClass, @Nullable String name) {
    Credential credential = signCredential(devicePublicKey);
    ByteString nameCertificate =
        name == null ? ByteString.EMPTY : DisplayName.signName(this, credential, name);
    if (roster != null) {
      roster.addDevice(credential.getMemberId(), devicePublicKey, deviceClass, name);
    }
    return new Enrollment.Approval(
        credential, ByteString.copyFrom(publicKey), deviceClass, nameCertificate);
  }

  private static byte[] deriveKey(byte[] parentKey, long index) {
    MessageDigest digest = Crypto.getProvider().createSha256();
    digest.update("baltic-relay key derivation 1\n".getBytes(StandardCharsets.US_ASCII));
    digest.update(parentKey);
    return digest.digest(ByteBuffer.allocate(Long.BYTES).putLong(index).array());
  }
}

package io.balticrelay.node.identity;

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
import java.util.Map;

/** A deployment's signing key, which enrolls and revokes devices. Thread-safe. */
public final class Authority {
  private static final String KEY_FILE = "authority.key";

  private final byte[] privateKey;
  private final byte[] publicKey;
  private final CryptoProvider.Signer signer;

  private Authority(byte[] privateKey) {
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
    return new Authority(privateKey);
  }

  public static Authority loadKey(Path directory) throws IOException {
    SecretDirectory files = new SecretDirectory(directory);
    files.requireFile(KEY_FILE, "create a deployment with `baltic deployment create`");
    return new Authority(files.readHex(KEY_FILE, CryptoProvider.KEY_BYTES));
  }

  /** Returns whether {@code directory} holds an authority's private key. */
  public static boolean hasKey(Path directory) {
    return Files.exists(directory.resolve(KEY_FILE));
  }

  /** Derives a test deployment's authority. Whoever knows {@code seed} has all its keys. */
  public static Authority fromSeed(long seed) {
    return new Authority(deriveKey(new byte[0], seed));
  }

  /** Returns the deployment's identifier, 16 hexadecimal digits. */
  public String getDeploymentId() {
    return MemberId.fromPublicKey(publicKey).toString();
  }

  /** Returns a new device with a random key. {@link DeviceIdentity#saveIdentity} stores it. */
  public DeviceIdentity enrollDevice(DeviceClass deviceClass) {
    return certifyKey(generateSecret(), deviceClass);
  }

  /** Returns the device whose key depends only on this authority and on {@code deviceIndex}. */
  public DeviceIdentity deriveDevice(int deviceIndex, DeviceClass deviceClass) {
    return certifyKey(deriveKey(privateKey, deviceIndex), deviceClass);
  }

  /** Returns the identifier of {@link #deriveDevice}'s result, without signing a credential. */
  public MemberId deriveMemberId(int deviceIndex) {
    return MemberId.fromPublicKey(
        PortableProvider.derivePublicKey(deriveKey(privateKey, deviceIndex)));
  }

  public Revocation revokeDevice(MemberId member) {
    return new Revocation(member, signer.signMessage(Statements.encodeRevocation(member)));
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

  private DeviceIdentity certifyKey(byte[] deviceKey, DeviceClass deviceClass) {
    byte[] devicePublicKey = PortableProvider.derivePublicKey(deviceKey);
    byte[] signature = signer.signMessage(Statements.encodeCredential(devicePublicKey));
    return new DeviceIdentity(
        deviceKey, new Credential(devicePublicKey, signature), publicKey, deviceClass);
  }

  private static byte[] deriveKey(byte[] parentKey, long index) {
    MessageDigest digest = Crypto.getProvider().createSha256();
    digest.update("baltic-relay key derivation 1\n".getBytes(StandardCharsets.US_ASCII));
    digest.update(parentKey);
    return digest.digest(ByteBuffer.allocate(Long.BYTES).putLong(index).array());
  }
}

package io.balticrelay.node.identity;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.TokenText;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Enrolls a device whose private key never leaves it. The device creates a request, the authority
 * approves it, and the device installs the approval.
 *
 * <p>The request is not secret. <b>The approval is:</b> it contains the authority's public key,
 * with which a non-member can start handshakes and read the members' credentials. Pass it only to
 * its device, and neither log nor publish it.
 */
public final class Enrollment {
  private static final String REQUEST_PREFIX = "baltic-request-1.";
  private static final String APPROVAL_PREFIX = "baltic-approval-1.";
  private static final String DIRECTORY_NAME = "enrollment";
  private static final String KEY_FILE = "device.key";
  private static final int MAX_CERTIFICATE_BYTES = 1024;

  private Enrollment() {}

  /**
   * Creates a key in {@code dataDirectory}, unless an earlier call has, and returns its request.
   *
   * @throws IllegalArgumentException if the device is enrolled already
   */
  public static String createRequest(Path dataDirectory, DeviceClass deviceClass)
      throws IOException {
    if (Files.exists(DeviceIdentity.getDirectory(dataDirectory).resolve(KEY_FILE))) {
      throw new IllegalArgumentException(dataDirectory + " holds an enrolled device already");
    }
    Path directory = dataDirectory.resolve(DIRECTORY_NAME);
    if (Files.notExists(directory.resolve(KEY_FILE))) {
      new SecretDirectory(directory)
          .createFiles(Map.of(KEY_FILE, SecretDirectory.formatHex(Authority.generateSecret())));
    }
    byte[] privateKey = readPendingKey(directory);
    byte[] publicKey = PortableProvider.derivePublicKey(privateKey);
    Request request = new Request(ByteString.copyFrom(publicKey), deviceClass);
    byte[] signature =
        Crypto.getProvider().createSigner(privateKey).signMessage(request.encodeStatement());
    return TokenText.formatToken(
        REQUEST_PREFIX,
        writer -> {
          request.writeTo(writer);
          writer.writeBytes(signature);
        });
  }

  /** Returns the id of the device that has made {@code request}, to compare before approving. */
  public static MemberId getMemberId(String request) {
    return MemberId.fromPublicKey(parseRequest(request).publicKey().toByteArray());
  }

  /**
   * Adds the device to the authority's roster, and returns its approval, which is secret.
   *
   * @param name the display name, or null for none
   * @throws IllegalArgumentException if the request or the name is invalid
   * @throws IllegalStateException if the device is revoked, or its id may be another device's
   */
  public static String approveRequest(Authority authority, String request, @Nullable String name) {
    Request parsed = parseRequest(request);
    Approval approval =
        authority.approveKey(parsed.publicKey().toByteArray(), parsed.deviceClass(), name);
    return TokenText.formatToken(APPROVAL_PREFIX, approval::writeTo);
  }

  /**
   * Completes the enrollment, after which a node can start on {@code dataDirectory}. A repeat with
   * the same approval succeeds.
   *
   * @throws IllegalArgumentException if the approval is invalid or is for another device
   */
  public static DeviceIdentity installApproval(Path dataDirectory, String approval)
      throws IOException {
    Approval parsed =
        TokenText.parseToken("approval", APPROVAL_PREFIX, approval, Approval::readFrom);
    Path directory = dataDirectory.resolve(DIRECTORY_NAME);
    Path identityDirectory = DeviceIdentity.getDirectory(dataDirectory);
    boolean isInstalled = Files.exists(identityDirectory.resolve(KEY_FILE));
    byte[] privateKey = readPendingKey(isInstalled ? identityDirectory : directory);
    byte[] publicKey = PortableProvider.derivePublicKey(privateKey);
    if (!Arrays.equals(publicKey, parsed.credential().getPublicKey())) {
      throw new IllegalArgumentException(
          "the approval is for member "
              + parsed.credential().getMemberId()
              + ", and this device is "
              + MemberId.fromPublicKey(publicKey));
    }
    DeviceIdentity identity = parsed.createIdentity(privateKey);
    if (!identity.isTrusted(parsed.credential())
        || (!parsed.nameCertificate().isEmpty() && identity.getDisplayName() == null)) {
      throw new IllegalArgumentException("malformed approval: its signature is invalid");
    }
    if (!isInstalled) {
      identity.saveIdentity(dataDirectory);
    }
    DeviceIdentity installed = DeviceIdentity.loadIdentity(dataDirectory);
    if (!installed.getDeploymentId().equals(identity.getDeploymentId())) {
      throw new IllegalArgumentException(
          dataDirectory + " is already enrolled in deployment " + installed.getDeploymentId());
    }
    Files.deleteIfExists(directory.resolve(KEY_FILE));
    try {
      Files.deleteIfExists(directory);
    } catch (DirectoryNotEmptyException e) {
      // The operator keeps other files there.
    }
    return installed;
  }

  private static byte[] readPendingKey(Path directory) throws IOException {
    SecretDirectory files = new SecretDirectory(directory);
    files.requireFile(KEY_FILE, "no request of `baltic device request` is pending");
    return files.readHex(KEY_FILE, CryptoProvider.KEY_BYTES);
  }

  private static Request parseRequest(String text) {
    return TokenText.parseToken("request", REQUEST_PREFIX, text, Request::readVerified);
  }

  private record Request(ByteString publicKey, DeviceClass deviceClass) {
    static Request readVerified(WireReader reader) {
      byte[] publicKey = reader.readBytes(CryptoProvider.KEY_BYTES);
      Request request =
          new Request(ByteString.copyFrom(publicKey), reader.readEnum(DeviceClass.values()));
      byte[] signature = reader.readBytes(Credential.SIGNATURE_BYTES);
      if (!Crypto.getProvider().verifySignature(publicKey, request.encodeStatement(), signature)) {
        throw new MalformedDataException("its signature is invalid");
      }
      return request;
    }

    void writeTo(WireWriter writer) {
      writer.writeBytes(publicKey.toByteArray());
      writer.writeEnum(deviceClass);
    }

    byte[] encodeStatement() {
      return Statements.encodeStatement(
          "enrollment request 1", WireWriter.encodeValue(this::writeTo));
    }
  }

  /**
   * An identity without its private key. {@code nameCertificate} is empty for a device without a
   * name.
   */
  record Approval(
      Credential credential,
      ByteString authorityKey,
      DeviceClass deviceClass,
      ByteString nameCertificate) {
    static Approval readFrom(WireReader reader) {
      return new Approval(
          Credential.readFrom(reader),
          ByteString.copyFrom(reader.readBytes(CryptoProvider.KEY_BYTES)),
          reader.readEnum(DeviceClass.values()),
          ByteString.copyFrom(reader.readBuffer(MAX_CERTIFICATE_BYTES)));
    }

    void writeTo(WireWriter writer) {
      credential.writeTo(writer);
      writer.writeBytes(authorityKey.toByteArray());
      writer.writeEnum(deviceClass);
      writer.writeBuffer(nameCertificate.asReadOnlyByteBuffer());
    }

    /** Omits {@code authorityKey}, which is the deployment's secret. */
    @Override
    public String toString() {
      return "approval of member " + credential.getMemberId();
    }

    DeviceIdentity createIdentity(byte[] privateKey) {
      return new DeviceIdentity(
          privateKey, credential, authorityKey.toByteArray(), deviceClass, nameCertificate);
    }
  }
}

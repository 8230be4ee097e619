package io.balticrelay.node.identity;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.Credential;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Name certificates: the authority's signature of a device's key and name, then the UTF-8 name. */
final class DisplayName {
  private static final String KIND = "display name 1";
  private static final int MAX_BYTES = 128;

  /** Control characters, line separators, invalid Unicode and bidirectional overrides. */
  private static final String NAME_PATTERN =
      "[^\\p{Cc}\\p{Cs}\\p{Zl}\\p{Zp}\\x{FFFD}\\x{202A}-\\x{202E}\\x{2066}-\\x{2069}]+";

  private DisplayName() {}

  static ByteString signName(Authority authority, Credential device, String name) {
    if (name.getBytes(StandardCharsets.UTF_8).length > MAX_BYTES
        || !name.matches(NAME_PATTERN)
        || !name.trim().equals(name)) {
      throw new IllegalArgumentException(
          "a display name must have 1 to "
              + MAX_BYTES
              + " bytes of valid UTF-8, without control characters or surrounding white space");
    }
    ByteString text = ByteString.copyFromUtf8(name);
    return ByteString.copyFrom(authority.signStatement(KIND, encodeSubject(device, text)))
        .concat(text);
  }

  /** Returns null unless the authority of {@code verifier} has signed it for {@code device}. */
  static @Nullable String verifyName(
      DeviceIdentity verifier, Credential device, ByteString certificate) {
    if (certificate.size() <= Credential.SIGNATURE_BYTES) {
      return null;
    }
    byte[] signature = certificate.substring(0, Credential.SIGNATURE_BYTES).toByteArray();
    ByteString text = certificate.substring(Credential.SIGNATURE_BYTES);
    return verifier.isSignedByAuthority(KIND, encodeSubject(device, text), signature)
        ? text.toStringUtf8()
        : null;
  }

  private static byte[] encodeSubject(Credential device, ByteString name) {
    return ByteString.copyFrom(device.getPublicKey()).concat(name).toByteArray();
  }
}

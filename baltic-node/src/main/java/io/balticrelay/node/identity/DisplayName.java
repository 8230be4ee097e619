package io.balticrelay.node.identity;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.NameCertificate;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Validates, signs and verifies {@link NameCertificate#signedName}. */
final class DisplayName {
  private static final int MAX_BYTES = NameCertificate.MAX_NAME_BYTES;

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
    return ByteString.copyFrom(
            authority.signStatement(
                NameCertificate.SIGNATURE_KIND,
                NameCertificate.encodeSubject(device.getPublicKey(), text)))
        .concat(text);
  }

  /** Returns null unless the authority of {@code verifier} has signed it for {@code device}. */
  static @Nullable String verifyName(
      DeviceIdentity verifier, Credential device, ByteString certificate) {
    NameCertificate name = NameCertificate.of(device, certificate);
    return name.isAuthentic(verifier::isSignedByAuthority) ? name.decodeName() : null;
  }
}

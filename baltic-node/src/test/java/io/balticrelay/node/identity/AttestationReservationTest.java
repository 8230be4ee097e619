package io.balticrelay.node.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.port.StoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A repeated revocation must attest no addition from after the first. */
final class AttestationReservationTest {
  private static final MemberId MEMBER = new MemberId(1);

  @TempDir Path directory;

  @Test
  void onlyTheFirstReservationBeforeARevocationSucceeds() throws IOException {
    Authority authority = Authority.createKey(directory);
    MemberId revoked = new MemberId(2);
    authority.revokeDevice(revoked);

    assertThat(authority.reserveAttestation(authority.signRevocation(revoked))).isFalse();
    assertThat(authority.reserveAttestation(authority.signRevocation(MEMBER))).isTrue();
    assertThat(Authority.loadKey(directory).reserveAttestation(authority.signRevocation(MEMBER)))
        .isFalse();
  }

  @Test
  void reservationFailsUnlessItIsRecorded() throws IOException {
    Authority authority = Authority.createKey(directory);
    Files.createFile(directory.resolve("devices"));

    assertThatThrownBy(() -> authority.reserveAttestation(authority.signRevocation(MEMBER)))
        .isInstanceOfAny(UncheckedIOException.class, StoreException.class);
  }

  @Test
  void revocationKeepsItsIdOnlyOnceItIsAttested() throws IOException {
    Authority authority = Authority.createKey(directory);
    Revocation revocation = authority.signRevocation(MEMBER);
    assertThat(authority.signRevocation(MEMBER).id()).isNotEqualTo(revocation.id());

    authority.reserveAttestation(revocation);

    assertThat(Authority.loadKey(directory).signRevocation(MEMBER).id()).isEqualTo(revocation.id());
  }
}

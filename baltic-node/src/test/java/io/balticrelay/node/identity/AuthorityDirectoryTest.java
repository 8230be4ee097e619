package io.balticrelay.node.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.balticrelay.protocol.identity.DeviceClass;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuthorityDirectoryTest {
  @Test
  void writesTheKeyToTheTargetOfALink(@TempDir Path directory) throws IOException {
    Path volume = Files.createDirectory(directory.resolve("volume"));
    Path link = Files.createSymbolicLink(directory.resolve("authority"), volume);

    Authority.createKey(link);

    assertThat(link).isSymbolicLink();
    assertThat(volume.toFile().list()).containsExactly("authority.key");
    assertThat(directory.toFile().list()).containsExactlyInAnyOrder("volume", "authority");
    assertThat(Files.getPosixFilePermissions(volume))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
  }

  @Test
  void refusesALinkToAVolumeThatIsNotMounted(@TempDir Path directory) throws IOException {
    Path link = Files.createSymbolicLink(directory.resolve("authority"), Path.of("absent"));

    assertThatIllegalArgumentException().isThrownBy(() -> Authority.createKey(link));

    assertThat(directory.toFile().list()).containsExactly("authority");
  }

  @Test
  void installsAnApprovalTwiceAndBesideOtherFiles(@TempDir Path directory) throws IOException {
    String request = Enrollment.createRequest(directory, DeviceClass.PHONE);
    String approval = Enrollment.approveRequest(Authority.fromSeed(1), request, null);
    Files.writeString(directory.resolve("enrollment/approval.txt"), approval);

    for (int callCount = 0; callCount < 2; callCount++) {
      assertThat(Enrollment.installApproval(directory, approval).getMemberId())
          .isEqualTo(Enrollment.getMemberId(request));
    }

    assertThat(directory.resolve("enrollment").toFile().list()).containsExactly("approval.txt");
  }

  @Test
  void refusesASecondApprovalWithAnotherName(@TempDir Path directory) throws IOException {
    Authority authority = Authority.createKey(directory.resolve("authority"));
    String request = Enrollment.createRequest(directory.resolve("phone"), DeviceClass.PHONE);
    String approval = Enrollment.approveRequest(authority, request, "north-1");

    assertThatIllegalStateException()
        .isThrownBy(() -> Enrollment.approveRequest(authority, request, "south-2"))
        .withMessageContaining("north-1");

    assertThat(Enrollment.approveRequest(authority, request, "north-1")).isEqualTo(approval);
    assertThat(authority.listDevices()).extracting(EnrolledDevice::name).containsExactly("north-1");
  }
}

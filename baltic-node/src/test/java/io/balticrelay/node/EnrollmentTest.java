package io.balticrelay.node;

import static io.balticrelay.node.TestDeployment.CHANNEL;
import static io.balticrelay.node.TestDeployment.awaitResult;
import static io.balticrelay.node.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.balticrelay.node.identity.Authority;
import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.node.identity.EnrolledDevice;
import io.balticrelay.node.identity.Enrollment;
import io.balticrelay.node.internal.codec.StatementText;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class EnrollmentTest {
  @Test
  void approvedDevicePostsUnderItsName(@TempDir Path directory) throws IOException {
    try (TestDeployment deployment = new TestDeployment(directory)) {
      Path data = deployment.getDataDirectory("phone");
      String request = Enrollment.createRequest(data, DeviceClass.PHONE);
      assertThat(Enrollment.createRequest(data, DeviceClass.PHONE)).isEqualTo(request);
      Enrollment.installApproval(
          data, Enrollment.approveRequest(Authority.fromSeed(1), request, "Līga Ozola"));
      assertThat(data.resolve("enrollment")).doesNotExist();
      InetSocketAddress contact = deployment.startHolders();
      awaitResult(
          deployment.startFollower("phone", contact).postMessage(CHANNEL, new byte[1]).saved());

      BalticNode reader = deployment.startFollower("reader", contact);

      waitUntil(
          () ->
              awaitResult(reader.readHistory(CHANNEL, HistoryQuery.NEWEST)).messages().stream()
                  .anyMatch(message -> "Līga Ozola".equals(message.authorName())));
    }
  }

  @Test
  void rosterListsEnrolledApprovedAndRevokedDevices(@TempDir Path directory) throws IOException {
    Authority authority = Authority.createKey(directory.resolve("authority"));
    MemberId enrolled = authority.enrollDevice(DeviceClass.LAPTOP).getMemberId();
    String request = Enrollment.createRequest(directory.resolve("phone"), DeviceClass.PHONE);
    Enrollment.approveRequest(authority, request, "Gate 4");
    authority.revokeDevice(enrolled);

    assertThat(Authority.loadKey(directory.resolve("authority")).listDevices())
        .containsExactlyInAnyOrder(
            new EnrolledDevice(enrolled, DeviceClass.LAPTOP, null, true),
            new EnrolledDevice(
                Enrollment.getMemberId(request), DeviceClass.PHONE, "Gate 4", false));
    assertThat(authority.hasDevice(enrolled)).isTrue();
    assertThat(authority.hasDevice(new MemberId(1))).isFalse();
  }

  @Test
  void laterAppointmentWinsThroughAStaleRoster(@TempDir Path directory) throws IOException {
    Authority.createKey(directory.resolve("authority"));
    long futureVersion = System.currentTimeMillis() + TimeUnit.DAYS.toMillis(1);

    long firstVersion = signAppointment(directory.resolve("authority"), futureVersion);

    assertThat(signAppointment(directory.resolve("authority"), 1)).isGreaterThan(firstVersion);
  }

  /** Returns the version of an appointment from a roster with {@code rosterVersion}. */
  private static long signAppointment(Path authorityDirectory, long rosterVersion)
      throws IOException {
    MemberId member = new MemberId(1);
    ChannelMembers roster =
        new ChannelMembers(
            member, List.of(member), List.of(), rosterVersion, 0, List.of(), Map.of());
    String text =
        Appointments.signAppointment(
            Authority.loadKey(authorityDirectory), CHANNEL, member, roster);
    return StatementText.parseStatement("appointment", text).version();
  }

  @Test
  void approvalNeedsTheRecordedKeyOfAnActiveDevice(@TempDir Path directory) throws IOException {
    Authority authority = Authority.createKey(directory.resolve("authority"));
    String request = Enrollment.createRequest(directory.resolve("phone"), DeviceClass.PHONE);
    String approval = Enrollment.approveRequest(authority, request, null);
    assertThat(Enrollment.approveRequest(authority, request, null)).isEqualTo(approval);
    MemberId member = Enrollment.getMemberId(request);

    Files.writeString(directory.resolve("authority/devices/" + member + ".key"), "0".repeat(64));
    assertThatIllegalStateException()
        .isThrownBy(() -> Enrollment.approveRequest(authority, request, null))
        .withMessageContaining("another or an unrecorded key");
    authority.revokeDevice(member);
    assertThatIllegalStateException()
        .isThrownBy(() -> Enrollment.approveRequest(authority, request, null))
        .withMessageContaining("is revoked");
  }

  @Test
  void rosterListsTheOtherDevicesBesideAnEmptyFile(@TempDir Path directory) throws IOException {
    Authority authority = Authority.createKey(directory.resolve("authority"));
    MemberId member = authority.enrollDevice(DeviceClass.LAPTOP).getMemberId();
    Files.createFile(directory.resolve("authority/devices/" + new MemberId(1)));

    assertThat(authority.listDevices()).extracting(EnrolledDevice::id).containsExactly(member);
  }

  @Test
  void requestSurvivesEditorsAndEmail(@TempDir Path directory) throws IOException {
    String request = Enrollment.createRequest(directory.resolve("phone"), DeviceClass.PHONE);
    String utf16Text =
        new String(request.getBytes(StandardCharsets.UTF_16), StandardCharsets.UTF_8);

    assertThat(List.of("\uFEFF" + request, utf16Text, request.replaceAll(".{10}", "$0\r\n ")))
        .extracting(Enrollment::getMemberId)
        .containsOnly(Enrollment.getMemberId(request));
  }

  @Test
  void nameIsValidOnlyForItsDeviceAndDeployment() {
    DeviceIdentity named = Authority.fromSeed(1).enrollDevice(DeviceClass.PHONE, "Anna");
    DeviceIdentity other = Authority.fromSeed(1).enrollDevice(DeviceClass.PHONE);
    DeviceIdentity foreign = Authority.fromSeed(2).enrollDevice(DeviceClass.PHONE);

    assertThat(other.verifyName(named.getCredential(), named.getNameCertificate()))
        .isEqualTo("Anna");
    assertThat(other.verifyName(other.getCredential(), named.getNameCertificate())).isNull();
    assertThat(foreign.verifyName(named.getCredential(), named.getNameCertificate())).isNull();
  }

  @Test
  void invalidInputIsRefused(@TempDir Path directory) throws IOException {
    Authority authority = Authority.fromSeed(1);
    String request = Enrollment.createRequest(directory.resolve("first"), DeviceClass.PHONE);
    Enrollment.createRequest(directory.resolve("second"), DeviceClass.PHONE);
    String approval = Enrollment.approveRequest(authority, request, "Anna");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> Enrollment.installApproval(directory.resolve("second"), approval))
        .withMessageContaining("is for member " + Enrollment.getMemberId(request));
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> Enrollment.installApproval(directory.resolve("first"), corruptText(approval)))
        .withMessageContaining("signature");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Enrollment.approveRequest(authority, corruptText(request), null))
        .withMessageContaining("signature");
    for (String name : List.of("", " Anna", "An\nna", "a".repeat(129))) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> Enrollment.approveRequest(authority, request, name))
          .withMessageContaining("display name");
    }
  }

  private static String corruptText(String text) {
    char[] characters = text.toCharArray();
    int index = characters.length - 20;
    characters[index] = characters[index] == 'A' ? 'B' : 'A';
    return new String(characters);
  }
}

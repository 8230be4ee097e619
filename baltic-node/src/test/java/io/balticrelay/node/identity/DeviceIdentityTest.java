package io.balticrelay.node.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.identity.Revocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class DeviceIdentityTest {
  @TempDir Path directory;

  @Test
  void trustsOnlyDevicesOfSameAuthority() throws IOException {
    Authority.createKey(directory.resolve("authority"))
        .enrollDevice(DeviceClass.PHONE)
        .saveIdentity(directory);
    DeviceIdentity device = DeviceIdentity.loadIdentity(directory);
    Authority authority = Authority.loadKey(directory.resolve("authority"));
    Authority foreign = Authority.fromSeed(1);

    assertThat(device.getDeviceClass()).isEqualTo(DeviceClass.PHONE);
    assertThat(device.isTrusted(authority.enrollDevice(DeviceClass.LAPTOP).getCredential()))
        .isTrue();
    assertThat(device.isTrusted(foreign.enrollDevice(DeviceClass.LAPTOP).getCredential()))
        .isFalse();
    Revocation revocation = authority.revokeDevice(new MemberId(5));
    assertThat(device.isAuthentic(revocation)).isTrue();
    assertThat(device.isAuthentic(foreign.revokeDevice(new MemberId(5)))).isFalse();
    for (long id : new long[] {Revocation.LEGACY_ID, revocation.id() + 1}) {
      assertThat(
              device.isAuthentic(
                  new Revocation(revocation.member(), id, revocation.authoritySignature())))
          .isFalse();
    }
    assertThat(
            device.isAuthentic(
                new Revocation(new MemberId(6), revocation.id(), revocation.authoritySignature())))
        .isFalse();
  }

  @Test
  @DisabledOnOs(OS.WINDOWS)
  void restrictsFilesToOwner() throws IOException {
    Authority.createKey(directory.resolve("authority"))
        .enrollDevice(DeviceClass.PHONE)
        .saveIdentity(directory);
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.skip(1).toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
            .endsWith("------");
      }
    }
  }

  @Test
  void neverOverwritesKeys() throws IOException {
    Authority authority = Authority.createKey(directory.resolve("authority"));
    DeviceIdentity first = authority.enrollDevice(DeviceClass.PHONE);
    first.saveIdentity(directory);
    assertThatThrownBy(() -> authority.enrollDevice(DeviceClass.PHONE).saveIdentity(directory))
        .isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> Authority.createKey(directory.resolve("authority")))
        .isInstanceOf(IllegalArgumentException.class);
    assertThat(DeviceIdentity.loadIdentity(directory).getMemberId()).isEqualTo(first.getMemberId());
  }

  @Test
  void derivesSameDevicesButDifferentTokensFromSeed() throws IOException {
    for (String name : List.of("a", "b")) {
      Authority.fromSeed(3)
          .deriveDevice(9, DeviceClass.PHONE)
          .saveIdentity(directory.resolve(name));
      assertThat(DeviceIdentity.loadIdentity(directory.resolve(name)).getMemberId())
          .isEqualTo(Authority.fromSeed(3).deriveMemberId(9))
          .isNotIn(
              Authority.fromSeed(3).deriveMemberId(8), Authority.fromSeed(4).deriveMemberId(9));
    }
    assertThat(DeviceIdentity.readApiToken(directory.resolve("a")))
        .isNotEqualTo(DeviceIdentity.readApiToken(directory.resolve("b")));
  }

  @Test
  void ignoresByteOrderMarkAndLineEndings() throws IOException {
    DeviceIdentity device = Authority.fromSeed(1).enrollDevice(DeviceClass.LAPTOP);
    device.saveIdentity(directory);
    String token = DeviceIdentity.readApiToken(directory);
    try (Stream<Path> files = Files.list(DeviceIdentity.getDirectory(directory))) {
      for (Path file : files.toList()) {
        Files.writeString(file, "\uFEFF\r\n" + Files.readString(file).strip() + "\r\n\r\n");
      }
    }
    assertThat(DeviceIdentity.loadIdentity(directory).getPrivateKey())
        .isEqualTo(device.getPrivateKey());
    assertThat(DeviceIdentity.readApiToken(directory)).isEqualTo(token);
  }

  @Test
  void namesMissingOrInvalidFile() throws IOException {
    assertThatThrownBy(() -> DeviceIdentity.loadIdentity(directory))
        .hasMessageContaining("device enroll");
    Authority.fromSeed(1).enrollDevice(DeviceClass.LAPTOP).saveIdentity(directory);
    Files.writeString(directory.resolve("identity/device.key"), "xyz");
    Files.writeString(directory.resolve("identity/api-token"), "\n");
    assertThatThrownBy(() -> DeviceIdentity.loadIdentity(directory))
        .hasMessageEndingWith("device.key must hold 64 hexadecimal digits");
    assertThatThrownBy(() -> DeviceIdentity.readApiToken(directory))
        .hasMessageEndingWith("is empty");
  }
}

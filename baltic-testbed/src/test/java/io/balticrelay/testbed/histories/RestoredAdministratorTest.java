package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.MemberRemoval;
import io.balticrelay.testbed.fleet.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An administrator whose whole data directory is restored. Runs in virtual time. */
class RestoredAdministratorTest extends PrivateChannelFixture {
  @Test
  void removalWithASlowClockOutlastsAStaleComparisonAndARestart() throws IOException {
    for (Device device : List.of(member, newcomer)) {
      addMember(device);
      followChannel(device);
    }
    saveText(creator, "first");
    newcomer.setDisconnected(true);
    Path backup = copyCreatorDirectory();
    world.awaitResult(creator.getNode().removeChannelMember(channel, member.id));
    addMember(member);
    world.devices.stream().filter(device -> device != newcomer).forEach(Device::closeProcess);
    restoreCreatorDirectory(backup);
    creator.setClockError(-3_600_000);
    // The contacts lose their stores and rosters, so that no online device has the readmission.
    for (Device contact : world.devices.subList(0, World.CONTACT_COUNT)) {
      contact.replaceStore(false);
      FileTrees.deleteTree(contact.directory.resolve("identity/private-channels"));
      contact.bringOnline();
    }
    List.of(creator, newcomer).forEach(Device::bringOnline);
    world.runFor(SETTLE_MILLIS);

    world.awaitResult(creator.getNode().removeChannelMember(channel, member.id));
    world.runFor(SETTLE_MILLIS);
    creator.closeProcess();
    world.devices.forEach(Device::bringOnline);
    world.runFor(SETTLE_MILLIS);
    saveText(creator, "secret");

    assertThat(readTexts(member)).containsExactly("first");
    assertThat(readTexts(newcomer)).containsExactly("first", "secret");
    addMember(member);
    assertThat(readTexts(member)).containsExactly("first", "secret");
  }

  @Test
  void removalReportsTheDisclosureByAnAdditionThatTheBackupLacks() throws IOException {
    saveText(creator, "secret");
    Path backup = copyCreatorDirectory();
    addMember(member);
    followChannel(member);
    creator.closeProcess();
    restoreCreatorDirectory(backup);
    creator.startProcess(true);

    world.awaitResult(creator.getNode().addChannelMember(channel, member.credential));
    MemberRemoval removal =
        world.awaitResult(creator.getNode().removeChannelMember(channel, member.id));

    assertThat(readTexts(member)).containsExactly("secret");
    assertThat(removal.isKeyDisclosed()).isTrue();
  }

  private Path copyCreatorDirectory() throws IOException {
    creator.closeProcess();
    Device.copyTree(creator.directory, creator.getBackupDirectory());
    creator.bringOnline();
    world.runFor(SETTLE_MILLIS);
    return creator.getBackupDirectory();
  }

  private void restoreCreatorDirectory(Path backup) throws IOException {
    FileTrees.deleteTree(creator.directory);
    Files.move(backup, creator.directory);
    creator.syncStoreFiles();
  }
}

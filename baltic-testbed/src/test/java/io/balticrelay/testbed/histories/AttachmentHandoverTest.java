package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.ChannelOptions;
import io.balticrelay.protocol.channel.FetchPriority;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When a device may give up its copy of an attachment. */
class AttachmentHandoverTest extends AttachmentHoldersFixture {
  @Test
  void channelIsUnconfirmedOnEachDeviceWithAnOwnOrPinnedFile() throws IOException {
    startDevices(6);
    String reference = putContent(createContent(PHOTO_BYTES));
    List<Device> holders = awaitHolders(reference);

    assertThat(holders).allMatch(this::hasUnconfirmedChannel);
    assertThat(hasUnconfirmedChannel(author)).isTrue();
    assertThat(listBystanders(holders)).noneMatch(this::hasUnconfirmedChannel);
    deleteCopy(author, reference);
    assertThat(hasUnconfirmedChannel(author)).isFalse();
  }

  @Test
  void holderOfAnUnsavedAttachmentRetiresWithThreeOtherMembers() throws IOException {
    startDevices(4);
    Device late = world.devices.get(3);
    Device retiring = world.devices.get(1);
    late.closeProcess();
    putContent(createContent(PHOTO_BYTES));
    runUntil(() -> listPinningDevices().contains(retiring));
    author.setDisconnected(true);
    world.awaitResult(retiring.getNode().startRetirement());
    world.devices.forEach(Device::bringOnline);

    retireDevice(retiring);

    assertThat(listPinningDevices()).containsExactly(world.devices.get(0), author, late);
  }

  @Test
  void limitedAuthorHandsOverItsPinAndCanDeleteItsCopy() throws IOException {
    startDevices(4);
    String reference = putContent(createContent(PHOTO_BYTES));
    List<Device> holders = awaitHolders(reference);
    setPriority(holders.get(0), FetchPriority.ON_DEMAND);
    runUntil(() -> !listPinningDevices().contains(holders.get(0)));
    assertThat(listPinningDevices()).contains(author);
    assertThat(getStatus(author, reference).isSaved()).isTrue();

    setPriority(holders.get(0), FetchPriority.NORMAL);
    setPriority(author, FetchPriority.ON_DEMAND);
    runUntil(() -> !listPinningDevices().contains(author));

    assertThat(listPinningDevices()).containsExactlyInAnyOrderElementsOf(holders);
    assertThat(getStatus(author, reference).storedBytes()).isEqualTo(PHOTO_BYTES);
    deleteCopy(author, reference);
    assertThat(listFiles(author)).isEmpty();
  }

  private void setPriority(Device device, FetchPriority priority) {
    ChannelOptions options = ChannelOptions.DEFAULT.withPriority(priority);
    world.awaitResult(device.getNode().followChannel(CHANNEL, options));
  }
}

package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.replication.RecruitFrame;
import io.balticrelay.protocol.wire.Frame;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Archives ask the members in reach for a later policy before they delete. */
class PolicyLookupTest extends RetentionFixture {
  private static final String TEXT = "saved-post";

  /** Among 30 devices, the one with the later policy is no neighbor of most archives. */
  @ParameterizedTest
  @ValueSource(ints = {7, 30})
  void archivesKeepDataIfAnotherArchiveHasEndedRetention(int deviceCount) throws IOException {
    List<Device> holders = createArchives(deviceCount);
    List<Device> pinners = listPinners();
    Device operator = new Device(world, deviceCount);
    world.devices.add(operator);
    operator.startProcess(true);
    followChannel(List.of(operator));
    setRetention(operator, 0);
    unfollowChannel(List.of(operator));

    returnAfterThreeDays();

    assertThat(holders).allMatch(holder -> hasText(holder, TEXT));
    assertThat(listPinners()).isEqualTo(pinners);
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 30})
  void archivesDeleteDataUnderUnchangedPolicy(int deviceCount) throws IOException {
    List<Device> holders = createArchives(deviceCount);

    returnAfterThreeDays();

    assertThat(holders).noneMatch(holder -> hasText(holder, TEXT));
    assertThat(listPinners()).isEmpty();
  }

  /** Returns the former followers of a channel with one post, one attachment and a short period. */
  private List<Device> createArchives(int deviceCount) throws IOException {
    startDevices(deviceCount);
    // A replica would carry the channel, and pass the policy on.
    Frame ignored = new RecruitFrame(ChannelId.fromName("other"), 0, RecruitFrame.Kind.REFUSAL);
    for (Device device : world.devices) {
      world.frameRewriters.put(device, frame -> frame instanceof RecruitFrame ? ignored : frame);
    }
    List<Device> holders = getDevices(0, 1, 2, 3, 4);
    followChannel(holders);
    savePost(TEXT);
    awaitHolders(putContent(createContent(1_000)));
    setRetention(author, 1);
    unfollowChannel(holders);
    assertThat(listPinners()).hasSize(4);
    return holders;
  }

  private List<Device> listPinners() throws IOException {
    List<Device> pinners = new ArrayList<>();
    for (Device device : world.devices) {
      if (!listFiles(device).isEmpty()) {
        pinners.add(device);
      }
    }
    return pinners;
  }

  private void returnAfterThreeDays() {
    skipDays(3);
    world.devices.forEach(Device::bringOnline);
    world.runFor(3 * PRUNING_MILLIS);
  }
}

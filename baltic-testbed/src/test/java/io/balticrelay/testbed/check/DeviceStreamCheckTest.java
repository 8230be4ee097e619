package io.balticrelay.testbed.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.simulator.Scenario;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.Workload;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Device 0 posts to the channels 0, 1 and 0, and device 1 reads all three in its channel streams.
 */
class DeviceStreamCheckTest {
  private static List<Finding> checkDeviceStream(double followSeconds, int... postNumbers) {
    return checkDeviceStreamAt(10, followSeconds, postNumbers);
  }

  private static List<Finding> checkDeviceStreamAt(
      double readSeconds, double followSeconds, int... postNumbers) {
    Scenario scenario = new Scenario("merge", 1, 29);
    scenario.addLaptop(NatType.PUBLIC, "first", "second");
    scenario.addLaptop(NatType.CONE, "first");
    IntStream.range(0, 3)
        .forEach(number -> scenario.addPost(1 + number, 0, number == 1 ? "second" : "first", 10));
    scenario.addEvent(new Event.Follow(Micros.fromSeconds(followSeconds), 1, 1));
    Workload workload = scenario.build();
    List<Event.Post> posts = workload.getEvents(0).stream().map(Event.Post.class::cast).toList();
    ShardRecorder recorder = new ShardRecorder(workload, List.of(1));
    DeviceObserver reader = recorder.getObserver(1);
    long time = 10 * Micros.SECOND;
    for (Event.Post post : posts) {
      long sequence = workload.getPostIds().getMessageIndex(post.postId()) + 1L;
      reader.onDelivered(time, post.channel(), sequence, 0, sequence, post.postId(), post.size());
    }
    reader.onDeviceStreamOpened(time, 0);
    reader.onSample(time, 0, 0, 0, 0);
    IntStream.range(0, postNumbers.length)
        .forEach(
            index ->
                reader.onDeviceStreamDelivered(
                    Micros.fromSeconds(readSeconds),
                    index + 1L,
                    0,
                    posts.get(postNumbers[index]).postId()));
    return listFindings(recorder);
  }

  @Test
  void acceptsTheOrderOfTheAuthor() {
    assertThat(checkDeviceStream(0, 0, 1, 2)).isEmpty();
  }

  @Test
  void findsInversionAcrossChannels() {
    assertThat(checkDeviceStream(0, 0, 2, 1)).containsExactly(Finding.ORDER);
  }

  @Test
  void acceptsLateHistoryOfANewlyFollowedChannel() {
    assertThat(checkDeviceStream(5, 0, 2, 1)).isEmpty();
  }

  @Test
  void findsDuplicate() {
    assertThat(checkDeviceStream(0, 0, 1, 1, 2)).containsExactly(Finding.DUPLICATE);
  }

  @Test
  void findsMessageThatIsHeldWithoutCause() {
    assertThat(checkDeviceStream(0, 0, 1)).containsExactly(Finding.GAP);
  }

  @Test
  void findsMessageThatIsHeldAlthoughOthersArriveAtTheEnd() {
    assertThat(checkDeviceStreamAt(28, 0, 0, 1)).containsExactly(Finding.GAP);
  }

  @Test
  void letsOnlyAnInterruptedReplayOfHistoryFinishAfterTheEnd() {
    assertThat(checkReplay(28, 31, 33)).isEmpty();
    assertThat(checkReplay(25, 31, 33)).isEmpty();
    assertThat(checkReplay(28, 31)).containsExactly(Finding.GAP);
    assertThat(checkReplay(20, 31, 33)).containsExactly(Finding.GAP);
  }

  @Test
  void allowsThrottlingOnlyDuringACatchUp() {
    assertThat(checkReplayAfterClaim(5, 28, 31, 33)).isEmpty();
    assertThat(checkReplayAfterClaim(24, 25, 31, 33)).isEmpty();
    assertThat(checkReplayAfterClaim(5, 25, 31, 33)).containsExactly(Finding.GAP);
  }

  private static List<Finding> checkReplay(double... readSeconds) {
    return checkReplayAfterClaim(30, readSeconds);
  }

  /**
   * The run ends at 29 s. The device is caught up from {@code claimSeconds}, and its stream
   * delivers the first of three history messages at {@code readSeconds}.
   */
  private static List<Finding> checkReplayAfterClaim(double claimSeconds, double... readSeconds) {
    Scenario scenario = new Scenario("replay", 1, 29);
    int device = scenario.addLaptop(NatType.PUBLIC, "first");
    scenario.addHistory("first", List.of(device), 3);
    Workload workload = scenario.build();
    ShardRecorder recorder = new ShardRecorder(workload, List.of(device));
    DeviceObserver reader = recorder.getObserver(device);
    reader.onDeviceStreamOpened(0, 0);
    reader.onCaughtUpChanged(Micros.fromSeconds(claimSeconds), 0, true);
    reader.onSample(10 * Micros.SECOND, 0, 0, 0, 0);
    for (int index = 0; index < readSeconds.length; index++) {
      reader.onDeviceStreamDelivered(
          Micros.fromSeconds(readSeconds[index]),
          index + 1L,
          0,
          workload.getMessages(0).getPostId(index));
    }
    return listFindings(recorder);
  }

  private static List<Finding> listFindings(ShardRecorder recorder) {
    Findings findings = recorder.finishSummary().findings;
    return Stream.of(Finding.values()).filter(finding -> findings.getCount(finding) > 0).toList();
  }
}

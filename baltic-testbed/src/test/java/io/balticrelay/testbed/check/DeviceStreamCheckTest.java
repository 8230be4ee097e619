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
    Findings findings = recorder.finishSummary().findings;
    return Stream.of(Finding.values()).filter(finding -> findings.getCount(finding) > 0).toList();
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
  void findsNoGapOnlyWhileTheReplayAdvances() {
    assertThat(checkDeviceStreamAt(28, 0, 0, 1)).isEmpty();
    assertThat(checkDeviceStreamAt(26, 0, 0, 1)).containsExactly(Finding.GAP);
  }
}

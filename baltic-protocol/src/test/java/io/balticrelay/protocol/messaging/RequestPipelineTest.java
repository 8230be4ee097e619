package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.reconciliation.FeedSpan;
import io.balticrelay.protocol.reconciliation.RequestFrame;
import io.balticrelay.protocol.reconciliation.ResponseFrame;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random backlogs, sources and faults against the invariants of the request pipelines:
 *
 * <ul>
 *   <li>A message is in two open requests only after a request has been released.
 *   <li>The healthy sources stay busy, whatever the others do.
 *   <li>Only what a faulty source had in its pipeline is fetched twice, apart from overruns.
 *   <li>No request keeps a part of the window: the next backlog is as fast as the first.
 * </ul>
 */
class RequestPipelineTest {
  private static final List<ChannelId> CHANNELS =
      List.of(FakeFleet.CHANNEL, ChannelId.fromName("dispatch"), ChannelId.fromName("all-hands"));

  private final List<FakeDevice> sources = new ArrayList<>();
  private final Map<Long, RequestFrame> openRequests = new HashMap<>();
  private FakeFleet fleet;
  private Random random;
  private FakeDevice phone;
  private int faultCount;

  static LongStream listSeeds() {
    // In seed 128 a silent source has the whole window, and in 94 one trickles.
    return LongStream.concat(
        LongStream.range(0, Long.getLong("baltic.seedCount", 20)), LongStream.of(94, 128));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsHealthySourcesBusyAndFetchesLittleTwice(long seed) {
    fleet = new FakeFleet(seed);
    random = fleet.random;
    phone = fleet.addDevice(DeviceClass.PHONE);
    for (int count = 2 + random.nextInt(6); count > 0; count--) {
      sources.add(fleet.addDevice(DeviceClass.LAPTOP));
    }
    fleet.devices.forEach(device -> CHANNELS.forEach(device.service::followChannel));
    phone.service.setPriority(CHANNELS.get(random.nextInt(3)), FetchPriority.HIGH);

    for (int round = 0; round < 2; round++) {
      long fetchedCount = phone.getCounter("fetched_messages");
      long storedCount = phone.getCounter("stored_messages");
      long byteCount = storeBacklog();
      long healthyBytesPerMilli = linkSources();

      fleet.advanceTime(byteCount * 3 / 2 / healthyBytesPerMilli + 4_000);

      for (ChannelId channel : CHANNELS) {
        assertThat(phone.store.openLog(channel).getMessageCount())
            .as(
                "%s at %d ms",
                phone.service.getChannelStatus(channel), fleet.scheduler.getTimeMillis())
            .isEqualTo(sources.get(0).store.openLog(channel).getMessageCount());
      }
      assertThat(phone.getCounter("fetched_messages") - fetchedCount)
          .isLessThan(
              (phone.getCounter("stored_messages") - storedCount) * 11 / 10 + 1_000L * faultCount);
      phone.disconnect();
      openRequests.clear();
    }
    assertThat(phone.rejections).isEmpty();
  }

  /** Returns the payload bytes of a new backlog in each channel. */
  private long storeBacklog() {
    long byteCount = 0;
    for (ChannelId channel : CHANNELS) {
      int authorCount = (int) Math.pow(200, random.nextDouble());
      int payloadBytes = 500 + random.nextInt(1_000);
      for (int rank = 1; rank <= authorCount; rank++) {
        int messageCount = 1 + 1_000 / rank;
        List<VerifiedRange> feed = fleet.createFeed(messageCount, payloadBytes);
        sources.forEach(source -> feed.forEach(source.store.openLog(channel)::appendRange));
        byteCount += (long) messageCount * payloadBytes;
      }
    }
    return byteCount;
  }

  /** Returns the total rate of the sources that get no fault, of which the first is one. */
  private long linkSources() {
    long healthyBytesPerMilli = 0;
    faultCount = 0;
    for (FakeDevice source : sources) {
      int delayMillis = 2 + random.nextInt(50);
      fleet.linkDevices(phone, source, 2 * delayMillis);
      FakeLink link = source.findLink(phone);
      link.delayMillis = delayMillis;
      link.reverse.delayMillis = delayMillis;
      link.bulkBytesPerMilli = (int) (200 * Math.pow(10, random.nextDouble()));
      link.filter = this::recordResponse;
      link.reverse.filter = this::checkRequest;
      if (source == sources.get(0) || random.nextBoolean()) {
        healthyBytesPerMilli += link.bulkBytesPerMilli;
      } else {
        faultCount++;
        fleet.scheduler.schedule(random.nextInt(2_000), () -> injectFault(link));
      }
    }
    return healthyBytesPerMilli;
  }

  private void injectFault(FakeLink link) {
    switch (random.nextInt(4)) {
      case 0 -> link.close();
      case 1 -> link.filter = frame -> frame.getLane() == Lane.BULK ? null : frame;
      case 2 -> link.stallBulkLane(random.nextInt(20_000));
      default -> link.bulkBytesPerMilli = 1 + random.nextInt(20);
    }
  }

  private Frame recordResponse(Frame frame) {
    if (frame instanceof ResponseFrame response && response.isLast()) {
      openRequests.remove(response.requestId());
    }
    return frame;
  }

  private Frame checkRequest(Frame frame) {
    if (frame instanceof RequestFrame request) {
      if (phone.getCounter("requests_overdue") == 0 && phone.links.size() == sources.size()) {
        assertThat(openRequests.values()).noneMatch(other -> isOverlapping(request, other));
      }
      openRequests.put(request.requestId(), request);
    }
    return frame;
  }

  private static boolean isOverlapping(RequestFrame left, RequestFrame right) {
    for (FeedSpan span : left.spans()) {
      for (FeedSpan other : right.spans()) {
        if (span.head().author().equals(other.head().author())
            && span.firstSequence() <= other.lastSequence()
            && other.firstSequence() <= span.lastSequence()) {
          return true;
        }
      }
    }
    return false;
  }
}

package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.port.UplinkStatus;
import io.balticrelay.protocol.reconciliation.FeedSpan;
import io.balticrelay.protocol.reconciliation.RequestFrame;
import io.balticrelay.protocol.reconciliation.ResponseFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How a source shares its uplink among the peers that request messages. */
class ServingTest {
  private final FakeFleet fleet = new FakeFleet(1);

  private FakeDevice addSource(int feedCount) {
    FakeDevice source = fleet.addFollower(DeviceClass.LAPTOP);
    for (int index = 0; index < feedCount; index++) {
      FakeFleet.storeRanges(List.of(source), fleet.createFeed(200, 1_000));
    }
    return source;
  }

  /** The fast link needs 8 s for the 20 MB. */
  @ParameterizedTest
  @EnumSource(names = {"CONE", "SYMMETRIC"})
  void slowClientDoesNotDelayAnotherClientOfAnIdleUplink(NatType slowClientNatType) {
    FakeDevice source = addSource(100);
    FakeDevice slowClient = fleet.addFollower(DeviceClass.PHONE);
    slowClient.natType = slowClientNatType;
    fleet.linkDevices(slowClient, source);
    source.findLink(slowClient).bulkBytesPerMilli = 250;
    fleet.advanceTime(2_000);
    FakeDevice fastClient = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkDevices(fastClient, source);

    fleet.advanceTime(10_000);

    assertThat(fastClient.getLog().getMessageCount()).isEqualTo(20_000);
    assertThat(source.getCounter("requests_refused")).isZero();
  }

  /** The four links need 2 s for the 20 MB. The estimate of a queue may be 15 ms too low. */
  @ParameterizedTest
  @ValueSource(ints = {100, 85})
  void clientDoesNotTakeTheQueuesOfItsSourcesForItsOwn(int estimatedQueueMillis) {
    List<FakeDevice> sources = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      sources.add(fleet.addFollower(DeviceClass.LAPTOP));
    }
    for (int index = 0; index < 100; index++) {
      FakeFleet.storeRanges(sources, fleet.createFeed(200, 1_000));
    }
    FakeDevice client = fleet.addFollower(DeviceClass.PHONE);
    for (FakeDevice source : sources) {
      source.uplinkStatus = new UplinkStatus(9_000_000, 9_000_000, estimatedQueueMillis);
      fleet.linkDevices(client, source);
      source.findLink(client).delayMillis += 100;
      client.findLink(source).inboundQueueMillis = 100;
    }

    fleet.advanceTime(6_000);

    assertThat(client.getLog().getMessageCount()).isEqualTo(20_000);
  }

  @Test
  void favorsTheClientThatGetsLeastFromAllItsSources() {
    FakeDevice source = addSource(100);
    FakeDevice poorClient = fleet.addFollower(DeviceClass.PHONE);
    FakeDevice richClient = fleet.addFollower(DeviceClass.PHONE);
    FakeDevice otherSource = fleet.addFollower(DeviceClass.LAPTOP);
    fleet.linkDevices(otherSource, source);
    fleet.advanceTime(10_000);
    fleet.linkDevices(poorClient, source);
    fleet.linkDevices(richClient, source);
    fleet.linkDevices(richClient, otherSource);

    fleet.advanceTime(3_000);

    assertThat(source.findLink(poorClient).bulkWeight).isGreaterThan(1.5);
    assertThat(source.findLink(richClient).bulkWeight).isLessThan(0.75);
  }

  @Test
  void fullRequestQueueRefusesWithARetryDelayAndServesTheRestInOrder() {
    FakeDevice source = addSource(1);
    FakeDevice client = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkDevices(client, source);
    fleet.advanceTime(2_000);
    FakeLink link = source.findLink(client);
    link.sentFrames.clear();
    link.stallBulkLane(1_000);
    FeedSpan span = new FeedSpan(source.getLog().getHeads().get(0), 1, 10);

    for (long requestId = 1_000; requestId < 1_100; requestId++) {
      link.reverse.sendFrame(
          new RequestFrame(
              FakeFleet.CHANNEL, requestId, true, false, false, 10_000, 0, List.of(span)));
    }
    fleet.advanceTime(3_000);

    Map<Boolean, List<ResponseFrame>> responses =
        link.getSentFrames(ResponseFrame.class).stream()
            .collect(Collectors.partitioningBy(response -> response.ranges().isEmpty()));
    assertThat(responses.get(false))
        .extracting(ResponseFrame::requestId)
        .hasSizeBetween(32, 33)
        .isSorted();
    assertThat(responses.get(true))
        .hasSize(100 - responses.get(false).size())
        .allMatch(refusal -> refusal.isLast() && refusal.retryMillis() > 0);
  }
}

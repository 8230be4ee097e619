package io.balticrelay.protocol.messaging;

import static io.balticrelay.protocol.messaging.FakeFleet.CHANNEL;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.identity.DeviceClass;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PrunedLogRetirementTest extends RetentionFleet {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedAcknowledgementCoversNoLaterStatement(boolean arePeersPaused) {
    postMessages(3);
    if (arePeersPaused) {
      laptops.forEach(laptop -> laptop.service.setPriority(CHANNEL, FetchPriority.PAUSED));
    }
    laptops.forEach(laptop -> laptop.links.forEach(link -> link.delayMillis = 4_000));
    author.service.startRetirement();
    fleet.advanceTime(2_000);
    author.links.forEach(link -> link.delayMillis = 25_000);

    setRetention(1, 30);

    assertThat(author.service.listUnconfirmedLogs()).hasSize(1);
    author.links.forEach(link -> link.delayMillis = 10);
    laptops.forEach(laptop -> laptop.links.forEach(link -> link.delayMillis = 10));
    fleet.advanceTime(60_000);
    assertThat(author.service.listUnconfirmedLogs()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pausedPeersWithSameFloorsCountUnlessTheyRetire(boolean arePeersRetiring) {
    setRetention(1, 1);
    postMessages(3);
    skipDays(2);
    laptops.forEach(laptop -> laptop.service.setPriority(CHANNEL, FetchPriority.PAUSED));
    if (arePeersRetiring) {
      laptops.forEach(laptop -> laptop.service.startRetirement());
    }
    fleet.advanceTime(10_000);

    author.service.startRetirement();
    fleet.advanceTime(30_000);

    assertThat(author.service.listUnconfirmedLogs()).hasSize(arePeersRetiring ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 30})
  void retiringDeviceCopiesFloorsOfLogWithoutMessages(int laterDayCount) {
    setRetention(1, 1);
    postMessages(3);
    skipDays(2);
    setRetention(2, laterDayCount);
    assertThat(author.getLog().getMessageCount()).isZero();
    laptops.stream().filter(laptop -> laptop != author).forEach(FakeDevice::disconnect);
    author.service.startRetirement();
    fleet.advanceTime(10_000);
    assertThat(author.service.listUnconfirmedLogs()).containsExactly(CHANNEL);

    List<FakeDevice> phones = fleet.addBystanders(3, DeviceClass.PHONE);
    fleet.linkToAll(author, phones);
    fleet.advanceTime(60_000);

    assertThat(author.service.listUnconfirmedLogs()).isEmpty();
    assertThat(phones).noneMatch(phone -> phone.getLog().getFloors(author.id).isEmpty());
  }
}

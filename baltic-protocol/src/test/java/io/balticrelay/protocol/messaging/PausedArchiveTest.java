package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.identity.ChannelId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Paused followers whose peers are all paused. The other followers visit each registration once.
 */
class PausedArchiveTest extends RetentionFleet {
  private static final ChannelId SCOPE = CHANNEL.deriveScope(0);

  /** Device 0 is the author, and device 1 a holder. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void registersAgainOnlyAfterNewPost(int deviceIndex) {
    FakeDevice device = laptops.get(deviceIndex);
    postMessages(1);
    laptops.forEach(laptop -> laptop.service.setPriority(CHANNEL, FetchPriority.PAUSED));
    assertThat(countRegistrations(device, 60)).isEqualTo(1);

    long postId = author.postMessage();

    assertThat(countRegistrations(device, 10)).isEqualTo(1);
    assertThat(author.getHolders(postId)).hasSize(3);
    assertThat(countRegistrations(device, 60)).isZero();
    assertThat(device.archivedChannels).contains(SCOPE);
  }

  private int countRegistrations(FakeDevice device, int durationSeconds) {
    int registrationCount = 0;
    for (int step = 0; step < 10 * durationSeconds; step++) {
      boolean wasRegistered = device.archivedChannels.contains(SCOPE);
      fleet.advanceTime(100);
      registrationCount += !wasRegistered && device.archivedChannels.contains(SCOPE) ? 1 : 0;
    }
    return registrationCount;
  }
}

package io.balticrelay.testbed.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.testbed.workload.History;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

class BenchFixtureTest {
  @Test
  void distributesMessagesByZipfsLaw() {
    List<Integer> counts =
        BenchFixture.distributeMessages(115_200, 1200).stream()
            .map(History.AuthorCount::messageCount)
            .toList();
    assertThat(counts)
        .startsWith(14_869)
        .endsWith(13)
        .isSortedAccordingTo(Comparator.reverseOrder());
    assertThat(counts.stream().mapToInt(Integer::intValue).sum()).isEqualTo(115_200);
    assertThatThrownBy(() -> BenchFixture.distributeMessages(5, 6))
        .hasMessageContaining("authors must be");
  }

  @Test
  void acceptsOnlyCompleteAndIntactStore() throws IOException {
    Path holder;
    try (BenchFixture fixture = new BenchFixture(50, 7, 100, List.of())) {
      holder = fixture.createHolder();
      fixture.verifyStore(holder);
      assertThatThrownBy(() -> fixture.verifyStore(fixture.createDevice(DeviceClass.PHONE)))
          .hasMessage("expected 50 messages, got 0");
      try (BenchFixture other = new BenchFixture(50, 7, 101, List.of())) {
        assertThatThrownBy(() -> other.verifyStore(holder))
            .hasMessageContaining("offset 1 is unknown, altered");
      }
    }
    assertThat(holder).doesNotExist();
  }
}

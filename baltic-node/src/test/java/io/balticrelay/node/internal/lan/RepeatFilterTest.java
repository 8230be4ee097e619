package io.balticrelay.node.internal.lan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RepeatFilterTest {
  @Test
  void reportsAnAnnouncementAgainOnlyAfterAnAbsence() {
    RepeatFilter filter = new RepeatFilter();

    assertThat(
            Stream.of(0, 20, 60, 120, 140)
                .filter(
                    seconds -> filter.recordAnnouncement("key", TimeUnit.SECONDS.toNanos(seconds))))
        .containsExactly(0, 120);
  }
}

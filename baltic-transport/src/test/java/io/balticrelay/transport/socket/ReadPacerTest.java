package io.balticrelay.transport.socket;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadPacerTest {
  private final ReadPacer pacer = new ReadPacer();
  private long nowMicros = 1_000_000;
  private int readCount;
  private long maxPauseMicros;
  private int maxBatchPackets;

  /** Reads evenly spaced packets as soon as the pacer allows. */
  private void receiveDownload(int mbitPerSecond, long roundTripMicros, long durationMicros) {
    long gapMicros = 12_000 / mbitPerSecond;
    long endMicros = nowMicros + durationMicros;
    long arrivalMicros = nowMicros;
    while (nowMicros < endMicros) {
      int packetCount = 0;
      for (; arrivalMicros <= nowMicros; arrivalMicros += gapMicros) {
        pacer.recordBulkPacket();
        packetCount++;
      }
      long pauseMicros = pacer.computePauseMicros(roundTripMicros, nowMicros);
      readCount++;
      maxPauseMicros = Math.max(maxPauseMicros, pauseMicros);
      maxBatchPackets = Math.max(maxBatchPackets, packetCount);
      nowMicros = Math.max(arrivalMicros, nowMicros + pauseMicros);
    }
  }

  @Test
  void readsOneHourReturnInFewerThanNineHundredBatches() {
    receiveDownload(50, 70_000, 6_000_000);

    assertThat(readCount).isLessThan(900);
  }

  @ParameterizedTest
  @CsvSource({
    // Mbit/s, round trip in microseconds, longest pause
    "2, 70000, 0",
    "50, 600000, 8000",
    "50, 32000, 4000",
    "50, 1000, 2000",
    "50, 0, 2000",
    "200, 70000, 3000",
    "1000, 70000, 0",
  })
  void limitsPauseByRoundTripAndReceiveBuffer(
      int mbitPerSecond, long roundTripMicros, long expectedMaxMicros) {
    receiveDownload(mbitPerSecond, roundTripMicros, 2_000_000);

    assertThat(maxPauseMicros).isBetween(expectedMaxMicros * 9 / 10, expectedMaxMicros);
    assertThat(maxBatchPackets).isLessThan(64);
  }

  @Test
  void doesNotPauseAfterLargeBatchOnLan() {
    for (int index = 0; index < 40; index++) {
      pacer.recordBulkPacket();
    }

    assertThat(pacer.computePauseMicros(300, nowMicros)).isZero();
  }

  @Test
  void startsEachDownloadWithShortPauses() {
    receiveDownload(50, 70_000, 2_000_000);
    nowMicros += 100_000;
    maxPauseMicros = 0;
    receiveDownload(50, 70_000, 30_000);

    assertThat(maxPauseMicros).isLessThan(3500);
  }
}

package io.balticrelay.protocol.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LastWriterWinsMapTest {
  @Test
  void writeAfterOfflineRestartBeatsEarlierWrites() {
    LastWriterWinsMap writer = new LastWriterWinsMap();
    LastWriterWinsMap peer = new LastWriterWinsMap();
    writer.put("first", new byte[] {1});
    writer.put("second", new byte[] {1});
    reconcileMaps(writer, peer);

    LastWriterWinsMap restartedWriter = new LastWriterWinsMap();
    restartedWriter.put("second", new byte[] {2});
    reconcileMaps(restartedWriter, peer);

    assertThat(restartedWriter.get("second")).containsExactly(2);
    assertThat(peer.get("second")).containsExactly(2);
  }

  @Test
  void wrongClockNeitherPreventsAnOverwriteNorAffectsOtherKeys() {
    LastWriterWinsMap skewed = new LastWriterWinsMap(() -> 1L << 55);
    LastWriterWinsMap writer = new LastWriterWinsMap(() -> 100);
    skewed.put("first", new byte[] {1});
    reconcileMaps(writer, skewed);
    writer.put("first", new byte[] {2});
    writer.put("second", new byte[] {2});
    reconcileMaps(writer, skewed);

    LastWriterWinsMap restartedWriter = new LastWriterWinsMap(() -> 200);
    restartedWriter.put("second", new byte[] {3});
    reconcileMaps(restartedWriter, skewed);

    assertThat(skewed.get("first")).containsExactly(2);
    assertThat(skewed.get("second")).containsExactly(3);
  }

  @Test
  void updatesAFullMapWithinTheLimitOfARequest() {
    LastWriterWinsMap writer = createMap("key", LastWriterWinsMap.MAX_ENTRY_COUNT);
    LastWriterWinsMap reader = new LastWriterWinsMap();
    convergeMaps(writer, reader);
    for (int index = 0; index < 1_000; index++) {
      writer.put("key" + index, new byte[] {2});
    }

    convergeMaps(writer, reader);

    assertThat(reader.get("key999")).containsExactly(2);
  }

  @Test
  void keepsTheKeysWithWhichTwoWritersExceedTheLimit() {
    LastWriterWinsMap north = createMap("north", LastWriterWinsMap.MAX_ENTRY_COUNT);
    LastWriterWinsMap south = createMap("south", LastWriterWinsMap.MAX_ENTRY_COUNT);

    convergeMaps(north, south);

    for (int index = 0; index < LastWriterWinsMap.MAX_ENTRY_COUNT; index++) {
      assertThat(north.get("south" + index)).isNotNull();
      assertThat(south.get("north" + index)).isNotNull();
    }
    assertThatIllegalArgumentException().isThrownBy(() -> north.put("more", new byte[1]));
  }

  @Test
  void convergesBeyondTheLimitOfMerges() {
    LastWriterWinsMap first = createMap("b", LastWriterWinsMap.MAX_ENTRY_COUNT);
    convergeMaps(first, createMap("c", LastWriterWinsMap.MAX_ENTRY_COUNT));

    convergeMaps(first, createMap("a", 100));

    assertThat(first.get("a99")).isNotNull();
  }

  @Test
  void busyKeysStarveNoOther() {
    LastWriterWinsMap writer = new LastWriterWinsMap();
    LastWriterWinsMap reader = new LastWriterWinsMap();
    writer.put("warning", new byte[] {1});

    for (int round = 0; round < 4; round++) {
      for (int index = 0; index < 10; index++) {
        writer.put("camera" + index, new byte[50_000]);
      }
      pullDelta(reader, writer);
    }

    assertThat(reader.get("warning")).isNotNull();
    assertThat(reader.get("camera9")).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(longs = {(1L << 55) + 1_000, (1L << 56) - 1})
  void aFaultyClockStopsNoLaterWrite(long faultyClock) {
    AtomicLong wallClock = new AtomicLong(1_000);
    LastWriterWinsMap writer = new LastWriterWinsMap(wallClock::get);
    LastWriterWinsMap reader = new LastWriterWinsMap(wallClock::get);
    writer.merge(
        WireWriter.encodeValue(
            delta -> {
              delta.writeVarint(1);
              delta.writeBuffer(StandardCharsets.UTF_8.encode("gate"));
              delta.writeVarint(faultyClock);
              delta.writeBuffer(ByteBuffer.allocate(1));
            }));

    writer.put("gate", new byte[] {2});
    wallClock.incrementAndGet();
    convergeMaps(writer, reader);

    assertThat(reader.get("gate")).containsExactly(2);
  }

  private static LastWriterWinsMap createMap(String keyPrefix, int keyCount) {
    LastWriterWinsMap map = new LastWriterWinsMap();
    for (int index = 0; index < keyCount; index++) {
      map.put(keyPrefix + index, new byte[] {1});
    }
    return map;
  }

  private static void convergeMaps(Digest first, Digest second) {
    for (int round = 0; round < 8; round++) {
      reconcileMaps(first, second);
    }
    assertThat(first.summarize()).isEqualTo(second.summarize());
  }

  private static void reconcileMaps(Digest first, Digest second) {
    pullDelta(first, second);
    pullDelta(second, first);
  }

  private static void pullDelta(Digest target, Digest source) {
    byte[] request = target.compare(source.summarize());
    if (request != null) {
      assertThat(request.length).isLessThanOrEqualTo(Digest.MAX_BYTES);
      target.merge(source.fetch(request));
    }
  }
}

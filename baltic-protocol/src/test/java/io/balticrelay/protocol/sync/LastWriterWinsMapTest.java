package io.balticrelay.protocol.sync;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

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

  private static void reconcileMaps(Digest first, Digest second) {
    pullDelta(first, second);
    pullDelta(second, first);
  }

  private static void pullDelta(Digest target, Digest source) {
    byte[] request = target.compare(source.summarize());
    if (request != null) {
      target.merge(source.fetch(request));
    }
  }
}

package io.balticrelay.protocol.channel;

import io.balticrelay.protocol.message.FeedPosition;
import java.util.ArrayList;
import java.util.List;

/** Lists of feed positions in frames. */
public final class Positions {
  /** The limit on the positions in one frame. */
  public static final int MAX_COUNT = 1024;

  private Positions() {}

  /** Splits {@code positions} into lists that fit a frame, between authors where possible. */
  public static List<List<FeedPosition>> splitList(List<FeedPosition> positions) {
    List<List<FeedPosition>> chunks = new ArrayList<>();
    int start = 0;
    while (start < positions.size()) {
      int end = Math.min(start + MAX_COUNT, positions.size());
      while (end < positions.size()
          && end > start + MAX_COUNT / 2
          && positions.get(end).author().equals(positions.get(end - 1).author())) {
        end--;
      }
      chunks.add(positions.subList(start, end));
      start = end;
    }
    return chunks;
  }
}

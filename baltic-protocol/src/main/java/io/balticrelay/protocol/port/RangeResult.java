package io.balticrelay.protocol.port;

import io.balticrelay.protocol.message.MessageRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * The answer to a {@link RangeQuery}.
 *
 * @param ranges consecutive, from the query's first sequence number; after a failure, those that
 *     precede it
 */
public record RangeResult(ReadStatus status, List<MessageRange> ranges) {
  /**
   * Applies the limit of {@link ChannelLog#readRanges}, for implementations of it.
   *
   * @param reader returns the first range of a query, or a failure without a range
   */
  public static List<RangeResult> collectResults(
      List<RangeQuery> queries, int maxEncodedBytes, Function<RangeQuery, RangeResult> reader) {
    List<RangeResult> results = new ArrayList<>();
    long byteCount = 0;
    for (RangeQuery query : queries) {
      List<MessageRange> ranges = new ArrayList<>(1);
      long nextSequence = query.firstSequence();
      RangeResult next;
      do {
        next = reader.apply(new RangeQuery(query.head(), nextSequence, query.lastSequence()));
        for (MessageRange range : next.ranges) {
          ranges.add(range);
          nextSequence = range.getLastSequence() + 1;
          byteCount += range.getEncodedBytes();
        }
      } while (next.status == ReadStatus.OK
          && nextSequence <= query.lastSequence()
          && byteCount < maxEncodedBytes);
      results.add(new RangeResult(next.status, ranges));
      if (byteCount >= maxEncodedBytes) {
        break;
      }
    }
    return results;
  }
}

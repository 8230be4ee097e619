package io.balticrelay.testbed.workload;

import java.util.List;

/**
 * Messages saved before the run, at seeded times from {@code fromMicros} to before {@code
 * toMicros}.
 */
public record History(
    int channel, long fromMicros, long toMicros, int size, List<AuthorCount> counts) {
  /** The number of messages by one device. */
  public record AuthorCount(int author, int messageCount) {}
}

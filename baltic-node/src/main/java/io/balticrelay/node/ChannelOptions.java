package io.balticrelay.node;

import io.balticrelay.protocol.channel.FetchPriority;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** How a device follows a channel. Immutable. An option that is not set keeps its earlier value. */
public final class ChannelOptions {
  /** Sets no option. */
  public static final ChannelOptions DEFAULT = new ChannelOptions(false, null, null, null);

  /** The lowest positive value of {@link #withMaxBytes}. */
  public static final long MIN_MAX_BYTES = 8 << 20;

  private static final long MAX_SINCE_LEAD_MILLIS = 86_400_000;

  private final boolean isExactName;
  private final @Nullable FetchPriority priority;
  private final @Nullable Long sinceMillis;
  private final @Nullable Long maxBytes;

  private ChannelOptions(
      boolean isExactName,
      @Nullable FetchPriority priority,
      @Nullable Long sinceMillis,
      @Nullable Long maxBytes) {
    this.maxBytes = maxBytes;
    this.sinceMillis = sinceMillis;
    this.isExactName = isExactName;
    this.priority = priority;
  }

  /**
   * Takes the name as it is, to follow a channel that release 0.1.0 created under a name that is
   * now normalized or refused. While it is followed, every call accepts that name.
   */
  public ChannelOptions withExactName() {
    return new ChannelOptions(true, priority, sinceMillis, maxBytes);
  }

  /**
   * Sets the order in which backlogs are fetched, persistently. A paused channel stays readable.
   */
  public ChannelOptions withPriority(FetchPriority priority) {
    return new ChannelOptions(
        isExactName, Objects.requireNonNull(priority, "priority"), sinceMillis, maxBytes);
  }

  /**
   * Sets, persistently, the timestamp in epoch milliseconds of the oldest history to fetch, or 0
   * for all. A lower value extends the history, and a higher one deletes nothing. {@link
   * BalticNode#followChannel} refuses a value more than a day ahead.
   */
  public ChannelOptions withSince(long sinceMillis) {
    if (sinceMillis < 0) {
      throw new IllegalArgumentException("since must not be negative, got " + sinceMillis);
    }
    return new ChannelOptions(isExactName, priority, sinceMillis, maxBytes);
  }

  /**
   * Keeps, persistently, only the newest {@code maxBytes} of the channel on this device, or all
   * with 0. The device then is no holder of the channel, also after the limit is removed. It evicts
   * what it held before once three other members have acknowledged that.
   */
  public ChannelOptions withMaxBytes(long maxBytes) {
    if (maxBytes != 0 && maxBytes < MIN_MAX_BYTES) {
      throw new IllegalArgumentException(
          "max_bytes must be 0 or at least " + MIN_MAX_BYTES + ", got " + maxBytes);
    }
    return new ChannelOptions(isExactName, priority, sinceMillis, maxBytes);
  }

  /** Returns null if the option is not set. */
  public @Nullable Long getMaxBytes() {
    return maxBytes;
  }

  /** Throws {@link IllegalArgumentException} if {@code since} would exclude future messages. */
  public void checkSince(long wallTimeMillis) {
    if (sinceMillis != null && sinceMillis > wallTimeMillis + MAX_SINCE_LEAD_MILLIS) {
      throw new IllegalArgumentException(
          "since must be in epoch milliseconds and at most a day after this device's time, "
              + wallTimeMillis
              + ", got "
              + sinceMillis);
    }
  }

  /** Returns whether the name is taken without normalization. */
  public boolean isExactName() {
    return isExactName;
  }

  /** Returns the priority, or null if these options leave it unchanged. */
  public @Nullable FetchPriority getPriority() {
    return priority;
  }

  /** Returns the start of the history in Unix milliseconds, or null if it is left unchanged. */
  public @Nullable Long getSinceMillis() {
    return sinceMillis;
  }
}

package io.balticrelay.node;

import io.balticrelay.protocol.channel.FetchPriority;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** How a device follows a channel. Immutable. An option that is not set keeps its earlier value. */
public final class ChannelOptions {
  /** Sets no option. */
  public static final ChannelOptions DEFAULT = new ChannelOptions(false, null, null);

  private static final long MAX_SINCE_LEAD_MILLIS = 86_400_000;

  private final boolean isExactName;
  private final @Nullable FetchPriority priority;
  private final @Nullable Long sinceMillis;

  private ChannelOptions(
      boolean isExactName, @Nullable FetchPriority priority, @Nullable Long sinceMillis) {
    this.sinceMillis = sinceMillis;
    this.isExactName = isExactName;
    this.priority = priority;
  }

  /**
   * Takes the name as it is, to follow a channel that release 0.1.0 created under a name that is
   * now normalized or refused. While it is followed, every call accepts that name.
   */
  public ChannelOptions withExactName() {
    return new ChannelOptions(true, priority, sinceMillis);
  }

  /**
   * Sets the order in which backlogs are fetched, persistently. A paused channel stays readable.
   */
  public ChannelOptions withPriority(FetchPriority priority) {
    return new ChannelOptions(
        isExactName, Objects.requireNonNull(priority, "priority"), sinceMillis);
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
    return new ChannelOptions(isExactName, priority, sinceMillis);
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

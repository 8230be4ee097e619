package io.balticrelay.testbed.workload;

/**
 * The reversible mapping between a message's channel and index and its post id. The ids look
 * random, so that they do not compress, and they differ between seeds.
 */
public final class PostIds {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final long INVERSE_MULTIPLIER = 0xF1DE83E19937733DL;

  private final long mask;

  PostIds(long seed) {
    mask = Payloads.mixBits(seed + MULTIPLIER);
  }

  public long getPostId(int channel, int messageIndex) {
    return ((((long) channel << Integer.SIZE) | messageIndex) * MULTIPLIER) ^ mask;
  }

  /** Returns the channel of a valid id, and an arbitrary number for any other. */
  public int getChannel(long postId) {
    return (int) (decodePostId(postId) >>> Integer.SIZE);
  }

  /** Returns the index in {@link ChannelMessages} of a valid id. */
  public int getMessageIndex(long postId) {
    return (int) decodePostId(postId);
  }

  private long decodePostId(long postId) {
    return (postId ^ mask) * INVERSE_MULTIPLIER;
  }
}

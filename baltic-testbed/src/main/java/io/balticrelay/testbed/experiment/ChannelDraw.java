package io.balticrelay.testbed.experiment;

import java.util.Random;

/** Selects the channels of an experiment's devices. */
final class ChannelDraw {
  static final int CHANNELS_PER_DEVICE = 3;

  private ChannelDraw() {}

  /** Draws from {@code channelCount} channels, or from more than one device follows. */
  static String[] drawChannels(int channelCount, Random random) {
    return random
        .ints(0, Math.max(CHANNELS_PER_DEVICE + 1, channelCount))
        .distinct()
        .limit(CHANNELS_PER_DEVICE)
        .mapToObj(index -> "c" + index)
        .toArray(String[]::new);
  }
}

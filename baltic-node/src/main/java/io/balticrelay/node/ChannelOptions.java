package io.balticrelay.node;

/** How a device follows a channel. Immutable. An option that is not set keeps its earlier value. */
public final class ChannelOptions {
  /** Sets no option. */
  public static final ChannelOptions DEFAULT = new ChannelOptions(false);

  final boolean isExactName;

  private ChannelOptions(boolean isExactName) {
    this.isExactName = isExactName;
  }

  /**
   * Takes the name as it is, to follow a channel that release 0.1.0 created under a name that is
   * now normalized or refused. While it is followed, every call accepts that name.
   */
  public ChannelOptions withExactName() {
    return new ChannelOptions(true);
  }
}

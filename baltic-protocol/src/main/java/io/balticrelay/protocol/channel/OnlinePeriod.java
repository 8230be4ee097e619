package io.balticrelay.protocol.channel;

/** The running time for which a device has had a responsive link, without a suspension. */
public final class OnlinePeriod {
  private final NodeContext context;
  private boolean isOnline;
  private long startMillis;
  private long number;
  private long resumeCount;

  OnlinePeriod(NodeContext context) {
    this.context = context;
  }

  /** Checks the links and the clocks. Called once a second, and before each use. */
  public void updateState() {
    long newResumeCount = context.getOverlay().getResumeCount();
    boolean hasResponsiveLink = context.hasResponsiveLink();
    if (hasResponsiveLink != isOnline || newResumeCount != resumeCount) {
      isOnline = hasResponsiveLink;
      resumeCount = newResumeCount;
      startMillis = context.getRunningMillis();
      number++;
    }
  }

  /** Returns a value that changes whenever a period starts or ends. */
  public long getNumber() {
    return number;
  }

  /** Returns the length of the present period, or -1 if no link responds. */
  public long getDurationMillis() {
    return isOnline ? context.getRunningMillis() - startMillis : -1;
  }
}

package io.balticrelay.transport.recovery;

/** The outcomes of the loss probes that one connection has sent in one measurement. */
public final class LossSample {
  int deliveredCount;
  int lostCount;

  public int getDeliveredCount() {
    return deliveredCount;
  }

  public int getLostCount() {
    return lostCount;
  }

  public void resetCounts() {
    deliveredCount = 0;
    lostCount = 0;
  }
}

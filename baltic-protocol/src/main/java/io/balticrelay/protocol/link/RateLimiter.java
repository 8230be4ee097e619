package io.balticrelay.protocol.link;

/** A rate limit that holds a quarter of its burst in reserve for privileged requests. */
public final class RateLimiter {
  private final double tokensPerMilli;
  private final int capacity;
  private double tokenCount;
  private long updateMillis;

  public RateLimiter(double tokensPerSecond, int capacity) {
    this.tokensPerMilli = tokensPerSecond / 1000;
    this.capacity = capacity;
    this.tokenCount = capacity;
  }

  public boolean tryAcquire(long nowMillis, boolean isPrivileged) {
    tokenCount = Math.min(capacity, tokenCount + (nowMillis - updateMillis) * tokensPerMilli);
    updateMillis = nowMillis;
    if (tokenCount < 1 + (isPrivileged ? 0 : capacity / 4.0)) {
      return false;
    }
    tokenCount--;
    return true;
  }

  /** Takes back the token of a request that has turned out not to count. */
  public void refundToken() {
    tokenCount = Math.min(capacity, tokenCount + 1);
  }
}

package android.os;

/** The part of Android 10's class that Conscrypt uses. */
public final class SystemClock {
  public static long elapsedRealtime() {
    return System.nanoTime() / 1_000_000;
  }
}

package android.util;

/** The part of Android 10's class that Conscrypt uses. */
public final class Log {
  public static int w(String tag, String message) {
    System.err.println(tag + ": " + message);
    return 0;
  }
}

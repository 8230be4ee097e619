package android.os;

/** The part of Android 10's class that Conscrypt uses. */
public final class Build {
  public static final class VERSION {
    public static final int SDK_INT = 29;
  }
}

package io.balticrelay.cli.console;

import io.balticrelay.node.BalticException;
import io.balticrelay.protocol.port.StoreException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** The process exit codes, and their mapping from the exceptions of commands. */
public final class ExitCodes {
  public static final int SUCCESS = 0;
  public static final int FAILURE = 1;
  public static final int INVALID_INPUT = 2;

  private ExitCodes() {}

  /** Prints one line for an expected failure, or else the stack trace. Returns the exit code. */
  public static int reportFailure(Throwable failure, PrintWriter errorWriter) {
    boolean isWrapper =
        failure instanceof CompletionException
            || failure instanceof ExecutionException
            || failure instanceof UncheckedIOException;
    if (isWrapper && failure.getCause() != null) {
      return reportFailure(failure.getCause(), errorWriter);
    }
    boolean isInvalidInput =
        failure instanceof IllegalArgumentException
            || failure instanceof NoSuchFileException
            || failure instanceof FileAlreadyExistsException;
    if (isInvalidInput
        || failure instanceof IOException
        || failure instanceof StoreException
        || failure instanceof BalticException) {
      errorWriter.println("baltic: " + describeFailure(failure));
    } else {
      failure.printStackTrace(errorWriter);
    }
    errorWriter.flush();
    return isInvalidInput ? INVALID_INPUT : FAILURE;
  }

  /** Adds the cause to the file system exceptions whose message is only a path. */
  public static String describeFailure(Throwable failure) {
    if (failure instanceof NoSuchFileException e && e.getReason() == null) {
      return e.getFile() + ": no such file or directory";
    }
    if (failure instanceof FileAlreadyExistsException e && e.getReason() == null) {
      return e.getFile() + ": already exists";
    }
    if (failure instanceof AccessDeniedException e && e.getReason() == null) {
      return e.getFile() + ": permission denied";
    }
    return Objects.requireNonNullElse(failure.getMessage(), failure.toString());
  }
}

package io.balticrelay.cli.console;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.util.Objects;
import java.util.Set;

/** Decides whether a failed write to standard output fails the command. */
public final class StandardOutput {
  /** Commands that change nothing, so that a consumer such as head may discard their output. */
  private static final Set<String> READ_ONLY_COMMANDS =
      Set.of("status", "doctor", "history", "posts", "dashboard", "device list", "channel list");

  private StandardOutput() {}

  /** Returns whether {@code failure} reports that the reader has closed the pipe. */
  public static boolean isBrokenPipe(IOException failure) {
    // The message is the C library's, in the user's language, so a second failure supplies it.
    try {
      Pipe pipe = Pipe.open();
      pipe.source().close();
      try (Pipe.SinkChannel sink = pipe.sink()) {
        sink.write(ByteBuffer.allocate(1));
      }
      return false;
    } catch (IOException e) {
      return Objects.equals(e.getMessage(), failure.getMessage());
    }
  }

  /** Throws if the command with these {@code arguments} has lost output that is still needed. */
  public static void checkWrites(String[] arguments) throws IOException {
    if (System.out.checkError() && !(isReadOnlyCommand(arguments) && isPipeClosed())) {
      throw new IOException(
          "cannot write to standard output; any change that the command has made remains");
    }
  }

  private static boolean isReadOnlyCommand(String[] arguments) {
    return (arguments.length > 0 && READ_ONLY_COMMANDS.contains(arguments[0]))
        || (arguments.length > 1 && READ_ONLY_COMMANDS.contains(arguments[0] + " " + arguments[1]));
  }

  /** {@code System.out} discards the exception of a write, so another write must get the cause. */
  private static boolean isPipeClosed() {
    try {
      new FileOutputStream(FileDescriptor.out).write('\n');
      return false;
    } catch (IOException e) {
      return isBrokenPipe(e);
    }
  }
}

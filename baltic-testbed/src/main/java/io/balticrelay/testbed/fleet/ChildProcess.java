package io.balticrelay.testbed.fleet;

import io.balticrelay.testbed.fleet.child.Command;
import io.balticrelay.testbed.fleet.child.CommandCodec;
import io.balticrelay.testbed.fleet.child.ObservationOutput;
import io.balticrelay.testbed.fleet.child.SerialExecutor;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A child JVM of this shard, with its two pipes. Thread-safe. */
final class ChildProcess {
  /** Receives a child's output, on the thread that reads it. */
  interface Listener {
    void onBatch(byte[] batch) throws IOException;

    /** Reports an exit that {@link #killProcess} did not cause. */
    void onCrash(int exitCode, Path logFile) throws IOException;

    void onFailure(Exception failure);
  }

  private final Process process;
  private final Path logFile;
  private final DataOutputStream commands;
  private final SerialExecutor writer;
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private volatile boolean isKilled;

  /** Starts {@code command}, whose standard error is appended to {@code logFile}. */
  ChildProcess(List<String> command, Path logFile, Executor pool, Listener listener)
      throws IOException {
    this.logFile = logFile;
    process =
        new ProcessBuilder(command)
            .redirectError(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
            .start();
    commands = new DataOutputStream(process.getOutputStream());
    // A write fails only if the child has exited, which the reader reports.
    writer = new SerialExecutor(pool, failure -> {});
    pool.execute(() -> readUntilExit(listener));
  }

  /** Queues a command. It does not block, even if the child is paused and its pipe is full. */
  void sendCommand(int device, Command command) {
    writer.submitTask(
        () -> {
          commands.writeInt(device);
          CommandCodec.writeCommand(command, commands);
          commands.flush();
        });
  }

  /** Sends a signal that Java has no call for, such as STOP. */
  void sendSignal(String name) throws IOException, InterruptedException {
    Process kill = new ProcessBuilder("sh", "-c", "kill -s " + name + " " + process.pid()).start();
    if (kill.waitFor() != 0 && process.isAlive()) {
      throw new IOException("cannot send SIG" + name + " to process " + process.pid());
    }
  }

  /** Sends SIGKILL. The observations that are already in the pipe are still read. */
  void killProcess() {
    isKilled = true;
    process.toHandle().destroyForcibly();
  }

  /** Returns a future that completes when the process has exited and its output has been read. */
  CompletableFuture<Void> getTermination() {
    return termination;
  }

  private void readUntilExit(Listener listener) {
    try {
      readBatches(listener);
      int exitCode = process.waitFor();
      if (!isKilled) {
        listener.onCrash(exitCode, logFile);
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      killProcess();
      listener.onFailure(e);
    } finally {
      termination.complete(null);
    }
  }

  private void readBatches(Listener listener) throws IOException {
    try (DataInputStream input = new DataInputStream(process.getInputStream())) {
      while (true) {
        int batchBytes = input.readInt();
        if (batchBytes < 0 || batchBytes > ObservationOutput.BUFFER_BYTES) {
          throw new IOException(
              "the standard output of process " + process.pid() + " holds text, not observations");
        }
        byte[] batch = new byte[batchBytes];
        input.readFully(batch);
        listener.onBatch(batch);
      }
    } catch (EOFException e) {
      // The child has exited. A batch that a kill has cut short is dropped whole.
    }
  }
}

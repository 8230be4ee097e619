package io.balticrelay.testbed.fleet.child;

import io.balticrelay.protocol.wire.WireWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * Writes a child's observations in batches, each an int length and whole observations. A writer
 * blocks only while the buffer is full. Thread-safe.
 */
public final class ObservationOutput {
  /** The limit of a batch. */
  public static final int BUFFER_BYTES = 256 * 1024;

  /** The space that one observation may need. */
  private static final int MAX_OBSERVATION_BYTES = 64 * 1024;

  /** A kill loses the observations of at most this time. Each batch wakes three threads. */
  private static final int BATCH_DELAY_MILLIS = 100;

  private final RunClock clock;
  private ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES).position(Integer.BYTES);

  ObservationOutput(RunClock clock) {
    this.clock = clock;
  }

  /** Appends an observation with the present time, so that times ascend within the output. */
  synchronized void writeObservation(ObservationType type, int device, Consumer<WireWriter> body) {
    try {
      while (buffer.remaining() < MAX_OBSERVATION_BYTES) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while the observation buffer is full", e);
    }
    boolean wasEmpty = buffer.position() == Integer.BYTES;
    WireWriter writer = new WireWriter(buffer.array(), buffer.position());
    writer.writeEnum(type);
    writer.writeVarint(device);
    writer.writeLong(clock.getNowMicros());
    body.accept(writer);
    buffer.position(writer.getPosition());
    if (wasEmpty || buffer.remaining() < MAX_OBSERVATION_BYTES) {
      notifyAll();
    }
  }

  /** Copies batches to {@code output} until a write fails. */
  void writeBatches(OutputStream output) throws IOException, InterruptedException {
    ByteBuffer batch = ByteBuffer.allocate(BUFFER_BYTES);
    while (true) {
      batch = swapBuffer(batch.clear().position(Integer.BYTES));
      batch.putInt(0, batch.position() - Integer.BYTES);
      output.write(batch.array(), 0, batch.position());
    }
  }

  private synchronized ByteBuffer swapBuffer(ByteBuffer emptyBuffer) throws InterruptedException {
    while (buffer.position() == Integer.BYTES) {
      wait();
    }
    awaitMoreObservations();
    ByteBuffer batch = buffer;
    buffer = emptyBuffer;
    notifyAll();
    return batch;
  }

  @SuppressWarnings("WaitNotInLoop") // An early return only makes the batch smaller.
  private synchronized void awaitMoreObservations() throws InterruptedException {
    if (buffer.remaining() >= MAX_OBSERVATION_BYTES) {
      wait(BATCH_DELAY_MILLIS);
    }
  }
}

package io.balticrelay.store.attachment;

import io.balticrelay.protocol.attachment.AttachmentId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Runs the operations on each attachment in order, and on a few attachments at a time. A slow
 * operation leaves that limit, so a hung one delays only its own attachment. Confined to the
 * protocol thread.
 */
final class OperationQueues {
  private static final int MAX_FAST_WORKER_COUNT = 4;
  private static final int MAX_WORKER_COUNT = 64;

  private final Executor diskExecutor;
  private final Executor protocolExecutor;
  private final Executor delayedExecutor;
  private final Map<AttachmentId, List<Runnable>> waitingOperations = new LinkedHashMap<>();
  private final Set<AttachmentId> runningIds = new HashSet<>();
  private final Set<Worker> fastWorkers = new HashSet<>();
  private boolean isCheckScheduled;

  /** A worker is slow if it outlasts the delay of {@code delayedExecutor}. */
  OperationQueues(Executor diskExecutor, Executor protocolExecutor, Executor delayedExecutor) {
    this.diskExecutor = diskExecutor;
    this.protocolExecutor = protocolExecutor;
    this.delayedExecutor = delayedExecutor;
  }

  void addOperation(AttachmentId id, Runnable operation) {
    waitingOperations.computeIfAbsent(id, unused -> new ArrayList<>()).add(operation);
    startWorkers();
  }

  private void startWorkers() {
    for (AttachmentId id; (id = findReadyId()) != null; ) {
      if (fastWorkers.size() == MAX_FAST_WORKER_COUNT
          || runningIds.size() == MAX_WORKER_COUNT
          || !tryStartWorker(id)) {
        scheduleCheck();
        return;
      }
    }
  }

  private @Nullable AttachmentId findReadyId() {
    for (AttachmentId id : waitingOperations.keySet()) {
      if (!runningIds.contains(id)) {
        return id;
      }
    }
    return null;
  }

  private boolean tryStartWorker(AttachmentId id) {
    Worker worker = new Worker(id, Objects.requireNonNull(waitingOperations.remove(id)));
    runningIds.add(id);
    fastWorkers.add(worker);
    try {
      diskExecutor.execute(worker);
      return true;
    } catch (RejectedExecutionException | OutOfMemoryError e) {
      runningIds.remove(id);
      fastWorkers.remove(worker);
      waitingOperations.put(id, worker.operations);
      return false;
    }
  }

  private void scheduleCheck() {
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      Set<Worker> earlierWorkers = new HashSet<>(fastWorkers);
      delayedExecutor.execute(
          () -> {
            isCheckScheduled = false;
            fastWorkers.removeAll(earlierWorkers);
            startWorkers();
          });
    }
  }

  private final class Worker implements Runnable {
    final List<Runnable> operations;
    private final AttachmentId id;

    Worker(AttachmentId id, List<Runnable> operations) {
      this.id = id;
      this.operations = operations;
    }

    @Override
    public void run() {
      try {
        operations.forEach(Runnable::run);
      } finally {
        protocolExecutor.execute(this::finishWorker);
      }
    }

    private void finishWorker() {
      runningIds.remove(id);
      fastWorkers.remove(this);
      startWorkers();
    }
  }
}

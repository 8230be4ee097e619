package io.balticrelay.node.internal.posting;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.messaging.Messaging;
import io.balticrelay.protocol.port.MessageStore;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Holds posts until the logs that they read are open, in the order of the calls across all
 * channels. Confined to the protocol thread.
 */
final class PostQueue {
  private final MessageStore store;
  private final Messaging messaging;
  private final Queue<Step> steps = new ArrayDeque<>();
  private boolean isWaiting;
  private boolean isRunning;

  /** A task, and the executor that runs it when its log is open. */
  private record Step(Executor gate, Runnable task) {}

  PostQueue(MessageStore store, Messaging messaging) {
    this.store = store;
    this.messaging = messaging;
  }

  /** Passes {@code task} to {@code gate} after the earlier tasks. It must not throw. */
  void addTask(Executor gate, Runnable task) {
    if (!isWaiting) {
      for (ChannelId channel : messaging.getUnrecordedChannels()) {
        steps.add(new Step(next -> store.prepareLog(channel, next), () -> {}));
      }
    }
    steps.add(new Step(gate, task));
    runSteps();
  }

  private void runSteps() {
    if (isRunning) {
      return;
    }
    isRunning = true;
    while (!isWaiting && !steps.isEmpty()) {
      Step step = steps.remove();
      isWaiting = true;
      step.gate.execute(
          () -> {
            step.task.run();
            isWaiting = false;
            runSteps();
          });
    }
    isRunning = false;
  }
}

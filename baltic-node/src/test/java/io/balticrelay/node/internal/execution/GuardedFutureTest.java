package io.balticrelay.node.internal.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.lang.ref.WeakReference;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class GuardedFutureTest {
  private static final int MAX_COLLECTION_COUNT = 10;

  @Test
  void completedStageDoesNotRetainTheResultOfItsSource() {
    CompletableFuture<WeakReference<Object>> stage = createCompletedStage();

    for (int count = 0; count < MAX_COLLECTION_COUNT && stage.join().get() != null; count++) {
      System.gc();
    }

    assertThat(stage.join().get()).isNull();
  }

  private static CompletableFuture<WeakReference<Object>> createCompletedStage() {
    EventLoopScheduler scheduler =
        new EventLoopScheduler(new EmbeddedChannel().eventLoop(), () -> 0, new NodeEnvironment());
    CompletableFuture<Object> source = new GuardedFuture<>(scheduler, null);
    CompletableFuture<WeakReference<Object>> stage = source.thenApply(WeakReference::new);
    source.complete(new Object());
    return stage;
  }
}

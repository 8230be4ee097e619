package io.balticrelay.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.internal.runtime.NodeThreads;
import io.balticrelay.testbed.simulator.engine.Engine;
import io.balticrelay.testbed.simulator.engine.VirtualProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class VirtualThreadsTest {
  /** A nested worker task would deadlock on a resource that the outer one holds. */
  @Test
  void runsNoWorkerTaskInsideAnotherDuringAClose() {
    try (Engine engine = new Engine(1, 0, 1)) {
      VirtualThreads threads =
          new VirtualThreads(new VirtualProcess(engine.createLoop("a"), 0), () -> 0);
      NodeThreads nodeThreads = threads.createNodeThreads();
      Executor protocolExecutor = nodeThreads.selectEventLoop();
      List<String> events = new ArrayList<>();
      nodeThreads
          .getDiskExecutor()
          .execute(
              () -> {
                protocolExecutor.execute(() -> events.add("protocol task"));
                events.add("end of first worker task");
              });
      nodeThreads.getDiskExecutor().execute(() -> events.add("second worker task"));

      threads.runClosingCall(() -> protocolExecutor.execute(() -> {}));

      assertThat(events)
          .containsExactly("protocol task", "end of first worker task", "second worker task");
    }
  }
}

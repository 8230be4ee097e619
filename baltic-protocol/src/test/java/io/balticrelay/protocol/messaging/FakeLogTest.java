package io.balticrelay.protocol.messaging;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.testing.ChannelLogContract;
import java.util.ArrayDeque;
import java.util.Queue;

class FakeLogTest extends ChannelLogContract {
  private final Queue<Runnable> callbacks = new ArrayDeque<>();
  private final FakeLog log =
      new FakeLog(new ChannelId(7), new MemberId(1), () -> false, callbacks::add);

  @Override
  protected ChannelLog getLog() {
    return log;
  }

  @Override
  protected void finishPendingWork() {
    while (!callbacks.isEmpty()) {
      callbacks.remove().run();
    }
  }
}

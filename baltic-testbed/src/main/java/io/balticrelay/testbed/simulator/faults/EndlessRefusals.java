package io.balticrelay.testbed.simulator.faults;

import io.balticrelay.protocol.reconciliation.ResponseFrame;
import io.balticrelay.protocol.wire.Frame;
import java.util.function.UnaryOperator;

/** Refuses every request for messages, each time with a short retry delay. */
final class EndlessRefusals implements UnaryOperator<Frame> {
  private static final int RETRY_MILLIS = 200;

  @Override
  public Frame apply(Frame frame) {
    return frame instanceof ResponseFrame response
        ? ResponseFrame.createRefusal(
            response.channel(), response.requestId(), ResponseFrame.Status.RETRY, RETRY_MILLIS)
        : frame;
  }
}

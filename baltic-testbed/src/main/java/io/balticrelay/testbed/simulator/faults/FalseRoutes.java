package io.balticrelay.testbed.simulator.faults;

import io.balticrelay.protocol.broadcast.GossipFrame;
import io.balticrelay.protocol.broadcast.IHaveFrame;
import io.balticrelay.protocol.broadcast.RouteFrame;
import io.balticrelay.protocol.wire.Frame;
import java.util.List;
import java.util.function.UnaryOperator;

/** Claims a route without cost to the root of every tree, and forwards no message. */
final class FalseRoutes implements UnaryOperator<Frame> {
  @Override
  public Frame apply(Frame frame) {
    if (frame instanceof RouteFrame route && !route.path().isEmpty()) {
      return new RouteFrame(route.channel(), route.root(), 0, route.path(), false, false);
    }
    return frame instanceof GossipFrame gossip
        ? new IHaveFrame(gossip.channel(), List.of(), 0)
        : frame;
  }
}

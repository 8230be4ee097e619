package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;

/** The state of a link that the caller has kept. */
final class Links {
  private Links() {}

  static boolean isOpen(NodeContext context, Link link) {
    return link.equals(context.findLink(link.getNeighbor()));
  }

  static boolean isAlive(NodeContext context, Link link) {
    return isOpen(context, link) && !link.getNeighbor().isSuspected();
  }
}

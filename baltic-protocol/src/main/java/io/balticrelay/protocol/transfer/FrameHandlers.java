package io.balticrelay.protocol.transfer;

import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.wire.Frame;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/** The handlers of the frames that need no open channel on their link, by frame class. */
public final class FrameHandlers {
  private final Map<Class<?>, BiConsumer<Link, Frame>> handlers = new HashMap<>();

  public <F extends Frame> void register(Class<F> type, BiConsumer<Link, F> handler) {
    if (handlers.put(type, (link, frame) -> handler.accept(link, type.cast(frame))) != null) {
      throw new IllegalStateException("type " + type.getSimpleName() + " already has a handler");
    }
  }

  /** Returns false if the class of {@code frame} has no handler. */
  public boolean dispatchFrame(Link link, Frame frame) {
    BiConsumer<Link, Frame> handler = handlers.get(frame.getClass());
    if (handler != null) {
      handler.accept(link, frame);
    }
    return handler != null;
  }
}

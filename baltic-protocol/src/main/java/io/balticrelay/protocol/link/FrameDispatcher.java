package io.balticrelay.protocol.link;

import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.port.Transport;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.protocol.wire.UnknownFrame;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes the transport's events to their handlers. A control frame without a handler, such as one
 * of a later release, is ignored.
 */
public final class FrameDispatcher implements Transport.Listener {
  /** Handles the connections that have no session. */
  public interface ConnectionHandler {
    /** Opens a session for {@code connection}, or closes it. */
    void onConnected(Connection connection);

    void onClosed(Connection connection);

    /**
     * Makes {@code session}, on which a data frame has arrived, a link. Returns false if no ticket
     * allows that.
     */
    boolean acceptPromotion(Session session);
  }

  private final LocalMember self;
  private final SessionTable sessions;
  private final Map<Class<?>, BiConsumer<Session, Frame>> handlers = new HashMap<>();
  private @Nullable ConnectionHandler connectionHandler;
  private Consumer<Connection> connectionObserver = connection -> {};
  private BiConsumer<Session, Frame> dataHandler = (session, frame) -> {};

  public FrameDispatcher(LocalMember self, SessionTable sessions) {
    this.self = self;
    this.sessions = sessions;
  }

  /**
   * Sets the only handler of the control frames of {@code type}. It runs for sessions of any role,
   * once their descriptor is known.
   */
  public <F extends Frame> void registerHandler(Class<F> type, BiConsumer<Session, F> handler) {
    if (handlers.putIfAbsent(type, (session, frame) -> handler.accept(session, type.cast(frame)))
        != null) {
      throw new IllegalStateException("type " + type.getSimpleName() + " already has a handler");
    }
  }

  public void setConnectionHandler(ConnectionHandler handler) {
    connectionHandler = handler;
  }

  /** Sets the receiver of each established connection, ahead of the {@link ConnectionHandler}. */
  public void setConnectionObserver(Consumer<Connection> observer) {
    connectionObserver = observer;
  }

  /** Sets the handler of the live and bulk frames of links. */
  public void setDataHandler(BiConsumer<Session, Frame> handler) {
    dataHandler = handler;
  }

  @Override
  public void onConnected(Connection connection) {
    connectionObserver.accept(connection);
    getConnectionHandler().onConnected(connection);
  }

  @Override
  public void onWritable(Connection connection) {
    Session session = sessions.findByConnection(connection);
    if (session != null) {
      sessions.notifyListeners(listener -> listener.onWritable(session));
    }
  }

  @Override
  public void onPathChanged(Connection connection) {
    Session session = sessions.findByConnection(connection);
    if (session != null) {
      sessions.notifyListeners(listener -> listener.onPathChanged(session));
    }
  }

  @Override
  public void onClosed(Connection connection) {
    Session session = sessions.findByConnection(connection);
    if (session == null) {
      getConnectionHandler().onClosed(connection);
    } else {
      sessions.closeSession(session);
    }
  }

  @Override
  public void onFrame(Connection connection, Frame frame) {
    Session session = sessions.findByConnection(connection);
    if (session == null) {
      return;
    }
    session.getFailureDetector().recordFrame();
    // The peer's end of a promoted connection may still be auxiliary, and sends greetings too.
    if (session.isPromoted()
        ? frame.getLane() != Lane.CONTROL && !(frame instanceof UnknownFrame)
        : frame instanceof Hello) {
      sessions.confirmLink(session);
    }
    // The lane of an unknown frame is unknown too, so the limits of the control lane do not apply.
    if (!(frame instanceof UnknownFrame) && !dispatchFrame(session, frame)) {
      sessions.closeSession(session);
    }
  }

  /** Returns false if {@code frame} violates the protocol. */
  private boolean dispatchFrame(Session session, Frame frame) {
    if (frame.getLane() != Lane.CONTROL) {
      if (session.getRole() != Session.Role.LINK
          && !getConnectionHandler().acceptPromotion(session)) {
        return false;
      }
      dataHandler.accept(session, frame);
      return true;
    }
    if (!session.tryAcquireFrame(self.getTimeMillis())) {
      return false;
    }
    if (frame instanceof Hello hello) {
      return sessions.acceptHello(session, hello);
    }
    if (session.getDescriptor() == null) {
      return false;
    }
    BiConsumer<Session, Frame> handler = handlers.get(frame.getClass());
    if (handler != null) {
      handler.accept(session, frame);
    }
    return true;
  }

  private ConnectionHandler getConnectionHandler() {
    return Objects.requireNonNull(connectionHandler, "setConnectionHandler has not been called");
  }
}

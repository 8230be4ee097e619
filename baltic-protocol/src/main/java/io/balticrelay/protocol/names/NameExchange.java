package io.balticrelay.protocol.names;

import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.identity.NameCertificate;
import io.balticrelay.protocol.port.NameStore;
import io.balticrelay.protocol.transfer.FrameHandlers;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;

/** Requests display names from neighbors, stores them, and answers such requests. */
public final class NameExchange {
  private final NodeContext context;
  private final NameStore store;
  private final Map<Long, Request> requests = new HashMap<>();

  /** Its head runs. Channels share authors, so concurrent fetches would repeat their names. */
  private final Queue<Runnable> fetches = new ArrayDeque<>();

  private long lastRequestId = NameResponse.PUSH_ID;

  private final class Request {
    final long id = ++lastRequestId;
    final Timer timer = context.createTimer(() -> finish(false));
    final Link link;
    final Consumer<Boolean> callback;

    Request(Link link, Consumer<Boolean> callback) {
      this.link = link;
      this.callback = callback;
    }

    void finish(boolean isAnswered) {
      timer.cancel();
      requests.remove(id);
      callback.accept(isAnswered);
    }
  }

  public NameExchange(NodeContext context, FrameHandlers handlers) {
    this.context = context;
    store = context.getStore().getNames();
    handlers.register(NameRequest.class, this::onRequest);
    handlers.register(NameResponse.class, this::onResponse);
  }

  /** Runs {@code fetch} once the earlier ones have called {@link #finishFetch}. */
  void queueFetch(Runnable fetch) {
    fetches.add(fetch);
    if (fetches.size() == 1) {
      context.getScheduler().schedule(0, fetch);
    }
  }

  void finishFetch() {
    fetches.remove();
    if (!fetches.isEmpty()) {
      context.getScheduler().schedule(0, fetches.element());
    }
  }

  /** Passes to {@code callback} whether the whole answer was stored within the timeout. */
  void sendRequest(
      Link link, List<MemberId> members, int timeoutMillis, Consumer<Boolean> callback) {
    Request request = new Request(link, callback);
    requests.put(request.id, request);
    request.timer.scheduleWithin(timeoutMillis);
    link.sendFrame(new NameRequest(request.id, members));
  }

  public void removeLink(Link link) {
    for (Request request : new ArrayList<>(requests.values())) {
      if (request.link == link) {
        request.finish(false);
      }
    }
  }

  /** A peer that does not read its answers gets no further one. */
  private void onRequest(Link link, NameRequest request) {
    if (request.requestId() == NameResponse.PUSH_ID
        || link.getNeighbor().getQueuedBytes(Lane.BULK) > 4L * Frame.MAX_BYTES) {
      return;
    }
    List<NameCertificate> certificates = new ArrayList<>();
    for (MemberId member : request.members()) {
      NameCertificate certificate = store.readName(member);
      if (certificate != null) {
        if (certificates.size() == NameResponse.MAX_CERTIFICATE_COUNT) {
          link.sendFrame(new NameResponse(request.requestId(), certificates, false));
          certificates = new ArrayList<>();
        }
        certificates.add(certificate);
      }
    }
    link.sendFrame(new NameResponse(request.requestId(), certificates, true));
  }

  /** Takes unrequested names too, since the authority's signature bounds their number. */
  private void onResponse(Link link, NameResponse response) {
    boolean isStored = true;
    for (NameCertificate certificate : response.certificates()) {
      if (!isStored || store.containsName(certificate.computeMemberId())) {
        continue;
      } else if (!certificate.isAuthentic(context.getAuthenticator()::isSignedByAuthority)) {
        context.rejectPeer(link, "forged display name");
        return;
      }
      isStored = context.tryStoreOperation(() -> store.writeName(certificate));
    }
    Request request = requests.get(response.requestId());
    if (request != null && request.link == link && (response.isLast() || !isStored)) {
      request.finish(isStored);
    }
  }
}

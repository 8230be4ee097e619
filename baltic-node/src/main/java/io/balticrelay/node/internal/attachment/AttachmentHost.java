package io.balticrelay.node.internal.attachment;

import io.balticrelay.node.BalticException;
import io.balticrelay.node.identity.Crypto;
import io.balticrelay.node.internal.execution.ProtocolCalls;
import io.balticrelay.node.internal.state.NodeServices;
import io.balticrelay.protocol.attachment.AttachmentId;
import io.balticrelay.protocol.attachment.AttachmentQuota;
import io.balticrelay.protocol.attachment.AttachmentService;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.store.attachment.DiskAttachmentStore;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Starts a node's attachment store and service, and passes calls to them. */
public final class AttachmentHost {
  private static final int SLOW_OPERATION_MILLIS = 1_000;
  private static final int START_RETRY_MILLIS = 10_000;

  final NodeServices services;
  final DiskAttachmentStore store;

  /** Runs the tasks that use the application's streams and listeners, which may block. */
  final Executor applicationExecutor;

  private final AttachmentQuota quota;

  // Confined to the protocol thread.
  private final Map<AttachmentId, Set<ProtocolCalls.Promise<List<MemberId>>>> savedPromises =
      new HashMap<>();
  private @Nullable AttachmentService service;
  private @Nullable StoreException startFailure;

  public AttachmentHost(
      NodeServices services, Executor applicationExecutor, AttachmentQuota quota) {
    this.services = services;
    this.applicationExecutor = applicationExecutor;
    this.quota = quota;
    store =
        new DiskAttachmentStore(
            services.store().getContext(),
            services.diskExecutor(),
            services.scheduler(),
            task -> services.scheduler().schedule(SLOW_OPERATION_MILLIS, task),
            Crypto::createSha256,
            services.scheduler()::getWallTimeMillis);
  }

  /** Runs on the protocol thread. An unreadable directory does not stop the rest of the node. */
  public void startService() {
    try {
      service =
          new AttachmentService(
              services.getProtocol().getTransferServices(),
              store,
              quota,
              services.followedChannels()::isLimited,
              this::onSaved);
    } catch (StoreException e) {
      startFailure = e;
      services.scheduler().schedule(START_RETRY_MILLIS, this::startService);
    }
  }

  /** Runs on the protocol thread, and throws while the attachments cannot be listed. */
  public AttachmentService getService() {
    if (service == null) {
      throw Objects.requireNonNull(startFailure);
    }
    return service;
  }

  /** Runs on the protocol thread. Attachments that cannot be listed may be in any channel. */
  public Set<ChannelId> listUnconfirmedChannels() {
    if (service != null) {
      return service.listUnconfirmedChannels();
    }
    Set<ChannelId> channels = new LinkedHashSet<>(services.followedChannels().getAll().values());
    channels.addAll(services.store().listLogs());
    return channels;
  }

  /** Runs on the protocol thread. Returns -1 while the attachments cannot be listed. */
  public int countUnsaved() {
    if (service == null) {
      return -1;
    }
    service.checkHolders();
    return service.countUnsaved();
  }

  /** Runs on the protocol thread, possibly before this member's descriptor has the revocation. */
  public void onMemberRevoked() {
    if (service != null) {
      services.scheduler().execute(service::checkHolders);
    }
  }

  /** Runs on the protocol thread. */
  public void onOptionsChanged(ChannelId channel) {
    if (service != null) {
      service.onOptionsChanged(channel);
    }
  }

  /** Runs {@code call} on the protocol thread. It completes the promise then or later. */
  <T> CompletableFuture<T> submitCall(
      BiConsumer<AttachmentService, ProtocolCalls.Promise<T>> call) {
    return services.calls().submitCall(promise -> call.accept(getService(), promise));
  }

  /**
   * Returns null without an own copy, and an empty list for an unsaved one. Runs on the protocol
   * thread.
   *
   * @throws StoreException if a read error at the start may hide the record of a save
   */
  @Nullable List<MemberId> findHolders(AttachmentId id) {
    List<MemberId> holders = getService().findHolders(id);
    if (holders != null && holders.isEmpty() && !services.store().isFileSystemReadOnly()) {
      services.store().requireWritable();
    }
    return holders;
  }

  CompletableFuture<List<MemberId>> awaitSaved(AttachmentId id) {
    return submitCall(
        (attachments, promise) -> {
          List<MemberId> holders = findHolders(id);
          if (holders == null) {
            promise.setFailure(createUnknownException());
          } else if (holders.isEmpty()) {
            Set<ProtocolCalls.Promise<List<MemberId>>> promises =
                savedPromises.computeIfAbsent(id, unused -> new LinkedHashSet<>());
            promises.add(promise);
            promise.onAbandoned(() -> promises.remove(promise));
          } else {
            promise.setResult(List.copyOf(holders));
          }
        });
  }

  private void onSaved(AttachmentId id, List<MemberId> holders) {
    takePromises(id).forEach(promise -> promise.setResult(holders));
  }

  CompletableFuture<Void> deleteAttachment(AttachmentId id) {
    return submitCall(
        (attachments, promise) -> {
          if (attachments.isHolder(id)) {
            throw new BalticException(
                BalticException.Reason.PINNED, "this device is a holder of the attachment");
          }
          attachments.deleteAttachment(id, () -> promise.setResult(null), promise::setFailure);
          takePromises(id).forEach(saved -> saved.setFailure(createUnknownException()));
        });
  }

  private Set<ProtocolCalls.Promise<List<MemberId>>> takePromises(AttachmentId id) {
    Set<ProtocolCalls.Promise<List<MemberId>>> promises = savedPromises.remove(id);
    return promises == null ? Set.of() : promises;
  }

  private static BalticException createUnknownException() {
    return new BalticException(
        BalticException.Reason.UNKNOWN_ATTACHMENT,
        "this device has not put the attachment, or has deleted it");
  }

  /** Waits for the running file operations. */
  public void close() throws InterruptedException {
    store.close();
  }
}

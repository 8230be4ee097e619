package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.port.Counter;
import io.balticrelay.protocol.port.StoreException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A holder's side of saving. Each accepted {@link PinRequest} is a <i>job</i>: fetch the blocks,
 * sync them, sign a receipt, and meanwhile find the remaining holders. A job is soft state. One
 * that its requester abandons leaves only a cached, partial attachment, from which the next one
 * resumes.
 */
final class PinJobs {
  private static final int MAX_JOB_COUNT = 64;

  /** Twice the attachments that one member saves at a time, since it also passes others' on. */
  private static final int MAX_JOB_COUNT_PER_LINK = 8;

  private static final int BUSY_RETRY_MILLIS = 2_000;
  private static final int REFUSAL_RETRY_MILLIS = 30_000;
  private static final int ABANDON_TIMEOUT_MILLIS = 5 * Placement.REFRESH_MILLIS;

  private final NodeContext context;
  private final AttachmentTable table;
  private final Downloads downloads;
  private final HoldingPeriods periods;
  private final Predicate<AttachmentId> isEligible;
  private final BiConsumer<AttachmentId, Link> pinListener;
  private final List<Job> jobs = new ArrayList<>();
  private final Timer timer;

  /** Refuses each attachment for which {@code isEligible} is false. */
  PinJobs(
      NodeContext context,
      AttachmentTable table,
      Downloads downloads,
      HoldingPeriods periods,
      Predicate<AttachmentId> isEligible,
      BiConsumer<AttachmentId, Link> pinListener) {
    this.pinListener = pinListener;
    this.context = context;
    this.table = table;
    this.downloads = downloads;
    this.periods = periods;
    this.isEligible = isEligible;
    timer = context.createTimer(() -> List.copyOf(jobs).forEach(Job::updateState));
  }

  boolean hasJob(AttachmentId id) {
    return jobs.stream().anyMatch(job -> job.id.equals(id));
  }

  void onRequest(Link link, PinRequest request) {
    AttachmentId id = request.id();
    Job job =
        jobs.stream()
            .filter(each -> each.id.equals(id) && each.upstream.equals(link))
            .findAny()
            .orElse(null);
    if (job == null) {
      int retryMillis = getRefusalMillis(link, id);
      if (retryMillis > 0) {
        sendRefusal(link, id, retryMillis);
        return;
      }
      job = new Job(id, link);
      jobs.add(job);
    }
    job.onRequest(request);
  }

  private int getRefusalMillis(Link link, AttachmentId id) {
    Set<AttachmentId> ids = new HashSet<>(List.of(id));
    jobs.forEach(job -> ids.add(job.id));
    if (!mayHold(id) || (!table.isDurable(id) && !table.canPin(ids))) {
      return REFUSAL_RETRY_MILLIS;
    }
    boolean isBusy =
        jobs.size() >= MAX_JOB_COUNT
            || jobs.stream().filter(job -> job.upstream.equals(link)).count()
                >= MAX_JOB_COUNT_PER_LINK;
    return isBusy ? BUSY_RETRY_MILLIS : 0;
  }

  private boolean mayHold(AttachmentId id) {
    return !context.isRetiring()
        && (!context.isMetered() || table.isDurable(id))
        && isEligible.test(id);
  }

  private void sendRefusal(Link link, AttachmentId id, int retryMillis) {
    context.incrementCounter(Counter.ATTACHMENT_PINS_REFUSED);
    if (!link.isLiveLaneFull()) {
      link.sendFrame(new PinResponse(id, 0, context.addJitter(retryMillis), List.of()));
    }
  }

  void onResponse(Link link, PinResponse response) {
    for (Job job : List.copyOf(jobs)) {
      if (job.id.equals(response.id())) {
        job.placement.onResponse(link, response);
        job.updateState();
      }
    }
  }

  private final class Job extends Demand {
    final AttachmentId id;
    final Link upstream;
    final Placement placement;
    private final AttachmentDownload download;
    private @Nullable Receipt receipt;
    private @Nullable PinResponse lastResponse;
    private long requestMillis;
    private boolean isSyncing;
    private boolean isResponseDue;

    Job(AttachmentId id, Link upstream) {
      super(0, id.getChunkCount());
      this.id = id;
      this.upstream = upstream;
      placement = new Placement(context, id, 0, List.of());
      download = downloads.addDemand(id, this);
    }

    void onRequest(PinRequest request) {
      requestMillis = context.getTimeMillis();
      isResponseDue = true;
      placement.setTarget(request.holderCount() - 1, request.excludedMembers());
      context.getOverlay().retainLink(upstream.getNeighbor());
      onProgress(download);
    }

    @Override
    Purpose getPurpose() {
      return Purpose.PIN;
    }

    @Override
    Link getUpstream() {
      return upstream;
    }

    @Override
    void onProgress(AttachmentDownload unused) {
      if (!isSyncing && hasSpace && download.isVerified() && jobs.contains(this)) {
        isSyncing = true;
        table.raiseRole(
            id,
            table.isOwn(id) ? AttachmentRole.OWN_PINNED : AttachmentRole.PINNED,
            this::onPinned,
            failure -> downloads.onSyncFailure(id, this, failure));
      }
      updateState();
    }

    private void onPinned() {
      pinListener.accept(id, upstream);
      periods.restartPeriod(id, this::onPeriodRestarted);
    }

    /** A receipt promises a whole retention period, whatever this device has had before. */
    private void onPeriodRestarted(@Nullable StoreException failure) {
      if (failure == null) {
        receipt = Receipt.signReceipt(id, context.getAuthenticator());
        updateState();
      } else if (jobs.contains(this)) {
        refuseJob();
      }
    }

    @Override
    void onFailure(StoreException failure) {
      jobs.remove(this);
      sendRefusal(upstream, id, REFUSAL_RETRY_MILLIS);
    }

    /** With its own receipt, a job continues without its requester while it has a delegate. */
    void updateState() {
      if (!jobs.contains(this)) {
        return;
      } else if (!mayHold(id)) {
        refuseJob();
        return;
      }
      // Without space on the disk, a delegate would only wait for this device.
      if (hasSpace) {
        placement.updateDelegate();
      }
      boolean isIdle = receipt != null && !placement.hasDelegate();
      sendResponse(isIdle && !placement.isComplete() ? BUSY_RETRY_MILLIS : 0);
      boolean isAbandoned = context.getTimeMillis() - requestMillis > ABANDON_TIMEOUT_MILLIS;
      if (isIdle || (isAbandoned && receipt == null)) {
        endJob();
      } else {
        timer.scheduleWithin(1_000);
      }
    }

    /** Answers each request, and reports other changes than the chunk count at once. */
    private void sendResponse(int retryMillis) {
      List<Receipt> receipts = placement.getReceipts();
      if (receipt != null && download.isVerified()) {
        receipts.add(receipt);
      }
      boolean hasChanged =
          lastResponse == null || !receipts.equals(lastResponse.receipts()) || retryMillis > 0;
      if ((isResponseDue || hasChanged) && !upstream.isLiveLaneFull()) {
        isResponseDue = false;
        lastResponse =
            new PinResponse(
                id,
                download.getStoredChunkCount() + placement.getStoredChunkCount(),
                retryMillis,
                receipts);
        upstream.sendFrame(lastResponse);
      }
    }

    private void refuseJob() {
      endJob();
      sendRefusal(upstream, id, REFUSAL_RETRY_MILLIS);
    }

    private void endJob() {
      jobs.remove(this);
      downloads.removeDemand(id, this);
    }
  }
}

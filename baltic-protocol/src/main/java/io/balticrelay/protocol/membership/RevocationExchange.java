package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.message.SetSummary;
import io.balticrelay.protocol.port.Counter;
import io.balticrelay.protocol.reconciliation.SetReconciler;
import io.balticrelay.protocol.reconciliation.SetStep;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Spreads revocations, and keeps each link from the data plane until its ends have compared theirs.
 *
 * <p>Every descriptor carries a summary of its member's set. Equal summaries are a finished
 * comparison, and the ticket has already brought the peer's, so the usual link costs no round trip.
 * Otherwise the end with the smaller set reconciles, with one neighbor at a time. A member that
 * learns a revocation publishes a new descriptor, which starts the same at its neighbors.
 */
final class RevocationExchange {
  /** A comparison that has added nothing for this long no longer delays the next. */
  private static final int STALL_MILLIS = 2000;

  /** The first revocation after a pause is pushed at once, and later ones at this interval. */
  private static final int PUSH_INTERVAL_MILLIS = 500;

  private static final int COMPARISON_TIMEOUT_MILLIS = 20_000;
  private static final int MAX_BUFFERED_BYTES = 4 * Frame.MAX_BYTES;
  private static final int MAX_QUEUED_BYTES = 32 * 1024;

  /** The memory of a buffered frame beyond its encoding. */
  private static final int FRAME_OVERHEAD_BYTES = 64;

  /** Receives the results. */
  interface Listener {
    /** Reports that the data plane may use {@code link}. */
    void onLinkReady(ActiveLink link);

    void onDataFrame(ActiveLink link, Frame frame);

    /** Delivers revocations whose signatures are unchecked. */
    void onRevocations(Session sender, List<Revocation> revocations);

    void onViolation(Session sender, String reason);
  }

  private final LocalMember self;
  private final SessionTable sessions;
  private final RevocationSet revocations;
  private final Listener listener;
  private final Map<Session, Comparison> comparisons = new LinkedHashMap<>();
  private @Nullable Comparison running;
  private final Timer pushTimer;
  private long progressRunningMillis;
  private long nextPushMillis = Long.MIN_VALUE;

  RevocationExchange(
      LocalMember self, SessionTable sessions, RevocationSet revocations, Listener listener) {
    this.self = self;
    this.sessions = sessions;
    this.revocations = revocations;
    this.listener = listener;
    pushTimer = self.createTimer(this::pushRevocations);
  }

  /** Takes a new link, or a new descriptor of its peer. */
  void compareLink(ActiveLink link) {
    if (!comparisons
        .computeIfAbsent(link.session, unused -> new Comparison(link))
        .compareSummaries()) {
      startNextComparison();
    }
  }

  void removeLink(ActiveLink link) {
    comparisons.remove(link.session);
  }

  /** Takes the newly revoked {@code members}; {@code sender} is null for the application's. */
  void onSetChanged(List<MemberId> members, @Nullable Session sender) {
    long nowMillis = self.getTimeMillis();
    progressRunningMillis = self.getRunningMillis();
    for (Comparison comparison : comparisons.values()) {
      // Laptops push to each other, and compare with a phone that is ahead of them.
      if (comparison.isFinished
          && comparison.link.session != sender
          && (sender == null
              || self.getDescriptor().isLaptop()
              || !comparison.link.getDescriptor().isLaptop())) {
        members.forEach(member -> comparison.unpushed.add(revocations.findRevocation(member)));
      }
    }
    if (nowMillis >= nextPushMillis) {
      pushRevocations();
    } else {
      pushTimer.scheduleWithin(nextPushMillis - nowMillis);
    }
    new ArrayList<>(comparisons.values()).forEach(Comparison::compareSummaries);
  }

  /** Sends the new revocations, and then the summary, which thus starts no comparison. */
  private void pushRevocations() {
    nextPushMillis = self.getTimeMillis() + PUSH_INTERVAL_MILLIS;
    for (Comparison comparison : comparisons.values()) {
      List<Revocation> batch = comparison.unpushed;
      if (!batch.isEmpty()
          && batch.size() <= RevocationNotice.MAX_REVOCATION_COUNT
          && comparison.link.getDescriptor().revocations().count()
              < revocations.getSummary().count()
          && comparison.isWritable()) {
        comparison.link.session.sendFrame(new RevocationNotice(List.copyOf(batch)));
      }
      batch.clear();
    }
    sessions.publishDescriptor(self.getDescriptor());
  }

  void onTick() {
    for (Comparison comparison : new ArrayList<>(comparisons.values())) {
      if (!comparison.isFinished
          && self.getRunningMillis() - Math.max(progressRunningMillis, comparison.openRunningMillis)
              > COMPARISON_TIMEOUT_MILLIS) {
        sessions.closeSession(comparison.link.session);
      }
    }
    startNextComparison();
  }

  private void startNextComparison() {
    long runningMillis = self.getRunningMillis();
    if (running != null
        && running.getReconciler().isRunning()
        && runningMillis - progressRunningMillis < STALL_MILLIS) {
      return;
    }
    running = null;
    for (Comparison comparison : comparisons.values()) {
      if (comparison.isDue() && (running == null || comparison.startMillis < running.startMillis)) {
        running = comparison;
      }
    }
    if (running != null) {
      progressRunningMillis = runningMillis;
      running.start();
    }
  }

  void onStep(Session sender, RevocationStep frame) {
    Comparison comparison = comparisons.get(sender);
    if (comparison != null) {
      comparison.getReconciler().onStep(frame.step());
    }
  }

  /** Delivers a frame of the data plane, or buffers it until the comparison has finished. */
  void onDataFrame(Session sender, Frame frame) {
    Comparison comparison = comparisons.get(sender);
    if (comparison == null) {
      return;
    }
    if (comparison.isFinished) {
      listener.onDataFrame(comparison.link, frame);
      return;
    }
    comparison.bufferedFrames.add(frame);
    comparison.bufferedBytes += FRAME_OVERHEAD_BYTES + WireWriter.countBytes(frame::writeTo);
    if (comparison.bufferedBytes > MAX_BUFFERED_BYTES) {
      sessions.closeSession(sender);
    }
  }

  /** The comparisons on one link. Only the first one delays data. */
  private final class Comparison implements SetReconciler.Peer<Revocation> {
    private final ActiveLink link;
    private final long openRunningMillis = self.getRunningMillis();
    private final List<Frame> bufferedFrames = new ArrayList<>(0);
    private final List<Revocation> unpushed = new ArrayList<>(0);
    private @Nullable SetReconciler<Revocation> reconciler;
    private @Nullable SetSummary requestedSummary;
    private long startMillis = Long.MIN_VALUE;
    private int bufferedBytes;
    private boolean isFinished;

    Comparison(ActiveLink link) {
      this.link = link;
    }

    SetReconciler<Revocation> getReconciler() {
      if (reconciler == null) {
        reconciler = new SetReconciler<>(revocations, this, self.getRandom());
      }
      return reconciler;
    }

    /**
     * Returns whether the summaries are equal. The ticket's has passed a broker, so it only allows
     * sending.
     */
    boolean compareSummaries() {
      if (!link.getDescriptor().revocations().equals(revocations.getSummary())) {
        return false;
      }
      announceLink();
      if (link.session.getHello() != null) {
        releaseFrames();
      }
      return true;
    }

    boolean isDue() {
      SetSummary own = self.getDescriptor().revocations();
      SetSummary peer = link.getDescriptor().revocations();
      return (own.count() == peer.count() ? own.hash() < peer.hash() : own.count() < peer.count())
          && !peer.equals(requestedSummary)
          && !isAwaitingPushes()
          && (reconciler == null || !reconciler.isRunning());
    }

    /** While pushes arrive, summaries differ by those in flight, and a comparison costs more. */
    private boolean isAwaitingPushes() {
      long nowMillis = self.getTimeMillis();
      return isFinished
          && nowMillis < nextPushMillis + PUSH_INTERVAL_MILLIS
          && nowMillis - Math.max(startMillis, link.openMillis) < COMPARISON_TIMEOUT_MILLIS;
    }

    void start() {
      self.incrementCounter(Counter.REVOCATION_COMPARISONS);
      requestedSummary = link.getDescriptor().revocations();
      startMillis = self.getTimeMillis();
      getReconciler().startComparison();
    }

    private void announceLink() {
      if (!link.isAnnounced && !link.session.isClosed()) {
        link.isAnnounced = true;
        listener.onLinkReady(link);
      }
    }

    private void releaseFrames() {
      isFinished = true;
      for (Frame frame : bufferedFrames) {
        if (!link.session.isClosed()) {
          listener.onDataFrame(link, frame);
        }
      }
      bufferedFrames.clear();
    }

    @Override
    public void sendStep(SetStep<Revocation> step) {
      link.session.sendFrame(new RevocationStep(step));
    }

    @Override
    public boolean isWritable() {
      return link.isWritable() || link.getQueuedBytes(Lane.CONTROL) < MAX_QUEUED_BYTES;
    }

    @Override
    public void onItems(List<Revocation> items) {
      listener.onRevocations(link.session, items);
    }

    @Override
    public void onCompared() {
      announceLink();
      releaseFrames();
      self.getScheduler().schedule(0, RevocationExchange.this::startNextComparison);
    }

    @Override
    public void onOverflow(String reason) {
      listener.onViolation(link.session, reason);
    }
  }

  /** Continues a comparison that has filled the queue of {@code session}. */
  void onWritable(Session session) {
    Comparison comparison = comparisons.get(session);
    if (comparison != null && comparison.reconciler != null) {
      comparison.reconciler.sendSteps();
    }
  }
}

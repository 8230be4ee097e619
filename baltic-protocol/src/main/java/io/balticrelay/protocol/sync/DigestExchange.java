package io.balticrelay.protocol.sync;

import io.balticrelay.protocol.channel.Alarm;
import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.Counter;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reconciles an application's {@link Digest} with a channel's peers that have one too. */
public final class DigestExchange {
  private static final int ANNOUNCE_DELAY_MILLIS = 50;

  private final Channel channel;
  private final Digest digest;
  private final Alarm announceAlarm;
  private final Consumer<RuntimeException> failureListener;
  private boolean hasFailed;

  public DigestExchange(
      Channel channel, Digest digest, Consumer<RuntimeException> failureListener) {
    this.failureListener = failureListener;
    this.channel = channel;
    this.digest = digest;
    this.announceAlarm =
        channel.getContext().createAlarm(() -> sendSummaries(DigestFrame.Step.SUMMARY));
  }

  /** Sends the summary to all peers soon, because the local state has changed. */
  public void announceChange() {
    announceAlarm.scheduleWithin(ANNOUNCE_DELAY_MILLIS);
  }

  /** Starts an exchange in both directions with every peer. */
  public void queryPeers() {
    sendSummaries(DigestFrame.Step.SUMMARY_QUERY);
  }

  public void queryPeer(ChannelPeer peer) {
    sendStep(peer, DigestFrame.Step.SUMMARY_QUERY, digest::summarize);
  }

  private void sendSummaries(DigestFrame.Step step) {
    channel.getPeers().forEach(peer -> sendStep(peer, step, digest::summarize));
  }

  public void onFrame(ChannelPeer peer, DigestFrame frame) {
    byte[] body = frame.body();
    switch (frame.step()) {
      case SUMMARY -> sendStep(peer, DigestFrame.Step.REQUEST, () -> digest.compare(body));
      case SUMMARY_QUERY -> {
        sendStep(peer, DigestFrame.Step.REQUEST, () -> digest.compare(body));
        sendStep(peer, DigestFrame.Step.SUMMARY, digest::summarize);
      }
      case REQUEST -> sendStep(peer, DigestFrame.Step.DELTA, () -> digest.fetch(body));
      case DELTA -> sendStep(peer, DigestFrame.Step.SUMMARY_QUERY, () -> mergeDelta(body));
    }
  }

  /** Returns the new summary, since the delta may be partial, or null if nothing has changed. */
  private byte @Nullable [] mergeDelta(byte[] delta) {
    if (!digest.merge(delta)) {
      return null;
    }
    announceChange();
    return digest.summarize();
  }

  private void recordFailure(RuntimeException failure) {
    channel.getContext().incrementCounter(Counter.APPLICATION_DIGEST_FAILURES);
    if (!hasFailed) {
      hasFailed = true;
      failureListener.accept(failure);
    }
  }

  /** A call into the application. */
  private interface Callback {
    byte @Nullable [] computeBody();
  }

  /** A step that fails or finds the link full is made up for by the periodic query. */
  private void sendStep(ChannelPeer peer, DigestFrame.Step step, Callback callback) {
    byte[] body;
    try {
      body = callback.computeBody();
    } catch (RuntimeException e) {
      recordFailure(e);
      return;
    }
    if (body != null && body.length > Digest.MAX_BYTES) {
      recordFailure(
          new IllegalStateException(
              "a digest may return at most " + Digest.MAX_BYTES + " bytes, got " + body.length));
    } else if (body != null && !peer.getLink().isLiveLaneFull()) {
      peer.sendFrame(new DigestFrame(channel.getId(), step, body));
    }
  }
}

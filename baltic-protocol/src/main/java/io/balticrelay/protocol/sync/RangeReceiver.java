package io.balticrelay.protocol.sync;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.Counter;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.ChannelLog;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/** Verifies a channel's incoming ranges and appends them in order, holding those beyond a gap. */
public final class RangeReceiver {
  /** The limit on pushes in verification. Further ones are dropped and requested later. */
  private static final int MAX_VERIFYING_PUSH_BYTES = 2 * 1024 * 1024;

  /** A sync for each range costs more CPU time than its verification (journal/node-cpu.md). */
  private static final int BULK_SYNC_INTERVAL_MILLIS = 100;

  /** The last messages of a backlog are synced without a delay. */
  private static final int MAX_TAIL_COUNT = 256;

  private final Channel channel;
  private final NodeContext context;
  private final MissingFeeds missingFeeds;
  private final HeldRanges heldRanges;
  private final Listener listener;
  private int verifyingPushBytes;

  /** Receives the ranges that were new. */
  public interface Listener {
    /** Runs after the append, while the peers' offers of the range are still recorded. */
    void onAppended(VerifiedRange range, IncomingRange incoming);
  }

  public RangeReceiver(
      Channel channel, MissingFeeds missingFeeds, Downloader downloader, Listener listener) {
    this.channel = channel;
    this.context = channel.getContext();
    this.missingFeeds = missingFeeds;
    this.heldRanges = downloader.getHeldRanges();
    this.listener = listener;
  }

  public boolean isVerifyingPushes() {
    return verifyingPushBytes > 0;
  }

  /** Takes a pushed range that ends, according to its sender, at {@code end}. */
  public void receivePush(ChannelPeer sender, MessageRange range, FeedPosition end, int hopCount) {
    if (!channel.isWritable() || verifyingPushBytes > MAX_VERIFYING_PUSH_BYTES) {
      missingFeeds.addGap(sender, end);
      return;
    }
    IncomingRange incoming =
        new IncomingRange(sender, range, hopCount, IncomingRange.Origin.PUSH, null);
    if (findCredential(range) == null) {
      missingFeeds.addGap(sender, end);
    }
    int byteCount = incoming.getRetainedBytes();
    verifyingPushBytes += byteCount;
    receiveRange(incoming, () -> verifyingPushBytes -= byteCount);
  }

  /** Runs {@code onProcessed} once {@code incoming} has been appended, held or dropped. */
  void receiveRange(IncomingRange incoming, Runnable onProcessed) {
    Credential credential = findCredential(incoming.range);
    if (credential == null) {
      holdRange(incoming);
      onProcessed.run();
      return;
    }
    incoming.isVerifying = true;
    context
        .getAuthenticator()
        .verifyRange(
            channel.getId(),
            incoming.range,
            credential,
            verified -> {
              onVerified(incoming, verified);
              onProcessed.run();
            });
  }

  private @Nullable Credential findCredential(MessageRange range) {
    Credential credential = range.credential();
    return credential != null ? credential : channel.getLog().getCredential(range.author());
  }

  private void onVerified(IncomingRange incoming, @Nullable VerifiedRange verified) {
    MemberId author = incoming.range.author();
    incoming.isVerifying = false;
    incoming.verified = verified;
    MissingFeed feed = missingFeeds.findFeed(author);
    if (feed != null) {
      heldRanges.removeRange(feed, incoming);
    }
    if (verified == null) {
      context.incrementCounter(Counter.FORGED_RANGES);
      context.rejectPeer(incoming.sender.getLink(), "forged range of author " + author);
      return;
    }
    appendRange(incoming, verified);
    appendHeldRanges(author);
  }

  private void appendRange(IncomingRange incoming, VerifiedRange verified) {
    ChannelLog.AppendResult result = channel.appendRange(verified);
    Piece piece = incoming.piece;
    if (piece != null && result != null && result != ChannelLog.AppendResult.MISSING_PREDECESSOR) {
      piece.attachedSequence = incoming.range.firstSequence();
    }
    if (result == ChannelLog.AppendResult.APPENDED) {
      listener.onAppended(verified, incoming);
      missingFeeds.refreshFeed(incoming.range.author());
      requestSync(incoming.origin);
      return;
    }
    if (result == ChannelLog.AppendResult.DUPLICATE) {
      return;
    }
    MissingFeed feed =
        piece == null
            ? missingFeeds.addGap(incoming.sender, verified.getEnd())
            : missingFeeds.findFeed(incoming.range.author());
    if (result == null) {
      if (piece != null) {
        piece.isDropped = true;
      }
    } else if (feed != null) {
      feed.isForked |= incoming.range.firstSequence() <= feed.storedSequence + 1;
      if (!feed.isForked && (piece == null || piece.search == null)) {
        heldRanges.addRange(feed, incoming);
      } else if (piece != null && piece.detachedSequence == 0) {
        piece.detachedSequence = incoming.range.firstSequence();
      }
    }
  }

  private void requestSync(IncomingRange.Origin origin) {
    if (origin == IncomingRange.Origin.CATCH_UP && missingFeeds.getDueCount() > MAX_TAIL_COUNT) {
      context.requestThrottledSync(BULK_SYNC_INTERVAL_MILLIS);
    } else {
      context.requestSync();
    }
  }

  private void holdRange(IncomingRange incoming) {
    MissingFeed feed = missingFeeds.findFeed(incoming.range.author());
    if (feed != null) {
      heldRanges.addRange(feed, incoming);
    }
  }

  private void appendHeldRanges(MemberId author) {
    for (MissingFeed feed = missingFeeds.findFeed(author);
        feed != null && !feed.heldRanges.isEmpty();
        feed = missingFeeds.findFeed(author)) {
      IncomingRange next = feed.heldRanges.firstEntry().getValue();
      VerifiedRange verified = next.verified;
      if (verified == null) {
        verifyHeldRanges(feed);
        return;
      }
      if (next.range.firstSequence() > feed.storedSequence + 1) {
        return;
      }
      heldRanges.removeRange(feed, next);
      appendRange(next, verified);
    }
  }

  /** Verifies the ranges that arrived before their author's credential. */
  private void verifyHeldRanges(MissingFeed feed) {
    if (feed.storedSequence > 0) {
      for (IncomingRange held : new ArrayList<>(feed.heldRanges.values())) {
        if (held.verified == null && !held.isVerifying) {
          receiveRange(held, () -> {});
        }
      }
    }
  }
}

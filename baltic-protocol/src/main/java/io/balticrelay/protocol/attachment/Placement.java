package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.Backoff;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds holders for one attachment, through one neighbor at a time: the <i>delegate</i>. That pins
 * the attachment and finds the others in the same way, so the blocks flow along a chain, and each
 * member uploads them once. The signed receipts return along the chain.
 *
 * <p>A receipt is dropped when its link closes, because the holder may return with another disk. An
 * old one is requested again before it completes the placement.
 */
final class Placement {
  static final int HOLDER_COUNT = 3;
  static final int REFRESH_MILLIS = 2_000;

  /**
   * The wait for progress, for each holder that a delegate must supply. A later member of the chain
   * is thus replaced before an earlier one.
   */
  private static final int PROGRESS_TIMEOUT_MILLIS = 15_000;

  /** A delegate that has ended its job does not report the closing of the signer's link. */
  private static final int MAX_RELAYED_RECEIPT_AGE_MILLIS = 5_000;

  /** The signer's retention period starts at its receipt, and should start at the save. */
  private static final int MAX_DIRECT_RECEIPT_AGE_MILLIS = 120_000;

  private static final Backoff CANDIDATE_BACKOFF = new Backoff(2_000, 300_000);

  private final NodeContext context;
  private final AttachmentId id;
  private final Map<Link, Candidate> candidates = new LinkedHashMap<>();
  private int holderCount;
  private List<MemberId> excludedMembers;
  private @Nullable Link delegate;
  private int delegateChunkCount;
  private long progressMillis;
  private long nextRequestMillis;

  /** A neighbor that has been the delegate. */
  private static final class Candidate {
    List<Receipt> receipts = List.of();
    long responseMillis;
    int failureCount;
    long retryMillis;
  }

  /** Looks for {@code holderCount} members other than this one and {@code excludedMembers}. */
  Placement(NodeContext context, AttachmentId id, int holderCount, List<MemberId> excludedMembers) {
    this.context = context;
    this.id = id;
    this.holderCount = holderCount;
    this.excludedMembers = excludedMembers;
  }

  void setTarget(int holderCount, List<MemberId> excludedMembers) {
    this.holderCount = holderCount;
    this.excludedMembers = excludedMembers;
  }

  boolean isComplete() {
    return listReceipts(null).size() == holderCount;
  }

  boolean hasDelegate() {
    return delegate != null;
  }

  /** Returns the chunks that the holders so far and the delegate's chain have stored. */
  int getStoredChunkCount() {
    return listReceipts(delegate).size() * id.getChunkCount()
        + (delegate == null ? 0 : delegateChunkCount);
  }

  List<Receipt> getReceipts() {
    return listReceipts(null);
  }

  /**
   * Returns at most {@link #holderCount} valid receipts, without those from {@code omittedLink}.
   */
  private List<Receipt> listReceipts(@Nullable Link omittedLink) {
    Map<MemberId, Receipt> receipts = new LinkedHashMap<>();
    candidates.forEach(
        (link, candidate) -> {
          for (Receipt receipt : candidate.receipts) {
            if (!link.equals(omittedLink)
                && Links.isOpen(context, link)
                && receipts.size() < holderCount
                && isEligible(receipt.getHolderId())) {
              receipts.putIfAbsent(receipt.getHolderId(), receipt);
            }
          }
        });
    return new ArrayList<>(receipts.values());
  }

  private boolean isEligible(MemberId member) {
    return !excludedMembers.contains(member)
        && !member.equals(context.getSelf())
        && !context.getOverlay().isRevoked(member);
  }

  /** Replaces a delegate that has failed, and repeats the request. Call it once a second. */
  void updateDelegate() {
    long nowMillis = context.getRunningMillis();
    dropStalledDelegate();
    if (delegate != null && !Links.isAlive(context, delegate)) {
      dropDelegate(0);
    }
    candidates.keySet().removeIf(link -> !Links.isOpen(context, link));
    if (isComplete()) {
      setDelegate(dropStaleReceipts());
    } else if (delegate == null) {
      setDelegate(selectDelegate());
    }
    // A new delegate has been selected after nowMillis, and becomes a candidate with its request.
    if (delegate != null && Math.max(nowMillis, progressMillis) >= nextRequestMillis) {
      nextRequestMillis = nowMillis + REFRESH_MILLIS;
      sendRequest(delegate);
    }
  }

  /** Returns whether the delegate has made no progress in time, and has been dropped for that. */
  boolean dropStalledDelegate() {
    boolean isStalled =
        delegate != null
            && context.getRunningMillis() - progressMillis
                > (long) PROGRESS_TIMEOUT_MILLIS * holderCount;
    if (isStalled) {
      dropDelegate(0);
    }
    return isStalled;
  }

  private void setDelegate(@Nullable Link link) {
    delegate = link;
    delegateChunkCount = 0;
    progressMillis = context.getRunningMillis();
    nextRequestMillis = progressMillis;
  }

  /** Drops old receipts until one is missing. Returns the link that has sent it, or null. */
  private @Nullable Link dropStaleReceipts() {
    for (Map.Entry<Link, Candidate> entry : candidates.entrySet()) {
      Candidate candidate = entry.getValue();
      long ageMillis = context.getRunningMillis() - candidate.responseMillis;
      List<Receipt> receipts = new ArrayList<>(candidate.receipts);
      receipts.removeIf(
          receipt ->
              ageMillis
                  > (receipt.getHolderId().equals(entry.getKey().getId())
                      ? MAX_DIRECT_RECEIPT_AGE_MILLIS
                      : MAX_RELAYED_RECEIPT_AGE_MILLIS));
      candidate.receipts = receipts;
      if (!isComplete()) {
        return entry.getKey();
      }
    }
    return null;
  }

  private void sendRequest(Link link) {
    candidates.computeIfAbsent(link, unused -> new Candidate());
    candidates.forEach(
        (other, candidate) -> {
          if (other.equals(link) || !candidate.receipts.isEmpty()) {
            context.getOverlay().retainLink(other.getNeighbor());
          }
        });
    List<Receipt> receipts = listReceipts(link);
    List<MemberId> members = new ArrayList<>(excludedMembers);
    members.add(context.getSelf());
    receipts.forEach(receipt -> members.add(receipt.getHolderId()));
    if (!link.isLiveLaneFull()) {
      link.sendFrame(new PinRequest(id, holderCount - receipts.size(), members));
    }
  }

  /**
   * Prefers laptops, then the channel's carriers. The last criterion is the same on all devices, so
   * a retry finds the same holders, and a channel's attachments have few holders in all.
   */
  private @Nullable Link selectDelegate() {
    return context.getLinks().stream()
        .filter(this::canDelegateTo)
        .min(
            Comparator.comparingInt(
                    (Link link) -> candidates.getOrDefault(link, new Candidate()).failureCount)
                .thenComparing(link -> !link.isLaptop())
                .thenComparing(link -> link.getNeighbor().isRelayed())
                .thenComparing(
                    link -> !link.getNeighbor().getDescriptor().carriesChannel(id.channel()))
                .thenComparing(link -> link.getNeighbor().getDescriptor().isSymmetric())
                .thenComparing(Link::isUplinkReserved)
                .thenComparingLong(
                    link -> Identifiers.mixBits(link.getId().value() ^ id.channel().value())))
        .orElse(null);
  }

  private boolean canDelegateTo(Link link) {
    Candidate candidate = candidates.get(link);
    return isEligible(link.getId())
        && !link.getNeighbor().isSuspected()
        && (candidate == null || candidate.retryMillis <= context.getRunningMillis())
        && listReceipts(link).stream()
            .noneMatch(receipt -> receipt.getHolderId().equals(link.getId()));
  }

  private void dropDelegate(int retryMillis) {
    Candidate candidate = Objects.requireNonNull(candidates.get(delegate));
    int backoffMillis =
        CANDIDATE_BACKOFF.getDelayMillis(++candidate.failureCount, context.getRandom());
    candidate.retryMillis = context.getRunningMillis() + Math.max(retryMillis, backoffMillis);
    delegate = null;
  }

  /** Also takes the receipts that a former delegate has collected since. */
  void onResponse(Link link, PinResponse response) {
    Candidate candidate = candidates.get(link);
    if (candidate == null) {
      return;
    }
    for (Receipt receipt : response.receipts()) {
      if (!candidate.receipts.contains(receipt)
          && !receipt.isAuthentic(id, context.getAuthenticator())) {
        context.rejectPeer(link, "a forged receipt");
        return;
      }
    }
    candidate.receipts = response.receipts();
    candidate.responseMillis = context.getRunningMillis();
    int chunkCount = Math.min(response.storedChunkCount(), holderCount * id.getChunkCount());
    if (link.equals(delegate) && response.retryMillis() > 0) {
      dropDelegate(response.retryMillis());
    } else if (link.equals(delegate) && chunkCount > delegateChunkCount) {
      delegateChunkCount = chunkCount;
      progressMillis = context.getRunningMillis();
    }
  }
}

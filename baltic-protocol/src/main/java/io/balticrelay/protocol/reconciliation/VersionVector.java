package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.ReconciledSet;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.SetSummary;
import io.balticrelay.protocol.port.ChannelLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A channel's log, as the set of its heads and floor ends. */
final class VersionVector implements ReconciledSet<FeedPosition> {
  private static final int POSITION_BYTES = 26;

  private final ChannelLog log;
  private final Supplier<List<FeedPosition>> offeredHeadSupplier;

  VersionVector(ChannelLog log, Supplier<List<FeedPosition>> offeredHeadSupplier) {
    this.offeredHeadSupplier = offeredHeadSupplier;
    this.log = log;
  }

  @Override
  public SetSummary summarizeItems(long fromKey, long toKey) {
    SetSummary heads = log.summarizeHeads(fromKey, toKey);
    SetSummary floors = log.getFloorEnds().summarizeItems(fromKey, toKey);
    return new SetSummary(heads.count() + floors.count(), heads.hash() + floors.hash());
  }

  @Override
  public List<FeedPosition> getItems(long fromKey, long toKey) {
    List<FeedPosition> heads = log.getHeads(fromKey, toKey);
    List<FeedPosition> floorEnds = log.getFloorEnds().getItems(fromKey, toKey);
    if (floorEnds.isEmpty()) {
      return heads;
    }
    List<FeedPosition> items = new ArrayList<>(heads);
    items.addAll(floorEnds);
    items.sort(
        (left, right) -> Long.compareUnsigned(left.author().value(), right.author().value()));
    return items;
  }

  private List<FeedPosition> getItems(MemberId author) {
    return getItems(author.value(), author.value());
  }

  @Override
  public int getItemBytes(FeedPosition head) {
    return POSITION_BYTES;
  }

  @Override
  public long getWeight() {
    return log.getMessageCount();
  }

  /**
   * Presumes that a single head below the peer's lies on the peer's branch. If it does not, the
   * vectors keep differing, and the peer gets it from a comparison of its own.
   */
  @Override
  public Predicate<FeedPosition> selectCoveredItems(List<FeedPosition> peerHeads) {
    Map<MemberId, FeedPosition> headsByAuthor = new HashMap<>();
    peerHeads.forEach(head -> headsByAuthor.put(head.author(), head));
    return head -> {
      FeedPosition peerHead = headsByAuthor.get(head.author());
      return peerHead != null
          && (peerHead.equals(head)
              || (peerHead.sequence() > head.sequence() && getItems(head.author()).size() == 1));
    };
  }

  /**
   * Returns the highest of each author's offered heads, which are adjacent, in place of its head in
   * the log. It omits forked feeds, which the peer then lists.
   */
  @Override
  public List<ExpectedItem<FeedPosition>> listExpectedItems() {
    List<FeedPosition> offeredHeads = offeredHeadSupplier.get();
    List<ExpectedItem<FeedPosition>> expected = new ArrayList<>(offeredHeads.size());
    for (int index = 0; index < offeredHeads.size(); ) {
      FeedPosition highest = offeredHeads.get(index);
      MemberId author = highest.author();
      while (++index < offeredHeads.size() && offeredHeads.get(index).author().equals(author)) {
        FeedPosition head = offeredHeads.get(index);
        highest = head.sequence() > highest.sequence() ? head : highest;
      }
      List<FeedPosition> stored = getItems(author);
      if (stored.isEmpty()
          || (stored.size() == 1 && stored.get(0).sequence() < highest.sequence())) {
        long replacedHash = stored.isEmpty() ? 0 : stored.get(0).getFingerprint();
        expected.add(
            new ExpectedItem<>(highest, author.value(), highest.getFingerprint() - replacedHash));
      }
    }
    return expected;
  }
}

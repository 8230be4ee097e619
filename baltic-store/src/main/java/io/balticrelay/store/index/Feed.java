package io.balticrelay.store.index;

import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.store.record.Branch;
import io.balticrelay.store.record.Chain;
import io.balticrelay.store.record.Placement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The shape of one author's messages in one channel: a chain, or a tree after a fork. Its row is
 * the author, the credential and the branches.
 */
public final class Feed {
  /** The index of the first branch in a row. */
  private static final int FIRST_BRANCH_WORD = 1 + Credential.BYTES / Long.BYTES;

  private final MemberId author;
  private final byte[] encodedCredential;

  /** In order of creation. */
  private final List<Branch> branches = new ArrayList<>(1);

  private boolean isForked;

  /** Takes an {@code encodedCredential} that nobody modifies. */
  Feed(MemberId author, byte[] encodedCredential) {
    if (encodedCredential.length != Credential.BYTES) {
      throw new IllegalArgumentException(
          "encodedCredential must have "
              + Credential.BYTES
              + " bytes, got "
              + encodedCredential.length);
    }
    this.author = author;
    this.encodedCredential = encodedCredential;
  }

  static Feed fromRow(long[] row) {
    byte[] credential = new byte[Credential.BYTES];
    WireWriter writer = new WireWriter(credential, 0);
    for (int word = 1; word < FIRST_BRANCH_WORD; word++) {
      writer.writeLong(row[word]);
    }
    Feed feed = new Feed(new MemberId(row[0]), credential);
    for (int word = FIRST_BRANCH_WORD; word < row.length; word += Branch.WORD_COUNT) {
      feed.branches.add(Branch.readFrom(feed.branches.size(), row, word));
    }
    feed.updateAvailability();
    return feed;
  }

  public long[] toRow() {
    long[] row = new long[FIRST_BRANCH_WORD + branches.size() * Branch.WORD_COUNT];
    row[0] = author.value();
    WireReader reader = new WireReader(encodedCredential);
    for (int word = 1; word < FIRST_BRANCH_WORD; word++) {
      row[word] = reader.readLong();
    }
    for (int index = 0; index < branches.size(); index++) {
      branches.get(index).writeTo(row, FIRST_BRANCH_WORD + index * Branch.WORD_COUNT);
    }
    return row;
  }

  MemberId getAuthor() {
    return author;
  }

  public Credential getCredential() {
    return Credential.readStored(new WireReader(encodedCredential), author);
  }

  /** Returns the branches by index. The caller must not modify the list. */
  public List<Branch> getBranches() {
    return branches;
  }

  Branch addBranch(int parent, long firstSequence, long startPosition) {
    long maxTimestamp = parent == Placement.NO_BRANCH ? 0 : branches.get(parent).getMaxTimestamp();
    Branch branch = new Branch(branches.size(), parent, firstSequence, startPosition, maxTimestamp);
    branches.add(branch);
    return branch;
  }

  /** Returns whether two messages have the same sequence number. */
  boolean isForked() {
    return isForked;
  }

  /** Returns whether a held or pruned message has {@code sequence}. */
  boolean hasUsedSequence(long sequence) {
    for (int index = 0; index < branches.size(); index++) {
      Branch branch = branches.get(index);
      if (sequence >= branch.getFirstSequence() && sequence <= branch.getLastSequence()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the short hashes of the held or pruned messages at which the forks end that do not lead
   * to {@code head}. A branch that only precedes a floor is presumed to lead to it.
   */
  public List<Integer> listSideBranchEnds(FeedPosition head) {
    List<Branch> chains =
        branches.stream()
            .filter(branch -> !branch.isEmpty() && branch.getKind() != Branch.Kind.COPY)
            .collect(Collectors.toList());
    List<Integer> ends = new ArrayList<>();
    for (Branch branch : chains) {
      long end = branch.getLastSequence();
      boolean isOverlapped = end >= head.sequence();
      boolean isContinued = branch.getLastHash().word0() == head.hashHigh();
      for (Branch other : chains) {
        isContinued |= other.getParent() == branch.getIndex() && other.getFirstSequence() > end;
        isOverlapped |=
            other.getIndex() != branch.getIndex()
                && other.getFirstSequence() <= end
                && end <= other.getLastSequence();
      }
      if (isOverlapped && !isContinued) {
        ends.add(branch.getLastHash().getShortHash());
      }
    }
    return ends.stream().sorted().collect(Collectors.toList());
  }

  /** Returns the branch that began at a floor with these values and has no parent yet, or null. */
  @Nullable Branch findBranchAbove(long sequence, int shortHash) {
    for (int index = 0; index < branches.size(); index++) {
      Branch branch = branches.get(index);
      if (branch.getFirstSequence() == sequence + 1
          && branch.getParent() == Placement.NO_BRANCH
          && branch.getOriginHash().getShortHash() == shortHash) {
        return branch;
      }
    }
    return null;
  }

  /**
   * Returns whether the log had messages below the start of {@code branch} before {@code position}.
   */
  boolean hadMessagesBelow(Branch branch, long position) {
    return branches.stream()
        .anyMatch(
            other ->
                !other.isEmpty()
                    && other.getFirstSequence() < branch.getFirstSequence()
                    && other.getStartPosition() < position);
  }

  /** Returns whether readers have had a branch that starts above {@code sequence}. */
  boolean hasDeliveredBranchAbove(long sequence) {
    return branches.stream()
        .anyMatch(
            branch ->
                !branch.isEmpty()
                    && branch.getKind() != Branch.Kind.HIDDEN
                    && branch.getFirstSequence() > sequence);
  }

  /** Returns whether a branch that began before {@code position} has or had a message. */
  public boolean hadMessagesBefore(long position) {
    return branches.stream()
        .anyMatch(branch -> !branch.isEmpty() && branch.getStartPosition() < position);
  }

  /** Returns the first messages after those gaps within the feed that have no offset. */
  Set<Long> findSequencesAfterUnmarkedGaps() {
    Set<Long> sequences = new HashSet<>();
    for (Branch branch : branches) {
      if (branch.isAfterUnmarkedFloor()
          && hadMessagesBelow(branch, branch.getStartPosition())
          && !hasUsedSequence(branch.getFloorSequence())) {
        sequences.add(branch.getFirstSequence());
      }
    }
    return sequences;
  }

  /** Returns the highest sequence number that the log has held and pruned, or 0. */
  public long getPrunedLength() {
    long length = 0;
    for (Branch branch : branches) {
      length = branch.isPruned() ? Math.max(length, branch.getFloorSequence()) : length;
    }
    return length;
  }

  public List<FeedFloor> getFloors() {
    List<FeedFloor> floors = new ArrayList<>(0);
    for (Branch branch : branches) {
      if (branch.hasFloor()) {
        floors.add(getFloor(branch));
      }
    }
    return floors;
  }

  public List<FeedFloor> getOpenFloors() {
    List<FeedFloor> floors = new ArrayList<>(1);
    for (Branch branch : branches) {
      if (branch.hasOpenFloor()) {
        floors.add(getFloor(branch));
      }
    }
    return floors;
  }

  /** Returns the held messages that lead to the one at {@code sequence} of {@code last}. */
  Chain getChain(Branch last, long sequence) {
    NavigableMap<Long, Integer> indexesByFirstSequence = new TreeMap<>();
    Branch branch = last;
    indexesByFirstSequence.put(branch.getFirstHeldSequence(), branch.getIndex());
    while (!branch.isPruned() && branch.getParent() != Placement.NO_BRANCH) {
      branch = branches.get(branch.getParent());
      if (branch.getFirstHeldSequence() < indexesByFirstSequence.firstKey()) {
        indexesByFirstSequence.put(branch.getFirstHeldSequence(), branch.getIndex());
      }
    }
    return new Chain(
        author, sequence, indexesByFirstSequence, branch.hasFloor() ? getFloor(branch) : null);
  }

  /**
   * Returns whether {@code branch} descends from a lost message that is at most {@code
   * floorSequence}. Peers do not serve that one, so no repair above it makes the branch available.
   */
  boolean isLostBelow(Branch branch, long floorSequence) {
    Branch ancestor = branch;
    while (ancestor.getFirstSequence() > floorSequence
        && ancestor.getParent() != Placement.NO_BRANCH) {
      ancestor = branches.get(ancestor.getParent());
    }
    return ancestor.hasSequence(floorSequence) && !ancestor.isAvailable(floorSequence);
  }

  boolean hasLostMessages() {
    return branches.stream().anyMatch(Branch::hasLostMessages);
  }

  long countAvailableMessages() {
    long count = 0;
    for (Branch branch : branches) {
      count += Math.max(0, branch.getLastIntactSequence() - branch.getFirstHeldSequence() + 1);
    }
    return count;
  }

  /**
   * Returns the branches whose last available message has no successor. It is in the vector unless
   * the branch is superseded.
   */
  List<Branch> findHeadBranches() {
    BitSet continuedBranches = new BitSet(0);
    for (Branch branch : branches) {
      if (branch.getParent() != Placement.NO_BRANCH
          && branch.getLastIntactSequence() >= branch.getFirstSequence()
          && branches.get(branch.getParent()).getLastIntactSequence()
              == branch.getFirstSequence() - 1) {
        continuedBranches.set(branch.getParent());
      }
    }
    List<Branch> heads = new ArrayList<>(1);
    for (Branch branch : branches) {
      if (branch.isAvailable(branch.getLastIntactSequence())
          && !continuedBranches.get(branch.getIndex())) {
        heads.add(branch);
      }
    }
    return heads;
  }

  /** Recomputes what depends on the ends of the branches and on their lost messages. */
  void updateAvailability() {
    List<Branch> parentsFirst = branches;
    if (branches.size() > 1) {
      parentsFirst = new ArrayList<>(branches);
      parentsFirst.sort(Comparator.comparingLong(Branch::getFirstSequence));
    }
    long maxSequence = 0;
    for (Branch branch : parentsFirst) {
      branch.updateAvailability(
          branch.getParent() == Placement.NO_BRANCH
              || branches.get(branch.getParent()).getLastIntactSequence()
                  >= branch.getFirstSequence() - 1);
      if (!branch.isEmpty() && branch.getKind() != Branch.Kind.COPY) {
        isForked |= branch.getFirstSequence() <= maxSequence;
        maxSequence = Math.max(maxSequence, branch.getLastSequence());
      }
    }
  }

  /** Forgets what the records from {@code floorPosition}, the first that is not pruned, added. */
  void truncateToFloor(long floorPosition) {
    branches.removeIf(branch -> branch.getStartPosition() >= floorPosition);
    for (Branch branch : branches) {
      branch.truncateToFloor();
    }
    for (Branch branch : branches) {
      int parent = branch.getParent();
      if (parent >= branches.size()
          || (parent != Placement.NO_BRANCH
              && branches.get(parent).getLastSequence() < branch.getFirstSequence() - 1)) {
        branch.setParent(Placement.NO_BRANCH);
      }
    }
  }

  FeedFloor getFloor(Branch branch) {
    return new FeedFloor(
        getCredential(),
        branch.getFloorSequence(),
        branch.getFloorHash(),
        branch.getFloorClock(),
        branch.getFloorTimestamp(),
        branch.getFloorReason());
  }
}

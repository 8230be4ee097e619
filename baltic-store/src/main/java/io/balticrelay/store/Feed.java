package io.balticrelay.store;

import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.wire.WireReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The index of one author's messages in one channel: a chain, or a tree after a fork. */
final class Feed {
  private final MemberId author;
  private final byte[] encodedCredential;
  private final MessageSlots slots;

  /** In order of creation, so a parent precedes its children. */
  private final List<Branch> branches = new ArrayList<>(1);

  private List<FeedPosition> heads = List.of();
  private long availableCount;
  private @Nullable Credential credential;

  /** Each post id's occurrences. Built only for the own feed and for forked feeds. */
  private @Nullable Map<Long, Occurrence> occurrencesByPostId;

  Feed(MemberId author, byte[] encodedCredential, MessageSlots slots) {
    this.author = author;
    this.encodedCredential = encodedCredential;
    this.slots = slots;
  }

  /** Returns the heads as of the last {@link #updateAvailability}. */
  List<FeedPosition> getHeads() {
    return heads;
  }

  long getAvailableCount() {
    return availableCount;
  }

  Credential getCredential() {
    if (credential == null) {
      credential = Credential.readFrom(new WireReader(ByteBuffer.wrap(encodedCredential)));
    }
    return credential;
  }

  /** Returns the branch of a message that is intact with all its predecessors, or null. */
  @Nullable Branch findAvailableBranch(long sequence, int shortHash) {
    Branch branch = findBranch(sequence, shortHash);
    return branch != null && sequence <= branch.getLastAvailableSequence() ? branch : null;
  }

  /** Returns the available message with {@code postId} and the highest sequence number, or null. */
  @Nullable FeedPosition findAvailablePost(long postId) {
    FeedPosition position = null;
    for (Occurrence next = getOccurrences().get(postId); next != null; next = next.previous) {
      if (next.sequence <= next.branch.getLastAvailableSequence()
          && (position == null || next.sequence > position.sequence())) {
        position = getPosition(next.branch, next.sequence);
      }
    }
    return position;
  }

  /**
   * Adds a record's new messages, and moves the known ones to it, which repairs them. Ignores a
   * record whose predecessor is unknown, as after the loss of a segment together with its index.
   */
  void addRecord(RecordHeader header, long bodyPosition) {
    Branch branch = findBranch(header.firstSequence() - 1, header.previousShortHash());
    if (branch == null && header.firstSequence() > 1) {
      return;
    }
    int count = header.postIds().length;
    boolean hasNewMessage = false;
    for (int index = 0; index < count; index++) {
      long sequence = header.firstSequence() + index;
      int shortHash = header.shortHashes()[index];
      MessageLocation location =
          new MessageLocation(
              bodyPosition,
              header.bodyBytes(),
              index,
              index == count - 1,
              header.payloadSizes()[index],
              header.payloadChecksums()[index],
              header.postIds()[index]);
      Branch owner = hasNewMessage ? null : findBranch(sequence, shortHash);
      if (owner == null) {
        branch = addMessage(branch, sequence, shortHash, location);
        branch.setLastHash(header.lastHash());
        hasNewMessage = true;
      } else {
        branch = owner;
        if (!location.isDamaged()) {
          slots.setLocation(owner.getSlot(sequence), location);
        }
      }
    }
  }

  /** Recomputes the heads; from the first message if {@code isAfterDamage}. */
  void updateAvailability(boolean isAfterDamage) {
    List<FeedPosition> newHeads = new ArrayList<>(1);
    availableCount = 0;
    for (Branch branch : branches) {
      Branch parent = branch.getParent();
      long forkSequence = branch.getFirstSequence() - 1;
      int count = isAfterDamage ? 0 : branch.getAvailableCount();
      if (parent == null || parent.getLastAvailableSequence() >= forkSequence) {
        while (forkSequence + count < branch.getLastSequence()
            && !slots.isDamaged(branch.getSlot(forkSequence + count + 1))) {
          count++;
        }
      }
      branch.setAvailableCount(count);
      availableCount += count;
      if (count > 0) {
        if (parent != null && parent.getLastAvailableSequence() == forkSequence) {
          newHeads.remove(getPosition(parent, forkSequence));
        }
        newHeads.add(getPosition(branch, forkSequence + count));
      }
    }
    heads = List.copyOf(newHeads);
  }

  private Branch addMessage(
      @Nullable Branch previous, long sequence, int shortHash, MessageLocation location) {
    Branch branch = previous;
    if (branch == null || branch.getLastSequence() != sequence - 1) {
      branch = new Branch(previous, sequence);
      branches.add(branch);
    }
    boolean isRepeated = branches.size() > 1 && hasEqualPost(location);
    branch.addMessage(shortHash, slots.addLocation(location, author, !isRepeated));
    if (occurrencesByPostId != null) {
      addOccurrence(occurrencesByPostId, branch, sequence);
    }
    return branch;
  }

  /** A post id that an author has reused for another payload names a message of its own. */
  private boolean hasEqualPost(MessageLocation post) {
    for (Occurrence next = getOccurrences().get(post.postId());
        next != null;
        next = next.previous) {
      MessageLocation other = slots.getLocation(next.branch.getSlot(next.sequence));
      if (other.payloadBytes() == post.payloadBytes()
          && other.payloadChecksum() == post.payloadChecksum()) {
        return true;
      }
    }
    return false;
  }

  private Map<Long, Occurrence> getOccurrences() {
    if (occurrencesByPostId == null) {
      occurrencesByPostId = new HashMap<>();
      for (Branch branch : branches) {
        for (long next = branch.getFirstSequence(); next <= branch.getLastSequence(); next++) {
          addOccurrence(occurrencesByPostId, branch, next);
        }
      }
    }
    return occurrencesByPostId;
  }

  private void addOccurrence(Map<Long, Occurrence> occurrences, Branch branch, long sequence) {
    Long postId = slots.getLocation(branch.getSlot(sequence)).postId();
    occurrences.put(postId, new Occurrence(branch, sequence, occurrences.get(postId)));
  }

  private @Nullable Branch findBranch(long sequence, int shortHash) {
    for (int index = 0; index < branches.size(); index++) {
      if (branches.get(index).hasMessage(sequence, shortHash)) {
        return branches.get(index);
      }
    }
    return null;
  }

  private FeedPosition getPosition(Branch branch, long sequence) {
    return sequence == branch.getLastSequence()
        ? new FeedPosition(author, sequence, branch.getLastHash())
        : new FeedPosition(
            author, sequence, (long) branch.getShortHash(sequence) << Integer.SIZE, 0);
  }

  /** A message, and another with the same post id. */
  private record Occurrence(Branch branch, long sequence, @Nullable Occurrence previous) {}
}

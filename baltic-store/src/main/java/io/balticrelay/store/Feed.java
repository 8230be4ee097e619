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

  /** The first message with each post id. Built only for the own feed and for forked feeds. */
  private @Nullable Map<Long, FeedPosition> positionsByPostId;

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

  /** Returns the first message with {@code postId}, which may be unavailable, or null. */
  @Nullable FeedPosition findPost(long postId) {
    if (positionsByPostId == null) {
      positionsByPostId = new HashMap<>();
      for (Branch branch : branches) {
        for (long next = branch.getFirstSequence(); next <= branch.getLastSequence(); next++) {
          positionsByPostId.putIfAbsent(
              slots.getLocation(branch.getSlot(next)).postId(), getPosition(branch, next));
        }
      }
    }
    return positionsByPostId.get(postId);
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
            && !slots.getLocation(branch.getSlot(forkSequence + count + 1)).isDamaged()) {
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
    boolean isRepeated = branches.size() > 1 && findPost(location.postId()) != null;
    branch.addMessage(shortHash, slots.addLocation(location, !isRepeated));
    if (positionsByPostId != null) {
      positionsByPostId.putIfAbsent(location.postId(), getPosition(branch, sequence));
    }
    return branch;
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
    return new FeedPosition(author, sequence, branch.getShortHash(sequence));
  }
}

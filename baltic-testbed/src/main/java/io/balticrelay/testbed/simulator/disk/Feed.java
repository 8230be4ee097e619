package io.balticrelay.testbed.simulator.disk;

import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.Post;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Every message that one author has ever stored in one channel: a chain, or a tree after forks. */
final class Feed {
  /** The index of the author's head in each device's log of the channel. */
  final int slot;

  final Credential credential;
  private final AtomicInteger channelMessageCount;
  private final List<Branch> branches = new CopyOnWriteArrayList<>();

  Feed(int slot, Credential credential, AtomicInteger channelMessageCount) {
    this.slot = slot;
    this.credential = credential;
    this.channelMessageCount = channelMessageCount;
  }

  MemberId getAuthor() {
    return credential.getMemberId();
  }

  @Nullable StoredMessage findMessage(long sequence, Hash hash) {
    for (Branch branch : branches) {
      StoredMessage message = branch.findMessage(sequence, hash);
      if (message != null) {
        return message;
      }
    }
    return null;
  }

  /** Adds a new successor of {@code parent}. Only the author's thread may call it. */
  StoredMessage addMessage(@Nullable StoredMessage parent, Post post, Hash hash) {
    Branch branch;
    if (parent != null && parent.branch.endsWith(parent)) {
      branch = parent.branch;
    } else {
      branch = new Branch(this, parent);
      branches.add(branch);
    }
    StoredMessage message =
        new StoredMessage(branch, parent, post, hash, channelMessageCount.getAndIncrement());
    branch.add(message);
    return message;
  }
}

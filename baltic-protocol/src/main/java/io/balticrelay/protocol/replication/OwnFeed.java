package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.Counter;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.Authenticator;
import io.balticrelay.protocol.port.StoreException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Appends this device's posts to its feed in one channel. */
final class OwnFeed {
  private static final int MAX_BATCH_COUNT = 256;
  private static final int MAX_RECENT_COUNT = 2 * MAX_BATCH_COUNT;

  private final Channel channel;
  private final NodeContext context;

  /** The latest positions that this process has appended, oldest first. */
  private final ArrayDeque<FeedPosition> recentPositions = new ArrayDeque<>(0);

  OwnFeed(Channel channel) {
    this.channel = channel;
    this.context = channel.getContext();
  }

  long getLength() {
    return channel.getFeedLength(context.getSelf());
  }

  /**
   * Gives the first posts of {@code waitingPosts} a position. New ones are appended as one range,
   * which costs each receiver one signature check, and passed to {@code listener}.
   *
   * @return the positions of a prefix of the posts; none if the store has failed
   */
  List<FeedPosition> appendPosts(Collection<Post> waitingPosts, Consumer<VerifiedRange> listener) {
    List<Post> newPosts = new ArrayList<>();
    List<FeedPosition> positions = new ArrayList<>();
    int payloadBytes = 0;
    for (Post post : waitingPosts) {
      FeedPosition known = channel.getLog().findOwnPost(post.id());
      if (known != null) {
        MessageRange stored =
            channel.getLog().readRange(known, known.sequence(), known.sequence(), 0);
        if (stored == null) {
          break;
        }
        // An id that is reused after a restore must not pass another payload off as saved.
        known = stored.posts().get(0).payload().equals(post.payload()) ? known : null;
      }
      payloadBytes += post.payload().remaining();
      if (newPosts.size() + positions.size() == MAX_BATCH_COUNT) {
        break;
      } else if (known != null && newPosts.isEmpty()) {
        positions.add(known);
      } else if (known == null && positions.isEmpty() && payloadBytes <= Post.MAX_PAYLOAD_BYTES) {
        newPosts.add(post);
      } else {
        break;
      }
    }
    VerifiedRange range = newPosts.isEmpty() ? null : signPosts(newPosts);
    if (range != null && channel.appendRange(range) != null) {
      listener.accept(range);
      for (Hash hash : range.hashes()) {
        long sequence = range.range().firstSequence() + positions.size();
        positions.add(new FeedPosition(context.getSelf(), sequence, hash));
      }
      recentPositions.addAll(positions);
      while (recentPositions.size() > MAX_RECENT_COUNT) {
        recentPositions.removeFirst();
      }
    }
    return positions;
  }

  /**
   * Returns the head to extend. After a fork, posts must stay in order behind the earlier ones:
   * those of this process, or else of this disk, which are on its oldest branch.
   */
  private @Nullable FeedPosition selectHead() {
    List<FeedPosition> heads = channel.getLog().getHeads(context.getSelf());
    Iterator<FeedPosition> positions = recentPositions.descendingIterator();
    while (positions.hasNext()) {
      FeedPosition position = positions.next();
      if (heads.contains(position)) {
        return position;
      }
    }
    return heads.isEmpty() ? null : heads.get(0);
  }

  private @Nullable VerifiedRange signPosts(List<Post> posts) {
    FeedPosition head = selectHead();
    long firstSequence = head == null ? 1 : head.sequence() + 1;
    Hash previousHash;
    try {
      previousHash = head == null ? Hash.ZERO : channel.getLog().getHeadHash(head);
    } catch (StoreException e) {
      context.incrementCounter(Counter.STORE_FAILURES);
      return null;
    }
    Authenticator authenticator = context.getAuthenticator();
    VerifiedRange first =
        authenticator.signPost(channel.getId(), firstSequence, previousHash, posts.get(0));
    VerifiedRange last = first;
    List<Hash> hashes = new ArrayList<>(first.hashes());
    for (Post post : posts.subList(1, posts.size())) {
      last =
          authenticator.signPost(
              channel.getId(), firstSequence + hashes.size(), last.getLastHash(), post);
      hashes.add(last.getLastHash());
    }
    return new VerifiedRange(
        new MessageRange(
            context.getSelf(),
            firstSequence,
            previousHash,
            first.range().credential(),
            posts,
            last.range().signature()),
        hashes);
  }
}

package io.balticrelay.testbed.simulator.disk;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.Post;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The feeds of one channel, shared by all devices. A device's log only points into them. */
public final class ChannelArchive {
  private static final int CHECKPOINT_INTERVAL = 1024;

  private final ChannelId channel;
  private final List<StoredMessage> history = new ArrayList<>();
  private final HeadTable historyHeads = new HeadTable();

  /** The heads after each multiple of {@link #CHECKPOINT_INTERVAL} history messages. */
  private final List<HeadTable> checkpoints = new ArrayList<>();

  private final Map<MemberId, Feed> feeds = new HashMap<>();
  private final AtomicInteger messageCount = new AtomicInteger();

  ChannelArchive(ChannelId channel) {
    this.channel = channel;
  }

  public ChannelId getChannel() {
    return channel;
  }

  /** Gives {@code author} a feed. Call it between two windows, before the author's first post. */
  public void registerAuthor(Credential author) {
    feeds.computeIfAbsent(author.getMemberId(), id -> new Feed(feeds.size(), author, messageCount));
  }

  /** Returns the messages of {@link #addHistory}, in the order of the calls. */
  public List<StoredMessage> getHistory() {
    return Collections.unmodifiableList(history);
  }

  /** Appends {@code post} to a registered author's history. */
  public void addHistory(MemberId author, Post post) {
    if (history.size() % CHECKPOINT_INTERVAL == 0) {
      checkpoints.add(historyHeads.copyTable());
    }
    Feed feed = Objects.requireNonNull(feeds.get(author));
    StoredMessage parent = historyHeads.getHeads(feed.slot).stream().findAny().orElse(null);
    long sequence = parent == null ? 1 : parent.sequence + 1;
    Hash previousHash = parent == null ? Hash.ZERO : parent.hash;
    Hash hash = SimulatedAuthenticator.hashMessage(channel, author, sequence, previousHash, post);
    StoredMessage message = feed.addMessage(parent, post, hash);
    history.add(message);
    historyHeads.setHeads(feed.slot, feeds.size(), List.of(message));
  }

  /** Returns the heads of a log that holds the first {@code count} history messages. */
  HeadTable computeHistoryHeads(int count) {
    if (count == history.size()) {
      return historyHeads.copyTable();
    }
    HeadTable heads = checkpoints.get(count / CHECKPOINT_INTERVAL).copyTable();
    for (StoredMessage message : history.subList(count - count % CHECKPOINT_INTERVAL, count)) {
      heads.setHeads(message.branch.feed.slot, feeds.size(), List.of(message));
    }
    return heads;
  }

  @Nullable Feed findFeed(MemberId author) {
    return feeds.get(author);
  }

  int getFeedCount() {
    return feeds.size();
  }
}

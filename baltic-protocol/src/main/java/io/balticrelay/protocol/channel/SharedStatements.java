package io.balticrelay.protocol.channel;

import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Adds a {@linkplain Statement#signShared shared statement} to the {@link StatementSet} of each of
 * its open channels, at the cost of one verification, one write and one frame for each link.
 *
 * <p>The sets have it in memory at once, and so pass it to later peers. It is durable in the
 * device's state, and is written back to the channels' states once a minute, or when its signer's
 * next statement arrives. No write-back happens in a channel where that one has replaced it.
 */
public final class SharedStatements {
  private static final String KEY_PREFIX = "shared-statement-";
  private static final int WRITE_BACK_MILLIS = 60_000;

  /** Up to this many channels each replicate an own statement, which avoids duplicate pushes. */
  private static final int MAX_UNPUSHED_CHANNEL_COUNT = 4;

  private final NodeContext context;
  private final BiConsumer<Channel, Statement> listener;
  private final Timer writeBackTimer;
  private final Map<ChannelId, OpenChannel> openChannels = new LinkedHashMap<>();
  private final Map<MemberId, Unwritten> unwrittenBySigner = new LinkedHashMap<>();

  private record OpenChannel(Channel channel, StatementSet statements) {}

  private record Unwritten(StatementSet.Entry entry, List<ChannelId> channels) {
    String getStateKey() {
      return KEY_PREFIX + Identifiers.formatHex(entry.fingerprint());
    }
  }

  /**
   * Writes back the statements of the previous process, so no channel may be open.
   *
   * @param listener gets a pushed statement, of which the sets' own listeners are not told
   */
  public SharedStatements(NodeContext context, BiConsumer<Channel, Statement> listener) {
    this.context = context;
    this.listener = listener;
    writeBackTimer = context.createTimer(this::writeBackAll);
    StateStore state = context.getStore().getState();
    for (String key : state.listKeys(KEY_PREFIX)) {
      ByteBuffer bytes = ByteBuffer.wrap(Objects.requireNonNull(state.readValue(key)));
      writeBack(WireReader.decodeValue(bytes, SharedStatements::readUnwritten));
    }
  }

  public void addChannel(Channel channel, StatementSet statements) {
    openChannels.put(channel.getId(), new OpenChannel(channel, statements));
  }

  /** Writes back the statements of a channel that is being closed. */
  public void removeChannel(ChannelId id) {
    OpenChannel open = Objects.requireNonNull(openChannels.remove(id));
    for (Unwritten unwritten : unwrittenBySigner.values()) {
      if (unwritten.channels.remove(id)) {
        open.statements.writeEntry(unwritten.entry);
      }
    }
  }

  /** Takes a shared {@code statement} from {@code sender}, or an own one if that is null. */
  public void addStatement(Statement statement, @Nullable Link sender) {
    MemberId signer = statement.getSignerId();
    if (signer == null) {
      return;
    }
    StatementSet.Entry entry = StatementSet.Entry.fromStatement(statement);
    List<OpenChannel> targets = new ArrayList<>(openChannels.values());
    targets.removeIf(open -> !open.statements.isNewer(entry));
    Set<Integer> tags = statement.getChannelTags();
    targets.removeIf(open -> !tags.contains(Statement.computeTag(signer, open.channel.getId())));
    if (targets.isEmpty()) {
      return;
    } else if (sender == null && targets.size() <= MAX_UNPUSHED_CHANNEL_COUNT) {
      targets.forEach(open -> open.statements.keepStatement(statement));
      return;
    } else if (sender != null
        && !statement.isAuthentic(targets.get(0).channel.getId(), context.getAuthenticator())) {
      context.rejectPeer(sender, "forged statement");
      return;
    }
    targets.removeIf(open -> !open.statements.addUnwrittenEntry(entry));
    if (!targets.isEmpty()) {
      storeEntry(signer, entry, targets);
      pushStatement(statement, sender, targets);
      // A channel takes no evidence from its own statements, so two sources cover all channels.
      targets.stream().limit(2).forEach(open -> listener.accept(open.channel, statement));
    }
  }

  private void storeEntry(MemberId signer, StatementSet.Entry entry, List<OpenChannel> targets) {
    Unwritten unwritten = new Unwritten(entry, new ArrayList<>());
    targets.forEach(open -> unwritten.channels.add(open.channel.getId()));
    Unwritten previous = unwrittenBySigner.put(signer, unwritten);
    if (previous != null && previous.entry.fingerprint() == entry.fingerprint()) {
      unwritten.channels.addAll(previous.channels);
      previous = null;
    }
    byte[] bytes =
        WireWriter.encodeValue(
            writer -> {
              entry.statement().writeTo(writer);
              writer.writeList(unwritten.channels, ChannelId::writeTo);
            });
    context.tryStoreOperation(() -> context.getStore().writeState(unwritten.getStateKey(), bytes));
    if (previous != null) {
      writeBack(previous);
    }
    context.requestSync();
    writeBackTimer.scheduleWithin(WRITE_BACK_MILLIS);
  }

  private static Unwritten readUnwritten(WireReader reader) {
    return new Unwritten(
        StatementSet.Entry.fromStatement(Statement.readFrom(reader)),
        reader.readList(Integer.MAX_VALUE, ChannelId::readFrom));
  }

  /** A peer whose link is full gets the statement after the next status of each channel. */
  private void pushStatement(
      Statement statement, @Nullable Link sender, List<OpenChannel> targets) {
    Set<Link> links = new LinkedHashSet<>();
    targets.forEach(open -> open.channel.getPeers().forEach(peer -> links.add(peer.getLink())));
    links.removeIf(link -> link == sender || link.isLiveLaneFull());
    links.forEach(link -> link.sendFrame(new SharedStatementFrame(statement)));
  }

  private void writeBackAll() {
    unwrittenBySigner.values().forEach(this::writeBack);
    unwrittenBySigner.clear();
  }

  /** After a failure the device's state keeps the statement, for the next process. */
  private void writeBack(Unwritten unwritten) {
    boolean isWritten = true;
    for (ChannelId id : unwritten.channels) {
      OpenChannel open = openChannels.get(id);
      isWritten &=
          context.tryStoreOperation(
              () -> {
                StatementSet set = open != null ? open.statements : new StatementSet(id, context);
                set.addUnwrittenEntry(unwritten.entry);
                set.writeEntry(unwritten.entry);
                context.getPendingStateWrites().writeUpdates(id);
              });
    }
    if (isWritten) {
      context
          .getStore()
          .syncWrites(
              failure -> {
                if (failure == null) {
                  context.tryStoreOperation(
                      () -> context.getStore().getState().removeValue(unwritten.getStateKey()));
                }
              });
    }
  }
}

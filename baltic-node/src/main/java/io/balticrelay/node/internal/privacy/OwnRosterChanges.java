package io.balticrelay.node.internal.privacy;

import io.balticrelay.node.internal.roster.ChannelRoster;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The roster changes that the administrator has made in this process. After a restore, peers may
 * have older own statements with higher versions, which replace them.
 *
 * <p>A removal is also stored until the statements have been compared. A backup may have it, so an
 * addition that names its id ends it. An addition is never stored, because a backup with it would
 * readmit a device that was removed later. Confined to the protocol thread.
 */
final class OwnRosterChanges {
  private static final String STATE_KEY_PREFIX = "uncompared-removal-";

  private final StateStore state;
  private final Map<MemberId, Change> changes = new TreeMap<>();
  private final Set<MemberId> storedRemovals = new TreeSet<>();

  /** A change that was signed in {@code term}. An addition has no {@code removalId}. */
  record Change(long term, @Nullable Long removalId) {}

  OwnRosterChanges(StateStore state) {
    this.state = state;
    for (String stateKey : state.listKeys(STATE_KEY_PREFIX)) {
      byte[] value = state.readValue(stateKey);
      if (value != null) {
        MemberId member = MemberId.parse(stateKey.substring(STATE_KEY_PREFIX.length()));
        changes.put(
            member,
            WireReader.decodeValue(
                ByteBuffer.wrap(value),
                reader -> new Change(reader.readLong(), reader.readLong())));
        storedRemovals.add(member);
      }
    }
  }

  void recordChange(MemberId member, Change change, boolean isCompared) {
    changes.put(member, change);
    Long removalId = change.removalId;
    if (removalId != null && !isCompared) {
      state.writeValue(
          STATE_KEY_PREFIX + member,
          WireWriter.encodeValue(
              writer -> {
                writer.writeLong(change.term);
                writer.writeLong(removalId);
              }));
      storedRemovals.add(member);
    }
  }

  void removeChange(MemberId member) {
    deleteStoredRemoval(member);
    changes.remove(member);
  }

  /** Returns the changes in the term of {@code roster} that an earlier statement has undone. */
  Map<MemberId, Change> findReplacedChanges(ChannelRoster roster) {
    Map<MemberId, Change> replacedChanges = new TreeMap<>();
    changes.forEach(
        (member, change) -> {
          if (change.term == roster.getTerm()
              && (change.removalId == null) != roster.isMember(member)
              && (change.removalId == null
                  || !roster.getRemovalIds(member).contains(change.removalId))) {
            replacedChanges.put(member, change);
          }
        });
    return replacedChanges;
  }

  boolean hasStoredRemovals() {
    return !storedRemovals.isEmpty();
  }

  /** Keeps the removals in memory only, so that no later backup repeats them. */
  void deleteStoredRemovals() {
    List.copyOf(storedRemovals).forEach(this::deleteStoredRemoval);
  }

  private void deleteStoredRemoval(MemberId member) {
    if (storedRemovals.contains(member)) {
      state.removeValue(STATE_KEY_PREFIX + member);
      storedRemovals.remove(member);
    }
  }
}

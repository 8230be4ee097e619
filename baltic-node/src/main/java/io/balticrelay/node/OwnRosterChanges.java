package io.balticrelay.node;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The roster changes that the administrator has made in this process. After a restore, peers may
 * have older own statements with higher versions, which replace them.
 *
 * <p>A removal is also stored until the statements have been compared. An addition never is,
 * because a backup with it would readmit a device that was removed later. Confined to the protocol
 * thread.
 */
final class OwnRosterChanges {
  private static final String STATE_KEY_PREFIX = "uncompared-removal-";

  private final StateStore state;
  private final Map<MemberId, Change> changes = new TreeMap<>();
  private final Set<MemberId> storedRemovals = new TreeSet<>();

  private record Change(long term, boolean isMember) {}

  OwnRosterChanges(StateStore state) {
    this.state = state;
    for (String stateKey : state.listKeys(STATE_KEY_PREFIX)) {
      byte[] value = state.readValue(stateKey);
      if (value != null) {
        MemberId member = MemberId.parse(stateKey.substring(STATE_KEY_PREFIX.length()));
        long term = WireReader.decodeValue(ByteBuffer.wrap(value), WireReader::readLong);
        changes.put(member, new Change(term, false));
        storedRemovals.add(member);
      }
    }
  }

  /** Records a change that was signed in {@code term}. */
  void recordChange(MemberId member, boolean isMember, long term, boolean isCompared) {
    changes.put(member, new Change(term, isMember));
    if (!isMember && !isCompared) {
      state.writeValue(
          STATE_KEY_PREFIX + member, WireWriter.encodeValue(writer -> writer.writeLong(term)));
      storedRemovals.add(member);
    }
  }

  void forgetChange(MemberId member) {
    deleteStoredRemoval(member);
    changes.remove(member);
  }

  /** Returns the devices whose membership in {@code roster} contradicts a change in its term. */
  List<MemberId> findReplacedChanges(ChannelRoster roster) {
    List<MemberId> members = new ArrayList<>();
    changes.forEach(
        (member, change) -> {
          if (change.term == roster.getTerm() && change.isMember != roster.isMember(member)) {
            members.add(member);
          }
        });
    return members;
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

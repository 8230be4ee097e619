package io.balticrelay.node.internal.roster;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.MemberId;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The copy of a roster that is an appointment's body: entries of a device's id and one byte, and
 * then the roster's version if it has one. A device's last entry has 1 for a member, and 0 for a
 * former member. Its preceding entries have the big-endian bytes of its readmission version, since
 * earlier releases ignore those but misread any other extension.
 *
 * @param readmissionVersions null if the appointment has none, not even a 0
 */
public record RosterCopy(
    Set<MemberId> listedDevices,
    Set<MemberId> members,
    long version,
    @Nullable Map<MemberId, Long> readmissionVersions) {
  /** The copy of a channel without an appointment. */
  static final RosterCopy EMPTY = parseBody(ByteString.EMPTY);

  private static final int ENTRY_BYTES = Long.BYTES + 1;

  /** Encodes a readmission version for each member that is a key of {@code readmissionVersions}. */
  public static ByteString encodeBody(
      List<MemberId> members, long version, Map<MemberId, Long> readmissionVersions) {
    ByteBuffer body =
        ByteBuffer.allocate(members.size() * (Long.BYTES + 1) * ENTRY_BYTES + Long.BYTES);
    for (MemberId member : members) {
      Long readmissionVersion = readmissionVersions.get(member);
      // One explicit 0 shows that the other members without a version have no readmission.
      if (readmissionVersion != null && (readmissionVersion != 0 || body.position() == 0)) {
        int highestBit = Long.SIZE - 1 - Long.numberOfLeadingZeros(readmissionVersion | 1);
        for (int shift = highestBit / Byte.SIZE * Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
          body.putLong(member.value()).put((byte) (readmissionVersion >>> shift));
        }
      }
      body.putLong(member.value()).put((byte) 1);
    }
    if (version > 0) {
      body.putLong(version);
    }
    return ByteString.copyFrom(body.array(), 0, body.position());
  }

  static RosterCopy parseBody(ByteString bytes) {
    Map<MemberId, Byte> lastBytes = new HashMap<>();
    Map<MemberId, Long> readmissionVersions = new HashMap<>();
    ByteBuffer body = bytes.asReadOnlyByteBuffer();
    while (body.remaining() >= ENTRY_BYTES) {
      MemberId device = new MemberId(body.getLong());
      Byte previousByte = lastBytes.put(device, body.get());
      if (previousByte != null) {
        readmissionVersions.merge(
            device, previousByte & 0xFFL, (prefix, suffix) -> (prefix << Byte.SIZE) | suffix);
      }
    }
    Set<MemberId> listedDevices = new HashSet<>(lastBytes.keySet());
    lastBytes.values().removeIf(flag -> flag != 1);
    return new RosterCopy(
        listedDevices,
        lastBytes.keySet(),
        body.remaining() == Long.BYTES ? body.getLong() : Long.MAX_VALUE,
        readmissionVersions.isEmpty() ? null : readmissionVersions);
  }

  /** Returns the highest version that a readmission of {@code member} in this copy may have. */
  long getMaxReadmissionVersion(MemberId member) {
    return readmissionVersions == null ? version : readmissionVersions.getOrDefault(member, 0L);
  }
}

package io.balticrelay.protocol.retention;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.BootTime;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The boot clocks of recent neighbors, which measure the time across this device's reboot. */
final class ClockWitnesses {
  /** No single neighbor can advance the confirmed time. */
  static final int MIN_COUNT = 2;

  static final int MAX_COUNT = 16;

  /** The least recently asked first. */
  private final Map<MemberId, Witness> witnesses = new LinkedHashMap<>();

  /** States that the confirmed time is at least that boot's clock plus {@code offsetMillis}. */
  private record Witness(long bootId, long offsetMillis) {}

  static ClockWitnesses readFrom(WireReader reader) {
    ClockWitnesses result = new ClockWitnesses();
    for (long count = reader.readVarint(); count > 0; count--) {
      result.witnesses.put(
          MemberId.readFrom(reader), new Witness(reader.readLong(), reader.readLong()));
    }
    return result;
  }

  void writeTo(WireWriter writer) {
    writer.writeVarint(witnesses.size());
    witnesses.forEach(
        (member, witness) -> {
          member.writeTo(writer);
          writer.writeLong(witness.bootId());
          writer.writeLong(witness.offsetMillis());
        });
  }

  boolean hasQuorum() {
    return witnesses.size() >= MIN_COUNT;
  }

  /** Records that {@code member} has read {@code time} at or after {@code confirmedMillis}. */
  void addWitness(MemberId member, BootTime time, long confirmedMillis) {
    witnesses.remove(member);
    witnesses.put(member, new Witness(time.bootId(), confirmedMillis - time.elapsedMillis()));
    if (witnesses.size() > MAX_COUNT) {
      witnesses.remove(witnesses.keySet().iterator().next());
    }
  }

  /** Returns the confirmed time that {@link #MIN_COUNT} of {@code answers} show, or 0. */
  long findConfirmedMillis(Map<MemberId, BootTime> answers) {
    List<Long> timesMillis = new ArrayList<>();
    answers.forEach(
        (member, time) -> {
          Witness witness = witnesses.get(member);
          if (witness != null && witness.bootId() == time.bootId()) {
            timesMillis.add(witness.offsetMillis() + time.elapsedMillis());
          }
        });
    timesMillis.sort(Comparator.reverseOrder());
    return timesMillis.size() < MIN_COUNT ? 0 : timesMillis.get(MIN_COUNT - 1);
  }
}

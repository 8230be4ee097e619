package io.balticrelay.testbed.check;

import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.Micros;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The contacts that have changed their address, which makes every configured or learned one stale.
 * A member knows the new one once it has been in the contact's component for a few seconds.
 */
final class MovedContacts {
  private static final long GOSSIP_MICROS = 5 * Micros.SECOND;

  /**
   * By device: since when it is in the contact's component, and until when it knows the address.
   */
  private record Audience(Map<Integer, Long> connectedSince, Map<Integer, Long> informedUntil) {}

  private final MergedRecord run;
  private final Deque<Event.Rebind> futureRebinds = new ArrayDeque<>();
  private final Map<Integer, Audience> audiences = new TreeMap<>();

  MovedContacts(MergedRecord run) {
    this.run = run;
    for (Event event : run.workload.getEvents()) {
      if (event instanceof Event.Rebind rebind
          && run.workload.getDevices().get(rebind.device()).isPublic()) {
        futureRebinds.add(rebind);
      }
    }
  }

  void updateKnowledge(long timeMicros, int[] activeDevices, Components components) {
    while (!futureRebinds.isEmpty() && futureRebinds.getFirst().timeMicros() <= timeMicros) {
      audiences.put(
          futureRebinds.removeFirst().device(), new Audience(new HashMap<>(), new HashMap<>()));
    }
    audiences.forEach(
        (contact, audience) -> {
          IntPredicate isConnected =
              device ->
                  components.findComponent(device, Findings.NO_CHANNEL)
                      == components.findComponent(contact, Findings.NO_CHANNEL);
          audience.connectedSince().keySet().removeIf(device -> !isConnected.test(device));
          IntStream.of(activeDevices)
              .filter(isConnected)
              .forEach(
                  device -> {
                    if (timeMicros
                            - audience
                                .connectedSince()
                                .computeIfAbsent(device, unused -> timeMicros)
                        >= GOSSIP_MICROS) {
                      audience
                          .informedUntil()
                          .put(device, run.getTimeline(device).findDiskLossTime(timeMicros));
                    }
                  });
          audience.informedUntil().values().removeIf(until -> until <= timeMicros);
        });
  }

  boolean contains(int contact) {
    return audiences.containsKey(contact);
  }

  /** Calls {@code visitor} with each moved contact and each member that knows its address. */
  void visitInformedMembers(BiConsumer<Integer, Integer> visitor) {
    audiences.forEach(
        (contact, audience) ->
            audience.informedUntil().keySet().forEach(device -> visitor.accept(contact, device)));
  }
}

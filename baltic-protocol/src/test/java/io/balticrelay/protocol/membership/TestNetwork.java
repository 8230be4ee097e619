package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.port.Scheduler;
import io.balticrelay.protocol.wire.Frame;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;

/** Members on an in-memory network in virtual time. Every frame passes through the codec. */
final class TestNetwork {
  static final int DELAY_MILLIS = 20;

  private static final class Event implements Scheduler.Cancellable {
    final long timeMillis;
    final long order;
    Runnable task;

    Event(long timeMillis, long order, Runnable task) {
      this.timeMillis = timeMillis;
      this.order = order;
      this.task = task;
    }

    @Override
    public void cancel() {
      task = () -> {};
    }
  }

  final Random random;
  final List<TestMember> members = new ArrayList<>();
  final Set<InetSocketAddress> dialedAddresses = new LinkedHashSet<>();

  /** Whether even members behind cone NATs have no direct path to each other. */
  boolean hasClientIsolation;

  /** Whether two members reach each other although their partitions differ. */
  BiPredicate<TestMember, TestMember> hasExtraRoute = (first, second) -> false;

  /** Whether new connections between two members fail, while their open ones work. */
  BiPredicate<TestMember, TestMember> dropsHandshakes = (first, second) -> false;

  /** Whether the last flights take time, so that the dialer is established before the acceptor. */
  boolean delaysAcceptors;

  /** Sees each frame with its sender, and drops it by returning false. */
  BiPredicate<TestMember, Frame> frameFilter = (sender, frame) -> true;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.<Event>comparingLong(event -> event.timeMillis)
              .thenComparingLong(event -> event.order));
  private long timeMillis;
  private long eventCount;

  TestNetwork(long seed) {
    random = new Random(seed);
  }

  /** Adds an online member that is configured with all earlier public ones. */
  TestMember addMember(NatType natType, DeviceClass deviceClass, String... channels) {
    byte[] publicKey = new byte[Credential.PUBLIC_KEY_BYTES];
    random.nextBytes(publicKey);
    return addMember(
        new Credential(publicKey, TestMember.AUTHORITY_SIGNATURE), natType, deviceClass, channels);
  }

  TestMember addMember(
      Credential credential, NatType natType, DeviceClass deviceClass, String... channels) {
    List<InetSocketAddress> contacts =
        members.stream()
            .filter(member -> member.natType == NatType.PUBLIC)
            .map(member -> member.address)
            .toList();
    TestMember member =
        new TestMember(this, members.size(), credential, natType, deviceClass, contacts, channels);
    members.add(member);
    member.start();
    return member;
  }

  List<TestMember> addMembers(
      int count, NatType natType, DeviceClass deviceClass, String... channels) {
    List<TestMember> added = new ArrayList<>();
    while (added.size() < count) {
      added.add(addMember(natType, deviceClass, channels));
    }
    return added;
  }

  TestMember findMember(MemberId id) {
    return members.stream().filter(member -> member.id.equals(id)).findFirst().orElseThrow();
  }

  long sumCounter(String name) {
    return members.stream().mapToLong(member -> member.getCounter(name)).sum();
  }

  void runUntil(BooleanSupplier condition, int timeoutMillis) {
    for (int elapsedMillis = 0; !condition.getAsBoolean(); elapsedMillis++) {
      if (elapsedMillis == timeoutMillis) {
        throw new AssertionError("the condition is false after " + timeoutMillis + " ms");
      }
      runFor(1);
    }
  }

  long getTimeMillis() {
    return timeMillis;
  }

  Scheduler.Cancellable schedule(long delayMillis, Runnable task) {
    Event event = new Event(timeMillis + delayMillis, eventCount++, task);
    events.add(event);
    return event;
  }

  void runFor(long durationMillis) {
    long endMillis = timeMillis + durationMillis;
    while (!events.isEmpty() && events.peek().timeMillis <= endMillis) {
      Event event = events.poll();
      timeMillis = event.timeMillis;
      event.task.run();
    }
    timeMillis = endMillis;
  }

  /** Returns the number of components of {@code group}, over the links that both ends report. */
  static int countComponents(List<TestMember> group) {
    Set<TestMember> unvisited = new LinkedHashSet<>(group);
    int componentCount = 0;
    while (!unvisited.isEmpty()) {
      componentCount++;
      Deque<TestMember> frontier = new ArrayDeque<>(List.of(unvisited.iterator().next()));
      unvisited.remove(frontier.peek());
      while (!frontier.isEmpty()) {
        TestMember member = frontier.poll();
        Set<MemberId> peers = member.getPeers();
        unvisited.removeIf(
            other ->
                peers.contains(other.id)
                    && other.getPeers().contains(member.id)
                    && frontier.add(other));
      }
    }
    return componentCount;
  }
}

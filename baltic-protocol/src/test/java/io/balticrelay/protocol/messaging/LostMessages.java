package io.balticrelay.protocol.messaging;

import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.VerifiedRange;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the readers that promise 2 keeps behind: they know of a saved message whose every copy a
 * test has erased. It reads only the devices' logs, outboxes and links.
 */
final class LostMessages {
  private final FakeFleet fleet;
  private final Map<FeedPosition, FeedPosition> predecessors = new HashMap<>();

  /** What its author has held outside its outbox, which includes the messages that it recovered. */
  private final Set<FeedPosition> savedPositions = new HashSet<>();

  /** The heads that each device or a neighbor has held since the device's disk was last erased. */
  private final Map<FakeDevice, Set<FeedPosition>> knownHeads = new HashMap<>();

  LostMessages(FakeFleet fleet) {
    this.fleet = fleet;
  }

  /** Must precede each event that can end a link or shorten a log. */
  void recordKnownHeads() {
    for (FakeDevice device : fleet.devices) {
      List<FeedPosition> heads =
          fleet.devices.stream()
              .flatMap(author -> device.getLog().getHeads(author.id).stream())
              .toList();
      getKnownHeads(device).addAll(heads);
      device.links.forEach(link -> getKnownHeads(link.target).addAll(heads));
    }
  }

  Set<FeedPosition> getKnownHeads(FakeDevice device) {
    return knownHeads.computeIfAbsent(device, unused -> new HashSet<>());
  }

  /** Must precede each event that can shorten the log of {@code device}. */
  void recordLog(FakeDevice device) {
    for (VerifiedRange verified : device.getLog().getRanges()) {
      MessageRange range = verified.range();
      FeedPosition previous =
          new FeedPosition(range.author(), range.firstSequence() - 1, range.previousHash());
      for (int index = 0; index < range.posts().size(); index++) {
        FeedPosition position =
            new FeedPosition(range.author(), previous.sequence() + 1, verified.hashes().get(index));
        predecessors.put(position, previous);
        if (range.author().equals(device.id)
            && !device.store.isPending(FakeFleet.CHANNEL, range.posts().get(index).id())) {
          savedPositions.add(position);
        }
        previous = position;
      }
    }
  }

  /** Returns whether a known head of {@code reader} is or follows a saved message of no log. */
  boolean knowsLostSavedMessage(FakeDevice reader) {
    for (FeedPosition head : getKnownHeads(reader)) {
      for (FeedPosition position = head; isLost(position); position = predecessors.get(position)) {
        if (savedPositions.contains(position)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean isLost(FeedPosition position) {
    return predecessors.containsKey(position)
        && fleet.devices.stream().noneMatch(device -> device.getLog().contains(position));
  }
}

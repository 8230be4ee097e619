package io.balticrelay.testbed.simulator;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.membership.Membership;
import io.balticrelay.protocol.messaging.Messaging;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.testbed.workload.Device;
import io.balticrelay.testbed.workload.DeviceState;
import io.balticrelay.testbed.workload.Workload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks the state that a fleet must reach after a long period without faults and posts. It looks
 * inside the nodes, and so finds leaks and stalls that the promise checker cannot see.
 */
public final class Convergence {
  /** No handshake or walk lasts this long. */
  private static final long LEAK_AGE_MICROS = 30_000_000;

  /** A member may stand by at one contact, and keep another as its relay. */
  private static final int MAX_SIGNALING_COUNT = 2;

  private final Simulation simulation;
  private final Workload workload;
  private final List<String> problems = new ArrayList<>();

  /** For each channel, the first active follower, with which the others are compared. */
  private final Map<Integer, Integer> firstFollowers = new HashMap<>();

  private Convergence(Simulation simulation) {
    this.simulation = simulation;
    this.workload = simulation.getWorkload();
  }

  /** Describes what is wrong with the devices that are active at the end of the workload. */
  public static List<String> findProblems(Simulation simulation) {
    Convergence convergence = new Convergence(simulation);
    for (Device device : simulation.getWorkload().getDevices()) {
      List<DeviceState> states = simulation.getWorkload().computeStates(device.index());
      DeviceState state = states.get(states.size() - 1);
      if (state.isActive() && !simulation.getFaultyDevices().contains(device.index())) {
        convergence.checkConnections(device);
        state.channels().forEach(channel -> convergence.checkChannel(device, channel));
      }
    }
    return convergence.problems;
  }

  private void checkConnections(Device device) {
    SimulatedDevice simulated = simulation.getDevice(device.index());
    Membership membership = simulated.getMembership();
    long auxiliaryCount =
        simulated.getTransport().countConnections(LEAK_AGE_MICROS) - membership.getLinks().size();
    if (membership.getState() != Membership.State.CONNECTED) {
      problems.add(device.id() + " is " + membership.getState());
    }
    if (!simulation.getFaultyDevices().containsAll(simulated.adapter.rejectedDevices)) {
      problems.add(device.id() + " has rejected an honest peer");
    }
    if (!device.isPublic() && auxiliaryCount > MAX_SIGNALING_COUNT) {
      problems.add(device.id() + " has " + auxiliaryCount + " old connections that are not links");
    }
  }

  private void checkChannel(Device device, int channel) {
    ChannelId channelId = simulation.getDirectory().getChannelId(channel);
    SimulatedDevice simulated = simulation.getDevice(device.index());
    String subject = device.id() + " in " + workload.getChannelNames().get(channel);
    Messaging.ChannelStatus status = simulated.getMessaging().getChannelStatus(channelId);
    if (!status.isCaughtUp() || status.missingCount() > 0) {
      problems.add(subject + " is not caught up, and misses " + status.missingCount());
    }
    int pendingCount = simulated.getStore().getOutbox().getPendingPosts(channelId).size();
    if (pendingCount > 0) {
      problems.add(subject + " has " + pendingCount + " unsaved posts");
    }
    int reference = firstFollowers.computeIfAbsent(channel, key -> device.index());
    ChannelLog expected = simulation.getDevice(reference).getDisk().getLog(channelId);
    ChannelLog actual = simulated.getDisk().getLog(channelId);
    if (actual.getVectorHash() != expected.getVectorHash()) {
      problems.add(
          String.format(
              "%s has %d messages, which differ from the %d of %s",
              subject,
              actual.getMessageCount(),
              expected.getMessageCount(),
              workload.getDevices().get(reference).id()));
    }
  }
}

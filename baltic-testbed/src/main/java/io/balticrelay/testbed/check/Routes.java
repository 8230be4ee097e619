package io.balticrelay.testbed.check;

import io.balticrelay.testbed.workload.Device;
import io.balticrelay.testbed.workload.DeviceState;
import io.balticrelay.testbed.workload.Interval;
import io.balticrelay.testbed.workload.PartitionTimeline;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Divides the active members into regions, within which any two have a route. A region is a
 * membership component, or all components of a partition group that can reach a contact in it. In a
 * partial partition, a component that reaches the contacts of several groups joins their regions.
 */
final class Routes {
  private final MergedRecord run;
  private final Components components;
  private final MovedContacts movedContacts;
  private final int[] regionByDevice;

  /** By device: the intervals in which its store holds the contacts that it learned over a link. */
  private final List<List<Interval>> informedIntervals = new ArrayList<>();

  private final Map<Integer, Integer> largestRegionByGroup = new HashMap<>();
  private int largestRegion;

  private boolean isPartial;

  Routes(MergedRecord run, Components components) {
    this.run = run;
    this.components = components;
    movedContacts = new MovedContacts(run);
    regionByDevice = new int[run.getDevices().size()];
    for (DeviceRecord device : run.getDevices()) {
      List<Interval> intervals = new ArrayList<>();
      for (DeviceRecord.Link link : device.links()) {
        if (intervals.stream().noneMatch(interval -> interval.contains(link.upMicros()))) {
          intervals.add(
              new Interval(
                  link.upMicros(),
                  run.getTimeline(device.device()).findDiskLossTime(link.upMicros())));
        }
      }
      informedIntervals.add(intervals);
    }
  }

  /** Recomputes the regions from the current components. */
  void updateRegions(long timeMicros, int[] activeDevices, DeviceState[] states, int[] groups) {
    isPartial = run.workload.getPartitions().isPartial(timeMicros);
    movedContacts.updateKnowledge(timeMicros, activeDevices, components);
    assignRegions(timeMicros, activeDevices, states, groups);
    movedContacts.visitInformedMembers(
        (contact, device) -> {
          if (states[contact].isActive()
              && states[device].isActive()
              && !PartitionTimeline.areGroupsSeparated(
                  groups[contact], groups[device], isPartial)) {
            mergeRegions(regionByDevice[contact], regionByDevice[device]);
          }
        });
    mergeSites(activeDevices, states, groups);
    findLargestRegions(activeDevices, groups);
  }

  /** Members on one LAN can reach one another without a contact. */
  private void mergeSites(int[] activeDevices, DeviceState[] states, int[] groups) {
    for (int device : activeDevices) {
      for (int other : run.workload.getSiteDevices(device)) {
        if (states[other].isActive()
            && !PartitionTimeline.areGroupsSeparated(groups[device], groups[other], isPartial)) {
          mergeRegions(regionByDevice[device], regionByDevice[other]);
        }
      }
    }
  }

  private void mergeRegions(int first, int second) {
    if (first != second) {
      Arrays.setAll(
          regionByDevice,
          device -> regionByDevice[device] == second ? first : regionByDevice[device]);
    }
  }

  private void assignRegions(
      long timeMicros, int[] activeDevices, DeviceState[] states, int[] groups) {
    BitSet groupsWithContact = new BitSet();
    run.workload.getPublicDevices().stream()
        .filter(contact -> isAtKnownAddress(contact, states))
        .forEach(contact -> groupsWithContact.set(groups[contact.index()]));
    for (int device : activeDevices) {
      regionByDevice[device] = components.findComponent(device, Findings.NO_CHANNEL);
    }
    for (int group : groupsWithContact.stream().toArray()) {
      Set<Integer> regionsWithContact = new HashSet<>();
      for (int device : activeDevices) {
        if (!PartitionTimeline.areGroupsSeparated(groups[device], group, isPartial)
            && !regionsWithContact.contains(regionByDevice[device])
            && knowsContact(device, group, timeMicros, states, groups)) {
          regionsWithContact.add(regionByDevice[device]);
        }
      }
      for (int device : activeDevices) {
        if (regionsWithContact.contains(regionByDevice[device])) {
          regionByDevice[device] = -1 - group;
        }
      }
    }
  }

  private boolean isAtKnownAddress(Device contact, DeviceState[] states) {
    return contact.isPublic()
        && states[contact.index()].isActive()
        && !movedContacts.contains(contact.index());
  }

  private void findLargestRegions(int[] activeDevices, int[] groups) {
    Map<Integer, int[]> sizes = new HashMap<>();
    largestRegionByGroup.clear();
    int largestSize = 0;
    for (int device : activeDevices) {
      int region = regionByDevice[device];
      int size = ++sizes.computeIfAbsent(region, unused -> new int[1])[0];
      int leading = largestRegionByGroup.computeIfAbsent(groups[device], unused -> region);
      if (leading != region && size > Objects.requireNonNull(sizes.get(leading))[0]) {
        largestRegionByGroup.put(groups[device], region);
      }
      if (size > largestSize) {
        largestSize = size;
        largestRegion = region;
      }
    }
  }

  int getRegion(int device) {
    return regionByDevice[device];
  }

  boolean isInLargestRegion(int device) {
    return regionByDevice[device] == largestRegion;
  }

  boolean isInLargestRegionOfGroup(int device, int group) {
    return isInLargestRegion(device)
        || (!isPartial && Objects.equals(largestRegionByGroup.get(group), regionByDevice[device]));
  }

  /** A member that has had a link is expected to know every contact; others know the configured. */
  private boolean knowsContact(
      int device, int group, long timeMicros, DeviceState[] states, int[] groups) {
    return (groups[device] == group
            && isAtKnownAddress(run.workload.getDevices().get(device), states))
        || informedIntervals.get(device).stream()
            .anyMatch(interval -> interval.contains(timeMicros))
        || run.workload.getContacts(device).stream()
            .anyMatch(
                contact -> isAtKnownAddress(contact, states) && groups[contact.index()] == group);
  }
}

package io.balticrelay.protocol.messaging;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Devices in virtual time, with one channel. */
final class FakeFleet {
  static final ChannelId CHANNEL = ChannelId.fromName("crew");

  final VirtualScheduler scheduler = new VirtualScheduler();
  final Random random;
  long wallClockOffsetMillis;
  long bootClockOffsetMillis;
  final List<FakeDevice> devices = new ArrayList<>();
  private long nextPostId = 1;
  private int nextAuthorIndex = 1_000_000;

  FakeFleet(long seed) {
    random = new Random(seed);
  }

  FakeDevice addDevice(DeviceClass deviceClass) {
    FakeDevice device = new FakeDevice(this, devices.size(), deviceClass);
    devices.add(device);
    return device;
  }

  FakeDevice addFollower(DeviceClass deviceClass) {
    FakeDevice device = addDevice(deviceClass);
    device.service.followChannel(CHANNEL);
    return device;
  }

  /** Adds followers that are all linked with each other, and lets them settle. */
  List<FakeDevice> addMesh(int laptopCount) {
    List<FakeDevice> mesh = new ArrayList<>();
    while (mesh.size() < laptopCount) {
      FakeDevice device = addFollower(DeviceClass.LAPTOP);
      linkToAll(device, mesh);
      mesh.add(device);
    }
    advanceTime(4_000);
    return mesh;
  }

  /** Adds devices that follow nothing and are all linked with each other. */
  List<FakeDevice> addBystanders(int count, DeviceClass deviceClass) {
    List<FakeDevice> bystanders = new ArrayList<>();
    while (bystanders.size() < count) {
      FakeDevice device = addDevice(deviceClass);
      linkToAll(device, bystanders);
      bystanders.add(device);
    }
    return bystanders;
  }

  void linkToAll(FakeDevice device, List<FakeDevice> peers) {
    peers.forEach(peer -> linkDevices(device, peer));
  }

  void linkDevices(FakeDevice left, FakeDevice right) {
    linkDevices(left, right, FakeLink.ROUND_TRIP_MILLIS);
  }

  /** Takes the {@code roundTripMillis} that the link reports, which does not delay its frames. */
  void linkDevices(FakeDevice left, FakeDevice right, int roundTripMillis) {
    if (left == right || left.findLink(right) != null) {
      return;
    }
    FakeLink forward = new FakeLink(right, scheduler);
    FakeLink backward = new FakeLink(left, scheduler);
    forward.roundTripMillis = roundTripMillis;
    backward.roundTripMillis = roundTripMillis;
    forward.reverse = backward;
    backward.reverse = forward;
    left.links.add(forward);
    right.links.add(backward);
    left.service.onNeighborUp(forward);
    right.service.onNeighborUp(backward);
  }

  Post createPost(int payloadBytes) {
    return new Post(nextPostId++, ByteBuffer.allocate(payloadBytes));
  }

  /** Returns the feed of a new author, in ranges of ten messages. */
  List<VerifiedRange> createFeed(int messageCount, int payloadBytes) {
    FakeAuthenticator author = FakeAuthenticator.createForIndex(nextAuthorIndex++, scheduler);
    return extendFeed(author, null, messageCount, payloadBytes);
  }

  List<VerifiedRange> extendFeed(
      FakeAuthenticator author, VerifiedRange last, int messageCount, int payloadBytes) {
    List<VerifiedRange> ranges = new ArrayList<>();
    for (int remaining = messageCount; remaining > 0; ) {
      List<Post> posts = new ArrayList<>();
      for (; remaining > 0 && posts.size() < (payloadBytes > 10_000 ? 1 : 10); remaining--) {
        posts.add(createPost(payloadBytes));
      }
      last =
          last == null
              ? author.signPosts(1, Hash.ZERO, posts)
              : author.signPosts(last.getEnd().sequence() + 1, last.getLastHash(), posts);
      ranges.add(last);
    }
    return ranges;
  }

  /** Writes {@code ranges} to the logs of {@code holders} without telling their services. */
  static void storeRanges(List<FakeDevice> holders, List<VerifiedRange> ranges) {
    holders.forEach(holder -> ranges.forEach(holder.getLog()::appendRange));
  }

  long sumCounter(String name) {
    return devices.stream().mapToLong(device -> device.getCounter(name)).sum();
  }

  /** Advances the wall and boot clocks of all devices, but not the clocks of their processes. */
  void addDowntime(long millis) {
    wallClockOffsetMillis += millis;
    bootClockOffsetMillis += millis;
  }

  void advanceTime(long millis) {
    scheduler.advanceTime(millis);
  }
}

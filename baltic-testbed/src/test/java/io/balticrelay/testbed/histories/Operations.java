package io.balticrelay.testbed.histories;

import io.balticrelay.node.ChannelMembers;
import io.balticrelay.node.HistoryQuery;
import io.balticrelay.node.RetentionPolicies;
import io.balticrelay.node.VirtualAppointments;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.Event;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Draws the steps of a history: what users do, and what happens to their devices. */
final class Operations {
  static final String PRIVATE_LABEL_PREFIX = "secret#";

  private static final long DAY_MILLIS = TimeUnit.DAYS.toMillis(1);
  private static final long[] CLOCK_ERROR_HOURS = {1, 5, 72, 240, 9_600, 100_000};

  /** Keeps a history to a few seconds of processor time. */
  private static final int MAX_POST_COUNT = 800;

  /** The time in which a running process observes a step of its clock, and records that. */
  private static final int CLOCK_STEP_MILLIS = 3_000;

  final AttachmentSteps attachments;

  private final World world;
  private final List<Operation> weightedOperations = new ArrayList<>();
  private final int maxWrongClockCount;
  private final DiskFaults diskFaults;
  private final VirtualAppointments appointments;
  private Device lastDevice;

  private interface Operation {
    void applyTo(Device device) throws IOException;
  }

  Operations(World world) {
    this.world = world;
    diskFaults = new DiskFaults(world, this::startPosts);
    attachments = new AttachmentSteps(world);
    appointments = new VirtualAppointments(world.authority);
    lastDevice = world.devices.get(0);
    maxWrongClockCount = world.drawChance(0.5) ? 1 : world.devices.size();
    addOperation(null, 14, device -> world.awaitResult(postMessages(device, 4)));
    addOperation(null, 3, this::readStreams);
    addOperation(null, 2, device -> device.setDisconnected(!device.isDisconnected));
    addOperation(null, 2, this::changeOptions);
    addOperation(Feature.RESTARTS, 2, Device::closeProcess);
    addOperation(Feature.RESTARTS, 3, Device::killProcess);
    addOperation(Feature.RESTARTS, 1, this::killDuringPost);
    addOperation(Feature.DISK_LOSS, 3, Device::writeBackup);
    addOperation(Feature.DISK_LOSS, 3, this::replaceStore);
    addOperation(Feature.PARTITIONS, 3, device -> changePartition());
    addOperation(Feature.FREEZES, 2, device -> device.freezeProcess(world.drawChance(0.5)));
    addOperation(Feature.BACKLOGS, 2, device -> world.awaitResult(postMessages(device, 400)));
    addOperation(Feature.BACKLOGS, 3, this::slowLink);
    addOperation(Feature.RETENTION, 2, this::signPolicy);
    addOperation(Feature.SINCE, 3, this::changeOptions);
    addOperation(Feature.PAUSING, 3, this::changeOptions);
    addOperation(Feature.UNFOLLOWING, 3, this::unfollowChannel);
    addOperation(Feature.PRIVATE_CHANNEL, 3, this::changeRoster);
    addOperation(Feature.REVOCATION, 1, this::revokeDevice);
    addOperation(Feature.RETRIES, 4, this::retryPost);
    addOperation(Feature.WRONG_CLOCKS, 2, this::stepClock);
    addOperation(Feature.SHARED_CLOCK_ERROR, 1, device -> stepAllClocks());
    if (world.features.contains(Feature.SHORT_PROCESSES)) {
      RetentionClockSteps clockSteps = new RetentionClockSteps(world, this::drawClockError);
      addOperation(Feature.SHARED_CLOCK_ERROR, 2, device -> clockSteps.stepClocksDuringRestart());
    }
    addOperation(Feature.APPOINTMENTS, 2, this::appointAdministrator);
    AdministratorFaults administratorFaults = new AdministratorFaults(world, this, appointments);
    addOperation(Feature.ADMINISTRATOR_FAULTS, 2, administratorFaults::restoreAdministrator);
    addOperation(Feature.ADMINISTRATOR_FAULTS, 1, administratorFaults::revokeAdministrator);
    addOperation(Feature.CONCURRENT_BACKUPS, 2, diskFaults::copyRunningStore);
    addOperation(Feature.CONCURRENT_BACKUPS, 2, this::replaceStore);
    addOperation(Feature.LOST_STATE, 2, diskFaults::deleteStateFiles);
    addOperation(Feature.LOST_DERIVED_FILES, 2, diskFaults::deleteDerivedFiles);
    addOperation(Feature.READ_ERRORS, 2, diskFaults::injectTransientReadErrors);
    addOperation(Feature.BUDGETS, 2, this::limitChannel);
    addOperation(Feature.BUDGETS, 3, device -> world.awaitResult(postMessages(device, 60)));
    addOperation(Feature.POWER_LOSS, 2, Device::losePower);
    addOperation(Feature.POWER_LOSS, 4, this::losePowerDuringPost);
    addOperation(
        Feature.UNWRITABLE_DISKS,
        2,
        new UnwritableDisks(world, this::startPosts)::losePowerAfterSave);
    addOperation(Feature.ATTACHMENTS, 6, attachments::putAttachment);
    addOperation(Feature.ATTACHMENTS, 5, attachments::openAttachment);
    addOperation(Feature.ATTACHMENTS, 2, attachments::deleteAttachment);
    addOperation(Feature.ERASURES, 2, new ErasureSteps(world)::eraseDevices);
    ShortSyncSteps shortSyncs =
        new ShortSyncSteps(world, this::startPosts, attachments, this::writeStatement);
    addOperation(Feature.SHORT_SYNCS, 5, shortSyncs::syncAndClose);
    ShortProcessSteps shortProcesses = new ShortProcessSteps(world);
    addOperation(Feature.SHORT_PROCESSES, 3, shortProcesses::interruptComparisons);
  }

  private void addOperation(Feature feature, int weight, Operation operation) {
    for (int count = 0;
        count < weight && (feature == null || world.features.contains(feature));
        count++) {
      weightedOperations.add(operation);
    }
  }

  /** Steps often concern the same device, and follow one another within milliseconds. */
  void runStep() throws IOException {
    if (world.drawChance(0.45)) {
      lastDevice = world.drawElement(world.devices, device -> true);
    }
    if (lastDevice.isRunning()) {
      world.drawElement(weightedOperations, operation -> true).applyTo(lastDevice);
    } else if (world.drawChance(0.5)) {
      if (!lastDevice.hasProcess() && world.drawChance(0.3)) {
        lastDevice.startProcess(true);
      } else {
        lastDevice.bringOnline();
      }
    }
    world.runFor(world.drawLogUniform(world.drawChance(0.1) ? 60_000 : 5_000));
  }

  /** Stops or freezes {@code device}, unless it has stopped already. */
  void takeOffline(Device device) throws IOException {
    if (device.isRunning()) {
      switch (world.random.nextInt(4)) {
        case 0 -> device.closeProcess();
        case 1 -> device.killProcess();
        default -> device.freezeProcess(world.drawChance(0.5));
      }
    }
  }

  /** See {@link DiskFaults#damageReplicatedStore}. */
  boolean damageReplicatedStore(List<Device> onlineDevices) throws IOException {
    return diskFaults.damageReplicatedStore(onlineDevices);
  }

  /** Lets days pass, which costs no time while no process runs. */
  void skipDays() throws IOException {
    for (Device device : world.devices) {
      takeOffline(device);
    }
    long durationMillis = DAY_MILLIS / 2 + world.random.nextLong(4 * DAY_MILLIS);
    world.traceStep("%.2f days pass", (double) durationMillis / DAY_MILLIS);
    world.runFor(durationMillis);
  }

  private ModelChannel drawFollowedChannel(Device device) {
    return world.drawElement(world.channels, channel -> device.getFollowing(channel).isFollowed);
  }

  private CompletableFuture<Void> postMessages(Device device, int maxCount) {
    ModelChannel channel = drawFollowedChannel(device);
    if (channel == null) {
      return CompletableFuture.completedFuture(null);
    }
    int count = world.posts.size() < MAX_POST_COUNT ? 1 + world.random.nextInt(maxCount) : 1;
    List<ModelPost> posts = new ArrayList<>();
    while (posts.size() < count) {
      StringBuilder text = new StringBuilder(channel.isPrivate() ? PRIVATE_LABEL_PREFIX : "post#");
      text.append(world.posts.size()).append(' ');
      world.random.ints(world.drawLogUniform(4_000), 'A', 'Z').forEach(text::appendCodePoint);
      posts.add(world.addPost(device, channel, text.toString()));
    }
    return device.application.submitPosts(posts);
  }

  private void startPosts(Device device) {
    CompletableFuture<Void> unused = postMessages(device, 4);
  }

  private void killDuringPost(Device device) throws IOException {
    startPosts(device);
    world.runFor(world.drawLogUniform(100) - 1);
    device.killProcess();
  }

  private void losePowerDuringPost(Device author) throws IOException {
    startPosts(author);
    world.runFor(world.drawLogUniform(500) - 1);
    double probability = world.drawElement(List.of(0.0, 0.3, 1.0), candidate -> true);
    for (Device device : world.devices) {
      if (device == author || world.drawChance(probability)) {
        if (device.isRunning() && world.drawChance(0.3)) {
          // The next process finds the unsynced writes, and must not count them as durable.
          device.killProcess();
          device.bringOnline();
          world.runFor(world.drawLogUniform(1_000) - 1);
        }
        device.losePower();
        if (world.drawChance(0.7)) {
          device.bringOnline();
        }
      }
    }
  }

  private void retryPost(Device device) {
    List<ModelPost> candidates =
        world.posts.stream()
            .filter(post -> post.author == device && device.getFollowing(post.channel).isFollowed)
            .filter(post -> !post.isLegacy)
            .toList();
    if (!candidates.isEmpty()) {
      int age = (int) world.drawLogUniform(candidates.size());
      world.awaitResult(
          device.application.submitPosts(List.of(candidates.get(candidates.size() - age))));
    }
  }

  private void readStreams(Device device) {
    ModelChannel channel = drawFollowedChannel(device);
    device.application.deviceReader.readToEnd();
    if (channel != null) {
      device.application.getReader(channel).readToEnd();
      new PageCheck(world, device, channel, HistoryQuery.NEWEST.withPreview());
    }
  }

  private void changeOptions(Device device) {
    followChannel(device, world.drawElement(world.channels, channel -> true));
  }

  /** Follows {@code channel}, or changes its options, with the enabled features. */
  void followChannel(Device device, ModelChannel channel) {
    FetchPriority priority = world.drawChance(0.2) ? FetchPriority.HIGH : FetchPriority.NORMAL;
    if (world.features.contains(Feature.PAUSING) && world.drawChance(0.35)) {
      priority = FetchPriority.PAUSED;
    }
    if (world.features.contains(Feature.BUDGETS) && world.drawChance(0.12)) {
      priority = FetchPriority.ON_DEMAND;
    }
    long sinceMillis = 0;
    if (world.features.contains(Feature.SINCE) && world.drawChance(0.6)) {
      sinceMillis =
          Math.min(world.getTimeMillis(), device.getWallTimeMillis())
              - world.drawLogUniform(3 * DAY_MILLIS);
    }
    device.application.followChannel(channel, priority, sinceMillis);
  }

  /** Limits at most a third of a channel's devices, so that its posts can be saved. */
  private void limitChannel(Device device) throws IOException {
    ModelChannel channel = drawFollowedChannel(device);
    if (channel == null
        || world.devices.stream()
                .filter(other -> other != device && other.getFollowing(channel).wasLimited())
                .count()
            >= world.devices.size() / 3) {
      return;
    }
    if (world.drawChance(0.15)) {
      device.application.evictChannel(channel);
    } else {
      device.application.limitChannel(
          channel, world.drawChance(0.15) ? 0 : 8_192 + world.drawLogUniform(200_000));
    }
    if (world.features.contains(Feature.RESTARTS) && world.drawChance(0.3)) {
      world.runFor(world.drawLogUniform(3_000));
      device.killProcess();
    }
  }

  private void unfollowChannel(Device device) {
    ModelChannel channel = drawFollowedChannel(device);
    if (channel != null) {
      device.application.unfollowChannel(channel);
    }
  }

  private void replaceStore(Device device) throws IOException {
    device.killProcess();
    device.replaceStore(world.drawChance(0.6));
  }

  private void changePartition() {
    List<Integer> group =
        world.devices.stream()
            .filter(device -> world.drawChance(0.4))
            .map(device -> device.index)
            .toList();
    boolean isHealed = world.drawChance(0.3);
    world.traceStep("the partition %s", isHealed ? "ends" : "separates " + group);
    world.network.setPartition(isHealed ? null : new Event.Partition(0, List.of(group)));
  }

  private void slowLink(Device device) {
    double mbitPerSecond = 0.05 * (double) world.drawLogUniform(20);
    world.traceStep("%s has a link of %.2f Mbit/s", device, mbitPerSecond);
    world.setLink(device, new AccessLink(mbitPerSecond, mbitPerSecond, 40, 1, 1_000));
  }

  private void signPolicy(Device device) {
    ModelChannel channel = drawFollowedChannel(device);
    if (channel != null) {
      int dayCount = world.drawElement(List.of(0, 1, 1, 1, 3, 30), count -> true);
      world.traceStep("%s applies a retention of %d days to %s", device, dayCount, channel);
      channel.recordPolicy(dayCount);
      String policy =
          RetentionPolicies.signPolicy(
              world.authority, channel.name, dayCount, channel.policyVersion);
      world.awaitResult(device.getNode().applyRetention(channel.name, policy));
    }
  }

  /** Lets {@code device} change a roster that it administers, or else apply a policy. */
  private void writeStatement(Device device) {
    if (world.channels.stream().anyMatch(channel -> channel.administrator == device)) {
      changeRoster(world.drawElement(world.devices, other -> other != device));
    } else if (world.features.contains(Feature.RETENTION)) {
      signPolicy(device);
    }
  }

  private void changeRoster(Device device) {
    ModelChannel channel = world.drawElement(world.channels, ModelChannel::isPrivate);
    Device administrator = channel.administrator;
    if (device != administrator
        && !device.isRevoked
        && administrator.isRunning()
        && administrator.getFollowing(channel).isFollowed) {
      setMember(channel, device, !device.getFollowing(channel).isMember);
    }
  }

  void setMember(ModelChannel channel, Device device, boolean isMember) {
    world.traceStep("%s %s %s", channel.administrator, isMember ? "adds" : "removes", device);
    Following following = device.getFollowing(channel);
    AdministratorFaults.recordChange(world, channel, device, isMember);
    following.isMember = isMember;
    following.wasRemoved |= !isMember;
    following.announcedMillis = ModelPost.NEVER;
    if (isMember) {
      following.wasAddedAgain = following.wasRemoved;
      following.wasAdded = true;
      world.awaitResult(
          channel.administrator.getNode().addChannelMember(channel.name, device.credential));
    } else {
      world.awaitResult(
          channel.administrator.getNode().removeChannelMember(channel.name, device.id));
    }
  }

  /** Appoints a member with its own roster, which may be stale. The members that it lacks leave. */
  private void appointAdministrator(Device device) {
    ModelChannel channel = world.drawElement(world.channels, ModelChannel::isPrivate);
    if (channel == null
        || device.isRevoked
        || !device.getFollowing(channel).isFollowed
        || !device.getFollowing(channel).isMember) {
      return;
    }
    ChannelMembers roster = world.awaitResult(device.getNode().getChannelMembers(channel.name));
    if (!roster.members().contains(device.id)) {
      return;
    }
    List<Device> listed = roster.members().stream().map(world::getDevice).toList();
    world.traceStep(
        "%s replaces %s as administrator, with %s", device, channel.administrator, listed);
    String appointment =
        appointments.signAppointment(channel.name, device.id, roster, world.getTimeMillis());
    channel.administrator = device;
    for (Device other : world.devices) {
      Following following = other.getFollowing(channel);
      if (following.isMember && !listed.contains(other)) {
        following.isMember = false;
        following.wasRemoved = true;
        following.announcedMillis = ModelPost.NEVER;
      }
    }
    world.awaitResult(device.getNode().applyAppointment(channel.name, appointment));
    // Whether an uncopied removal or readmission counts depends on its arrival, so the successor
    // decides.
    for (Device other : listed) {
      if (other != device && !other.isRevoked && other.getFollowing(channel).wasRemoved) {
        setMember(channel, other, other.getFollowing(channel).isMember);
      }
    }
  }

  private void revokeDevice(Device device) {
    Device revoked =
        world.drawElement(
            world.devices,
            other ->
                other != device
                    && !other.isContact()
                    && world.channels.stream()
                        .noneMatch(channel -> channel.administrator == other));
    if (world.devices.stream().noneMatch(other -> other.isRevoked)) {
      world.traceStep("%s applies the revocation of %s", device, revoked);
      revoked.isRevoked = true;
      world.awaitResult(device.getNode().applyRevocation(world.authority.revokeDevice(revoked.id)));
    }
  }

  /** Returns an error from an hour to years, in either direction. */
  long drawClockError() {
    long hourCount = CLOCK_ERROR_HOURS[world.random.nextInt(CLOCK_ERROR_HOURS.length)];
    return TimeUnit.HOURS.toMillis(world.drawChance(0.5) ? hourCount : -hourCount);
  }

  /** Corrects a clock, or makes it wrong while most are right. */
  private void stepClock(Device device) {
    long errorMillis = drawClockError();
    boolean isAllowed =
        world.devices.stream().filter(other -> other != device && other.hasHadWrongClock).count()
                < maxWrongClockCount
            && world.devices.stream().filter(other -> other.clockErrorMillis != 0).count() < 2
            && world.devices.stream().noneMatch(other -> other.clockErrorMillis == errorMillis);
    if (device.clockErrorMillis != 0 || isAllowed) {
      stepClock(device, device.clockErrorMillis == 0 ? errorMillis : 0);
      world.runFor(world.features.contains(Feature.SHARED_CLOCK_ERROR) ? CLOCK_STEP_MILLIS : 0);
    }
  }

  /** A time server changes its answer, and the running devices follow it. */
  private void stepAllClocks() {
    boolean isCorrection = world.devices.stream().anyMatch(device -> device.clockErrorMillis != 0);
    long errorMillis = isCorrection ? 0 : drawClockError();
    for (Device device : world.devices) {
      if (device.isRunning() && device.clockErrorMillis != errorMillis) {
        stepClock(device, errorMillis);
        world.runFor(world.drawLogUniform(2_000));
      }
    }
    world.runFor(CLOCK_STEP_MILLIS);
  }

  private void stepClock(Device device, long errorMillis) {
    device.setClockError(errorMillis);
    // No node can tell a backup under a confirmed wrong clock from one that is really that old.
    if (world.features.contains(Feature.SHARED_CLOCK_ERROR)) {
      device.discardBackup();
    }
  }
}

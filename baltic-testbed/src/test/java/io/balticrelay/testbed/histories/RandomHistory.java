package io.balticrelay.testbed.histories;

import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.testbed.fleet.FileTrees;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;

/** One seeded history: rounds of random steps, each followed by a {@link QuietPeriod}. */
final class RandomHistory {
  private static final int ROUND_COUNT = 4;

  /** An author and its three holders, and one more. */
  private static final int MIN_ONLINE_COUNT = 5;

  /** Memory, where the system has it: the store's thousands of syncs then cost nothing. */
  private static final Path MEMORY_DIRECTORY = Path.of("/dev/shm");

  private final World world;
  private Operations operations;

  /** What a history contained and found. Equal seeds give equal results. */
  record Result(
      long seed,
      Set<Feature> features,
      int postCount,
      long savedCount,
      long deliveryCount,
      long prunedErrorCount,
      long forgottenBacklogExcuseCount,
      Map<String, String> violations) {}

  private RandomHistory(World world) {
    this.world = world;
  }

  /**
   * Runs the history of {@code seed}, and prints its steps to {@code trace} unless that is null.
   */
  static Result runHistory(long seed, PrintStream trace) throws IOException {
    // The first values of Random barely differ between consecutive seeds.
    Random random = new Random(new SplittableRandom(seed).nextLong());
    int deviceCount = random.nextInt(20) == 0 ? 20 : 6 + random.nextInt(5);
    Path directory =
        Files.isWritable(MEMORY_DIRECTORY)
            ? Files.createTempDirectory(MEMORY_DIRECTORY, "baltic-history")
            : Files.createTempDirectory("baltic-history");
    World world = new World(random, deviceCount, directory, trace);
    SeededEntropy.seedThread(seed);
    try {
      RandomHistory history = new RandomHistory(world);
      if (seed >= Feature.FIRST_BUDGET_SEED && seed < Feature.FIRST_ALL_FEATURES_SEED) {
        world.features.add(
            seed >= Feature.FIRST_ATTACHMENT_SEED ? Feature.ATTACHMENTS : Feature.BUDGETS);
      }
      history.createDeployment(deviceCount, Feature.getCandidates(seed));
      for (int round = 1; round <= ROUND_COUNT; round++) {
        history.runRound(round == ROUND_COUNT);
      }
      OwnPostCheck.checkDevices(world);
    } catch (RuntimeException e) {
      world.reportException(e);
    } finally {
      world.devices.forEach(Device::releaseProcess);
      world.engine.close();
      SeededEntropy.releaseThread();
      FileTrees.deleteTree(directory);
    }
    return new Result(
        seed,
        world.features,
        world.posts.size(),
        world.posts.stream().filter(post -> post.savedMillis != ModelPost.NEVER).count(),
        world.deliveryCount,
        world.prunedErrorCount,
        world.forgottenBacklogExcuseCount,
        world.violations);
  }

  private void createDeployment(int deviceCount, Set<Feature> candidates) throws IOException {
    double featureProbability = 0.25 + 0.4 * world.random.nextDouble();
    for (Feature feature : candidates) {
      if (world.drawChance(
          featureProbability * (feature == Feature.SHARED_CLOCK_ERROR ? 0.4 : 1))) {
        world.features.add(feature);
      }
    }
    world.traceStep("%d devices, %s", deviceCount, world.features);
    for (int index = 0; index < deviceCount; index++) {
      world.devices.add(new Device(world, index));
    }
    operations = new Operations(world);
    world.channels.add(new ModelChannel(LegacyStore.FOLLOWED_CHANNEL, null));
    world.channels.add(new ModelChannel(LegacyStore.UNFOLLOWED_CHANNEL, null));
    if (world.features.contains(Feature.MIGRATION)) {
      LegacyStore.installFixture(world, world.channels.get(0), world.channels.get(1));
      for (Device device : world.devices) {
        device.syncStoreFiles();
      }
    }
    if (world.features.contains(Feature.SHARED_CLOCK_ERROR) && world.drawChance(0.5)) {
      long errorMillis = operations.drawClockError();
      world.devices.forEach(device -> device.setClockError(errorMillis));
    }
    world.devices.forEach(Device::bringOnline);
    if (world.features.contains(Feature.PRIVATE_CHANNEL)) {
      createPrivateChannel();
    }
    double followProbability = 0.3 + 0.7 * world.random.nextDouble();
    for (Device device : world.devices) {
      for (ModelChannel channel : world.channels) {
        if (world.drawChance(followProbability)) {
          operations.followChannel(device, channel);
        }
      }
    }
    world.runFor(world.drawLogUniform(10_000));
    EarlyReaderSteps.drawEarlyReader(world);
  }

  private void createPrivateChannel() {
    Device administrator = world.drawElement(world.devices, device -> true);
    ModelChannel channel =
        new ModelChannel(
            world.awaitResult(administrator.getNode().createPrivateChannel("hr")), administrator);
    world.channels.add(channel);
    administrator.getFollowing(channel).isMember = true;
    administrator.getFollowing(channel).wasAdded = true;
    administrator.application.followChannel(channel, FetchPriority.NORMAL, 0);
    for (Device device : world.devices) {
      if (device != administrator && world.drawChance(0.6)) {
        operations.setMember(channel, device, true);
      }
    }
  }

  private void runRound(boolean isLast) throws IOException {
    for (int count = 10 + world.random.nextInt(50); count > 0; count--) {
      operations.runStep();
      RetirementSteps.drawRetirement(world);
    }
    List<Device> onlineDevices = new ArrayList<>(world.devices);
    Collections.shuffle(onlineDevices, world.random);
    onlineDevices.removeIf(device -> device.isRevoked);
    Device contact = world.drawElement(onlineDevices, Device::isContact);
    while (!isLast && onlineDevices.size() > MIN_ONLINE_COUNT && world.drawChance(0.6)) {
      Device absent = world.drawElement(onlineDevices, device -> device != contact);
      onlineDevices.remove(absent);
      operations.takeOffline(absent);
    }
    if (isLast && world.drawChance(0.5)) {
      requestAllHistory(onlineDevices);
    }
    new QuietPeriod(world, onlineDevices).runChecks();
    operations.attachments.checkAttachments(onlineDevices);
    if (operations.damageReplicatedStore(onlineDevices)) {
      new QuietPeriod(world, onlineDevices).runChecks();
    }
    boolean dependsOnDays =
        world.features.contains(Feature.RETENTION) || world.features.contains(Feature.SINCE);
    if (!isLast && world.drawChance(dependsOnDays ? 0.75 : 0.1)) {
      operations.skipDays();
      onlineDevices.stream().filter(device -> world.drawChance(0.85)).forEach(Device::bringOnline);
      world.runFor(world.random.nextInt(40_000));
    }
  }

  private void requestAllHistory(List<Device> devices) {
    for (Device device : devices) {
      device.bringOnline();
      for (ModelChannel channel : world.channels) {
        device.application.followChannel(channel, FetchPriority.NORMAL, 0);
      }
    }
  }
}

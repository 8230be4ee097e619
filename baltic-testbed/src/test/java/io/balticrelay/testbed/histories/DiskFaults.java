package io.balticrelay.testbed.histories;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.testbed.fleet.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The steps of a history that copy, delete or damage single files, or fail their reads. */
final class DiskFaults {
  // Each pattern matches paths relative to store/.
  private static final String STATE_FILES = "(.*/)?state";
  private static final String DERIVED_FILES =
      "channel-.*/(.*\\.(index|run|damaged)|checkpoint|archived)|device-stream/.*";
  private static final String SEGMENT_FILES = ".*\\.segment.*";
  private static final List<String> UNREADABLE_FILES =
      List.of(
          "channel-.*",
          SEGMENT_FILES,
          ".*\\.index",
          ".*\\.run",
          "channel-.*/checkpoint",
          "channel-.*/state",
          "channel-.*/(floor.*|.*\\.tombstones)");

  /** Below the 10 s after which unreadable messages count as damaged. */
  private static final int MAX_TRANSIENT_ERROR_MILLIS = 7_000;

  private static final int MAX_PERSISTENT_ERROR_MILLIS = 40_000;

  /** The time after a fault in which calls may still fail. */
  static final int RECOVERY_MILLIS = 30_000;

  private final World world;
  private final Consumer<Device> postStarter;

  /** The {@code .index} files of the segments that a step has damaged. */
  private final Set<Path> requiredIndexFiles = new HashSet<>();

  /** Takes the {@code postStarter} that submits posts on a running device without waiting. */
  DiskFaults(World world, Consumer<Device> postStarter) {
    this.world = world;
    this.postStarter = postStarter;
  }

  /** Follows docs/storage.md: the segments are listed and copied after all other files. */
  void copyRunningStore(Device device) throws IOException {
    world.traceStep("%s begins a concurrent backup", device);
    ModelStore contents = device.store.copyStore();
    int firstPostIndex = world.posts.size();
    FileTrees.deleteTree(device.getBackupDirectory());
    Predicate<Path> isSegment = createMatcher(device, SEGMENT_FILES);
    Set<Path> segments = new HashSet<>(listFiles(device, isSegment));
    copyFiles(device, isSegment.negate());
    segments.addAll(listFiles(device, isSegment));
    copyFiles(device, isSegment);
    for (Path segment : segments) {
      if (Files.notExists(
          device.getBackupDirectory().resolve(getStore(device).relativize(segment)))) {
        contents.missingSegments.add(segment.getFileName().toString());
      }
    }
    for (ModelPost post : world.posts.subList(firstPostIndex, world.posts.size())) {
      contents.concurrentPosts.set(post.index, post.author == device);
    }
    device.setBackup(contents);
    world.traceStep("%s is backed up", device);
  }

  private void copyFiles(Device device, Predicate<Path> matcher) throws IOException {
    List<Path> files = listFiles(device, matcher);
    while (!files.isEmpty()) {
      if (world.drawChance(0.15)) {
        startPosts(device);
        world.runFor(world.drawLogUniform(2_000));
      }
      Path file = files.remove(world.random.nextInt(files.size()));
      Path target = device.getBackupDirectory().resolve(getStore(device).relativize(file));
      if (Files.exists(file)) {
        Files.createDirectories(target.getParent());
        Files.copy(file, target);
      }
    }
  }

  private void startPosts(Device device) {
    Device author =
        world.drawChance(0.5) ? device : world.drawElement(world.devices, Device::isRunning);
    try {
      postStarter.accept(author);
    } catch (StoreException e) {
      // The application reads the roster before a private post.
      if (!author.isDiskFailure(e)) {
        throw e;
      }
    }
  }

  void deleteStateFiles(Device device) throws IOException {
    deleteFiles(device, STATE_FILES);
    // The evidence of a backlog is lost with them.
    world.channels.forEach(channel -> device.getFollowing(channel).behindMessageCount = -1);
  }

  void deleteDerivedFiles(Device device) throws IOException {
    deleteFiles(device, DERIVED_FILES);
  }

  private void deleteFiles(Device device, String pattern) throws IOException {
    device.killProcess();
    double probability = world.drawChance(0.3) ? 1 : 0.3;
    for (Path file : listFiles(device, createMatcher(device, pattern))) {
      // A header that is lost in both files changes the offsets; see docs/storage.md.
      if (world.drawChance(probability) && !requiredIndexFiles.contains(file)) {
        world.traceStep("%s loses %s", device, getStore(device).relativize(file));
        Files.delete(file);
        if (file.getParent().endsWith("device-stream")) {
          device.deviceStreamLostMillis = world.getTimeMillis();
        }
      }
    }
    device.syncStoreFiles();
  }

  void injectTransientReadErrors(Device device) throws IOException {
    injectReadErrors(device, world.drawLogUniform(MAX_TRANSIENT_ERROR_MILLIS));
  }

  private void injectReadErrors(Device device, long durationMillis) throws IOException {
    String pattern = world.drawElement(UNREADABLE_FILES, candidate -> true);
    world.traceStep("%s cannot read %s for %d ms", device, pattern, durationMillis);
    long endMillis = world.getTimeMillis() + durationMillis;
    Predicate<Path> matcher = createMatcher(device, pattern);
    if (durationMillis > MAX_TRANSIENT_ERROR_MILLIS) {
      world.channels.forEach(channel -> device.getFollowing(channel).damagedMillis = endMillis);
    }
    device.hasDiskFault = true;
    device.isUnreadable = path -> world.getTimeMillis() < endMillis && matcher.test(path);
    if (world.drawChance(0.5)) {
      device.killProcess();
      device.bringOnline();
    }
    while (world.getTimeMillis() < endMillis) {
      startPosts(device);
      world.runFor(1 + world.random.nextLong(durationMillis));
      device.application.deviceReader.readToEnd();
    }
    endFault(device);
  }

  private void endFault(Device device) {
    world.runFor(RECOVERY_MILLIS);
    world.traceStep("%s must have recovered from its disk fault", device);
    device.application.endDiskFault();
  }

  /**
   * Injects a fault that only peers can repair, if a feature allows one, and returns whether it
   * has. The {@code onlineDevices} must have passed a {@link QuietPeriod}, so that they have the
   * copies.
   */
  boolean damageReplicatedStore(List<Device> onlineDevices) throws IOException {
    if (world.features.contains(Feature.READ_ERRORS) && world.drawChance(0.3)) {
      injectReadErrors(
          world.drawElement(onlineDevices, device -> true),
          world.random.nextInt(MAX_TRANSIENT_ERROR_MILLIS, MAX_PERSISTENT_ERROR_MILLIS));
      return true;
    }
    return world.features.contains(Feature.SEGMENT_DAMAGE) && damageSegment(onlineDevices);
  }

  private boolean damageSegment(List<Device> onlineDevices) throws IOException {
    ModelChannel channel = world.drawElement(world.channels, candidate -> true);
    Device source =
        world.drawElement(
            onlineDevices,
            other ->
                other.getFollowing(channel).isFetched()
                    && other.getFollowing(channel).highestSinceMillis == 0);
    Device device =
        world.drawElement(
            onlineDevices, other -> other != source && other.getFollowing(channel).isFetched());
    if (source == null || device == null) {
      return false;
    }
    device.killProcess();
    String pattern = "channel-" + ChannelId.fromName(channel.name) + "/\\p{XDigit}+\\.segment";
    Path file =
        world.drawElement(
            listFiles(device, createMatcher(device, pattern)), path -> path.toFile().length() > 0);
    if (file != null) {
      byte[] bytes = Files.readAllBytes(file);
      int position = world.random.nextInt(bytes.length);
      world.traceStep(
          "%s has damage at byte %d of %s", device, position, getStore(device).relativize(file));
      bytes[position] = (byte) ~bytes[position];
      Files.write(file, bytes);
      device.syncStoreFiles();
      device.getFollowing(channel).damagedMillis = world.getTimeMillis();
      requiredIndexFiles.add(
          file.resolveSibling(file.getFileName().toString().replace(".segment", ".index")));
    }
    device.hasDiskFault = true;
    device.bringOnline();
    endFault(device);
    return true;
  }

  private static Path getStore(Device device) {
    return device.directory.resolve("store");
  }

  private static Predicate<Path> createMatcher(Device device, String pattern) {
    Predicate<String> matcher = Pattern.compile(pattern).asMatchPredicate();
    return path -> matcher.test(getStore(device).relativize(path).toString());
  }

  private static List<Path> listFiles(Device device, Predicate<Path> matcher) throws IOException {
    try (Stream<Path> paths = Files.walk(getStore(device))) {
      return paths
          .filter(Files::isRegularFile)
          .filter(matcher)
          .sorted()
          .collect(Collectors.toCollection(ArrayList::new));
    }
  }
}

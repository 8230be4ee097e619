package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.ChannelOptions;
import io.balticrelay.node.History;
import io.balticrelay.node.HistoryQuery;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.identity.DeviceClass;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Four phones hold a channel, and far more phones than they have slots for are no holders. */
class NonHolderCrowdTest {
  private static final String CHANNEL = "crew";
  private static final int HOLDER_COUNT = 4;
  private static final int CROWD_COUNT = 100;
  private static final int MESSAGE_COUNT = 10;
  private static final HistoryQuery QUERY = HistoryQuery.NEWEST.withPreview();

  /** The options of the crowd. */
  enum Limit {
    ON_DEMAND(ChannelOptions.DEFAULT.withPriority(FetchPriority.ON_DEMAND)),
    PAUSED(ChannelOptions.DEFAULT.withPriority(FetchPriority.PAUSED)),
    MAX_BYTES(ChannelOptions.DEFAULT.withMaxBytes(8 << 20));

    @SuppressWarnings("ImmutableEnumChecker") // ChannelOptions is immutable.
    final ChannelOptions options;

    Limit(ChannelOptions options) {
      this.options = options;
    }
  }

  @TempDir Path directory;
  private World world;
  private final List<Device> holders = new ArrayList<>();
  private final List<Device> crowd = new ArrayList<>();

  @AfterEach
  void releaseDevices() {
    world.devices.forEach(Device::releaseProcess);
    world.engine.close();
    assertThat(world.violations).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void postsOfOnDemandPhonesAreSaved(Limit limit) throws IOException {
    startFleet(limit);
    List<Device> unsavedAuthors = new ArrayList<>();
    for (int count = 0; count < 8; count++) {
      Device author = startPhone(Limit.ON_DEMAND.options);
      CompletableFuture<?> saved = postMessage(author);
      world.runFor(10_000);
      if (!saved.isDone() || saved.isCompletedExceptionally()) {
        unsavedAuthors.add(author);
      }
      author.closeProcess();
    }

    assertThat(unsavedAuthors).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void onDemandPhonesGetCompletePages(Limit limit) throws IOException {
    startFleet(limit);
    List<Device> readers = new ArrayList<>(limit == Limit.ON_DEMAND ? crowd : List.of());
    for (int count = 0; count < 8; count++) {
      readers.add(startPhone(Limit.ON_DEMAND.options));
    }
    world.runFor(15_000);

    assertThat(readers).filteredOn(reader -> !readsCompletePage(reader)).isEmpty();
  }

  @Test
  void fetchingPhonesGetLiveMessagesAfterReadersHaveTakenTheirSlots() throws IOException {
    startFleet(Limit.ON_DEMAND);
    List<Device> followers = new ArrayList<>(holders);
    for (int count = 0; count < 3; count++) {
      followers.add(startPhone(Limit.MAX_BYTES.options));
      followers.add(startPhone(ChannelOptions.DEFAULT));
    }
    world.runFor(15_000);
    assertThat(crowd).filteredOn(reader -> !readsCompletePage(reader)).isEmpty();
    CompletableFuture<?> saved = postMessage(holders.get(1));
    world.runFor(10_000);

    assertThat(saved).isCompleted();
    assertThat(followers).filteredOn(phone -> countMessages(phone) != MESSAGE_COUNT + 1).isEmpty();
  }

  @Test
  void simultaneousReadersGetCompletePages() throws IOException {
    startFleet(Limit.ON_DEMAND);
    List<CompletableFuture<History>> pages = new ArrayList<>();
    crowd.forEach(reader -> pages.add(reader.getNode().readHistory(CHANNEL, QUERY)));

    assertThat(pages.stream().filter(page -> !world.awaitResult(page).isComplete()).count())
        .isZero();
  }

  private boolean readsCompletePage(Device reader) {
    History page = world.awaitResult(reader.getNode().readHistory(CHANNEL, QUERY));
    world.runFor(200);
    return page.isComplete() && page.messages().size() == MESSAGE_COUNT;
  }

  private void startFleet(Limit limit) throws IOException {
    world = new World(new Random(1), 2 * CROWD_COUNT, directory, null);
    while (world.devices.size() < World.CONTACT_COUNT) {
      world.devices.add(new Device(world, world.devices.size()));
    }
    world.devices.forEach(NonHolderCrowdTest::startDevice);
    while (holders.size() < HOLDER_COUNT) {
      holders.add(startPhone(ChannelOptions.DEFAULT));
    }
    // A contact would become a replica, and have slots for most of the crowd.
    for (Device contact : world.devices.subList(0, World.CONTACT_COUNT)) {
      world.awaitResult(contact.getNode().setMetered(true));
    }
    world.runFor(5_000);
    for (int count = 0; count < MESSAGE_COUNT; count++) {
      world.awaitResult(postMessage(holders.get(0)));
    }
    while (crowd.size() < CROWD_COUNT) {
      crowd.add(startPhone(limit.options));
      world.runFor(100);
    }
    world.runFor(15_000);
  }

  private Device startPhone(ChannelOptions options) throws IOException {
    Device phone = new Device(world, world.devices.size(), DeviceClass.PHONE, false);
    world.devices.add(phone);
    phone.startProcess(true);
    phone.application.deviceReader.stopReading();
    world.awaitResult(phone.getNode().followChannel(CHANNEL, options));
    phone.bringOnline();
    return phone;
  }

  private static void startDevice(Device device) {
    device.bringOnline();
    device.application.deviceReader.stopReading();
  }

  private static CompletableFuture<?> postMessage(Device author) {
    return author.getNode().postAll(CHANNEL, List.of(new byte[10])).last().saved();
  }

  private long countMessages(Device device) {
    return world.awaitResult(device.getNode().getStatus()).channels().get(CHANNEL).messageCount();
  }
}

package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.ChannelOptions;
import io.balticrelay.node.History;
import io.balticrelay.node.HistoryQuery;
import io.balticrelay.node.Message;
import io.balticrelay.node.MessageId;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.testbed.workload.AccessLink;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The pages that a device with an on-demand channel reads from its peers. */
class PeerPagesTest extends SizeFixture {
  private static final HistoryQuery QUERY = HistoryQuery.NEWEST.withPreview();
  private static final AccessLink SLOW_LINK = new AccessLink(0.256, 0.256, 20, 0, 500);
  private static final int PAGE_TIMEOUT_MILLIS = 5_000;

  @BeforeEach
  void followOnDemand() {
    followChannel(reader, CHANNEL, ChannelOptions.DEFAULT.withPriority(FetchPriority.ON_DEMAND));
    world.runFor(5_000);
  }

  @Test
  void readAfterConnectWaitsForTheFirstLink() {
    postMessages(holders.get(0), 10, 10, SHORT_BYTES);
    reader.setDisconnected(true);
    long startMillis = world.getTimeMillis();
    assertThat(readPage(QUERY).isComplete()).isFalse();
    assertThat(world.getTimeMillis() - startMillis).isLessThan(100);
    world.runFor(10_000);
    reader.setDisconnected(false);

    assertCompletePage(readPage(QUERY), 10);
  }

  @Test
  void meteredHoldersServeAPageAsTheLastResort() {
    postMessages(holders.get(0), 10, 10, SHORT_BYTES);
    holders.forEach(holder -> world.awaitResult(holder.getNode().setMetered(true)));

    assertCompletePage(readPage(QUERY), 10);
  }

  @Test
  void pageArrivesOnceOverASlowLink() {
    postMessages(holders.get(0), 200, 10, 1_000);
    reader.host.setLink(SLOW_LINK);
    long startBytes = reader.host.getReceivedBytes();

    assertCompletePage(readPage(QUERY.withLimit(200)), 200);
    assertThat(reader.host.getReceivedBytes() - startBytes).isLessThan(300_000);
  }

  @Test
  void pageOfAForkedFeedArrivesOnce() throws IOException {
    Device author = holders.get(2);
    Device staleHolder = holders.get(1);
    staleHolder.closeProcess();
    reader.setDisconnected(true);
    postKeyedMessages(author, "first branch");
    holders.stream().filter(Device::hasProcess).forEach(Device::closeProcess);
    author.replaceStore(false);
    List.of(author, staleHolder).forEach(this::startDevice);
    world.runFor(60_000);
    List<byte[]> payloads = new ArrayList<>();
    while (payloads.size() < 50) {
      payloads.add(new byte[1_000]);
      world.random.nextBytes(payloads.get(payloads.size() - 1));
    }
    CompletableFuture<?> saved = author.getNode().postAll(CHANNEL, payloads).last().saved();
    world.runFor(120_000);
    List.of(holders.get(0), holders.get(3)).forEach(this::startDevice);
    reader.setDisconnected(false);
    world.runFor(60_000);
    assertThat(saved).isCompleted();
    long startBytes = reader.host.getReceivedBytes();

    assertCompletePage(readPage(QUERY), 50);
    assertThat(reader.host.getReceivedBytes() - startBytes).isLessThan(150_000);
  }

  @Test
  void abandonedReadsOnASlowLinkShareTheirRequests() {
    postMessages(holders.get(0), 50, 10, 1_000);
    reader.host.setLink(SLOW_LINK);
    for (int count = 0; count < 40; count++) {
      CompletableFuture<?> unused = reader.getNode().readHistory(CHANNEL, QUERY);
      world.runFor(250);
    }
    long startMillis = world.getTimeMillis();

    assertCompletePage(readPage(QUERY), 50);
    assertThat(world.getTimeMillis() - startMillis).isLessThan(PAGE_TIMEOUT_MILLIS);
  }

  @Test
  void readDoesNotShareARequestThatPrecedesIt() {
    postMessages(holders.get(0), 100, 10, 1_000);
    reader.host.setLink(SLOW_LINK);
    CompletableFuture<History> earlier =
        reader.getNode().readHistory(CHANNEL, QUERY.withLimit(200));
    world.runFor(500);
    world.awaitResult(
        holders.get(0).getNode().postAll(CHANNEL, List.of(new byte[1])).last().saved());
    assertThat(earlier).isNotDone();

    assertCompletePage(readPage(QUERY.withLimit(200)), 101);
  }

  @Test
  void queuedReadsShareOneTimeout() {
    removeHolders();
    for (int limit = 1; limit <= 20; limit++) {
      CompletableFuture<?> unused = reader.getNode().readHistory(CHANNEL, QUERY.withLimit(limit));
      world.runFor(100);
    }
    long startMillis = world.getTimeMillis();

    assertThat(readPage(QUERY).isComplete()).isFalse();
    assertThat(world.getTimeMillis() - startMillis).isLessThan(PAGE_TIMEOUT_MILLIS + 200);
  }

  @Test
  void partsOfAStoredPageShareOneTimeout() {
    postMessages(reader, 10, 10, SHORT_BYTES);
    removeHolders();
    long startMillis = world.getTimeMillis();

    assertThat(readAllIds(QUERY.withLimit(2))).hasSize(10);
    assertThat(world.getTimeMillis() - startMillis).isLessThan(PAGE_TIMEOUT_MILLIS + 200);
  }

  @Test
  void byteLimitOfAPageLimitsItsDownload() {
    postMessages(holders.get(0), 64, 1, LARGE_BYTES);
    long startBytes = reader.host.getReceivedBytes();

    assertThat(readAllIds(QUERY.withLimit(200).withMaxPayloadBytes(512 * 1024)))
        .hasSize(64)
        .doesNotHaveDuplicates();
    assertThat(reader.host.getReceivedBytes() - startBytes).isLessThan(64 * LARGE_BYTES * 3 / 2);
  }

  @Test
  void pagesOfTwoPeersHaveARetriedPostOnce() throws IOException {
    Device author = holders.get(2);
    Device originalHolder = holders.get(0);
    Device retryHolder = holders.get(1);
    holders.get(3).closeProcess();
    retryHolder.closeProcess();
    reader.setDisconnected(true);
    postKeyedMessages(author, "retried");
    originalHolder.closeProcess();
    author.killProcess();
    author.replaceStore(false);
    List.of(author, retryHolder).forEach(this::startDevice);
    world.runFor(60_000);
    postKeyedMessages(author, "earlier", "retried");
    author.closeProcess();
    reader.setDisconnected(false);
    world.runFor(30_000);
    History first = readPage(QUERY.withLimit(1));
    assertThat(first.messages()).extracting(PeerPagesTest::decodeText).containsExactly("retried");
    startDevice(originalHolder);
    world.runFor(60_000);

    assertThat(readPage(QUERY.withBefore(first.next())).messages())
        .extracting(PeerPagesTest::decodeText)
        .containsExactly("earlier");
    assertThat(readAllIds(QUERY.withLimit(1))).hasSize(2).doesNotHaveDuplicates();
  }

  private void postKeyedMessages(Device author, String... texts) {
    for (String text : texts) {
      List<byte[]> payloads = List.of(text.getBytes(StandardCharsets.UTF_8));
      world.awaitResult(author.getNode().postAll(CHANNEL, payloads, List.of(text)).last().stored());
      world.runFor(30_000);
    }
  }

  private static String decodeText(Message message) {
    return new String(message.copyPayload(), StandardCharsets.UTF_8);
  }

  /** Leaves the reader with links, none of which is to a member that has the channel. */
  private void removeHolders() {
    holders.subList(1, holders.size()).forEach(Device::closeProcess);
    followChannel(
        holders.get(0), CHANNEL, ChannelOptions.DEFAULT.withPriority(FetchPriority.ON_DEMAND));
    world.runFor(30_000);
  }

  private List<MessageId> readAllIds(HistoryQuery query) {
    List<MessageId> ids = new ArrayList<>();
    String before = null;
    do {
      History page = readPage(before == null ? query : query.withBefore(before));
      page.messages().forEach(message -> ids.add(message.id()));
      before = page.next();
    } while (before != null);
    return ids;
  }

  private History readPage(HistoryQuery query) {
    return world.awaitResult(reader.getNode().readHistory(CHANNEL, query));
  }

  private static void assertCompletePage(History page, int messageCount) {
    assertThat(page.messages().size()).isEqualTo(messageCount);
    assertThat(page.isComplete()).isTrue();
  }
}

package io.balticrelay.node;

import static io.balticrelay.node.TestDeployment.awaitResult;
import static io.balticrelay.node.TestDeployment.encodeText;
import static io.balticrelay.node.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.membership.MembershipConfig.Reachability;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The limits of a phone, on real sockets and files. */
class ChannelBudgetTest {
  private static final String CHANNEL = "busy";
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private TestDeployment deployment;
  private InetSocketAddress contact;
  private BalticNode author;

  @BeforeEach
  void startAuthor(@TempDir Path directory) throws IOException {
    deployment = new TestDeployment(directory);
    contact = deployment.startHolders();
    author = startPhone("author", ChannelOptions.DEFAULT);
  }

  @AfterEach
  void closeDeployment() {
    deployment.close();
  }

  private BalticNode startPhone(String name, ChannelOptions options) throws IOException {
    return deployment.startNode(
        deployment.createBuilder(name).addContact(contact).addChannel(CHANNEL, options));
  }

  private List<MessageId> postMessages(int messageCount, int payloadBytes) {
    List<MessageId> ids = new ArrayList<>();
    while (ids.size() < messageCount) {
      byte[] payload = new byte[payloadBytes];
      new Random(ids.size()).nextBytes(payload);
      PostReceipt receipt = author.postMessage(CHANNEL, payload);
      awaitResult(receipt.saved());
      ids.add(0, receipt.id());
    }
    return ids;
  }

  private static ChannelProgress getProgress(BalticNode node) {
    return awaitResult(node.getStatus()).channels().get(CHANNEL);
  }

  private static List<MessageId> readCompletePages(BalticNode node) {
    List<MessageId> ids = new ArrayList<>();
    HistoryQuery query = HistoryQuery.NEWEST.withPreview().withLimit(30);
    for (History page = awaitResult(node.readHistory(CHANNEL, query));
        ;
        page = awaitResult(node.readHistory(CHANNEL, query.withBefore(page.next())))) {
      assertThat(page.isComplete()).isTrue();
      page.messages().forEach(message -> ids.add(message.id()));
      if (page.next() == null) {
        return ids;
      }
    }
  }

  @Test
  void cacheSkipsAndEvictsOldMessagesAndPagesThemFromPeers() throws IOException {
    List<MessageId> ids = postMessages(200, 60_000);
    BalticNode phone =
        startPhone("phone", ChannelOptions.DEFAULT.withMaxBytes(ChannelOptions.MIN_MAX_BYTES));
    assertThat(awaitResult(phone.syncChannels(TIMEOUT)).isComplete()).isTrue();
    assertThat(awaitResult(phone.getStatus()).traffic().receivedBytes())
        .isBetween(3_000_000L, 8_000_000L);
    Cursor cursor = awaitResult(phone.subscribe(CHANNEL, Cursor.START).readNext()).get(0).cursor();
    Cursor deviceCursor = awaitResult(phone.subscribeAll(Cursor.START).readNext()).get(0).cursor();

    ids.addAll(0, postMessages(200, 60_000));
    waitUntil(
        () ->
            getProgress(phone).floorOffset() > 100
                && getProgress(phone).budget().storedBytes() <= ChannelOptions.MIN_MAX_BYTES);

    TestDeployment.assertRefused(
        phone.subscribe(CHANNEL, cursor).readNext(), BalticException.Reason.PRUNED);
    for (Subscription subscription :
        List.of(phone.subscribe(CHANNEL, cursor), phone.subscribeAll(deviceCursor))) {
      assertThatThrownBy(() -> awaitResult(subscription.readNext()))
          .hasMessageContaining("max_bytes or evict")
          .hasMessageNotContaining("retention");
    }
    assertThat(awaitResult(phone.syncChannels(TIMEOUT)).isComplete()).isTrue();
    assertThat(
            awaitResult(phone.readHistory(CHANNEL, HistoryQuery.NEWEST.withLimit(5))).isComplete())
        .isTrue();
    History lastLocalPage = awaitResult(phone.readHistory(CHANNEL, HistoryQuery.NEWEST));
    while (lastLocalPage.next() != null) {
      lastLocalPage =
          awaitResult(
              phone.readHistory(CHANNEL, HistoryQuery.NEWEST.withBefore(lastLocalPage.next())));
    }
    assertThat(lastLocalPage.isComplete()).isFalse();
    assertThat(readCompletePages(phone)).isEqualTo(ids);
  }

  @Test
  void onDemandChannelPostsAndPagesAcrossRestart() throws IOException {
    List<MessageId> ids = postMessages(70, 10);
    startPhone("phone", ChannelOptions.DEFAULT.withPriority(FetchPriority.ON_DEMAND)).close();
    BalticNode phone = startPhone("phone", ChannelOptions.DEFAULT.withSince(0));

    PostReceipt receipt = phone.postMessage(CHANNEL, encodeText("own"));
    ids.add(0, receipt.id());
    assertThat(awaitResult(phone.syncChannels(TIMEOUT)).isComplete()).isTrue();

    assertThat(readCompletePages(phone)).isEqualTo(ids);
    assertThat(getProgress(phone).messageCount()).isEqualTo(1);
    assertThat(awaitResult(phone.readHistory(CHANNEL, HistoryQuery.NEWEST)).isComplete()).isFalse();
    awaitResult(phone.disconnect());
    assertThat(
            awaitResult(phone.readHistory(CHANNEL, HistoryQuery.NEWEST.withPreview())).isComplete())
        .isFalse();
  }

  /** The recipe of docs/android.md. */
  @Test
  void phoneSyncsCrewPagesBusyChannelAndFetchesItOnWifi() throws IOException {
    String crew = TestDeployment.CHANNEL;
    awaitResult(author.followChannel(crew));
    awaitResult(author.postMessage(crew, encodeText("shift")).saved());
    List<MessageId> ids = postMessages(300, 1_000);
    BalticNode phone =
        deployment.startNode(
            deployment.createBuilder("phone").addContact(contact).setOffline(true));

    awaitResult(phone.followChannel(crew, ChannelOptions.DEFAULT));
    awaitResult(
        phone.followChannel(
            CHANNEL,
            ChannelOptions.DEFAULT
                .withPriority(FetchPriority.ON_DEMAND)
                .withMaxBytes(160_000_000)));
    assertThat(awaitResult(phone.syncChannels(Duration.ofSeconds(25))).isComplete()).isTrue();
    History page = awaitResult(phone.readHistory(CHANNEL, HistoryQuery.NEWEST.withPreview()));
    awaitResult(phone.disconnect());

    assertThat(page.isComplete()).isTrue();
    assertThat(page.messages()).extracting(Message::id).isEqualTo(ids.subList(0, 50));
    assertThat(awaitResult(phone.readHistory(crew, HistoryQuery.NEWEST)).messages()).hasSize(1);
    assertThat(getProgress(phone).messageCount()).isZero();
    assertThat(awaitResult(phone.getStatus()).traffic().receivedBytes()).isLessThan(300_000);

    awaitResult(
        phone.followChannel(CHANNEL, ChannelOptions.DEFAULT.withPriority(FetchPriority.NORMAL)));
    assertThat(awaitResult(phone.syncChannels(TIMEOUT)).isComplete()).isTrue();
    assertThat(getProgress(phone).messageCount()).isEqualTo(ids.size());
    assertThat(getProgress(phone).budget().maxBytes()).isEqualTo(160_000_000);
  }

  @Test
  void postStaysStoredAmongLimitedDevices(@TempDir Path directory) throws IOException {
    try (TestDeployment limited = new TestDeployment(directory)) {
      BalticNode poster =
          limited.startNode(
              limited
                  .createBuilder("poster")
                  .setReachability(Reachability.PUBLIC)
                  .addChannel(CHANNEL));
      InetSocketAddress address = awaitResult(poster.getStatus()).addresses().get(0);
      ChannelOptions options = ChannelOptions.DEFAULT.withMaxBytes(ChannelOptions.MIN_MAX_BYTES);
      List<BalticNode> caches = new ArrayList<>();
      while (caches.size() < 3) {
        caches.add(
            limited.startNode(
                limited
                    .createBuilder("cache" + caches.size())
                    .addContact(address)
                    .addChannel(CHANNEL, options)));
      }
      waitUntil(() -> getProgress(poster).budget().limitedPeerCount() == caches.size());

      poster.postMessage(CHANNEL, encodeText("unsaved"));
      waitUntil(() -> caches.stream().allMatch(cache -> getProgress(cache).messageCount() == 1));

      assertThat(awaitResult(poster.syncChannels(Duration.ofSeconds(2))).unsavedCount())
          .isEqualTo(1);
    }
  }

  @Test
  void evictsUnfollowedChannelOnlyOnline() throws IOException {
    postMessages(20, 60_000);
    awaitResult(author.disconnect());

    assertThat(awaitResult(author.evictChannel(CHANNEL, Duration.ofMillis(100)))).isFalse();
    awaitResult(author.connect());
    assertThat(awaitResult(author.evictChannel(CHANNEL, TIMEOUT))).isTrue();

    try (Stream<Path> files = Files.walk(deployment.getDataDirectory("author"))) {
      assertThat(
              files
                  .filter(file -> file.toString().endsWith(".segment"))
                  .mapToLong(file -> file.toFile().length())
                  .sum())
          .isLessThan(10_000);
    }
  }

  @Test
  void syncReportsUnsavedPostsAtItsTimeoutAndTrafficIsSplit() throws IOException {
    postMessages(1, 10_000);
    awaitResult(author.setMetered(true));
    postMessages(1, 20_000);
    NodeStatus.Traffic traffic = awaitResult(author.getStatus()).traffic();
    assertThat(traffic.meteredSentBytes()).isBetween(20_000L, traffic.sentBytes() - 10_000);

    BalticNode alone =
        deployment.startNode(
            deployment.createBuilder("alone").addChannel(CHANNEL).setOffline(true));
    awaitResult(alone.postMessage(CHANNEL, encodeText("unsaved")).stored());

    assertThat(awaitResult(alone.syncChannels(Duration.ZERO)))
        .isEqualTo(new BalticNode.SyncResult(false, 0, 1));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> alone.syncChannels(Duration.ofSeconds(-1)));
    assertThatIllegalArgumentException().isThrownBy(() -> ChannelOptions.DEFAULT.withMaxBytes(1));
  }
}

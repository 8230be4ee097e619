package io.balticrelay.node;

import static io.balticrelay.node.TestDeployment.CHANNEL;
import static io.balticrelay.node.TestDeployment.awaitResult;
import static io.balticrelay.node.TestDeployment.encodeText;
import static io.balticrelay.node.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.membership.MembershipConfig.Reachability;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.store.DiskStore;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each device stores one display name for each author, and gets it from any holder. */
class AuthorNamesTest {
  private static final String NAME_KIND = "name 1";
  private static final String NO_NAME = "no name";

  private final Authority authority = Authority.fromSeed(1);
  private TestDeployment deployment;

  @BeforeEach
  void createDeployment(@TempDir Path directory) {
    deployment = new TestDeployment(directory);
  }

  @AfterEach
  void stopNodes() {
    deployment.close();
  }

  @Test
  void namesReachLaterFollowersWithoutTheirAuthor() throws IOException {
    InetSocketAddress contact = deployment.startHolders();
    authority
        .enrollDevice(DeviceClass.PHONE, "Anna")
        .saveIdentity(deployment.getDataDirectory("anna"));
    for (String device : List.of("anna", "unnamed")) {
      BalticNode author = deployment.startFollower(device, contact);
      awaitResult(author.postMessage(CHANNEL, encodeText(device)).saved());
      author.close();
    }

    BalticNode follower = deployment.startFollower("follower", contact);
    BalticNode onDemand =
        deployment.startNode(
            deployment
                .createBuilder("on-demand")
                .addContact(contact)
                .addChannel(CHANNEL, ChannelOptions.DEFAULT.withPriority(FetchPriority.ON_DEMAND)));

    waitUntil(() -> readNames(follower, CHANNEL).equals(List.of("Anna", NO_NAME)));
    waitUntil(() -> readNames(onDemand, CHANNEL).equals(List.of("Anna", NO_NAME)));
  }

  @Test
  void movesNameStatementsOfAllChannelsToOneFile() throws IOException {
    List<String> channels = List.of(CHANNEL, "jobs", "chat");
    List<DeviceIdentity> authors = new ArrayList<>();
    List<String> expectedNames = new ArrayList<>();
    for (int index = 0; index < 600; index++) {
      authors.add(authority.enrollDevice(DeviceClass.PHONE, "Worker " + (100 + index)));
      expectedNames.add("Worker " + (100 + index));
    }
    NodeBuilder holderBuilder =
        deployment.createBuilder("holder").setReachability(Reachability.PUBLIC);
    NodeBuilder followerBuilder = deployment.createBuilder("follower");
    channels.forEach(holderBuilder::addChannel);
    channels.forEach(followerBuilder::addChannel);
    useStore(
        "holder",
        store ->
            channels.forEach(
                channel -> authors.forEach(author -> addLegacyAuthor(store, channel, author))));

    BalticNode holder = deployment.startNode(holderBuilder);
    BalticNode follower =
        deployment.startNode(
            followerBuilder.addContact(awaitResult(holder.getStatus()).addresses().get(0)));

    for (String channel : channels) {
      assertThat(readNames(holder, channel)).isEqualTo(expectedNames);
      waitUntil(() -> readNames(follower, channel).equals(expectedNames));
    }
    deployment.close();
    for (String device : List.of("holder", "follower")) {
      useStore(
          device,
          store ->
              assertThat(channels)
                  .flatMap(
                      channel ->
                          store.getChannelState(ChannelId.fromName(channel)).listKeys("statement-"))
                  .isEmpty());
      // A block has a frame of 8 bytes, a key of 32, a length, a signature of 64, and the name.
      assertThat(getNameFile(device)).hasSize(600L * (8 + 32 + 1 + 64 + 10));
    }
  }

  @Test
  void fetchesNamesAgainAfterDamageToTheirFile() throws IOException {
    InetSocketAddress contact = deployment.startHolders();
    BalticNode follower = deployment.startFollower("follower", contact);
    List<String> names = List.of("Anna", "Berit", "Carl");
    for (String name : names) {
      authority
          .enrollDevice(DeviceClass.PHONE, name)
          .saveIdentity(deployment.getDataDirectory(name));
      BalticNode author = deployment.startFollower(name, contact);
      awaitResult(author.postMessage(CHANNEL, encodeText(name)).saved());
      author.close();
    }
    waitUntil(() -> readNames(follower, CHANNEL).equals(names));
    follower.close();
    byte[] bytes = Files.readAllBytes(getNameFile("follower"));
    bytes[1] ^= 1;
    Files.write(getNameFile("follower"), bytes);

    useStore("follower", store -> assertThat(store.getNames().getNameCount()).isEqualTo(2));
    BalticNode restarted = deployment.startFollower("follower", contact);

    waitUntil(() -> readNames(restarted, CHANNEL).equals(names));
  }

  private Path getNameFile(String device) {
    return deployment.getDataDirectory(device).resolve("store/names");
  }

  private static List<String> readNames(BalticNode node, String channel) {
    HistoryQuery query = HistoryQuery.NEWEST.withLimit(HistoryQuery.MAX_LIMIT).withPreview();
    return awaitResult(node.readHistory(channel, query)).messages().stream()
        .map(message -> Objects.requireNonNullElse(message.authorName(), NO_NAME))
        .sorted()
        .toList();
  }

  private void useStore(String device, Consumer<DiskStore> action) throws IOException {
    Path directory = deployment.getDataDirectory(device);
    Queue<Runnable> tasks = new ArrayDeque<>();
    try (DiskStore store =
        DiskStore.open(
            directory.resolve("store"),
            DeviceIdentity.loadIdentity(directory).getMemberId(),
            tasks::add,
            tasks::add)) {
      action.accept(store);
      store.syncWrites(failure -> assertThat(failure).isNull());
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
    }
  }

  /** Writes a message and a name statement, as store format 4 has them. */
  private static void addLegacyAuthor(DiskStore store, String channelName, DeviceIdentity author) {
    ChannelId channel = ChannelId.fromName(channelName);
    Post post = new Post(1, new MessageHeader(1, 1, List.of()), ByteBuffer.allocate(1));
    store.openLog(channel).appendRange(author.signRange(channel, 1, Hash.ZERO, List.of(post)));
    ByteString body = author.getNameCertificate();
    byte[] signature =
        author.signStatement(
            Statement.SIGNATURE_KIND, Statement.encodeSubject(channel, NAME_KIND, 0, 0, body));
    Statement statement =
        new Statement(
            NAME_KIND, 0, 0, body, author.getCredential(), ByteString.copyFrom(signature));
    String kindHash = Identifiers.formatHex(Identifiers.hashToLong(encodeText(NAME_KIND)));
    store
        .getChannelState(channel)
        .writeValue(
            String.join(
                "-",
                "statement",
                author.getMemberId().toString(),
                kindHash,
                Identifiers.formatHex(0)),
            WireWriter.encodeValue(statement::writeTo));
  }
}

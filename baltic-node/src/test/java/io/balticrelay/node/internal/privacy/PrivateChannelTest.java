package io.balticrelay.node.internal.privacy;

import static io.balticrelay.node.TestDeployment.CHANNEL;
import static io.balticrelay.node.TestDeployment.assertRefused;
import static io.balticrelay.node.TestDeployment.awaitResult;
import static io.balticrelay.node.TestDeployment.decodePayloads;
import static io.balticrelay.node.TestDeployment.encodeText;
import static io.balticrelay.node.TestDeployment.readMessages;
import static io.balticrelay.node.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.balticrelay.node.Appointments;
import io.balticrelay.node.BalticException;
import io.balticrelay.node.BalticException.Reason;
import io.balticrelay.node.BalticNode;
import io.balticrelay.node.ChannelMembers;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.HistoryQuery;
import io.balticrelay.node.PostReceipt;
import io.balticrelay.node.Subscription;
import io.balticrelay.node.TestDeployment;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.node.internal.DefaultBalticNode;
import io.balticrelay.node.internal.DefaultNodeBuilder;
import io.balticrelay.node.internal.NodeEngine;
import io.balticrelay.protocol.channel.PrivacyPolicy;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.sync.LastWriterWinsMap;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PrivateChannelTest {
  @TempDir Path directory;
  private TestDeployment deployment;
  private InetSocketAddress contact;
  private BalticNode creator;
  private String channel;

  @BeforeEach
  void createChannel() throws IOException {
    deployment = new TestDeployment(directory);
    contact = deployment.startHolders();
    creator = deployment.startFollower("creator", contact);
    channel = awaitResult(creator.createPrivateChannel("hr"));
  }

  @AfterEach
  void stopNodes() {
    deployment.close();
  }

  @Test
  void onlyMembersPostAndReadAndNoDiskHoldsPlaintext() throws IOException {
    String largest = "secret-2" + "x".repeat(BalticNode.MAX_PAYLOAD_BYTES - 8);
    saveText(creator, "secret-1");
    saveText(creator, largest);
    BalticNode outsider = startFollower("outsider");
    BalticNode member = startMember("member");
    saveText(member, "");

    assertStreamHas(member, "secret-1", largest, "");
    assertStreamHas(creator, "secret-1", largest, "");
    awaitResult(outsider.awaitMessageCount(channel, 3));
    assertThat(readHistory(outsider)).isEmpty();
    assertThat(awaitResult(outsider.subscribe(channel, Cursor.START).readAvailable())).isEmpty();
    assertRefused(
        outsider.postMessage(channel, encodeText("secret-3")).stored(), Reason.NOT_A_MEMBER);
    assertRefused(member.addChannelMember(channel, outsider.getId()), Reason.NOT_ADMINISTRATOR);
    awaitResult(creator.postMessage(CHANNEL, encodeText("open")).saved());
    assertThat(decodePayloads(readMessages(outsider.subscribeAll(Cursor.START), 1)))
        .containsExactly("open");
    deployment.close();
    assertStreamHas(
        deployment.startNode(deployment.createBuilder("member").setOffline(true)),
        "secret-1",
        largest,
        "");
    deployment.close();
    for (Path file : listPaths(directory)) {
      if (Files.isRegularFile(file)) {
        assertThat(Files.readString(file, StandardCharsets.ISO_8859_1).contains("secret-"))
            .as("%s has plaintext", file)
            .isFalse();
      }
    }
  }

  @Test
  void rotationsExcludeFormerMembersAndSurviveAbsenceAndStoreLoss() throws IOException {
    BalticNode author = startMember("author");
    BalticNode removed = startMember("removed");
    BalticNode revoked = startMember("revoked");
    BalticNode absent = startMember("absent");
    saveText(author, "first");
    assertStreamHas(removed, "first");
    absent.close();
    removeMember(removed, author);
    creator.close();

    saveText(author, "second");
    awaitResult(removed.awaitMessageCount(channel, 2));
    waitUntil(() -> getMembers(removed).missingKeyCount() == 1);
    awaitResult(author.applyRevocation(Authority.fromSeed(1).revokeDevice(revoked.getId())));
    saveText(author, "third");

    waitUntil(() -> getMembers(removed).missingKeyCount() == 2);
    assertStreamHas(startFollower("absent"), "first", "second", "third");
    author.abort();
    deployment.deleteStore("author");
    assertStreamHas(startFollower("author"), "first", "second", "third");
    awaitResult(removed.awaitMessageCount(channel, 3));
    assertThat(readHistory(removed)).containsExactly("first");
    assertRefused(removed.postMessage(channel, new byte[1]).stored(), Reason.NOT_A_MEMBER);
    awaitResult(startFollower("creator").addChannelMember(channel, removed.getId()));
    assertStreamHas(removed, "first", "second", "third");
  }

  @Test
  void storeLossForgetsNoRemovalAndRetryAcrossRotationIsNoDuplicate() throws IOException {
    BalticNode member = startMember("member");
    BalticNode removed = startMember("removed");
    awaitResult(creator.postMessage(channel, encodeText("first"), "key").saved());
    assertStreamHas(removed, "first");
    removeMember(removed, member);
    creator.abort();
    deployment.deleteStore("creator");
    creator =
        deployment.startNode(
            deployment.createBuilder("creator").addContact(contact).setOffline(true));

    PostReceipt retry = creator.postMessage(channel, encodeText("first"), "key");
    PostReceipt second = creator.postMessage(channel, encodeText("second"), 7);
    awaitResult(second.stored());
    assertThat(awaitResult(creator.getStoredPosts()).get(1).copyPayload())
        .isEqualTo(encodeText("second"));
    awaitResult(creator.connect());
    awaitResult(retry.saved());
    awaitResult(second.saved());

    awaitResult(creator.postMessage(channel, encodeText("second"), 7).saved());
    assertRefused(
        creator.postMessage(channel, encodeText("other"), "key").stored(), Reason.KEY_CONFLICT);
    assertStreamHas(member, "first", "second");
    awaitResult(removed.awaitMessageCount(channel, 2));
    assertThat(readHistory(removed)).containsExactly("first");
  }

  @Test
  void postsThatWereStoredOfflineExcludeMembersThatWereRemovedMeanwhile() throws IOException {
    BalticNode author = startMember("author");
    BalticNode removed = startMember("removed");
    saveText(author, "first");
    saveText(removed, "second");
    assertStreamHas(removed, "first", "second");
    awaitResult(author.disconnect());
    awaitResult(removed.disconnect());
    removeMember(removed, creator);
    PostReceipt secret = author.postMessage(channel, encodeText("secret"));
    PostReceipt farewell = removed.postMessage(channel, encodeText("last"));
    awaitResult(farewell.stored());
    awaitResult(secret.stored());
    saveText(creator, "third");

    awaitResult(author.connect());
    awaitResult(secret.saved());
    awaitResult(removed.connect());
    awaitResult(farewell.saved());

    assertStreamHas(creator, "first", "second", "third", "secret", "last");
    awaitResult(removed.awaitMessageCount(channel, 5));
    assertThat(readHistory(removed)).containsExactlyInAnyOrder("first", "second", "last");
  }

  @Test
  void draftOfAnUnfollowedChannelIsEncryptedAndSavedAfterARestart() throws IOException {
    BalticNode member = startMember("member");
    awaitResult(member.disconnect());
    awaitResult(member.postMessage(channel, encodeText("draft")).stored());
    awaitResult(member.unfollowChannel(channel));
    member.abort();

    BalticNode restarted = deployment.startFollower("member", contact);

    assertStreamHas(creator, "draft");
    waitUntil(() -> awaitResult(restarted.getStoredPosts()).isEmpty());
  }

  @Test
  void retryOnAnotherBranchAndUnderAnotherKeyIsDeliveredOnce() throws IOException {
    BalticNode reader = startMember("reader");
    BalticNode removed = startMember("removed");
    awaitResult(creator.postMessage(channel, encodeText("first"), "key").saved());
    assertStreamHas(reader, "first");
    deployment.close();
    for (String name : List.of("creator", "contact", "holder1", "holder2")) {
      deployment.deleteStore(name);
    }
    contact = deployment.startHolders();
    creator = startFollower("creator");
    removeMember(removed, creator);
    awaitResult(creator.postMessage(channel, encodeText("first"), "key").saved());
    saveText(creator, "second");

    BalticNode restarted = startFollower("reader");

    assertStreamHas(restarted, "first", "second");
    assertThat(readHistory(restarted)).containsExactly("second", "first");
  }

  @Test
  void deviceStreamWaitsForTheKeyAndHeadersUseAnAlias() throws IOException {
    deployment.createBuilder("member");
    MemberId memberId =
        DeviceIdentity.loadIdentity(deployment.getDataDirectory("member")).getMemberId();
    // An appointment lists the member without its credential, so it has no grant.
    ChannelMembers roster =
        new ChannelMembers(
            creator.getId(),
            List.of(creator.getId(), memberId),
            List.of(),
            1,
            0,
            List.of(),
            Map.of());
    awaitResult(
        creator.applyAppointment(
            channel,
            Appointments.signAppointment(Authority.fromSeed(1), channel, creator.getId(), roster)));
    BalticNode keyHolder = startMember("key-holder");
    saveText(creator, "private");
    awaitResult(creator.postMessage(CHANNEL, encodeText("open")).saved());
    keyHolder.close();
    creator.close();
    NodeEngine engine =
        NodeEngine.startNode(
            (DefaultNodeBuilder)
                deployment
                    .createBuilder("member")
                    .addContact(contact)
                    .addChannel(CHANNEL)
                    .addChannel(channel));
    try (BalticNode member = new DefaultBalticNode(engine)) {
      awaitResult(member.awaitMessageCount(channel, 1));
      awaitResult(member.awaitMessageCount(CHANNEL, 1));
      Subscription stream = member.subscribeAll(Cursor.START);

      assertThat(awaitResult(stream.readAvailable())).isEmpty();
      assertThat(awaitResult(member.readHistory(channel, HistoryQuery.NEWEST)).isComplete())
          .isFalse();
      startFollower("creator");

      assertThat(decodePayloads(readMessages(stream, 2))).containsExactly("private", "open");
      MessageHeader header =
          engine.store.getReader(ChannelId.fromName(CHANNEL)).read(0, 1, 1024).get(0).header();
      assertThat(Objects.requireNonNull(header).dependencies())
          .extracting(Dependency::channel)
          .hasSize(1)
          .doesNotContain(ChannelId.fromName(channel));
    }
  }

  @Test
  void postsOfAFaultyNonMemberAreReportedUntilARelease() throws IOException {
    NodeEngine engine =
        NodeEngine.startNode(
            (DefaultNodeBuilder)
                deployment.createBuilder("faulty").addContact(contact).addChannel(channel));
    try {
      // A correct device sequences no post whose epoch it lacks.
      awaitResult(
          engine.calls.runCall(
              () -> engine.protocol.getMessaging().setPrivacyPolicy(PrivacyPolicy.NONE)));
      for (int size : List.of(1, 100)) {
        Post post = new Post(size, ByteBuffer.wrap(encodeText("x".repeat(size))));
        awaitResult(
            engine.calls.runCall(
                () ->
                    engine
                        .protocol
                        .getMessaging()
                        .postMessage(ChannelId.fromName(channel), post, failure -> {})));
      }
      awaitResult(creator.awaitMessageCount(channel, 2));
      saveText(creator, "genuine");

      Cursor cursor = awaitUnreadable(() -> assertStreamHas(creator, "genuine"));
      assertThat(cursor.offset()).isEqualTo(2);
      assertThat(decodePayloads(readMessages(creator.subscribe(channel, cursor), 1)))
          .containsExactly("genuine");
      Cursor deviceCursor =
          awaitUnreadable(() -> readMessages(creator.subscribeAll(Cursor.START), 1));
      assertThat(decodePayloads(readMessages(creator.subscribeAll(deviceCursor), 1)))
          .containsExactly("genuine");

      awaitResult(creator.releaseHeldMessages(engine.identity.getMemberId()));
      creator.abort();
      creator = deployment.startNode(deployment.createBuilder("creator").setOffline(true));
      assertThat(decodePayloads(awaitResult(creator.subscribeAll(Cursor.START).readAvailable())))
          .containsExactly("genuine");
    } finally {
      engine.stopNode(true);
    }
  }

  @Test
  void authorityReplacesTheAdministrator() throws IOException {
    BalticNode successor = startMember("successor");
    saveText(creator, "first");
    assertStreamHas(successor, "first");
    awaitResult(creator.disconnect());
    BalticNode unconfirmed = startFollower("unconfirmed");
    ChannelMembers roster = getMembers(successor);
    String foreign =
        Appointments.signAppointment(Authority.fromSeed(2), channel, successor.getId(), roster);
    assertThatThrownBy(() -> awaitResult(successor.applyAppointment(channel, foreign)))
        .hasMessageContaining("has not signed");

    awaitResult(
        successor.applyAppointment(
            channel,
            Appointments.signAppointment(
                Authority.fromSeed(1), channel, successor.getId(), roster)));
    awaitResult(successor.removeChannelMember(channel, creator.getId()));
    awaitResult(creator.addChannelMember(channel, unconfirmed.getCredential()));
    awaitResult(creator.removeChannelMember(channel, successor.getId()));
    awaitResult(creator.connect());
    BalticNode added = startFollower("added");
    awaitResult(successor.addChannelMember(channel, added.getId()));
    saveText(successor, "second");

    assertStreamHas(added, "first", "second");
    for (BalticNode excluded : List.of(creator, unconfirmed)) {
      awaitResult(excluded.awaitMessageCount(channel, 2));
      waitUntil(
          () ->
              Set.copyOf(getMembers(excluded).members())
                  .equals(Set.of(successor.getId(), added.getId())));
      waitUntil(() -> getMembers(excluded).formerMembers().contains(unconfirmed.getId()));
      assertThat(getMembers(excluded).formerMembers())
          .containsExactlyInAnyOrder(creator.getId(), unconfirmed.getId());
      assertThat(readHistory(excluded)).doesNotContain("second");
    }
  }

  @Test
  void digestReachesOnlyMembers() throws IOException {
    List<BalticNode> nodes = List.of(creator, startMember("member"), startMember("removed"));
    List<LastWriterWinsMap> maps = new ArrayList<>();
    for (BalticNode node : nodes) {
      LastWriterWinsMap map = new LastWriterWinsMap();
      maps.add(map);
      awaitResult(node.attachDigest(channel, map));
    }
    maps.get(0).put("before", new byte[1]);
    awaitResult(creator.announceDigest(channel));
    waitUntil(() -> maps.stream().allMatch(map -> map.get("before") != null));
    removeMember(nodes.get(2), nodes.get(1));

    maps.get(2).put("removed", new byte[1]);
    awaitResult(nodes.get(2).announceDigest(channel));
    maps.get(0).put("after", new byte[1]);
    awaitResult(creator.announceDigest(channel));

    waitUntil(() -> maps.get(1).get("after") != null);
    saveText(creator, "last");
    awaitResult(nodes.get(2).awaitMessageCount(channel, 1));
    assertThat(maps.get(2).get("after")).isNull();
    assertThat(maps.get(0).get("removed")).isNull();
  }

  @Test
  void mistypedNamesAndIdsAreRefused() {
    assertThat(awaitResult(creator.createPrivateChannel("hr"))).isEqualTo(channel);
    assertThatThrownBy(
            () ->
                awaitResult(
                    creator.followChannel(channel.substring(0, 20) + channel.substring(21))))
        .hasMessageContaining("reserved");
    assertThatThrownBy(() -> creator.followChannel(channel + "s"))
        .hasMessageContaining("not created");
    assertThatThrownBy(() -> awaitResult(creator.addChannelMember("hr", new MemberId(1))))
        .hasMessageContaining("is open");
    assertThatThrownBy(() -> awaitResult(creator.removeChannelMember(channel, new MemberId(1))))
        .hasMessageContaining("never been a member");
    assertRefused(creator.postMessage("hr", new byte[1]).stored(), Reason.NOT_FOLLOWED);
  }

  private BalticNode startFollower(String name) throws IOException {
    BalticNode node = deployment.startFollower(name, contact);
    awaitResult(node.followChannel(channel));
    return node;
  }

  private BalticNode startMember(String name) throws IOException {
    BalticNode node = startFollower(name);
    awaitResult(creator.addChannelMember(channel, node.getId()));
    waitUntil(() -> getMembers(node).members().contains(node.getId()));
    return node;
  }

  /** Returns when {@code observer} knows of the removal. */
  private void removeMember(BalticNode member, BalticNode observer) {
    awaitResult(creator.removeChannelMember(channel, member.getId()));
    waitUntil(() -> getMembers(observer).version() == getMembers(creator).version());
  }

  private ChannelMembers getMembers(BalticNode node) {
    return awaitResult(node.getChannelMembers(channel));
  }

  private void saveText(BalticNode node, String text) {
    awaitResult(node.postMessage(channel, encodeText(text)).saved());
  }

  private List<String> readHistory(BalticNode node) {
    return decodePayloads(awaitResult(node.readHistory(channel, HistoryQuery.NEWEST)).messages());
  }

  /** Returns the resume cursor of the failure of {@code read}. */
  private static Cursor awaitUnreadable(Runnable read) {
    BalticException refusal =
        (BalticException) catchThrowableOfType(CompletionException.class, read::run).getCause();
    assertThat(refusal.getReason()).isEqualTo(BalticException.Reason.UNREADABLE);
    return refusal.getResumeCursor();
  }

  private void assertStreamHas(BalticNode node, String... expectedTexts) {
    try (Subscription subscription = node.subscribe(channel, Cursor.START)) {
      assertThat(decodePayloads(readMessages(subscription, expectedTexts.length)))
          .containsExactlyInAnyOrder(expectedTexts);
    }
  }

  private static List<Path> listPaths(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.sorted(Comparator.reverseOrder()).toList();
    }
  }
}

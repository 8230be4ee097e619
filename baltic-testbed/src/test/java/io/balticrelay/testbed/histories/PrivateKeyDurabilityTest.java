package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.balticrelay.node.BalticException;
import io.balticrelay.node.BalticNode;
import io.balticrelay.node.ChannelAccess;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.Message;
import io.balticrelay.node.PostReceipt;
import io.balticrelay.node.Subscription;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.sync.LastWriterWinsMap;
import io.balticrelay.testbed.workload.Event;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The keys of saved private posts outlive their authors and other files. Runs in virtual time. */
class PrivateKeyDurabilityTest extends PrivateChannelFixture {
  @Test
  void streamWaitsForTheKeyOfAFormerMemberThatIsOffline() throws IOException {
    member = enrollOfflineDevice();
    saveText(creator, "first");
    addWithoutCredential(member);
    creator.setDisconnected(true);
    member.bringOnline();
    followChannel(member);
    BalticNode node = member.getNode();
    appointAdministrator(member);
    world.awaitResult(node.removeChannelMember(channel, creator.id));
    saveText(member, "second");

    assertThat(readTexts(member)).isEmpty();
    world.runFor(SETTLE_MILLIS);
    assertThat(readTexts(member)).isEmpty();
    assertThat(world.awaitResult(node.getStatus()).channels().get(channel).access())
        .isEqualTo(ChannelAccess.AWAITING_KEY);

    creator.setDisconnected(false);
    world.runFor(SETTLE_MILLIS);
    assertThat(readTexts(member)).containsExactly("first", "second");
  }

  @Test
  void memberGetsTheKeyAfterTheSuccessorThatAddedItIsKilled() throws IOException {
    addMember(member);
    followChannel(member);
    saveText(creator, "first");
    appointAdministrator(member);
    world.runFor(SETTLE_MILLIS);

    world.awaitResult(member.getNode().addChannelMember(channel, newcomer.id));
    for (int millis = 0; millis < SETTLE_MILLIS && !isMemberAtCreator(newcomer); millis++) {
      world.runFor(1);
    }
    member.killProcess();
    followChannel(newcomer);

    assertThat(readTexts(newcomer)).containsExactly("first");
  }

  @Test
  void postIsSavedOnlyOnceAnotherMemberCanGetItsKey() throws IOException {
    member = enrollOfflineDevice();
    addWithoutCredential(member);
    PostReceipt receipt = postText(creator, "first");
    world.runFor(SETTLE_MILLIS);
    assertThat(receipt.saved()).isNotDone();

    member.bringOnline();
    world.awaitResult(member.getNode().followChannel(channel));
    world.awaitResult(receipt.saved());
    creator.killProcess();
    world.runFor(SETTLE_MILLIS);

    assertThat(readTexts(member)).containsExactly("first");
  }

  /** After a restart, only the holders have the credential of the absent member. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firstAdditionCarriesTheKeyOfEarlierPosts(boolean isCreatorRestarted) throws IOException {
    for (Device device : world.devices) {
      world.awaitResult(device.getNode().followChannel("open"));
    }
    world.awaitResult(member.getNode().postMessage("open", new byte[1]).saved());
    world.runFor(SETTLE_MILLIS);
    member.closeProcess();
    saveText(creator, "first");
    if (isCreatorRestarted) {
      creator.closeProcess();
      creator.bringOnline();
      world.runFor(SETTLE_MILLIS);
    }

    addMember(member);
    creator.killProcess();
    member.bringOnline();
    followChannel(member);
    followChannel(newcomer);

    assertThat(readTexts(member)).containsExactly("first");
    assertThat(readTexts(newcomer)).isEmpty();
  }

  @Test
  void memberWithAnUnknownCredentialReadsASoleMembersPost() throws IOException {
    member = enrollOfflineDevice();
    saveText(creator, "first");
    assertThatThrownBy(() -> addMember(member)).isInstanceOf(BalticException.class);
    world.awaitResult(creator.getNode().addChannelMember(channel, member.credential));
    world.runFor(SETTLE_MILLIS);
    creator.killProcess();
    member.bringOnline();
    followChannel(member);

    assertThat(readTexts(member)).containsExactly("first");
  }

  @Test
  void postBeforeAnAdditionIsUndoneDisclosesNoEarlierPost() {
    saveText(creator, "first");
    followChannel(member);
    creator.setDisconnected(true);
    addMember(member);
    creator.setDisconnected(false);
    world.runFor(3_000);

    world.awaitResult(member.getNode().postMessage(channel, new byte[1]).stored());
    world.awaitResult(creator.getNode().removeChannelMember(channel, member.id));
    world.runFor(SETTLE_MILLIS);

    assertThat(readTextsAcrossRefusals(member)).doesNotContain("first");
  }

  /** Reads to the end of the stream, and resumes after each run of unreadable posts. */
  private List<String> readTextsAcrossRefusals(Device reader) {
    List<Message> messages = new ArrayList<>();
    Cursor cursor = Cursor.START;
    while (true) {
      try (Subscription stream = reader.getNode().subscribe(channel, cursor)) {
        List<Message> batch = world.awaitResult(stream.readAvailable());
        if (batch.isEmpty()) {
          return decodeTexts(messages);
        }
        messages.addAll(batch);
        cursor = stream.getCursor();
      } catch (BalticException e) {
        assertThat(e.getReason()).isEqualTo(BalticException.Reason.UNREADABLE);
        cursor = e.getResumeCursor();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3_000, 7_500})
  void digestBeforeAnAdditionIsUndoneDisclosesNoEarlierPost(int onlineMillis) {
    saveText(creator, "first");
    followChannel(member);
    attachMap(member);
    creator.setDisconnected(true);
    addMember(member);
    creator.setDisconnected(false);
    world.runFor(onlineMillis);

    world.awaitResult(creator.getNode().removeChannelMember(channel, member.id));
    world.runFor(SETTLE_MILLIS);

    assertThat(readTexts(member)).isEmpty();
  }

  @Test
  void digestIsExchangedAfterTheGrantDelay() {
    saveText(creator, "first");
    followChannel(member);
    LastWriterWinsMap creatorMap = attachMap(creator);
    LastWriterWinsMap memberMap = attachMap(member);
    creatorMap.put("creator", new byte[] {1});
    memberMap.put("member", new byte[] {2});
    creator.setDisconnected(true);
    addMember(member);

    creator.setDisconnected(false);
    world.runFor(20_000);

    assertThat(memberMap.get("creator")).containsExactly(1);
    assertThat(creatorMap.get("member")).containsExactly(2);
    assertThat(world.awaitResult(member.getNode().getStatus()).channels().get(channel).isCaughtUp())
        .isTrue();
  }

  private LastWriterWinsMap attachMap(Device device) {
    LastWriterWinsMap map = new LastWriterWinsMap(device::getWallTimeMillis);
    world.awaitResult(device.getNode().attachDigest(channel, map));
    return map;
  }

  @Test
  void retirementIsNotConfirmedDuringTheGrantDelay() {
    followChannel(newcomer);
    saveText(creator, "first");
    addMember(member);
    creator.closeProcess();
    world.awaitResult(member.getNode().followChannel(channel));
    world.runFor(1_000);

    world.awaitResult(member.getNode().startRetirement());
    world.runFor(8_000);

    assertThat(readTexts(member)).isEmpty();
    assertThat(world.awaitResult(member.getNode().getStatus()).unconfirmedChannels()).hasSize(1);
    world.runFor(SETTLE_MILLIS);
    assertThat(world.awaitResult(member.getNode().getStatus()).unconfirmedChannels()).isEmpty();
  }

  @Test
  void pauseDoesNotShortenTheGrantDelay() {
    followChannel(newcomer);
    saveText(creator, "first");
    addMember(member);
    creator.closeProcess();
    world.awaitResult(member.getNode().followChannel(channel));
    world.runFor(3_000);

    member.freezeProcess(false);
    world.runFor(12_000);
    member.bringOnline();
    world.runFor(1_000);

    assertThat(readTexts(member)).isEmpty();
    world.runFor(10_000);
    assertThat(readTexts(member)).containsExactly("first");
  }

  @Test
  void postDuringTheGrantDelayUsesTheGrantedKey() {
    Device author = world.devices.get(0);
    Device reader = world.devices.get(1);
    followChannel(newcomer);
    saveText(creator, "first");
    addMember(author);
    addMember(reader);
    creator.closeProcess();
    world.awaitResult(author.getNode().followChannel(channel));
    world.runFor(SHORT_CONNECTION_MILLIS);

    saveText(author, "second");
    author.closeProcess();
    followChannel(reader);

    assertThat(readTexts(reader)).containsExactlyInAnyOrder("first", "second");
  }

  @Test
  void removalWithdrawsTheGrantForACredential() {
    Device contact = world.devices.get(0);
    saveText(creator, "first");
    creator.setDisconnected(true);
    addMember(contact);
    world.awaitResult(creator.getNode().removeChannelMember(channel, contact.id));
    creator.setDisconnected(false);
    world.runFor(SETTLE_MILLIS);

    followChannel(contact);

    assertThat(readTexts(contact)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void additionThatIsUndoneOfflineGrantsNoKey(boolean isRestarted) {
    saveSecretAfterARemoval();
    creator.setDisconnected(true);
    addMember(newcomer);
    if (isRestarted) {
      creator.closeProcess();
      creator.startProcess(true);
      world.runFor(SETTLE_MILLIS);
    }
    world.awaitResult(creator.getNode().removeChannelMember(channel, newcomer.id));
    creator.bringOnline();
    world.runFor(SETTLE_MILLIS);

    assertThat(readTexts(newcomer)).isEmpty();
  }

  @Test
  void replacedAdministratorGrantsNoKeyToTheDeviceThatItAdds() {
    saveSecretAfterARemoval();
    creator.setDisconnected(true);
    appointAdministrator(member);
    addMember(newcomer);
    creator.setDisconnected(false);
    world.runFor(SETTLE_MILLIS);

    assertThat(readTexts(newcomer)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void offlineAdditionIsGrantedAfterARestart(boolean isUnfollowed) {
    saveSecretAfterARemoval();
    member.closeProcess();
    creator.setDisconnected(true);
    addMember(newcomer);
    if (isUnfollowed) {
      world.awaitResult(creator.getNode().unfollowChannel(channel));
    }
    creator.closeProcess();
    creator.bringOnline();
    world.runFor(SETTLE_MILLIS);

    assertThat(readTexts(newcomer)).containsExactly("secret");
  }

  @Test
  void replacedAdministratorGrantsNoKeyAfterTheLossOfItsStore() throws IOException {
    saveSecretAfterARemoval();
    creator.setDisconnected(true);
    appointAdministrator(member);
    addMember(newcomer);
    creator.closeProcess();
    creator.replaceStore(false);
    creator.startProcess(true);
    world.runFor(SETTLE_MILLIS);
    creator.closeProcess();
    creator.bringOnline();
    world.runFor(SETTLE_MILLIS);

    assertThat(readTexts(newcomer)).isEmpty();
  }

  @Test
  void soleMembersAdditionCarriesTheKeyInAShortConnection() throws IOException {
    saveText(creator, "first");
    followChannel(member);
    creator.setDisconnected(true);
    addMember(member);
    creator.setDisconnected(false);
    world.runFor(SHORT_CONNECTION_MILLIS);
    creator.killProcess();
    world.runFor(SETTLE_MILLIS);

    assertThat(readTexts(member)).containsExactly("first");
  }

  @Test
  void soleMembersAdditionOfAFollowerThatIsUndoneOfflineGrantsNoKey() {
    saveText(creator, "first");
    followChannel(member);
    creator.setDisconnected(true);
    addMember(member);
    world.awaitResult(creator.getNode().removeChannelMember(channel, member.id));
    creator.setDisconnected(false);
    world.runFor(SETTLE_MILLIS);

    assertThat(readTexts(member)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {3_000, 7_500})
  void soleMembersAdditionThatIsUndoneBeforeARosterCheckDisclosesNoPost(int onlineMillis) {
    saveText(creator, "first");
    followChannel(member);
    creator.setDisconnected(true);
    addMember(member);
    creator.setDisconnected(false);
    world.runFor(onlineMillis);
    assertThat(world.awaitResult(member.getNode().getChannelMembers(channel)).members())
        .contains(member.id);
    world.awaitResult(creator.getNode().removeChannelMember(channel, member.id));
    world.runFor(SETTLE_MILLIS);

    assertThat(readTexts(member)).isEmpty();
  }

  @Test
  void secondAdditionRenewsAWithdrawnGrant() throws IOException {
    Device contact = world.devices.get(0);
    saveText(creator, "first");
    addMember(contact);
    world.awaitResult(creator.getNode().removeChannelMember(channel, contact.id));
    addMember(contact);
    creator.killProcess();

    followChannel(contact);

    assertThat(readTexts(contact)).containsExactly("first");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removalInAnEmptyChannelSpreadsAfterAnUnfollow(boolean isRestarted) {
    for (Device device : List.of(member, newcomer)) {
      addMember(device);
      followChannel(device);
    }
    creator.setDisconnected(true);
    world.awaitResult(creator.getNode().removeChannelMember(channel, newcomer.id));
    world.awaitResult(creator.getNode().unfollowChannel(channel));
    world.runFor(SETTLE_MILLIS);
    if (isRestarted) {
      creator.closeProcess();
    }
    creator.bringOnline();
    world.runFor(SETTLE_MILLIS);

    saveText(member, "secret");

    assertThat(readTexts(newcomer)).isEmpty();
  }

  @Test
  void formerFollowerWithoutALinkGrantsToEachNewMember() throws IOException {
    for (int index = DEVICE_COUNT; index < LARGE_DEVICE_COUNT; index++) {
      world.devices.add(new Device(world, index));
    }
    world.devices.subList(DEVICE_COUNT, LARGE_DEVICE_COUNT - 4).forEach(Device::bringOnline);
    List<Device> newcomers = world.devices.subList(LARGE_DEVICE_COUNT - 4, LARGE_DEVICE_COUNT);
    addMember(member);
    followChannel(member);
    newcomers.forEach(this::addWithoutCredential);
    saveText(creator, "first");
    member.closeProcess();
    world.awaitResult(creator.getNode().unfollowChannel(channel));
    world.runFor(SETTLE_MILLIS);

    for (Device device : newcomers) {
      device.bringOnline();
      world.runFor(SETTLE_MILLIS);
      followChannel(device);
      assertThat(readTexts(device)).as(device.toString()).containsExactly("first");
      device.closeProcess();
    }
  }

  @Test
  void streamWaitsForAnAdditionThatAnInterruptedComparisonHasOmitted() throws IOException {
    Device contact = world.devices.get(0);
    contact.closeProcess();
    addMember(member);
    followChannel(member);
    member.setDisconnected(true);
    addMember(newcomer);
    followChannel(newcomer);
    saveText(newcomer, "first");
    appendFirstPost(member, newcomer, newcomer.getVirtualNode().readLastPost(channel));
    world.devices.stream().filter(Device::hasProcess).forEach(Device::closeProcess);
    List.of(contact, member).forEach(Device::bringOnline);

    try (Subscription stream = member.getNode().subscribe(channel, Cursor.START)) {
      assertStreamWaits(stream);
      creator.bringOnline();
      world.runFor(SETTLE_MILLIS);

      assertThat(world.awaitResult(stream.readAvailable())).hasSize(1);
    }
  }

  @Test
  void restoredAdministratorSkipsNoAuthorThatHasTheKey() throws IOException {
    Device contact = world.devices.get(0);
    contact.closeProcess();
    addMember(member);
    followChannel(member);
    saveText(creator, "first");
    creator.closeProcess();
    Path backup = world.directory.resolve("backup");
    Device.copyTree(creator.directory, backup);
    creator.bringOnline();
    addMember(newcomer);
    followChannel(newcomer);
    saveText(newcomer, "second");
    Post post = newcomer.getVirtualNode().readLastPost(channel);
    world.devices.stream().filter(Device::hasProcess).forEach(Device::closeProcess);
    Device.copyTree(backup, creator.directory);
    List.of(contact, creator).forEach(Device::bringOnline);
    world.runFor(SETTLE_MILLIS);
    newcomer.startProcess(true);
    appendFirstPost(creator, newcomer, post);

    try (Subscription stream = creator.getNode().subscribe(channel, Cursor.START)) {
      assertThat(world.awaitResult(stream.readAvailable())).hasSize(1);
      assertStreamWaits(stream);
      member.bringOnline();
      world.runFor(SETTLE_MILLIS);

      assertThat(world.awaitResult(stream.readAvailable())).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void outsidersPostIsReportedAfterAConfirmationOrSkippedByARelease(boolean isReleased) {
    addMember(member);
    followChannel(member);
    Post forged = new Post(1, ByteBuffer.wrap("x".repeat(100).getBytes(StandardCharsets.UTF_8)));
    creator.closeProcess();
    appendFirstPost(member, newcomer, forged);
    member.closeProcess();
    member.bringOnline();
    saveText(member, "genuine");
    assertThat(readTexts(member)).isEmpty();

    if (isReleased) {
      world.awaitResult(member.getNode().releaseHeldMessages(newcomer.id));
    } else {
      creator.bringOnline();
    }
    world.runFor(2 * SETTLE_MILLIS);

    Cursor cursor = Cursor.START;
    if (!isReleased) {
      BalticException refusal =
          catchThrowableOfType(BalticException.class, () -> readTexts(member));
      assertThat(refusal.getReason()).isEqualTo(BalticException.Reason.UNREADABLE);
      cursor = refusal.getResumeCursor();
    }
    try (Subscription stream = member.getNode().subscribe(channel, cursor)) {
      assertThat(decodeTexts(world.awaitResult(stream.readAvailable()))).containsExactly("genuine");
    }
  }

  /** A stream that passed over "second" while its reader was removed would lose that post. */
  @Test
  void readmittedMemberResumesByOffsetWithoutAGap() {
    for (Device device : List.of(member, newcomer)) {
      addMember(device);
      followChannel(device);
    }
    saveText(creator, "first");
    member.setDisconnected(true);
    saveText(newcomer, "other");
    world.awaitResult(creator.getNode().removeChannelMember(channel, member.id));
    saveText(creator, "second");
    member.setDisconnected(false);
    world.runFor(SETTLE_MILLIS);
    List<Message> messages = new ArrayList<>();
    try (Subscription stream = member.getNode().subscribe(channel, Cursor.START)) {
      messages.addAll(world.awaitResult(stream.readAvailable()));
    }

    addMember(member);
    try (Subscription stream =
        member.getNode().subscribe(channel, messages.get(messages.size() - 1).offset())) {
      messages.addAll(world.awaitResult(stream.readAvailable()));
    }

    assertThat(messages).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "close", "kill"})
  void removedMembersDeviceStreamHasEachReadablePostOnce(String restart) throws IOException {
    storeUnreadablePostBeforeAReadableOne();
    for (Device author : List.of(creator, newcomer)) {
      world.awaitResult(
          author.getNode().postMessage("open", "open".getBytes(StandardCharsets.UTF_8)).saved());
    }
    world.runFor(SETTLE_MILLIS);

    List<Message> messages = readDeviceStream(member, Cursor.START);
    assertThat(decodeTexts(messages.subList(0, 2)))
        .containsExactlyInAnyOrder("creator-1", "newcomer-1");
    assertThat(decodeTexts(messages)).hasSize(4).endsWith("open", "open");
    assertThat(world.awaitResult(member.getNode().getStatus()).channels().get(channel).heldCount())
        .isZero();

    if (restart.equals("close")) {
      member.closeProcess();
    } else if (restart.equals("kill")) {
      member.killProcess();
    }
    member.bringOnline();
    Cursor cursor = messages.get(3).cursor();
    assertThat(readDeviceStream(member, cursor)).isEmpty();
    addMember(member);
    assertThat(decodeTexts(readDeviceStream(member, cursor)))
        .containsExactlyInAnyOrder("creator-2", "newcomer-2");
  }

  @Test
  void removedMembersChannelStreamHasEachReadablePost() {
    storeUnreadablePostBeforeAReadableOne();

    List<Message> messages = new ArrayList<>();
    BalticException refusal;
    try (Subscription stream = member.getNode().subscribe(channel, Cursor.START)) {
      messages.addAll(world.awaitResult(stream.readAvailable()));
      refusal =
          catchThrowableOfType(
              BalticException.class, () -> world.awaitResult(stream.readAvailable()));
    }
    assertThat(refusal)
        .extracting(BalticException::getReason)
        .isEqualTo(BalticException.Reason.UNREADABLE);
    try (Subscription stream = member.getNode().subscribe(channel, refusal.getResumeCursor())) {
      messages.addAll(world.awaitResult(stream.readAvailable()));
      assertThat(world.awaitResult(stream.readAvailable())).isEmpty();
    }
    assertThat(decodeTexts(messages)).containsExactlyInAnyOrder("creator-1", "newcomer-1");

    addMember(member);
    assertThat(readTexts(member)).hasSize(4);
  }

  @Test
  void replayOfAnUnfollowedChannelKeepsUnreadablePostsSuspended() throws IOException {
    storeUnreadablePostBeforeAReadableOne();
    readDeviceStream(member, Cursor.START);
    world.awaitResult(member.getNode().unfollowChannel(channel));
    member.killProcess();
    member.bringOnline();
    readDeviceStream(member, Cursor.START);
    followChannel(member);
    readDeviceStream(member, readDeviceStream(member, Cursor.START).get(1).cursor());

    world.awaitResult(creator.getNode().postMessage("open", new byte[1]).saved());
    world.runFor(SETTLE_MILLIS);

    Cursor cursor = readDeviceStream(member, Cursor.START).get(1).cursor();
    assertThat(readDeviceStream(member, cursor))
        .extracting(Message::channel)
        .containsExactly("open");
  }

  /** Lets {@code member} fetch two feeds, each with a post from before and after its removal. */
  private void storeUnreadablePostBeforeAReadableOne() {
    for (Device device : List.of(creator, member, newcomer)) {
      addMember(device);
      world.awaitResult(device.getNode().followChannel("open"));
      followChannel(device);
    }
    member.setDisconnected(true);
    saveText(creator, "creator-1");
    saveText(newcomer, "newcomer-1");
    world.awaitResult(creator.getNode().removeChannelMember(channel, member.id));
    saveText(creator, "creator-2");
    saveText(newcomer, "newcomer-2");
    member.setDisconnected(false);
    world.runFor(SETTLE_MILLIS);
  }

  private List<Message> readDeviceStream(Device reader, Cursor cursor) {
    try (Subscription stream = reader.getNode().subscribeAll(cursor)) {
      return world.awaitResult(stream.readAvailable());
    }
  }

  @Test
  void carrierCannotMatchAnAliasToItsChannel() {
    followChannel(newcomer);
    for (Device device : List.of(creator, newcomer)) {
      world.awaitResult(device.getNode().followChannel("open"));
    }
    saveText(creator, "secret");
    world.awaitResult(creator.getNode().postMessage("open", new byte[1]).saved());
    world.runFor(SETTLE_MILLIS);

    Post openPost = newcomer.getVirtualNode().readLastPost("open");
    assertThat(Objects.requireNonNull(openPost.header()).dependencies())
        .extracting(Dependency::tag)
        .doesNotContain(newcomer.getVirtualNode().readLastPost(channel).getTag());
  }

  /** The author cannot tell its first connection from one in which nobody has been removed. */
  @Test
  void shortConnectionToAReplacedAdministratorDisclosesNoPost() {
    for (Device device : List.of(member, newcomer)) {
      addMember(device);
      followChannel(device);
    }
    saveText(creator, "first");
    member.setDisconnected(true);
    world.network.setPartition(new Event.Partition(0, List.of(List.of(newcomer.index))));
    appointAdministrator(newcomer);
    world.awaitResult(newcomer.getNode().removeChannelMember(channel, creator.id));
    world.runFor(SETTLE_MILLIS);
    world.awaitResult(postText(member, "secret").stored());
    member.setDisconnected(false);
    world.runFor(SHORT_CONNECTION_MILLIS);
    member.setDisconnected(true);
    world.network.setPartition(null);
    world.runFor(SETTLE_MILLIS);
    member.setDisconnected(false);
    world.runFor(SETTLE_MILLIS);

    assertThat(readTexts(newcomer)).containsExactly("first", "secret");
    assertThat(readTexts(creator)).containsExactly("first");
  }

  private boolean isMemberAtCreator(Device device) {
    return world
        .awaitResult(creator.getNode().getChannelMembers(channel))
        .members()
        .contains(device.id);
  }

  private void addWithoutCredential(Device device) {
    world.awaitResult(creator.getVirtualNode().addWithoutCredential(channel, device.id));
    world.runFor(SETTLE_MILLIS);
  }

  private void appendFirstPost(Device target, Device author, Post post) {
    world.awaitResult(
        target.getVirtualNode().appendFirstPost(channel, author.getVirtualNode(), post));
  }

  private void assertStreamWaits(Subscription stream) {
    for (int readCount = 0; readCount < 3; readCount++) {
      assertThat(world.awaitResult(stream.readAvailable())).isEmpty();
      world.runFor(SETTLE_MILLIS);
    }
  }

  @Test
  void holdersThatHaveLostTheirStateFilesStillServeTheKey() throws IOException {
    addMember(member);
    followChannel(member);
    member.setDisconnected(true);
    saveText(creator, "first");
    addMember(newcomer);
    creator.killProcess();
    for (Device holder : world.devices) {
      if (holder != creator && holder != member) {
        holder.killProcess();
        for (Path file : listFiles(holder.directory.resolve("store"))) {
          if (file.endsWith("state")) {
            Files.delete(file);
          }
        }
        holder.bringOnline();
      }
    }

    member.setDisconnected(false);
    world.runFor(SETTLE_MILLIS);

    assertThat(readTexts(member)).containsExactly("first");
    assertThat(world.awaitResult(member.getNode().getChannelMembers(channel)).members())
        .contains(newcomer.id);
  }

  @Test
  void memberThatHasUnfollowedStillGrantsItsKeys() throws IOException {
    newcomer = enrollOfflineDevice();
    addMember(member);
    followChannel(member);
    saveText(creator, "first");
    addWithoutCredential(newcomer);
    creator.closeProcess();
    world.awaitResult(member.getNode().unfollowChannel(channel));
    member.closeProcess();
    member.bringOnline();

    newcomer.bringOnline();
    followChannel(newcomer);

    assertThat(readTexts(newcomer)).containsExactly("first");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void draftIsNeverPublishedWithoutItsChannelsName(boolean isNameLost) throws IOException {
    addMember(member);
    followChannel(member);
    member.setDisconnected(true);
    world.awaitResult(postText(member, "first").stored());
    world.awaitResult(member.getNode().unfollowChannel(channel));
    member.closeProcess();
    Path file =
        member.directory.resolve("identity/private-channels/" + ChannelId.fromName(channel));
    byte[] bytes = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(bytes, isNameLost ? 0 : bytes.length - 1));

    member.bringOnline();
    world.runFor(SETTLE_MILLIS);
    assertThat(world.awaitResult(member.getNode().getStoredPosts()))
        .hasSize(isNameLost ? 1 : 0)
        .allMatch(post -> post.copyPayload().length == 0);
    followChannel(member);

    assertThat(readTexts(creator)).containsExactly("first");
  }

  @Test
  void unreadableRosterFileIsKeptAndReplaced() throws IOException {
    addMember(member);
    followChannel(member);
    member.closeProcess();
    Path file =
        member.directory.resolve("identity/private-channels/" + ChannelId.fromName(channel));
    Files.delete(file);
    // Each read of a directory fails.
    Files.createFile(Files.createDirectory(file).resolve("unread"));
    member.bringOnline();
    world.runFor(SETTLE_MILLIS);

    saveText(member, "first");

    assertThat(file).isRegularFile();
    assertThat(listFiles(file.getParent())).anyMatch(path -> path.endsWith("unread"));
  }

  @Test
  void restoredBackupRepeatsNoRemovalThatALaterAdditionHasEnded() throws IOException {
    addMember(member);
    followChannel(member);
    creator.setDisconnected(true);
    world.awaitResult(creator.getNode().removeChannelMember(channel, member.id));
    Path backup = world.directory.resolve("backup");
    Device.copyTree(creator.directory, backup);
    creator.setDisconnected(false);
    addMember(member);
    world.awaitResult(creator.getNode().removeChannelMember(channel, member.id));
    addMember(member);

    creator.killProcess();
    Device.copyTree(backup, creator.directory);
    creator.bringOnline();
    world.runFor(SETTLE_MILLIS);
    saveText(creator, "first");

    assertThat(readTexts(member)).containsExactly("first");
  }

  @Test
  void backupWhoseSegmentsAreNewerHasTheKeyOfItsDraft() throws IOException {
    Path backup = storeDraftAndCopyDirectory();

    restoreBackupWithPresentSegments(backup);
    saveText(creator, "second");
    followChannel(member);

    assertThat(readTexts(member)).containsExactly("first", "second");
  }

  @Test
  void loggedPostWhoseEpochIsLostIsSavedWithAReadableReplacement() throws IOException {
    Path backup = storeDraftAndCopyDirectory();
    // The draft now gets an epoch that the backup lacks.
    world.awaitResult(creator.getNode().removeChannelMember(channel, newcomer.id));

    restoreBackupWithPresentSegments(backup);
    world.runFor(SETTLE_MILLIS);

    assertThat(world.awaitResult(creator.getNode().getStoredPosts())).isEmpty();
    creator.killProcess();
    assertThat(readTexts(member)).containsExactly("first");
  }

  @Test
  void powerLossThatKeepsOnlyTheCiphertextOfADraftLosesNoPost() throws IOException {
    saveSecretAfterARemoval();
    addMember(newcomer);
    member.setDisconnected(true);
    String longText = "x".repeat(4_000);
    world.awaitResult(postText(member, longText).stored());
    world.awaitResult(creator.getNode().removeChannelMember(channel, newcomer.id));
    world.runFor(SETTLE_MILLIS);
    Path store = member.directory.resolve("store");
    Path syncedStore = world.directory.resolve("synced");
    Device.copyTree(store, syncedStore);
    Path outbox = store.resolve("outbox");
    long draftBytes = Files.size(outbox);

    // The member learns of the removal, declares an epoch and encrypts the draft under it.
    member.setDisconnected(false);
    long deadlineMillis = world.getTimeMillis() + SETTLE_MILLIS;
    while (Files.size(outbox) < draftBytes + longText.length()) {
      assertThat(world.getTimeMillis()).isLessThan(deadlineMillis);
      world.engine.runUntil(world.engine.getTimeMicros() + 20, () -> {});
    }
    member.host.setReachable(false);
    member.killProcess();
    Files.copy(outbox, syncedStore.resolve("outbox"), StandardCopyOption.REPLACE_EXISTING);
    Device.copyTree(syncedStore, store);
    member.syncStoreFiles();
    // With the creator's new epoch, the member has no reason to derive its own again.
    saveText(creator, "second");
    member.bringOnline();
    world.runFor(SETTLE_MILLIS);
    saveText(member, "third");

    assertThat(readTexts(creator)).containsExactly("secret", "second", longText, "third");
  }

  private Path storeDraftAndCopyDirectory() throws IOException {
    addMember(member);
    addMember(newcomer);
    followChannel(member);
    creator.setDisconnected(true);
    world.awaitResult(postText(creator, "first").stored());
    world.runFor(SETTLE_MILLIS);
    Path backup = world.directory.resolve("backup");
    Device.copyTree(creator.directory, backup);
    return backup;
  }

  /** Lets the creator sign its draft, and takes back everything but its segments. */
  private void restoreBackupWithPresentSegments(Path backup) throws IOException {
    for (Device device : world.devices) {
      if (device != creator) {
        Device.copyTree(device.directory, world.directory.resolve("copy-" + device));
      }
    }
    creator.setDisconnected(false);
    world.runFor(SETTLE_MILLIS);
    for (Device device : world.devices) {
      device.killProcess();
    }
    for (Path file : listFiles(creator.directory)) {
      if (file.toString().endsWith(".segment")) {
        Files.copy(
            file,
            backup.resolve(creator.directory.relativize(file)),
            StandardCopyOption.REPLACE_EXISTING);
      }
    }
    for (Device device : world.devices) {
      Device.copyTree(
          device == creator ? backup : world.directory.resolve("copy-" + device), device.directory);
    }
    creator.startProcess(true);
    // With an unchanged roster the creator would derive the same key again.
    world.awaitResult(creator.getNode().removeChannelMember(channel, newcomer.id));
    world.devices.forEach(Device::bringOnline);
  }

  @Test
  void retryOfASavedPostSucceedsAfterARemoval() {
    addMember(member);
    followChannel(member);
    byte[] payload = "first".getBytes(StandardCharsets.UTF_8);
    BalticNode node = member.getNode();
    world.awaitResult(node.postMessage(channel, payload, "key").saved());
    world.awaitResult(creator.getNode().removeChannelMember(channel, member.id));
    world.runFor(SETTLE_MILLIS);

    world.awaitResult(node.postMessage(channel, payload, "key").saved());

    assertThatThrownBy(() -> world.awaitResult(node.postMessage(channel, payload, "new").stored()))
        .isInstanceOfSatisfying(
            BalticException.class,
            refusal ->
                assertThat(refusal.getReason()).isEqualTo(BalticException.Reason.NOT_A_MEMBER));
    assertThat(readTexts(creator)).containsExactly("first");
  }

  private static List<Path> listFiles(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.filter(Files::isRegularFile).toList();
    }
  }
}

package io.balticrelay.protocol.messaging;

import static io.balticrelay.protocol.messaging.FakeFleet.CHANNEL;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A device reports a log as confirmed only while other members hold all of it. */
class RetirementTest {
  private final FakeFleet fleet = new FakeFleet(1);

  private List<FakeDevice> createHolders(int authorCount) {
    List<FakeDevice> holders = fleet.addMesh(4);
    for (int index = 0; index < authorCount; index++) {
      FakeFleet.storeRanges(holders, fleet.createFeed(2, 10));
    }
    fleet.advanceTime(10_000);
    return holders;
  }

  private void archiveChannel(List<FakeDevice> holders) {
    holders.forEach(holder -> holder.service.unfollowChannel(CHANNEL));
    fleet.advanceTime(5_000);
    assertThat(holders).allMatch(holder -> holder.archivedChannels.contains(CHANNEL));
  }

  private List<FakeDevice> addPhones(int phoneCount, List<FakeDevice> neighbors) {
    List<FakeDevice> phones = fleet.addBystanders(phoneCount, DeviceClass.PHONE);
    phones.forEach(phone -> fleet.linkToAll(phone, neighbors));
    return phones;
  }

  @Test
  void lastFollowerReportsItsLog() {
    List<FakeDevice> holders = createHolders(1);
    FakeDevice last = holders.get(0);
    holders.subList(2, 4).forEach(FakeDevice::disconnect);
    fleet.advanceTime(100);
    assertThat(last.service.listUnconfirmedLogs()).isEmpty();

    holders.get(1).disconnect();
    fleet.advanceTime(100);

    assertThat(last.service.listUnconfirmedLogs()).containsExactly(CHANNEL);
  }

  @Test
  void archivesThatRetireTogetherCountOnlyOtherMembers() {
    List<FakeDevice> holders = createHolders(300);
    archiveChannel(holders);
    List<FakeDevice> phones = addPhones(2, holders);
    holders.forEach(holder -> holder.service.startRetirement());
    fleet.advanceTime(60_000);
    assertThat(holders).allMatch(holder -> holder.service.listUnconfirmedLogs().contains(CHANNEL));

    phones.addAll(addPhones(1, holders));
    fleet.advanceTime(30_000);

    assertThat(holders).allMatch(holder -> holder.service.listUnconfirmedLogs().isEmpty());
    assertThat(phones).allMatch(phone -> phone.getLog().getMessageCount() == 600);
    assertThat(holders).allMatch(holder -> holder.getDescriptor().channels().isEmpty());
  }

  @Test
  void existingArchivesSufficeUntilOneIsRevoked() {
    List<FakeDevice> holders = createHolders(1);
    archiveChannel(holders);
    FakeDevice retiring = holders.get(0);
    retiring.service.startRetirement();
    fleet.advanceTime(10_000);
    assertThat(retiring.service.listUnconfirmedLogs()).isEmpty();

    holders.get(1).disconnect();
    retiring.revokedMembers.add(holders.get(1).id);
    assertThat(retiring.service.listUnconfirmedLogs()).containsExactly(CHANNEL);
    FakeDevice phone = addPhones(1, List.of(retiring)).get(0);
    fleet.advanceTime(30_000);

    assertThat(retiring.service.listUnconfirmedLogs()).isEmpty();
    assertThat(phone.getLog().getMessageCount()).isEqualTo(2);
  }

  @Test
  void retiringDeviceIsNoHolderOfNewPost() {
    List<FakeDevice> holders = createHolders(1);
    holders.get(3).service.startRetirement();
    long postId = holders.get(0).postMessage();
    fleet.advanceTime(10_000);
    assertThat(holders.get(0).getHolders(postId)).isEmpty();

    FakeDevice phone = addPhones(1, holders).get(0);
    fleet.advanceTime(30_000);

    assertThat(holders.get(0).getHolders(postId))
        .containsExactlyInAnyOrder(holders.get(1).id, holders.get(2).id, phone.id);
  }

  @Test
  void peerWithSameSinceIsNoCopy() {
    List<FakeDevice> holders = createHolders(1);
    holders.forEach(holder -> holder.service.setSince(CHANNEL, 1_000));
    fleet.advanceTime(10_000);

    assertThat(holders.get(0).service.listUnconfirmedLogs()).containsExactly(CHANNEL);
  }

  @Test
  void replacesFollowersThatNeverAcknowledge() {
    List<FakeDevice> holders = createHolders(1);
    holders.subList(1, 4).forEach(holder -> holder.store.isOpeningCheckPending = true);
    FakeDevice retiring = holders.get(0);
    addPhones(3, List.of(retiring));

    retiring.service.startRetirement();
    fleet.advanceTime(40_000);

    assertThat(retiring.service.listUnconfirmedLogs()).isEmpty();
  }

  @Test
  void replicasThatAreTooIdleToRecruitBecomeArchivesAtShortage() {
    FakeDevice author = fleet.addFollower(DeviceClass.PHONE);
    List<FakeDevice> replicas = fleet.addBystanders(3, DeviceClass.LAPTOP);
    fleet.linkToAll(author, replicas);
    fleet.linkToAll(replicas.get(0), replicas.subList(1, 3));
    fleet.linkDevices(replicas.get(1), replicas.get(2));
    author.postMessage();
    fleet.advanceTime(30_000);
    author.disconnect();
    fleet.advanceTime(1_830_000);
    assertThat(replicas).allMatch(replica -> replica.getDescriptor().carriesChannel(CHANNEL));

    replicas.get(2).disconnect();
    fleet.advanceTime(40_000);

    assertThat(replicas.subList(0, 2))
        .allMatch(replica -> replica.archivedChannels.contains(CHANNEL));
  }
}

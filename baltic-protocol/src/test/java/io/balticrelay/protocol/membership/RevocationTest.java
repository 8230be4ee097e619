package io.balticrelay.protocol.membership;

import static io.balticrelay.protocol.identity.DeviceClass.LAPTOP;
import static io.balticrelay.protocol.identity.DeviceClass.PHONE;
import static io.balticrelay.protocol.overlay.NatType.CONE;
import static io.balticrelay.protocol.overlay.NatType.PUBLIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.FrameCodec;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RevocationTest {
  private final TestNetwork network = new TestNetwork(1);
  private final TestMember contact = network.addMember(PUBLIC, LAPTOP, "alpha");

  private static Revocation createRevocation(MemberId member) {
    return new Revocation(member, TestMember.AUTHORITY_SIGNATURE);
  }

  private static List<Revocation> createRevocations(int count) {
    return new Random(2).longs(count).mapToObj(id -> createRevocation(new MemberId(id))).toList();
  }

  private static void restartWith(TestMember member, List<Revocation> revocations) {
    member.revocations.appendRevocations(revocations);
    member.start();
  }

  /** Returns a live total of the bytes of all comparisons. */
  private long[] countComparisonBytes() {
    long[] byteCount = new long[1];
    network.frameFilter =
        (sender, frame) -> {
          byteCount[0] += frame instanceof RevocationStep ? FrameCodec.getEncodedSize(frame) : 0;
          return true;
        };
    return byteCount;
  }

  @Test
  void eachEndLearnsTheOthersRevocationsBeforeTheLinkCarriesData() {
    List<Revocation> revocations = createRevocations(2);
    TestMember phone = network.addMember(CONE, PHONE, "alpha");
    restartWith(contact, revocations.subList(0, 1));
    restartWith(phone, revocations.subList(1, 2));

    network.runFor(2000);

    assertThat(phone.events.stream().distinct())
        .containsExactly(
            "revoked " + revocations.get(0).member(), "up " + contact.id, "frame " + contact.id);
    assertThat(contact.events.stream().distinct())
        .containsExactly(
            "revoked " + revocations.get(1).member(), "up " + phone.id, "frame " + phone.id);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void joinsThroughANewContactAtTheAddressOfARevokedOne(boolean isAddressConfigured) {
    TestMember phone = network.addMember(CONE, PHONE, "alpha");
    network.runFor(10_000);
    contact.isRunning = false;
    phone.membership.applyRevocation(createRevocation(contact.id));
    network.members.remove(contact);
    TestMember replacement = network.addMember(PUBLIC, LAPTOP, "alpha");
    replacement.address = contact.address;
    replacement.start();
    if (!isAddressConfigured) {
      phone.setContacts();
    }

    phone.start();
    network.runFor(5_000);

    assertThat(phone.getPeers()).containsExactly(replacement.id);
  }

  @Test
  void getsNoLinkToARevokedContactThatStillAnswers() {
    TestMember phone = network.addMember(CONE, PHONE, "alpha");
    network.runFor(10_000);
    phone.membership.applyRevocation(createRevocation(contact.id));
    phone.events.clear();

    network.runFor(60_000);

    assertThat(phone.getPeers()).isEmpty();
    assertThat(phone.events).doesNotContain("up " + contact.id, "frame " + contact.id);
  }

  @Test
  void linkWhoseComparisonNeverEndsCarriesNothingAndCloses() {
    restartWith(contact, createRevocations(1));
    TestMember phone = network.addMember(CONE, PHONE, "alpha");
    network.frameFilter = (sender, frame) -> !(frame instanceof RevocationStep);

    network.runFor(15_000);
    assertThat(phone.getPeers()).containsExactly(contact.id);
    assertThat(phone.membership.isSettled(ChannelId.fromName("alpha"))).isFalse();
    network.runFor(7000);

    assertThat(phone.getPeers()).isEmpty();
    assertThat(phone.events).isEmpty();
    assertThat(contact.events).isEmpty();
  }

  @Test
  void equalSetsDelayNoFrame() {
    TestMember laptop = network.addMember(CONE, LAPTOP, "bravo");
    TestMember phone = network.addMember(CONE, PHONE, "bravo");
    network.members.forEach(member -> restartWith(member, createRevocations(100)));
    long[] byteCount = countComparisonBytes();

    while (!phone.getPeers().contains(laptop.id) && network.getTimeMillis() < 5000) {
      network.runFor(1);
    }

    assertThat(phone.events).contains("up " + laptop.id);
    network.runFor(TestNetwork.DELAY_MILLIS);
    assertThat(laptop.events).contains("frame " + phone.id);
    assertThat(byteCount[0]).isZero();
  }

  @Test
  void oneMissingRevocationAmongThousandsCostsAFewKilobytes() {
    List<Revocation> revocations = createRevocations(5000);
    TestMember phone = network.addMember(CONE, PHONE, "alpha");
    restartWith(contact, revocations);
    restartWith(phone, revocations.subList(1, 5000));
    long[] byteCount = countComparisonBytes();

    network.runFor(5000);

    assertThat(phone.revocations.readRevocations()).hasSize(5000);
    assertThat(byteCount[0]).isBetween(1L, 6000L);
  }

  @Test
  void newDeviceFetchesThousandsOfRevocationsFromOneNeighborOnly() {
    network.addMembers(5, CONE, LAPTOP, "alpha");
    network.members.forEach(member -> restartWith(member, createRevocations(5000)));
    network.runFor(10_000);
    long[] byteCount = countComparisonBytes();
    TestMember phone = network.addMember(CONE, PHONE, "alpha");

    network.runFor(2000);

    assertThat(phone.revocations.readRevocations()).hasSize(5000);
    assertThat(phone.neighbors).hasSizeGreaterThan(3);
    assertThat(byteCount[0]).isLessThan(5000 * 80 * 11 / 10);
  }

  @Test
  void contactThatLosesItsStoreStillRefusesARevokedDeviceAndTellsItWhy() {
    TestMember phone = network.addMember(CONE, PHONE, "alpha");
    contact.membership.applyRevocation(createRevocation(phone.id));
    contact.state.clear();
    contact.start();

    network.runFor(10_000);

    assertThat(contact.events).doesNotContain("up " + phone.id);
    assertThat(phone.membership.isRevoked(phone.id)).isTrue();
  }

  @Test
  void linkedDeviceLearnsThatItIsRevoked() {
    TestMember phone = network.addMember(CONE, PHONE, "alpha");
    network.runFor(2000);

    contact.membership.applyRevocation(createRevocation(phone.id));
    network.runFor(TestNetwork.DELAY_MILLIS);

    assertThat(contact.neighbors).isEmpty();
    assertThat(phone.events).contains("revoked " + phone.id);
  }

  @Test
  void migratesTheRevocationsOfTheFirstRelease() {
    contact.writeState(
        "revocations",
        WireWriter.encodeValue(
            writer -> {
              writer.writeByte(1);
              writer.writeList(
                  createRevocations(3),
                  (revocation, output) -> {
                    revocation.member().writeTo(output);
                    output.writeBytes(revocation.authoritySignature());
                  });
            }));

    contact.start();
    contact.start();

    assertThat(contact.revocations.readRevocations()).hasSize(3);
  }

  @Test
  void enforcesARevocationThatTheDiskRefusesAndWritesItLater() {
    Revocation revocation = createRevocations(1).get(0);
    contact.revocations.setFull(true);
    contact.membership.applyRevocation(revocation);
    assertThat(contact.membership.isRevoked(revocation.member())).isTrue();

    contact.revocations.setFull(false);
    network.runFor(2000);

    assertThat(contact.revocations.readRevocations()).containsExactly(revocation);
  }

  @Test
  void rejectsThePeerThatSuppliesAForgedRevocation() {
    byte[] signature = new byte[Credential.SIGNATURE_BYTES];
    signature[0] = 1;
    TestMember faulty = network.addMember(CONE, PHONE, "alpha");
    restartWith(faulty, List.of(new Revocation(new MemberId(7), signature)));

    network.runFor(5000);

    assertThat(contact.events).isEmpty();
    assertThat(contact.getCounter("peers_rejected")).isOne();
  }
}

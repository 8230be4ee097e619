package io.balticrelay.protocol.overlay;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.SetSummary;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.OverlaySchema;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.TreeSet;

/**
 * What a member says about itself.
 *
 * @param channels the channels that it follows or replicates, sorted
 * @param revocations the summary of the revocations that it has
 * @param uplinkClass the binary logarithm of its uplink's capacity in Mbit/s, rounded up, or 0 if
 *     that is unknown
 * @param nonHolderChannels those of {@code channels} that it has limited or paused, sorted
 */
public record PeerDescriptor(
    MemberId id,
    DeviceClass deviceClass,
    NatType natType,
    List<ChannelId> channels,
    SetSummary revocations,
    int uplinkClass,
    List<ChannelId> nonHolderChannels) {
  public static final int MAX_CHANNEL_COUNT = 1024;

  /** A faster uplink is no better a source for one member. */
  private static final int MAX_UPLINK_CLASS = 8;

  private static final int MIN_FAST_CLASS = 6;
  private static final int TYPICAL_LAPTOP_CLASS = 5;
  private static final int TYPICAL_PHONE_CLASS = 3;

  /** Of a member with more channels, others get only those that matter to them. */
  private static final int FEW_CHANNEL_COUNT = 8;

  private static final SetSummary NO_REVOCATIONS = new SetSummary(0, 0);

  /** Omits each of {@code nonHolderChannels} that is not in {@code channels}. */
  public PeerDescriptor {
    if (!nonHolderChannels.isEmpty()) {
      List<ChannelId> carried = new ArrayList<>(channels);
      carried.retainAll(new HashSet<>(nonHolderChannels));
      nonHolderChannels = List.copyOf(carried);
    }
  }

  public PeerDescriptor(
      MemberId id,
      DeviceClass deviceClass,
      NatType natType,
      List<ChannelId> channels,
      SetSummary revocations) {
    this(id, deviceClass, natType, channels, revocations, 0, List.of());
  }

  /** Describes a member that has no revocation. */
  public PeerDescriptor(
      MemberId id, DeviceClass deviceClass, NatType natType, List<ChannelId> channels) {
    this(id, deviceClass, natType, channels, NO_REVOCATIONS);
  }

  public static PeerDescriptor fromProto(OverlaySchema.PeerDescriptor fields) {
    int revocationCount =
        WireReader.requireCount("revocation_count", fields.getRevocationCount(), Integer.MAX_VALUE);
    List<ChannelId> channels =
        WireReader.decodePacked(fields.getChannels(), MAX_CHANNEL_COUNT, ChannelId::readFrom);
    BitSet nonHolderBits = BitSet.valueOf(fields.getNonHolderBits().toByteArray());
    List<ChannelId> nonHolderChannels = new ArrayList<>(0);
    for (int index = 0; index < Math.min(channels.size(), nonHolderBits.length()); index++) {
      if (nonHolderBits.get(index)) {
        nonHolderChannels.add(channels.get(index));
      }
    }
    return new PeerDescriptor(
        new MemberId(fields.getId()),
        fields.getIsLaptop() ? DeviceClass.LAPTOP : DeviceClass.PHONE,
        switch (fields.getNatType()) {
          case PUBLIC -> NatType.PUBLIC;
          case SYMMETRIC -> NatType.SYMMETRIC;
          case CONE, UNRECOGNIZED -> NatType.CONE;
        },
        Collections.unmodifiableList(new ArrayList<>(new TreeSet<>(channels))),
        revocationCount == 0
            ? NO_REVOCATIONS
            : new SetSummary(revocationCount, fields.getRevocationHash()),
        Math.max(0, Math.min(MAX_UPLINK_CLASS, fields.getUplinkClass())),
        nonHolderChannels);
  }

  public static List<PeerDescriptor> fromProtos(
      List<OverlaySchema.PeerDescriptor> field, int maxCount) {
    return WireReader.decodeRepeated("descriptors", field, maxCount, PeerDescriptor::fromProto);
  }

  public OverlaySchema.PeerDescriptor toProto() {
    BitSet nonHolderBits = new BitSet(0);
    nonHolderChannels.forEach(
        channel -> nonHolderBits.set(Collections.binarySearch(channels, channel)));
    return OverlaySchema.PeerDescriptor.newBuilder()
        .setId(id.value())
        .setIsLaptop(isLaptop())
        .setNatType(
            switch (natType) {
              case PUBLIC -> OverlaySchema.PeerDescriptor.NatType.PUBLIC;
              case CONE -> OverlaySchema.PeerDescriptor.NatType.CONE;
              case SYMMETRIC -> OverlaySchema.PeerDescriptor.NatType.SYMMETRIC;
            })
        .setChannels(WireWriter.encodePacked(channels, ChannelId::writeTo))
        .setRevocationCount(revocations.count())
        .setRevocationHash(revocations.hash())
        .setUplinkClass(uplinkClass)
        .setNonHolderBits(ByteString.copyFrom(nonHolderBits.toByteArray()))
        .build();
  }

  /** Returns this descriptor with only {@code subset}, where the other channels do not matter. */
  public PeerDescriptor withChannels(List<ChannelId> subset) {
    return new PeerDescriptor(
        id, deviceClass, natType, subset, revocations, uplinkClass, nonHolderChannels);
  }

  public PeerDescriptor withNonHolderChannels(List<ChannelId> subset) {
    return new PeerDescriptor(id, deviceClass, natType, channels, revocations, uplinkClass, subset);
  }

  /** Returns the class of an uplink with a positive capacity. */
  public static int classifyUplink(long bytesPerSecond) {
    long megabits = bytesPerSecond / 125_000;
    return Math.min(MAX_UPLINK_CLASS, Long.SIZE - Long.numberOfLeadingZeros(megabits | 1));
  }

  /** Returns the uplink's class, or a typical one if the member has not measured it. */
  public int estimateUplinkClass() {
    return uplinkClass > 0 ? uplinkClass : isLaptop() ? TYPICAL_LAPTOP_CLASS : TYPICAL_PHONE_CLASS;
  }

  /** Returns whether the uplink has at least 32 Mbit/s, and so can carry a return by itself. */
  public boolean hasFastUplink() {
    return uplinkClass >= MIN_FAST_CLASS;
  }

  public PeerDescriptor withUplinkClass(int value) {
    return new PeerDescriptor(
        id, deviceClass, natType, channels, revocations, value, nonHolderChannels);
  }

  public boolean hasManyChannels() {
    return channels.size() > FEW_CHANNEL_COUNT;
  }

  public List<ChannelId> getSharedChannels(PeerDescriptor other) {
    if (channels.size() > other.channels.size()) {
      return other.getSharedChannels(this);
    }
    List<ChannelId> shared = new ArrayList<>(channels);
    shared.removeIf(channel -> !other.carriesChannel(channel));
    return shared;
  }

  /** Returns this descriptor for {@code receiver}: of many channels, only the shared ones. */
  public PeerDescriptor projectOnto(PeerDescriptor receiver) {
    return hasManyChannels() ? withChannels(List.copyOf(getSharedChannels(receiver))) : this;
  }

  public boolean carriesChannel(ChannelId channel) {
    return Collections.binarySearch(channels, channel) >= 0;
  }

  /** Returns whether the member has limited or paused {@code channel}, which it carries. */
  public boolean isNonHolder(ChannelId channel) {
    return Collections.binarySearch(nonHolderChannels, channel) >= 0;
  }

  public boolean isLaptop() {
    return deviceClass == DeviceClass.LAPTOP;
  }

  public boolean isPublic() {
    return natType == NatType.PUBLIC;
  }

  public boolean isSymmetric() {
    return natType == NatType.SYMMETRIC;
  }
}

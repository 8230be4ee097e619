package io.balticrelay.protocol.overlay;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;

/**
 * What a member says about itself.
 *
 * @param channels the channels that it follows or replicates, sorted
 */
public record PeerDescriptor(
    MemberId id, DeviceClass deviceClass, NatType natType, List<ChannelId> channels) {
  public static final int MAX_CHANNEL_COUNT = 1024;

  /** The channels from which a member is a hub. */
  public static final int HUB_CHANNEL_COUNT = 8;

  public static PeerDescriptor readFrom(WireReader reader) {
    MemberId id = MemberId.readFrom(reader);
    DeviceClass deviceClass = reader.readEnum(DeviceClass.values());
    NatType natType = reader.readEnum(NatType.values());
    List<ChannelId> channels = reader.readList(MAX_CHANNEL_COUNT, ChannelId::readFrom);
    return new PeerDescriptor(id, deviceClass, natType, List.copyOf(new TreeSet<>(channels)));
  }

  public void writeTo(WireWriter writer) {
    id.writeTo(writer);
    writer.writeEnum(deviceClass);
    writer.writeEnum(natType);
    writer.writeList(channels, ChannelId::writeTo);
  }

  /** Returns this descriptor with only {@code subset}, where the other channels do not matter. */
  public PeerDescriptor withChannels(List<ChannelId> subset) {
    return new PeerDescriptor(id, deviceClass, natType, subset);
  }

  public boolean carriesChannel(ChannelId channel) {
    return Collections.binarySearch(channels, channel) >= 0;
  }

  /** Returns whether the member carries so many channels that they can overload a slow link. */
  public boolean isHub() {
    return channels.size() >= HUB_CHANNEL_COUNT;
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

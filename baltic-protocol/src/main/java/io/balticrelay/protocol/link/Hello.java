package io.balticrelay.protocol.link;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.OverlaySchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The first frame on every connection, repeated when the sender's descriptor changes.
 *
 * @param incarnation drawn at random by each process
 * @param isRetiring whether the sender is about to be erased
 * @param hasArchives whether the sender needs all channels of the receiver, to offer its archives
 * @param isDelta whether {@code descriptor} has only the channels added or removed since the last
 */
public record Hello(
    PeerDescriptor descriptor,
    long incarnation,
    boolean isRetiring,
    boolean hasArchives,
    boolean isDelta)
    implements ControlFrame {
  public Hello(PeerDescriptor descriptor, long incarnation) {
    this(descriptor, incarnation, false, false, false);
  }

  public static Hello readFrom(WireReader reader) {
    OverlaySchema.Hello fields = reader.readProto(OverlaySchema.Hello.parser());
    return new Hello(
        PeerDescriptor.fromProto(fields.getSender()),
        fields.getIncarnation(),
        fields.getIsRetiring(),
        fields.getHasArchives(),
        fields.getIsDelta());
  }

  /**
   * Returns the delta from {@code previous} to this greeting, or the greeting that this delta makes
   * of {@code previous}. A delta cannot change whether the sender holds a remaining channel.
   */
  Hello toggleChannels(Hello previous) {
    Set<ChannelId> channels = new TreeSet<>(previous.descriptor.channels());
    for (ChannelId channel : descriptor.channels()) {
      if (!channels.remove(channel)) {
        channels.add(channel);
      }
    }
    List<ChannelId> nonHolderChannels = new ArrayList<>(descriptor.nonHolderChannels());
    nonHolderChannels.addAll(previous.descriptor.nonHolderChannels());
    return new Hello(
        descriptor.withChannels(List.copyOf(channels)).withNonHolderChannels(nonHolderChannels),
        incarnation,
        isRetiring,
        hasArchives,
        !isDelta);
  }

  @Override
  public int getType() {
    return FrameTypes.HELLO;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeProto(
        OverlaySchema.Hello.newBuilder()
            .setSender(descriptor.toProto())
            .setIncarnation(incarnation)
            .setIsRetiring(isRetiring)
            .setHasArchives(hasArchives)
            .setIsDelta(isDelta)
            .build());
  }
}

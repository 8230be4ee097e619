package io.balticrelay.protocol.broadcast;

import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.BroadcastSchema;
import java.util.List;

/**
 * The sender's route to the root of its tree.
 *
 * @param cost the delay to the root in milliseconds, plus penalties for poor forwarders
 * @param path the hash codes of the members from the root to the sender; empty if it has no route.
 *     They only prevent loops, so a collision excludes one route.
 * @param isFull whether the sender would refuse another child
 * @param acceptsBatches whether pushes to the sender may wait for a batch
 */
public record RouteFrame(
    ChannelId channel,
    MemberId root,
    int cost,
    List<Integer> path,
    boolean isFull,
    boolean acceptsBatches)
    implements ChannelFrame {
  static final int MAX_PATH_LENGTH = 24;
  static final int MAX_COST = 1_000_000;

  public static RouteFrame readFrom(ChannelId channel, WireReader reader) {
    BroadcastSchema.Route fields = reader.readProto(BroadcastSchema.Route.parser());
    WireReader.requireCount("the length of path", fields.getPathCount(), MAX_PATH_LENGTH);
    return new RouteFrame(
        channel,
        new MemberId(fields.getRoot()),
        WireReader.requireCount("cost", fields.getCost(), MAX_COST),
        List.copyOf(fields.getPathList()),
        fields.getIsFull(),
        fields.getAcceptsBatches());
  }

  @Override
  public int getType() {
    return FrameTypes.ROUTE;
  }

  @Override
  public void writeFields(WireWriter writer) {
    writer.writeProto(
        BroadcastSchema.Route.newBuilder()
            .setRoot(root.value())
            .setCost(cost)
            .addAllPath(path)
            .setIsFull(isFull)
            .setAcceptsBatches(acceptsBatches)
            .build());
  }
}

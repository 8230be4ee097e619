package io.balticrelay.testbed.simulator.faults;

import io.balticrelay.protocol.broadcast.GossipFrame;
import io.balticrelay.protocol.broadcast.IHaveFrame;
import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.wire.Frame;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;

/**
 * Announces messages that do not exist, of any member, instead of half of its pushes and
 * announcements.
 */
final class FalseHeads implements UnaryOperator<Frame> {
  private static final int MAX_SEQUENCE = 1_000;

  private final List<MemberId> members;
  private final Random random;

  FalseHeads(List<MemberId> members, Random random) {
    this.members = members;
    this.random = random;
  }

  @Override
  public Frame apply(Frame frame) {
    if (!(frame instanceof IHaveFrame || frame instanceof GossipFrame) || random.nextBoolean()) {
      return frame;
    }
    // The first devices post most, so they often receive heads of their own feeds.
    MemberId author = members.get(random.nextInt(1 + random.nextInt(members.size())));
    FeedPosition head =
        new FeedPosition(
            author, 1L + random.nextInt(MAX_SEQUENCE), random.nextLong(), random.nextLong());
    return new IHaveFrame(((ChannelFrame) frame).channel(), List.of(head), 0);
  }
}

package io.balticrelay.testbed.simulator.faults;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.testbed.simulator.Simulation;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Draws the faults of a member that runs a buggy build. Each rewrites the frames that it sends. */
final class FaultyMember {
  private FaultyMember() {}

  /**
   * Makes {@code device} faulty from now until {@code endMicros}, and returns the names of its
   * faults.
   */
  static List<String> injectFaults(
      Simulation simulation, int device, long endMicros, Random random) {
    List<MemberId> members =
        IntStream.range(0, device).mapToObj(simulation.getDirectory()::getMemberId).toList();
    List<ChannelId> channels =
        simulation.getWorkload().getChannelNames().stream().map(ChannelId::fromName).toList();
    int selection = random.nextInt();
    // A new fault goes last, so that each seed keeps its selection of the others.
    List<UnaryOperator<Frame>> allFaults =
        List.of(
            new FalseHeads(members, random),
            new EndlessRefusals(),
            new FalseRoutes(),
            new FalseRanks(random),
            new FalseContactRecords(
                simulation.getDevice(device).createAuthenticator(),
                simulation.getDevice(0).createAuthenticator(),
                channels,
                random));
    List<UnaryOperator<Frame>> faults =
        IntStream.range(0, allFaults.size())
            .filter(index -> ((selection >>> index) & 1) == 1)
            .mapToObj(allFaults::get)
            .toList();
    simulation.setFrameRewriter(
        device,
        frame -> simulation.getTimeMicros() < endMicros ? applyFaults(faults, frame) : frame);
    return faults.stream().map(fault -> fault.getClass().getSimpleName()).toList();
  }

  private static Frame applyFaults(List<UnaryOperator<Frame>> faults, Frame original) {
    Frame frame = original;
    for (UnaryOperator<Frame> fault : faults) {
      frame = fault.apply(frame);
    }
    return frame;
  }
}

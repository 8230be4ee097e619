package io.balticrelay.testbed.fleet.child;

import io.balticrelay.node.Cursor;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.firewall.Firewall;
import io.balticrelay.testbed.firewall.Placement;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.LocalNetwork;
import io.balticrelay.testbed.workload.PayloadKind;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;

/** Runs a device as a child process does, so that a class archive can include its lambdas. */
public final class ChildExercise {

  private final DeviceClient client;

  /** Starts the device of {@code dataDirectory}, which follows and posts to {@code channel}. */
  public ChildExercise(Path dataDirectory, InetSocketAddress contact, String channel)
      throws IOException {
    Command.Start start =
        new Command.Start(
            dataDirectory,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            Placement.LOOPBACK,
            Firewall.DEFAULT_MTU_BYTES,
            NatType.PUBLIC,
            LocalNetwork.DEFAULT,
            List.of(contact),
            AccessLink.IDEAL,
            PayloadKind.RANDOM,
            true,
            false,
            false,
            null,
            AddressSet.copyOf(List.of()),
            List.of(new Command.Follow(0, channel, 0)),
            0,
            Cursor.START,
            List.of());
    ObservationOutput output = new ObservationOutput(new RunClock(RunClock.readEpochMicros()));
    client = new DeviceClient(start, null, new DeviceReporter(output, 0, start.payloadKind()));
    client.executeCommand(new Command.Post(0, 1, 1));
  }

  /** Takes the periodic samples once. */
  public void sampleDevice() throws IOException {
    client.requestSample();
    client.reportProcessUsage();
  }

  public void stopDevice() {
    client.executeCommand(Command.Action.ABORT);
  }
}

package io.balticrelay.testbed.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.testbed.simulator.engine.Engine;
import io.balticrelay.testbed.simulator.engine.VirtualProcess;
import io.balticrelay.testing.ChannelLogContract;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

class SimulatedLogTest extends ChannelLogContract {
  private static final ChannelId CHANNEL = new ChannelId(7);

  private final Engine engine = new Engine(1, 0, 1);
  private final Archive archive = new Archive();
  private final SimulatedDisk authorDisk = createDisk(AUTHOR);
  private final SimulatedStore store =
      new SimulatedStore(
          createDisk(new MemberId(1)), new VirtualProcess(engine.createLoop("device"), 0), 1000);

  @BeforeEach
  void registerAuthor() {
    archive.getChannel(CHANNEL).registerAuthor(CREDENTIAL);
  }

  @AfterEach
  void closeEngine() {
    engine.close();
  }

  @Override
  protected ChannelLog getLog() {
    return store.openLog(CHANNEL);
  }

  /** Simulated logs share the messages that their authors have stored. */
  @Override
  protected void onRangeCreated(VerifiedRange range) {
    authorDisk.getLog(CHANNEL).appendRange(range);
  }

  @Override
  protected void finishPendingWork() {
    store.syncWrites(failure -> assertThat(failure).isNull());
    engine.runUntil(engine.getTimeMicros() + 1_000_000, () -> {});
  }

  private SimulatedDisk createDisk(MemberId owner) {
    return new SimulatedDisk(archive, owner, (channel, message) -> {});
  }
}

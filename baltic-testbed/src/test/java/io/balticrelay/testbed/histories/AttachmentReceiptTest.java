package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.attachment.PinRequest;
import io.balticrelay.protocol.attachment.PinResponse;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.replication.RecruitFrame;
import io.balticrelay.protocol.wire.Frame;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** What must be true at the moment at which an attachment is reported as saved. */
class AttachmentReceiptTest extends AttachmentHoldersFixture {
  @Test
  void attachmentStaysSavedAfterAPowerLossAtItsReport() throws IOException {
    startDevices(5);
    for (int index = 0; index < 8; index++) {
      String reference = putContent(createContent(1_000 + index));
      CompletableFuture<List<MemberId>> saved = getAttachments(author).awaitSaved(reference);
      while (!saved.isDone()) {
        world.engine.runUntil(world.engine.getTimeMicros() + 20, () -> {});
      }

      author.losePower();
      author.startProcess(true);

      assertThat(getStatus(author, reference).holders()).isEqualTo(saved.join());
      author.bringOnline();
      world.runFor(10_000);
    }
  }

  @Test
  void relayedReceiptOfALostStoreDoesNotCount() throws IOException {
    startDevices(5);
    List<Device> lateDevices = world.devices.subList(3, 5);
    lateDevices.forEach(Device::closeProcess);
    AtomicBoolean isRelaying = new AtomicBoolean();
    world.frameRewriters.put(
        world.devices.get(0),
        frame -> {
          isRelaying.compareAndSet(false, frame instanceof PinRequest);
          return frame;
        });
    String reference = putContent(createContent(1_000));
    runUntil(() -> listPinningDevices().size() == 2);
    Device relay = world.devices.get(isRelaying.get() ? 0 : 1);
    Device signer = world.devices.get(isRelaying.get() ? 1 : 0);
    // The relay reports nothing further, as while the author's backoff for it lasts.
    Frame ignored = new RecruitFrame(ChannelId.fromName("other"), 0, RecruitFrame.Kind.REFUSAL);
    world.runFor(100);
    signer.closeProcess();
    signer.replaceStore(false);
    world.frameRewriters.put(relay, frame -> frame instanceof PinResponse ? ignored : frame);
    world.runFor(10_000);
    lateDevices.forEach(Device::bringOnline);
    world.runFor(90_000);

    assertThat(getStatus(author, reference).holders()).doesNotContain(signer.id);
    world.frameRewriters.clear();
    assertThat(awaitHolders(reference)).doesNotContain(signer);
  }

  @Test
  void savesAfterALinkClosesRightAfterItsSelection() throws IOException {
    startDevices(4);
    author.setDisconnected(true);
    String reference = putContent(createContent(PHOTO_BYTES));
    author.setDisconnected(false);
    runUntil(() -> !world.awaitResult(author.getNode().getStatus()).links().isEmpty());
    // One poll of the placements selects a delegate in this second.
    author.getVirtualNode().setClockReadMicros(1_000);
    world.runFor(1_000);
    author.getVirtualNode().setClockReadMicros(0);
    author.setDisconnected(true);
    world.runFor(3_000);

    author.setDisconnected(false);

    assertThat(awaitHolders(reference)).hasSize(3);
  }
}

package io.balticrelay.testbed.simulator;

import io.balticrelay.protocol.ProtocolNode;
import io.balticrelay.protocol.attachment.AttachmentId;
import io.balticrelay.protocol.attachment.AttachmentQuota;
import io.balticrelay.protocol.attachment.AttachmentService;
import io.balticrelay.protocol.attachment.BlockReader;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.testbed.check.OpenOutcome;
import io.balticrelay.testbed.simulator.disk.SimulatedAttachmentStore;
import io.balticrelay.testbed.simulator.disk.SimulatedDisk;
import io.balticrelay.testbed.simulator.engine.VirtualProcess;
import io.balticrelay.testbed.workload.Event;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one device's app does with attachments. The first word of an id's hash is the post id. */
final class SimulatedAttachments {
  private final DeviceContext context;

  /** The posts with an attachment that the app has read, in any process. */
  private final Set<Long> readPostIds = new HashSet<>();

  /** The opens of the current process that wait for their posts. */
  private final Set<Long> awaitedPostIds = new HashSet<>();

  private @Nullable Instance instance;

  private record Instance(
      VirtualProcess process, SimulatedAttachmentStore store, AttachmentService service) {}

  SimulatedAttachments(DeviceContext context) {
    this.context = context;
  }

  void startService(ProtocolNode node, VirtualProcess process, SimulatedDisk disk) {
    awaitedPostIds.clear();
    SimulatedAttachmentStore store =
        new SimulatedAttachmentStore(disk, process, context.options().syncMicros());
    AttachmentQuota quota = AttachmentQuota.getDefault(context.device().deviceClass());
    instance =
        new Instance(
            process,
            store,
            new AttachmentService(
                node.getTransferServices(), store, quota, channel -> false, this::onSaved));
  }

  private void onSaved(AttachmentId id, List<MemberId> holders) {
    int[] devices = holders.stream().mapToInt(context.directory()::findDevice).toArray();
    context.observer().onAttachmentSaved(context.getTimeMicros(), id.hash().word0(), devices);
  }

  void putAttachment(long postId) {
    getInstance().store().addOwnAttachment(createId(postId));
    getInstance().service().addOwnAttachment(createId(postId));
  }

  void openAttachment(long postId) {
    if (readPostIds.contains(postId)) {
      readAttachment(postId);
    } else {
      awaitedPostIds.add(postId);
    }
  }

  void onPostRead(long postId) {
    if (context.directory().getWorkload().findPut(postId) != null && readPostIds.add(postId)) {
      context.observer().onReferenceRead(context.getTimeMicros(), postId, "");
      if (awaitedPostIds.remove(postId)) {
        getInstance().process().schedule(0, () -> readAttachment(postId));
      }
    }
  }

  private void readAttachment(long postId) {
    AttachmentId id = createId(postId);
    BlockReader reader =
        getInstance().service().openReader(id, 0, id.getChunkCount(), OpenOutcome.TIMEOUT_MILLIS);
    reader.readBlocks(
        new BlockReader.Listener() {
          @Override
          public void onBlocks(int firstIndex, List<ByteBuffer> blocks) {
            if (firstIndex + blocks.size() < id.getChunkCount()) {
              reader.readBlocks(this);
            } else {
              endOpen(OpenOutcome.INTACT);
            }
          }

          @Override
          public void onTimeout() {
            endOpen(OpenOutcome.TIMED_OUT);
          }

          @Override
          public void onFailure(StoreException failure) {
            throw failure;
          }

          private void endOpen(OpenOutcome outcome) {
            reader.close();
            context.observer().onAttachmentOpened(context.getTimeMicros(), postId, outcome);
          }
        });
  }

  private AttachmentId createId(long postId) {
    Event.Put put = Objects.requireNonNull(context.directory().getWorkload().findPut(postId));
    return new AttachmentId(
        context.directory().getChannelId(put.channel()), put.size(), new Hash(postId, 0, 0, 0));
  }

  private Instance getInstance() {
    return Objects.requireNonNull(instance);
  }
}

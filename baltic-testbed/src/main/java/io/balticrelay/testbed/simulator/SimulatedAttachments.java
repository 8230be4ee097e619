package io.balticrelay.testbed.simulator;

import io.balticrelay.protocol.ProtocolNode;
import io.balticrelay.protocol.attachment.AttachmentId;
import io.balticrelay.protocol.attachment.AttachmentQuota;
import io.balticrelay.protocol.attachment.AttachmentService;
import io.balticrelay.protocol.attachment.BlockReader;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.testbed.simulator.disk.SimulatedAttachmentStore;
import io.balticrelay.testbed.simulator.engine.VirtualProcess;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * What the app of one simulated process does with attachments. Callbacks run on the device's
 * thread.
 */
public final class SimulatedAttachments {
  private final VirtualProcess process;
  private final SimulatedAttachmentStore store;
  private final AttachmentService service;
  private final Map<AttachmentId, Runnable> savedCallbacks = new HashMap<>();

  SimulatedAttachments(
      ProtocolNode node,
      VirtualProcess process,
      SimulatedAttachmentStore store,
      DeviceClass deviceClass) {
    this.process = process;
    this.store = store;
    service =
        new AttachmentService(
            node.getTransferServices(),
            store,
            AttachmentQuota.getDefault(deviceClass),
            channel -> false,
            (id, holders) -> savedCallbacks.getOrDefault(id, () -> {}).run());
  }

  /** Passes the milliseconds until {@code id} is saved to {@code onSaved}. */
  public void putAttachment(AttachmentId id, LongConsumer onSaved) {
    long startMillis = process.getTimeMillis();
    savedCallbacks.put(id, () -> onSaved.accept(process.getTimeMillis() - startMillis));
    store.addOwnAttachment(id);
    service.addOwnAttachment(id);
  }

  /**
   * Passes the milliseconds until all of {@code id} is read to {@code onRead}, unless that times
   * out.
   */
  public void readAttachment(AttachmentId id, int timeoutMillis, LongConsumer onRead) {
    long startMillis = process.getTimeMillis();
    BlockReader reader = service.openReader(id, 0, id.getChunkCount(), timeoutMillis);
    reader.readBlocks(
        new BlockReader.Listener() {
          @Override
          public void onBlocks(int firstIndex, List<ByteBuffer> blocks) {
            if (firstIndex + blocks.size() < id.getChunkCount()) {
              reader.readBlocks(this);
            } else {
              reader.close();
              onRead.accept(process.getTimeMillis() - startMillis);
            }
          }

          @Override
          public void onTimeout() {
            reader.close();
          }

          @Override
          public void onFailure(StoreException failure) {
            throw failure;
          }
        });
  }
}

package io.balticrelay.testbed.fleet;

import io.balticrelay.node.identity.Authority;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.testbed.check.DeviceObserver;
import io.balticrelay.testbed.check.OpenOutcome;
import io.balticrelay.testbed.fleet.child.ObservationType;
import io.balticrelay.testbed.workload.Workload;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;

/** Decodes the children's observations, and maps ids to workload indexes. Thread-safe. */
final class ObservationDecoder {
  private static final ObservationType[] TYPES = ObservationType.values();
  private static final int UNKNOWN_INDEX = -1;
  private static final int MAX_ITEM_COUNT = 1 << 16;

  private final Map<MemberId, Integer> devicesByMember = new HashMap<>();
  private final Map<ChannelId, Integer> channelsById = new HashMap<>();

  ObservationDecoder(Workload workload) {
    Authority authority = Authority.fromSeed(workload.getSeed());
    for (int device = 0; device < workload.getDevices().size(); device++) {
      devicesByMember.put(authority.deriveMemberId(device), device);
    }
    List<String> names = workload.getChannelNames();
    for (int channel = 0; channel < names.size(); channel++) {
      channelsById.put(ChannelId.fromName(names.get(channel)), channel);
    }
  }

  /** Passes each observation of {@code batch} to the observer of its device. */
  void decodeBatch(ByteBuffer batch, IntFunction<DeviceObserver> observers, IntConsumer onAborted) {
    WireReader reader = new WireReader(batch);
    while (reader.hasRemaining()) {
      ObservationType type = reader.readEnum(TYPES);
      int device = readIndex(reader);
      long time = reader.readLong();
      DeviceObserver observer = observers.apply(device);
      switch (type) {
        case PROCESS_STARTED -> observer.onProcessStarted(time);
        case STREAM_OPENED ->
            observer.onStreamOpened(
                time,
                readIndex(reader),
                reader.readVarint(),
                reader.readLong(),
                reader.readVarint());
        case DELIVERED -> decodeDeliveries(time, reader, observer);
        case DEVICE_STREAM_OPENED -> observer.onDeviceStreamOpened(time, reader.readVarint());
        case DEVICE_STREAM_DELIVERED ->
            observer.onDeviceStreamDelivered(
                time, reader.readVarint(), reader.readInt(), reader.readLong());
        case PREVIEWED -> observer.onPreviewed(time, readChannel(reader), reader.readLong());
        case POST_STORED -> observer.onPostStored(time, reader.readLong());
        case POST_SAVED ->
            observer.onPostSaved(time, reader.readLong(), readIndexes(reader, this::readDevice));
        case ATTACHMENT_SAVED ->
            observer.onAttachmentSaved(
                time, reader.readLong(), readIndexes(reader, this::readDevice));
        case REFERENCE_READ -> observer.onReferenceRead(time, reader.readLong(), readText(reader));
        case ATTACHMENT_OPENED ->
            observer.onAttachmentOpened(
                time, reader.readLong(), reader.readEnum(OpenOutcome.values()));
        case CAUGHT_UP_CHANGED ->
            observer.onCaughtUpChanged(time, readChannel(reader), reader.readBoolean());
        case FIRST_STATUS ->
            observer.onFirstStatus(time, readChannel(reader), reader.readBoolean());
        case LINK_UP ->
            observer.onLinkUp(time, readDevice(reader), readIndexes(reader, this::readChannel));
        case LINK_DOWN -> observer.onLinkDown(time, readDevice(reader));
        case SAMPLE ->
            observer.onSample(
                time,
                readIndex(reader),
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint());
        case FRAMES_RECEIVED -> observer.onFramesReceived(time, readDevice(reader));
        case UNTICKETED_LINK -> observer.onUnticketedLink(time, readDevice(reader));
        case COUNTER -> observer.onCounter(readText(reader), reader.readLong());
        case ABORTED -> onAborted.accept(device);
      }
    }
  }

  private void decodeDeliveries(long time, WireReader reader, DeviceObserver observer) {
    int channel = readIndex(reader);
    for (int count = readIndex(reader); count > 0; count--) {
      observer.onDelivered(
          time,
          channel,
          reader.readVarint(),
          readDevice(reader),
          reader.readVarint(),
          reader.readLong(),
          readIndex(reader) - 1);
    }
  }

  private static String readText(WireReader reader) {
    return StandardCharsets.UTF_8.decode(reader.readBuffer(MAX_ITEM_COUNT)).toString();
  }

  private static int readIndex(WireReader reader) {
    return reader.readCount(Integer.MAX_VALUE);
  }

  private static int[] readIndexes(WireReader reader, Function<WireReader, Integer> decoder) {
    return reader.readList(MAX_ITEM_COUNT, decoder).stream().mapToInt(index -> index).toArray();
  }

  private int readDevice(WireReader reader) {
    return devicesByMember.getOrDefault(MemberId.readFrom(reader), UNKNOWN_INDEX);
  }

  private int readChannel(WireReader reader) {
    return channelsById.getOrDefault(ChannelId.readFrom(reader), UNKNOWN_INDEX);
  }
}

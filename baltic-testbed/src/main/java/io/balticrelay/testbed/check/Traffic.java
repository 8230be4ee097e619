package io.balticrelay.testbed.check;

import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;

/** One device's traffic from time 0 on. Own posts and re-read messages are not deliveries here. */
public final class Traffic {
  /** IP bytes. */
  public long receivedBytes;

  public long sentBytes;
  public long deliveredPayloadBytes;

  /** The share of {@link #receivedBytes} while the device was caught up in all its channels. */
  public long liveReceivedBytes;

  /** The share of {@link #deliveredPayloadBytes} in the same time. */
  public long liveDeliveredPayloadBytes;

  /** Payloads received on the live lane, duplicates included. */
  public long livePayloadCount;

  /** Deliveries of messages that were posted while the device was online. */
  public long liveDeliveryCount;

  void writeTo(WireWriter writer) {
    for (long value :
        new long[] {
          receivedBytes,
          sentBytes,
          deliveredPayloadBytes,
          liveReceivedBytes,
          liveDeliveredPayloadBytes,
          livePayloadCount,
          liveDeliveryCount
        }) {
      writer.writeVarint(value);
    }
  }

  static Traffic readFrom(WireReader reader) {
    Traffic traffic = new Traffic();
    traffic.receivedBytes = reader.readVarint();
    traffic.sentBytes = reader.readVarint();
    traffic.deliveredPayloadBytes = reader.readVarint();
    traffic.liveReceivedBytes = reader.readVarint();
    traffic.liveDeliveredPayloadBytes = reader.readVarint();
    traffic.livePayloadCount = reader.readVarint();
    traffic.liveDeliveryCount = reader.readVarint();
    return traffic;
  }
}

package io.balticrelay.testbed.simulator.disk;

import io.balticrelay.protocol.identity.ChannelId;

/** The application's end of a disk: it receives each message once, when it has become durable. */
public interface DeliveryListener {
  void onDelivered(ChannelId channel, StoredMessage message);
}

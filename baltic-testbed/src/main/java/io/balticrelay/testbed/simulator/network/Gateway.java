package io.balticrelay.testbed.simulator.network;

import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.nat.AddressTranslator;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.LinkQueue;
import io.balticrelay.testbed.workload.LocalNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** An access link and its NAT, and the LAN behind them. Its hosts share one event loop. */
final class Gateway {
  final List<Host> hosts = new ArrayList<>();
  final LinkQueue uplink = new LinkQueue();
  final LinkQueue downlink = new LinkQueue();

  /** Null if the hosts are public. */
  final @Nullable AddressTranslator nat;

  long delayMicros;
  double lossProbability;
  int rebindCount;

  Gateway(NatType natType, LocalNetwork network, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    nat =
        natType == NatType.PUBLIC
            ? null
            : new AddressTranslator(
                natType == NatType.SYMMETRIC,
                network.natMappingLimit(),
                network.natMappingSeconds(),
                () -> AddressTranslator.drawPort(random));
  }

  void setLink(AccessLink link) {
    uplink.setBytesPerSecond(link.getUpBytesPerSecond());
    uplink.setQueueMillis(link.queueMillis());
    downlink.setBytesPerSecond(link.getDownBytesPerSecond());
    downlink.setQueueMillis(link.queueMillis());
    delayMicros = Math.max(Network.MIN_DELAY_MICROS, Math.round(link.delayMillis() * 1000));
    lossProbability = link.lossPercent() / 100;
  }

  void changeExternalAddress() {
    rebindCount++;
    if (nat != null) {
      nat.clear();
    }
  }
}

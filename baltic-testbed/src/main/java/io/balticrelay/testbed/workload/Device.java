package io.balticrelay.testbed.workload;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.overlay.NatType;
import java.util.List;

/**
 * A device's state at {@code t} = 0.
 *
 * @param index the position among the workload's devices, by which everything else refers to it
 * @param channels the indexes of the followed channels
 * @param syncedUntilMicros the store starts with the history before this time, or is {@link
 *     #EMPTY_STORE}
 */
public record Device(
    int index,
    String id,
    DeviceClass deviceClass,
    NatType natType,
    List<Integer> channels,
    AccessLink link,
    boolean isOnline,
    long syncedUntilMicros,
    LocalNetwork network) {
  public static final long EMPTY_STORE = Long.MIN_VALUE;

  /** Creates a device that is alone on a network without restrictions. */
  public Device(
      int index,
      String id,
      DeviceClass deviceClass,
      NatType natType,
      List<Integer> channels,
      AccessLink link,
      boolean isOnline,
      long syncedUntilMicros) {
    this(
        index,
        id,
        deviceClass,
        natType,
        channels,
        link,
        isOnline,
        syncedUntilMicros,
        LocalNetwork.DEFAULT);
  }

  /** Returns this device behind the NAT and the access link of {@code gateway}. */
  Device withGateway(Device gateway) {
    return new Device(
        index,
        id,
        deviceClass,
        gateway.natType,
        channels,
        gateway.link,
        isOnline,
        syncedUntilMicros,
        new LocalNetwork(
            gateway.network.natMappingLimit(),
            gateway.network.natMappingSeconds(),
            network.isUdpBlocked() || gateway.network.isUdpBlocked(),
            network.site()));
  }

  public boolean isPublic() {
    return natType == NatType.PUBLIC;
  }
}

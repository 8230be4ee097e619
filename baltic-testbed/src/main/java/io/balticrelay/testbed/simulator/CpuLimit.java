package io.balticrelay.testbed.simulator;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.testbed.workload.Device;

/**
 * The phones that have a slow processor. All other devices spend no time on computing.
 *
 * @param phoneFraction the fraction of the phones that are limited
 * @param coreShare the fraction of one core that each of them gets
 */
public record CpuLimit(double phoneFraction, double coreShare) {
  public static final CpuLimit NONE = new CpuLimit(0, 1);

  public CpuLimit {
    if (!(phoneFraction >= 0 && phoneFraction <= 1 && coreShare > 0 && coreShare <= 1)) {
      throw new IllegalArgumentException(
          String.format(
              "phoneFraction must be from 0 to 1, and coreShare above 0 and at most 1, got %s and %s",
              phoneFraction, coreShare));
    }
  }

  /** Returns whether {@code device} is one of the limited phones, which depends on its index. */
  public boolean appliesTo(Device device) {
    double draw = (Identifiers.mixBits(device.index() + 1L) >>> 11) * 0x1p-53;
    return device.deviceClass() == DeviceClass.PHONE && draw < phoneFraction;
  }
}

package io.balticrelay.testbed.simulator;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.testbed.workload.Device;

/**
 * The devices that have a slow or shared processor. All other devices spend no time on computing.
 *
 * @param phoneFraction the fraction of the phones that are limited
 * @param laptopFraction the same for the laptops
 * @param coreShare the fraction of one core that each of them gets
 * @param coldCodeMicros the CPU time that a new process loses to loading and compiling its code
 */
public record CpuLimit(
    double phoneFraction, double laptopFraction, double coreShare, long coldCodeMicros) {
  public static final CpuLimit NONE = new CpuLimit(0, 1);

  public CpuLimit {
    if (!(phoneFraction >= 0 && phoneFraction <= 1 && coreShare > 0 && coreShare <= 1)) {
      throw new IllegalArgumentException(
          String.format(
              "phoneFraction must be from 0 to 1, and coreShare above 0 and at most 1, got %s and %s",
              phoneFraction, coreShare));
    }
    if (!(laptopFraction >= 0 && laptopFraction <= 1 && coldCodeMicros >= 0)) {
      throw new IllegalArgumentException(
          String.format(
              "laptopFraction must be from 0 to 1, and coldCodeMicros at least 0, got %s and %d",
              laptopFraction, coldCodeMicros));
    }
  }

  /** Limits only phones, whose code is compiled ahead of time. */
  public CpuLimit(double phoneFraction, double coreShare) {
    this(phoneFraction, 0, coreShare, 0);
  }

  /** Returns whether {@code device} is limited, which depends on its index. */
  public boolean appliesTo(Device device) {
    double draw = (Identifiers.mixBits(device.index() + 1L) >>> 11) * 0x1p-53;
    return draw < (device.deviceClass() == DeviceClass.PHONE ? phoneFraction : laptopFraction);
  }
}

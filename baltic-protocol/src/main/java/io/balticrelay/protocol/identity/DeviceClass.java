package io.balticrelay.protocol.identity;

/** Whether a device is expected to stay online and to forward for others. */
public enum DeviceClass {
  PHONE,
  LAPTOP
}

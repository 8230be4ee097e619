package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.identity.DeviceClass;

/**
 * The disk space for other members' attachments. Own ones count towards neither limit.
 *
 * @param pinnedBytes the limit on what this device holds for others. At 0 it is no holder.
 * @param cacheBytes the limit on fetched attachments that no reader has open
 */
public record AttachmentQuota(long pinnedBytes, long cacheBytes) {
  public AttachmentQuota {
    if (pinnedBytes < 0 || cacheBytes < 0) {
      throw new IllegalArgumentException(
          "pinnedBytes and cacheBytes must not be negative, got "
              + pinnedBytes
              + " and "
              + cacheBytes);
    }
  }

  public static AttachmentQuota getDefault(DeviceClass deviceClass) {
    return deviceClass == DeviceClass.LAPTOP
        ? new AttachmentQuota(32L << 30, 2L << 30)
        : new AttachmentQuota(512L << 20, 512L << 20);
  }
}

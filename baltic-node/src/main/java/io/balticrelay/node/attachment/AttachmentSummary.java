package io.balticrelay.node.attachment;

/**
 * The state of all attachments on this device.
 *
 * @param unsavedCount the own attachments that are not yet saved
 * @param pinnedBytes the used part of the quota for holding other members' attachments
 * @param cacheBytes the used part of the quota for fetched attachments
 */
public record AttachmentSummary(int unsavedCount, long pinnedBytes, long cacheBytes) {}

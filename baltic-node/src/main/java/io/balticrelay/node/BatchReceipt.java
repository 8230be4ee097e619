package io.balticrelay.node;

import java.util.List;

/**
 * The progress of posts that were submitted together.
 *
 * @param ids the id of each post, in order
 * @param last the progress of the last post. It is stored only if all are, and its holders also
 *     hold the earlier ones.
 */
public record BatchReceipt(List<MessageId> ids, PostReceipt last) {}

package io.balticrelay.node;

import java.util.List;

/**
 * The progress of posts that were submitted together.
 *
 * @param ids the id of each post, in order
 * @param last the id of the last post, and the progress of the batch. It is stored or saved only if
 *     every post is. Its holders are those of the newest post, and also hold the earlier ones.
 */
public record BatchReceipt(List<MessageId> ids, PostReceipt last) {}

package io.balticrelay.store;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * What the logs of one store share.
 *
 * @param deliveryListener takes a channel in which the application can read more
 * @param damageListener takes a channel whose vector has shrunk
 */
record StoreContext(
    Disk disk,
    Path directory,
    MemberId self,
    int segmentBytes,
    GroupCommitter committer,
    Consumer<ChannelId> deliveryListener,
    Consumer<ChannelId> damageListener) {}

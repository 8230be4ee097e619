package io.balticrelay.protocol.messaging;

import io.balticrelay.protocol.broadcast.ChildBudget;
import io.balticrelay.protocol.broadcast.TreeMode;
import io.balticrelay.protocol.link.RateLimiter;
import io.balticrelay.protocol.replication.CarriedChannels;
import io.balticrelay.protocol.sync.Downloader;
import io.balticrelay.protocol.sync.Uploader;

/**
 * The parts of the data plane that span a device's channels.
 *
 * @param announcementRequest schedules the next batch of announcements of all channels
 */
record SharedServices(
    TreeMode treeMode,
    Downloader downloader,
    Uploader uploader,
    ChildBudget childBudget,
    CarriedChannels carriedChannels,
    RateLimiter recruitBudget,
    Runnable announcementRequest,
    Messaging.Listener listener) {}

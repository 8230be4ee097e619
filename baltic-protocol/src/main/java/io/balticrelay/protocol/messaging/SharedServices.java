package io.balticrelay.protocol.messaging;

import io.balticrelay.protocol.broadcast.EagerPeerPolicy;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.reconciliation.FetchScheduler;
import io.balticrelay.protocol.reconciliation.RangeServer;
import io.balticrelay.protocol.replication.Publisher;
import io.balticrelay.protocol.retention.HoldingTimes;
import io.balticrelay.protocol.uplink.SendScheduler;
import java.util.function.Function;

/** The parts of the data plane that span a device's channels. */
record SharedServices(
    EagerPeerPolicy.Factory treePolicy,
    FetchScheduler fetchScheduler,
    RangeServer rangeServer,
    SendScheduler sendScheduler,
    Publisher publisher,
    DependencyReporter dependencyReporter,
    Function<ChannelId, HoldingTimes> holdingTimes,
    Messaging.Listener listener) {}

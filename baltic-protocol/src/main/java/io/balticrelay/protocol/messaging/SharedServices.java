package io.balticrelay.protocol.messaging;

import io.balticrelay.protocol.broadcast.EagerPeerPolicy;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.names.NameExchange;
import io.balticrelay.protocol.reconciliation.FetchServices;
import io.balticrelay.protocol.reconciliation.RangeServer;
import io.balticrelay.protocol.replication.Publisher;
import io.balticrelay.protocol.retention.HoldingTimes;
import io.balticrelay.protocol.transfer.FrameHandlers;
import io.balticrelay.protocol.transfer.ServingQueues;
import io.balticrelay.protocol.transfer.TransferScheduler;
import io.balticrelay.protocol.uplink.SendScheduler;
import java.util.function.Function;

/** The parts of the data plane that span a device's channels. */
record SharedServices(
    EagerPeerPolicy.Factory treePolicy,
    TransferScheduler transfers,
    ServingQueues servingQueues,
    FrameHandlers frameHandlers,
    FetchServices fetchServices,
    RangeServer rangeServer,
    SendScheduler sendScheduler,
    Publisher publisher,
    DependencyReporter dependencyReporter,
    NameExchange names,
    Function<ChannelId, HoldingTimes> holdingTimes,
    Messaging.Listener listener) {}

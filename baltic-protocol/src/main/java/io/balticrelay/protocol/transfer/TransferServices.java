package io.balticrelay.protocol.transfer;

import io.balticrelay.protocol.channel.NodeContext;

/** What a feature outside the logs needs to exchange frames and bulk data with the neighbors. */
public record TransferServices(
    NodeContext context,
    TransferScheduler transfers,
    ServingQueues servingQueues,
    FrameHandlers frameHandlers) {}

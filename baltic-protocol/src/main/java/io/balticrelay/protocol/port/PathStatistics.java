package io.balticrelay.protocol.port;

/**
 * What one end has measured about the current path of a connection.
 *
 * @param roundTripMillis the smoothed round-trip time, queueing included
 * @param minRoundTripMillis the lowest recent round-trip time
 * @param outboundQueueMillis the queueing delay in the network towards the peer
 * @param inboundQueueMillis the queueing delay in the network from the peer
 * @param bandwidthBytesPerSecond the highest recent delivery rate towards the peer, or 0. It is
 *     only a lower bound while the connection has had too little to send.
 * @param pendingBulkBytes the bytes that have arrived on the bulk lane and complete no frame yet
 */
public record PathStatistics(
    int roundTripMillis,
    int minRoundTripMillis,
    int outboundQueueMillis,
    int inboundQueueMillis,
    long bandwidthBytesPerSecond,
    long pendingBulkBytes) {}

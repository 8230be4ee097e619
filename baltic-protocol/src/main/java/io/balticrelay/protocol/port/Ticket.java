package io.balticrelay.protocol.port;

import io.balticrelay.protocol.identity.MemberId;
import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A completed offer and answer, as one of its two ends sees it.
 *
 * @param addresses the peer's candidate addresses; punch packets from the peer may reveal another
 * @param relay the public member that forwards the link's packets, or null for a direct link
 * @param isDialer true at the offerer, which learns of the ticket after the answerer
 */
public record Ticket(
    long nonce,
    MemberId peer,
    List<InetSocketAddress> addresses,
    @Nullable InetSocketAddress relay,
    boolean isDialer) {}

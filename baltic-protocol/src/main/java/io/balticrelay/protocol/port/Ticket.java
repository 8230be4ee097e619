package io.balticrelay.protocol.port;

import io.balticrelay.protocol.identity.MemberId;
import java.util.List;

/**
 * A completed offer and answer, as one of its two ends sees it.
 *
 * @param candidates the paths that this end races. The ends may name different addresses of one
 *     relay, and packets from the peer may reveal further paths.
 * @param isDialer true at the offerer, which learns of the ticket after the answerer
 */
public record Ticket(long nonce, MemberId peer, List<Candidate> candidates, boolean isDialer) {}

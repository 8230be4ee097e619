package io.balticrelay.protocol.port;

import io.balticrelay.protocol.identity.MemberId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A completed offer and answer, as one of its two ends sees it.
 *
 * @param candidates the paths that this end races. The ends may name different addresses of one
 *     relay, and packets from the peer may reveal further paths.
 * @param isDialer true at the offerer, which learns of the ticket after the answerer
 * @param earlyHandshake what {@link Transport#startHandshake} has returned for the nonce, or null
 */
public record Ticket(
    long nonce,
    MemberId peer,
    List<Candidate> candidates,
    boolean isDialer,
    @Nullable EarlyHandshake earlyHandshake) {
  public Ticket(long nonce, MemberId peer, List<Candidate> candidates, boolean isDialer) {
    this(nonce, peer, candidates, isDialer, null);
  }
}

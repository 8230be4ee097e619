package io.balticrelay.node;

import io.balticrelay.node.identity.Authority;
import io.balticrelay.node.internal.roster.AuthorityStatements;
import io.balticrelay.protocol.identity.Revocation;

/**
 * The text by which the authority attests that a private channel's additions precede their signer's
 * revocation. Members that get the revocation first then accept them too.
 */
public final class AuthorityAttestations {
  private AuthorityAttestations() {}

  /**
   * Returns a signed attestation for {@link BalticNode#applyAttestation}, in URL-safe base64.
   *
   * @param revocation a new result of {@link Authority#signRevocation}, to be applied afterwards
   * @param request from a call of {@link BalticNode#createAttestationRequests} before any node has
   *     received {@code revocation}. A later one may list a void addition.
   */
  public static String signAttestation(Authority authority, Revocation revocation, String request) {
    return AuthorityStatements.signAttestation(authority, revocation, request);
  }
}

package io.balticrelay.protocol.port;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Signs as this device, and verifies signatures against the deployment's authority. */
public interface Authenticator {
  Credential getCredential();

  /**
   * Returns consecutive messages of this device, with one signature. The result is deterministic.
   */
  VerifiedRange signPosts(
      ChannelId channel, long firstSequence, Hash previousHash, List<Post> posts);

  /**
   * Hashes {@code range} and checks its signature with {@code author}, and the range's own
   * credential, if it has one, with the authority's key. The work may run on other threads.
   *
   * @param callback runs later on the protocol thread, in the order of the calls
   */
  void verifyRange(
      ChannelId channel, MessageRange range, Credential author, VerificationCallback callback);

  boolean isAuthentic(Revocation revocation);

  /** Returns whether the authority is known to have signed {@code member}. */
  boolean isTrusted(Credential member);

  /**
   * Returns this device's signature of {@code subject}.
   *
   * @param kind a name and a version, such as "acknowledgement 1". A signature is valid for one
   *     kind.
   */
  byte[] signStatement(String kind, byte[] subject);

  /** Returns whether the authority has signed {@code member}, and that member the statement. */
  boolean isSignedByMember(String kind, byte[] subject, Credential member, byte[] signature);

  boolean isSignedByAuthority(String kind, byte[] subject, byte[] signature);

  /** Receives the result of a verification. */
  interface VerificationCallback {
    /** Takes the verified range, or null if it is forged or altered. */
    void onResult(@Nullable VerifiedRange range);
  }
}

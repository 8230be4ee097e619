package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.discovery.NetworkProblem;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.overlay.NatType;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The application's control of the membership. Use it on the protocol thread only. */
public interface Membership {
  /**
   * Goes online: joins through the known contacts and keeps the active view filled. Call it again
   * when the platform reports that the network is back, to skip the retry delay.
   */
  void connect();

  /** Like {@link #connect}, but lets the dials of a recent call finish. */
  void continueConnecting();

  /** Goes offline: tells the neighbors, closes every connection and refuses new ones. */
  void disconnect();

  State getState();

  /** Returns the active view. */
  List<LinkStatus> getLinks();

  int getPendingHandshakeCount();

  NatType getNatType();

  /** Adds a contact to the configured ones, until the process ends. */
  void addContact(InetSocketAddress address);

  /** Sets whether a configured contact's name has no address yet. It may be beyond the LAN. */
  void setHasUnresolvedContact(boolean hasUnresolvedContact);

  /** Removes a contact from the configured ones. It stays known if it has been learned too. */
  void removeContact(InetSocketAddress address);

  /** Adds an address that a member has announced on the LAN. One beyond the LAN is ignored. */
  void addLanContact(InetSocketAddress address);

  /** Returns what is known to impair this device's connections. */
  List<NetworkProblem> getNetworkProblems();

  /** Returns the addresses of the configured and learned contacts. */
  List<InetSocketAddress> getKnownContacts();

  /** Returns an offer as text, for a member with which no broker is shared. */
  String createInvite();

  /**
   * Takes the text of {@link #createInvite} and returns the answer as text.
   *
   * @throws IllegalArgumentException if the text is malformed or already used
   */
  String acceptInvite(String offerText);

  /**
   * Takes the text of {@link #acceptInvite} and opens the link. {@code onResult} takes null once
   * the link is up, or else the cause.
   *
   * @throws IllegalArgumentException if the text is malformed, expired or already used
   */
  void completeInvite(String answerText, Consumer<@Nullable String> onResult);

  /**
   * Persists and spreads a revocation, and drops the member's connections.
   *
   * @throws IllegalArgumentException if the authority did not sign it
   */
  void applyRevocation(Revocation revocation);

  /**
   * Returns whether a neighbor has reported the same revocations as this device has, or has closed
   * its link because the only further one is this device's. An empty set needs no neighbor.
   */
  boolean hasPeerWithEqualRevocations();

  /**
   * Tells the neighbors that this device retires. Two such devices confirm no revocations to each
   * other.
   */
  void startRetirement();

  /** Returns whether {@code member}, which may be this device, is known to be revoked. */
  boolean isRevoked(MemberId member);

  /**
   * Returns a peer that has recently seen this device's identity in two processes at once, or null.
   */
  @Nullable MemberId getDuplicateIdentityReporter();

  /**
   * Asks the members within {@code maxHopCount} links for the credential of {@code member}, once.
   * {@link Listener#onCredentialReceived} takes the replies.
   */
  void requestCredential(MemberId member, int maxHopCount);

  /** Whether the member is online, and whether it has a link. */
  enum State {
    OFFLINE,
    JOINING,
    CONNECTED
  }

  /**
   * One link of the active view.
   *
   * @param broker a member id, "self" or "invite"
   * @param channels the channels that both ends carry
   */
  record LinkStatus(
      MemberId peer,
      String broker,
      boolean isRelayed,
      List<ChannelId> channels,
      int roundTripMillis) {}

  /** Receives events on the protocol thread. */
  interface Listener {
    default void onStateChanged(State state) {}

    /** Reports a link on which the first frame has arrived, or whose shared channels changed. */
    default void onLinkUp(LinkStatus link) {}

    default void onLinkDown(MemberId peer) {}

    /**
     * Returns the credential with which to answer a request for that of {@code member}, or null.
     */
    default @Nullable Credential findCredential(MemberId member) {
      return null;
    }

    /** Reports a reply to {@link #requestCredential}, which may be forged or unsolicited. */
    default void onCredentialReceived(Credential credential) {}

    /** Reports a new revocation. {@code member} may be this device. */
    default void onMemberRevoked(MemberId member) {}

    /**
     * Reports that {@code reporter} has seen two processes with the identity of {@code member}.
     * Either may be this device.
     */
    default void onDuplicateIdentity(MemberId member, MemberId reporter) {}

    /** Reports a peer that is dropped for violating the protocol. */
    default void onPeerRejected(MemberId peer, String reason) {}
  }
}

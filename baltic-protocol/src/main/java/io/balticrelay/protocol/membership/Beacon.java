package io.balticrelay.protocol.membership;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.discovery.ContactSearch;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.MembershipSchema;
import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A sign of life from the root of one component of {@code scope}, as a neighbor passes it on.
 *
 * @param anchor the end of the root's hash chain, which identifies its certificate
 * @param token the value whose {@code counter}-fold hash is {@code anchor}
 * @param distance the cost of the sender's route to the root
 * @param isDiscoveryComplete whether the sender expects no other component of the channel
 * @param certificate sent once on a link, unless the receiver has sent a beacon with the same
 *     anchor
 * @param silentContacts in a directory's scope, the contacts that do not reply to the root
 * @param isCovered whether the sender needs no counter, neither for itself nor for a neighbor
 * @param delegateDistances the sender's distance to each delegate of the certificate, or none
 * @param isUnanswered whether a directory's root does not reply to the sender's {@link RootMonitor}
 * @param hasRejectedRoot whether the sender has lately rejected such a root
 */
public record Beacon(
    ChannelId scope,
    long anchor,
    int counter,
    long token,
    int distance,
    boolean isDiscoveryComplete,
    @Nullable RootCertificate certificate,
    List<InetSocketAddress> silentContacts,
    Proximity proximity,
    boolean isCovered,
    ByteString delegateDistances,
    boolean isUnanswered,
    boolean hasRejectedRoot) {
  /** How the sender would notice the loss of the root without counters. */
  public enum Proximity {
    /** It would not. */
    DISTANT,
    /** Two of its neighbors are adjacent, so at least one correct member would report it. */
    NEAR,
    /** It is linked to the root, or is the root. */
    ADJACENT
  }

  /** The distance of a member that has no route. */
  static final int MAX_DISTANCE = 127;

  /** Creates a beacon that reports no silent contact. */
  public Beacon(
      ChannelId scope,
      long anchor,
      int counter,
      long token,
      int distance,
      boolean isDiscoveryComplete,
      @Nullable RootCertificate certificate) {
    this(
        scope,
        anchor,
        counter,
        token,
        distance,
        isDiscoveryComplete,
        certificate,
        List.of(),
        Proximity.DISTANT,
        false,
        ByteString.EMPTY,
        false,
        false);
  }

  Beacon withoutCertificate() {
    return new Beacon(
        scope,
        anchor,
        counter,
        token,
        distance,
        isDiscoveryComplete,
        null,
        silentContacts,
        proximity,
        isCovered,
        delegateDistances,
        isUnanswered,
        hasRejectedRoot);
  }

  /** Returns all that this beacon says except for the counter and the certificate. */
  Beacon toRoute() {
    return new Beacon(
        scope,
        anchor,
        0,
        0,
        distance,
        isDiscoveryComplete,
        null,
        silentContacts,
        proximity,
        isCovered,
        delegateDistances,
        isUnanswered,
        hasRejectedRoot);
  }

  static Beacon fromProto(MembershipSchema.Beacon fields) {
    WireReader.requireCount(
        "delegate_distances", fields.getDelegateDistances().size(), Shard.MAX_COUNT - 1);
    return new Beacon(
        new ChannelId(fields.getScope()),
        fields.getAnchor(),
        WireReader.requireCount("counter", fields.getCounter(), HashChain.LENGTH),
        fields.getToken(),
        WireReader.requireCount("distance", fields.getDistance(), MAX_DISTANCE),
        !fields.getIsDiscovering(),
        fields.hasCertificate() ? RootCertificate.fromProto(fields.getCertificate()) : null,
        WireReader.decodeAddresses(fields.getSilentContacts(), ContactSearch.MAX_REPORTED_COUNT),
        WireReader.decodeEnum(fields.getProximity(), Proximity.values()),
        fields.getIsCovered(),
        fields.getDelegateDistances(),
        fields.getIsUnanswered(),
        fields.getHasRejectedRoot());
  }

  MembershipSchema.Beacon toProto() {
    MembershipSchema.Beacon.Builder fields =
        MembershipSchema.Beacon.newBuilder()
            .setScope(scope.value())
            .setAnchor(anchor)
            .setCounter(counter)
            .setToken(token)
            .setDistance(distance)
            .setIsDiscovering(!isDiscoveryComplete)
            .setProximity(WireWriter.encodeEnum(proximity))
            .setIsCovered(isCovered)
            .setDelegateDistances(delegateDistances)
            .setIsUnanswered(isUnanswered)
            .setHasRejectedRoot(hasRejectedRoot);
    if (certificate != null) {
      fields.setCertificate(certificate.toProto());
    }
    if (!silentContacts.isEmpty()) {
      fields.setSilentContacts(WireWriter.encodeAddresses(silentContacts));
    }
    return fields.build();
  }
}

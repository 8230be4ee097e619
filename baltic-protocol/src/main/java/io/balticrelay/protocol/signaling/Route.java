package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import java.util.List;

/**
 * A member and the chain of brokers that leads to it.
 *
 * @param brokers consecutive members are linked; the first is connected to the route's holder, and
 *     the last to {@code member}. Empty if the holder is itself connected to {@code member}.
 */
public record Route(PeerDescriptor member, List<MemberId> brokers) {}

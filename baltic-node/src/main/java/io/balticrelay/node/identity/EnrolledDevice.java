package io.balticrelay.node.identity;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import org.jspecify.annotations.Nullable;

/**
 * An entry of the authority's roster.
 *
 * @param isRevoked whether the authority has signed a revocation, which members may not have yet
 */
public record EnrolledDevice(
    MemberId id, DeviceClass deviceClass, @Nullable String name, boolean isRevoked) {}

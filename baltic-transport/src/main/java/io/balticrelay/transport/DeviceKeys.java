package io.balticrelay.transport;

import io.balticrelay.protocol.identity.Credential;
import java.util.function.Predicate;

/**
 * What the transport needs to authenticate this device and its peers.
 *
 * @param privateKey the raw 32-byte Ed25519 seed whose public key is in {@code credential}
 * @param deploymentSecret a value that all members know and no other device. A dialer proves its
 *     knowledge before it is shown this device's credential.
 * @param isTrusted tells whether the deployment's authority signed a peer's credential and has not
 *     revoked it; called on the event loop, once per handshake
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared; the key must not be printed.
public record DeviceKeys(
    byte[] privateKey,
    Credential credential,
    byte[] deploymentSecret,
    Predicate<Credential> isTrusted) {}

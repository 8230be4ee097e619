package io.balticrelay.node.internal.privacy;

import io.balticrelay.node.ChannelNames;
import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.node.internal.roster.ChannelCrypto;
import io.balticrelay.node.internal.roster.PrivateChannelNames;
import io.balticrelay.protocol.identity.Identifiers;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** The names of the private channels that a device creates. */
public final class OwnChannelNames {
  private OwnChannelNames() {}

  /** The same device and label always give the same name. */
  public static String deriveName(DeviceIdentity creator, String label) {
    String normalized = ChannelNames.normalizeName(label);
    byte[] labelBytes = normalized.getBytes(StandardCharsets.UTF_8);
    if (PrivateChannelNames.LABEL_INDEX + labelBytes.length > ChannelNames.MAX_BYTES) {
      throw new IllegalArgumentException(
          "the label of a private channel must have at most "
              + (ChannelNames.MAX_BYTES - PrivateChannelNames.LABEL_INDEX)
              + " UTF-8 bytes, got "
              + labelBytes.length);
    }
    ByteBuffer secret =
        ByteBuffer.wrap(ChannelCrypto.computeMac(creator.getPrivateKey(), "name", labelBytes));
    return PrivateChannelNames.PREFIX
        + creator.getMemberId()
        + Identifiers.formatHex(secret.getLong())
        + Identifiers.formatHex(secret.getLong())
        + ":"
        + normalized;
  }

  /** Refuses a name that has the id of {@code device} and that it cannot have created. */
  public static void checkOwnName(DeviceIdentity device, String name) {
    if (PrivateChannelNames.isPrivate(name)
        && PrivateChannelNames.getCreator(name).equals(device.getMemberId())
        && !deriveName(device, name.substring(PrivateChannelNames.LABEL_INDEX)).equals(name)) {
      throw new IllegalArgumentException(
          "this device has not created private channel '"
              + name
              + "'; use the exact name that its creation returned");
    }
  }
}

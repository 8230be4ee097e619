package io.balticrelay.node.internal.privacy;

import io.balticrelay.protocol.identity.ChannelId;

/** What private channels need from the node that runs them. Confined to the protocol thread. */
public interface PrivacyHost {
  /** Follows channel {@code name} and its statements, if that is still to do. */
  void attachChannel(String name);

  /** Reports that the streams of {@code channel} may deliver more messages. */
  void onStreamChanged(ChannelId channel);

  /** Reports that more of the preview of {@code channel} may be readable. */
  void onPreviewChanged(ChannelId channel);
}

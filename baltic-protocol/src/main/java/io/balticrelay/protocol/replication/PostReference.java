package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.Dependency;

/** Identifies an own post before and after it is signed. Tags can repeat across channels. */
record PostReference(ChannelId channel, int tag) {
  static PostReference fromDependency(Dependency dependency) {
    return new PostReference(dependency.channel(), dependency.tag());
  }
}

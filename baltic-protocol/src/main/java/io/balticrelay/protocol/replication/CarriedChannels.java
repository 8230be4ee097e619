package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.Counter;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The channels that a device carries, and the quota of those that it replicates. The set is stored,
 * because a holder must serve what it has acknowledged after a restart, whatever it follows then.
 */
public final class CarriedChannels {
  private static final String STATE_KEY = "carried-channels";

  /** By their index in the stored state. A follower is stored as a former one. */
  private static final Channel.Role[] STORED_ROLES = {
    Channel.Role.FORMER_FOLLOWER, Channel.Role.REPLICA, Channel.Role.RETIRED
  };

  private static final int MAX_LAPTOP_REPLICA_COUNT = 64;
  private static final int MAX_PHONE_REPLICA_COUNT = 16;
  private static final long LAPTOP_QUOTA_BYTES = 4L << 30;
  private static final long PHONE_QUOTA_BYTES = 256L << 20;

  private final NodeContext context;
  private final Map<ChannelId, Channel> channels = new TreeMap<>();
  private final RetiredChannels retiredChannels;
  private byte @Nullable [] storedState;
  private boolean isStored;

  public CarriedChannels(NodeContext context) {
    this.context = context;
    this.retiredChannels = new RetiredChannels(context);
  }

  public RetiredChannels getRetiredChannels() {
    return retiredChannels;
  }

  /** Returns the channels of the previous run, and those with unsaved posts. None is followed. */
  public Map<ChannelId, Channel.Role> readRoles() {
    Map<ChannelId, Channel.Role> roles = new TreeMap<>();
    for (ChannelId id : context.getStore().getOutbox().getPendingChannels()) {
      roles.put(id, Channel.Role.FORMER_FOLLOWER);
    }
    storedState = context.getStore().readState(STATE_KEY);
    if (storedState != null) {
      ByteBuffer state = ByteBuffer.wrap(storedState);
      WireReader reader = new WireReader(state);
      while (state.hasRemaining()) {
        ChannelId id = ChannelId.readFrom(reader);
        Channel.Role role = reader.readEnum(STORED_ROLES);
        if (role == Channel.Role.RETIRED && !roles.containsKey(id)) {
          retiredChannels.addChannel(id);
        } else {
          roles.putIfAbsent(id, role);
        }
      }
    }
    return roles;
  }

  public void addChannel(Channel channel) {
    channels.put(channel.getId(), channel);
    retiredChannels.removeChannel(channel.getId());
    isStored = false;
  }

  public void retireChannel(Channel channel) {
    channels.remove(channel.getId());
    if (channel.getLog().getMessageCount() > 0) {
      retiredChannels.retireChannel(channel);
    }
    isStored = false;
  }

  public void changeRole(Channel channel, Channel.Role role) {
    channel.setRole(role);
    isStored = false;
  }

  /** Writes and syncs the set if it has changed. Returns whether the next sync makes it durable. */
  public boolean writeState() {
    if (!isStored) {
      byte[] state = encodeState();
      try {
        if (!Arrays.equals(state, storedState)) {
          context.getStore().writeState(STATE_KEY, state);
          context.getStore().syncWrites(this::onSynced);
        }
        storedState = state;
        isStored = true;
      } catch (StoreException e) {
        context.incrementCounter(Counter.STORE_FAILURES);
      }
    }
    return isStored;
  }

  private byte[] encodeState() {
    Map<ChannelId, Channel.Role> roles = new TreeMap<>();
    retiredChannels.getIds().forEach(id -> roles.put(id, Channel.Role.RETIRED));
    channels.forEach((id, channel) -> roles.put(id, channel.getRole()));
    return WireWriter.encodeValue(
        writer ->
            roles.forEach(
                (id, role) -> {
                  id.writeTo(writer);
                  writer.writeByte(Math.max(0, Arrays.asList(STORED_ROLES).indexOf(role)));
                }));
  }

  private void onSynced(@Nullable StoreException failure) {
    if (failure != null) {
      invalidateState();
    }
  }

  /** Makes the next {@link #writeState} write again, after a sync has failed. */
  void invalidateState() {
    storedState = null;
    isStored = false;
  }

  /** Returns whether the quota allows a further replica with {@code payloadBytes} of history. */
  public boolean hasRoomForReplica(long payloadBytes) {
    int replicaCount = 0;
    for (Channel channel : channels.values()) {
      replicaCount += channel.getRole() == Channel.Role.REPLICA ? 1 : 0;
    }
    return replicaCount < (context.isLaptop() ? MAX_LAPTOP_REPLICA_COUNT : MAX_PHONE_REPLICA_COUNT)
        && channels.size() < PeerDescriptor.MAX_CHANNEL_COUNT
        && payloadBytes < getFreeQuotaBytes();
  }

  /** Stops the growth of all replicas while the quota is used up. Nothing is evicted. */
  public void enforceQuota() {
    boolean isOverQuota = getFreeQuotaBytes() <= 0;
    channels.values().forEach(channel -> channel.setOverQuota(isOverQuota));
  }

  private long getFreeQuotaBytes() {
    long freeBytes = context.isLaptop() ? LAPTOP_QUOTA_BYTES : PHONE_QUOTA_BYTES;
    for (Channel channel : channels.values()) {
      freeBytes -=
          channel.getRole() == Channel.Role.REPLICA ? channel.getLog().getPayloadBytes() : 0;
    }
    return freeBytes;
  }
}

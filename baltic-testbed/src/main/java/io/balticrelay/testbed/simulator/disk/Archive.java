package io.balticrelay.testbed.simulator.disk;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.Scheduler;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** All messages of a simulation, each held once however many devices store it. */
public final class Archive {
  private static final ByteBuffer ZEROS = ByteBuffer.allocate(Post.MAX_PAYLOAD_BYTES);

  private final Map<ChannelId, ChannelArchive> channels = new ConcurrentHashMap<>();
  private final Map<Integer, ByteBuffer> payloadsBySize = new ConcurrentHashMap<>();

  private volatile LogDecorator logDecorator = (disk, process, channel) -> disk.getLog(channel);

  /**
   * Supplies the log that the protocol uses, so that a test can put another store in front of it.
   */
  public interface LogDecorator {
    ChannelLog openLog(SimulatedDisk disk, Scheduler process, ChannelId channel);
  }

  /** Sets the decorator of all disks. */
  public void setLogDecorator(LogDecorator decorator) {
    logDecorator = decorator;
  }

  LogDecorator getLogDecorator() {
    return logDecorator;
  }

  public ChannelArchive getChannel(ChannelId channel) {
    return channels.computeIfAbsent(channel, ChannelArchive::new);
  }

  /** Returns a post whose payload is a shared view of {@code size} zero bytes. */
  public Post createPost(long id, int size) {
    return new Post(id, payloadsBySize.computeIfAbsent(size, length -> ZEROS.slice(0, length)));
  }
}

package io.balticrelay.testbed.fleet.child;

import io.balticrelay.node.Cursor;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.firewall.Placement;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.LocalNetwork;
import io.balticrelay.testbed.workload.PayloadKind;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The encoding of commands on a child's standard input. Both ends are the same build. */
public final class CommandCodec {
  private static final int START = 0;
  private static final int POST = 1;
  private static final int FOLLOW = 2;
  private static final int UNFOLLOW = 3;
  private static final int SET_LINK = 4;
  private static final int SET_PARTITION = 5;
  private static final int ACTION = 6;
  private static final int SET_VANISHED = 8;
  private static final int SET_PRIORITY = 7;
  private static final int PUT = 9;
  private static final int OPEN = 10;
  private static final int AWAIT_ATTACHMENT = 11;

  private CommandCodec() {}

  public static void writeCommand(Command command, DataOutput output) throws IOException {
    if (command instanceof Command.Start start) {
      output.writeByte(START);
      writeStart(start, output);
    } else if (command instanceof Command.Post post) {
      output.writeByte(POST);
      output.writeInt(post.channel());
      output.writeLong(post.postId());
      output.writeInt(post.size());
    } else if (command instanceof Command.Put put) {
      output.writeByte(PUT);
      output.writeInt(put.channel());
      output.writeLong(put.postId());
      output.writeInt(put.size());
    } else if (command instanceof Command.Open open) {
      output.writeByte(OPEN);
      output.writeLong(open.postId());
      output.writeInt(open.size());
      output.writeUTF(open.reference());
    } else if (command instanceof Command.AwaitAttachment await) {
      output.writeByte(AWAIT_ATTACHMENT);
      output.writeLong(await.postId());
      output.writeUTF(await.reference());
    } else if (command instanceof Command.Follow follow) {
      output.writeByte(FOLLOW);
      output.writeInt(follow.channel());
      output.writeUTF(follow.name());
      output.writeLong(follow.afterOffset());
    } else if (command instanceof Command.Unfollow unfollow) {
      output.writeByte(UNFOLLOW);
      output.writeInt(unfollow.channel());
    } else if (command instanceof Command.SetPriority priority) {
      output.writeByte(SET_PRIORITY);
      output.writeInt(priority.channel());
    } else if (command instanceof Command.SetLink change) {
      output.writeByte(SET_LINK);
      writeLink(change.link(), output);
    } else if (command instanceof Command.SetPartition partition) {
      output.writeByte(SET_PARTITION);
      writeBlocked(partition.blocked(), output);
    } else if (command instanceof Command.SetVanished change) {
      output.writeByte(SET_VANISHED);
      change.vanished().writeTo(output);
    } else {
      output.writeByte(ACTION);
      output.writeUTF(((Command.Action) command).name());
    }
  }

  static Command readCommand(DataInput input) throws IOException {
    int type = input.readByte();
    return switch (type) {
      case START -> readStart(input);
      case POST -> new Command.Post(input.readInt(), input.readLong(), input.readInt());
      case PUT -> new Command.Put(input.readInt(), input.readLong(), input.readInt());
      case OPEN -> new Command.Open(input.readLong(), input.readInt(), input.readUTF());
      case AWAIT_ATTACHMENT -> new Command.AwaitAttachment(input.readLong(), input.readUTF());
      case FOLLOW -> new Command.Follow(input.readInt(), input.readUTF(), input.readLong());
      case UNFOLLOW -> new Command.Unfollow(input.readInt());
      case SET_PRIORITY -> new Command.SetPriority(input.readInt());
      case SET_LINK -> new Command.SetLink(readLink(input));
      case SET_PARTITION -> new Command.SetPartition(readBlocked(input));
      case SET_VANISHED -> new Command.SetVanished(AddressSet.readFrom(input));
      case ACTION -> Command.Action.valueOf(input.readUTF());
      default -> throw new IOException("unknown command type " + type);
    };
  }

  private static void writeStart(Command.Start start, DataOutput output) throws IOException {

    output.writeUTF(start.dataDirectory().toString());
    writeAddress(start.listenAddress(), output);
    writePlacement(start.placement(), output);
    output.writeInt(start.mtuBytes());
    output.writeUTF(start.natType().name());
    output.writeInt(start.network().natMappingLimit());
    output.writeInt(start.network().natMappingSeconds());
    output.writeBoolean(start.network().isUdpBlocked());
    writeAddresses(start.contacts(), output);
    writeLink(start.link(), output);
    output.writeUTF(start.payloadKind().name());
    output.writeBoolean(start.isConnected());
    output.writeBoolean(start.isSilent());
    output.writeBoolean(start.sharesThreads());
    writeBlocked(start.blocked(), output);
    start.vanished().writeTo(output);
    writeCommands(start.channels(), output);
    output.writeInt(start.priorityChannel());
    Cursor cursor = start.deviceStreamCursor();
    output.writeBoolean(cursor != null);
    if (cursor != null) {
      output.writeLong(cursor.offset());
      output.writeInt(cursor.prefixHash());
    }
    writeCommands(start.unsavedPosts(), output);
  }

  private static Command.Start readStart(DataInput input) throws IOException {

    return new Command.Start(
        Path.of(input.readUTF()),
        readAddress(input),
        readPlacement(input),
        input.readInt(),
        NatType.valueOf(input.readUTF()),
        new LocalNetwork(input.readInt(), input.readInt(), input.readBoolean(), null),
        readAddresses(input),
        readLink(input),
        PayloadKind.valueOf(input.readUTF()),
        input.readBoolean(),
        input.readBoolean(),
        input.readBoolean(),
        readBlocked(input),
        AddressSet.readFrom(input),
        readCommands(Command.Follow.class, input),
        input.readInt(),
        input.readBoolean() ? new Cursor(input.readLong(), input.readInt()) : null,
        readCommands(Command.Post.class, input));
  }

  private static void writeCommands(List<? extends Command> commands, DataOutput output)
      throws IOException {
    output.writeInt(commands.size());
    for (Command command : commands) {
      writeCommand(command, output);
    }
  }

  private static <T extends Command> List<T> readCommands(Class<T> type, DataInput input)
      throws IOException {
    List<T> commands = new ArrayList<>();
    for (int count = input.readInt(); count > 0; count--) {
      commands.add(type.cast(readCommand(input)));
    }
    return commands;
  }

  private static void writeAddress(InetSocketAddress address, DataOutput output)
      throws IOException {
    byte[] host = address.getAddress().getAddress();
    output.writeByte(host.length);
    output.write(host);
    output.writeInt(address.getPort());
  }

  private static InetSocketAddress readAddress(DataInput input) throws IOException {
    byte[] host = new byte[input.readByte()];
    input.readFully(host);
    return new InetSocketAddress(InetAddress.getByAddress(host), input.readInt());
  }

  private static void writeAddresses(List<InetSocketAddress> addresses, DataOutput output)
      throws IOException {
    output.writeInt(addresses.size());
    for (InetSocketAddress address : addresses) {
      writeAddress(address, output);
    }
  }

  private static List<InetSocketAddress> readAddresses(DataInput input) throws IOException {
    List<InetSocketAddress> addresses = new ArrayList<>();
    for (int count = input.readInt(); count > 0; count--) {
      addresses.add(readAddress(input));
    }
    return addresses;
  }

  private static void writePlacement(Placement placement, DataOutput output) throws IOException {
    writeAddresses(
        placement.hosts().stream().map(host -> new InetSocketAddress(host, 0)).toList(), output);
    output.writeUTF(Objects.toString(placement.siteFile(), ""));
    output.writeInt(placement.hostIndex());
    output.writeInt(placement.lanIndex());
    output.writeInt(placement.siteDeviceCount());
  }

  private static Placement readPlacement(DataInput input) throws IOException {
    List<InetAddress> hosts =
        readAddresses(input).stream().map(InetSocketAddress::getAddress).toList();
    String siteFile = input.readUTF();
    return new Placement(
        hosts,
        input.readInt(),
        input.readInt(),
        input.readInt(),
        siteFile.isEmpty() ? null : Path.of(siteFile));
  }

  private static void writeLink(AccessLink link, DataOutput output) throws IOException {
    output.writeDouble(link.downMbitPerSecond());
    output.writeDouble(link.upMbitPerSecond());
    output.writeDouble(link.delayMillis());
    output.writeDouble(link.lossPercent());
    output.writeDouble(link.queueMillis());
  }

  private static AccessLink readLink(DataInput input) throws IOException {
    return new AccessLink(
        input.readDouble(),
        input.readDouble(),
        input.readDouble(),
        input.readDouble(),
        input.readDouble());
  }

  private static void writeBlocked(@Nullable AddressSet blocked, DataOutput output)
      throws IOException {
    output.writeBoolean(blocked != null);
    if (blocked != null) {
      blocked.writeTo(output);
    }
  }

  private static @Nullable AddressSet readBlocked(DataInput input) throws IOException {
    return input.readBoolean() ? AddressSet.readFrom(input) : null;
  }
}

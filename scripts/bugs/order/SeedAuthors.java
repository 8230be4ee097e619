import io.balticrelay.node.identity.*;
import io.balticrelay.protocol.identity.*;
import io.balticrelay.protocol.message.*;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.store.DiskStore;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.*;
import java.util.stream.IntStream;

/** Writes what a follower stores after each author has posted once in its channels: the message, and a statement with its name.
 * Arguments: the authority and data directories; the counts of channels, devices and each channel's authors; the statement kind, or "" for no names. */
public class SeedAuthors {
  record Entry(VerifiedRange range, String key, byte[] statement) {}

  public static void main(String[] arguments) throws Exception {
    Authority authority = Authority.loadKey(Path.of(arguments[0]));
    Path directory = Path.of(arguments[1]);
    int channelCount = Integer.parseInt(arguments[2]), deviceCount = Integer.parseInt(arguments[3]), authorCount = Integer.parseInt(arguments[4]);
    String kind = arguments[5];
    boolean hasNames = !kind.isEmpty();
    var roster = Authority.class.getDeclaredField("roster"); // Skips two synced roster files for each device.
    roster.setAccessible(true);
    roster.set(authority, null);
    List<DeviceIdentity> devices = IntStream.range(0, deviceCount).parallel()
        .mapToObj(index -> authority.enrollDevice(DeviceClass.PHONE, hasNames ? "Worker " + index : null)).toList();
    Queue<Runnable> tasks = new ArrayDeque<>();
    long startMillis = System.currentTimeMillis() - 3_600_000;
    String suffix = "-" + Identifiers.formatHex(Identifiers.hashToLong(kind.getBytes())) + "-" + Identifiers.formatHex(0);
    try (DiskStore store = DiskStore.open(directory.resolve("store"), DeviceIdentity.loadIdentity(directory).getMemberId(), tasks::add, tasks::add)) {
      for (int channelIndex = 0; channelIndex < channelCount; channelIndex++) {
        ChannelId channel = ChannelId.fromName("c" + channelIndex);
        int firstIndex = channelIndex * authorCount;
        List<Entry> entries = IntStream.range(0, authorCount).parallel().mapToObj(index -> {
          DeviceIdentity device = devices.get((firstIndex + index) % deviceCount);
          Post post = new Post(firstIndex + index + 1, new MessageHeader(startMillis + index, startMillis + index, List.of()), ByteBuffer.wrap(new byte[100]));
          return new Entry(device.signRange(channel, 1, Hash.ZERO, List.of(post)), "statement-" + device.getMemberId() + suffix, !hasNames ? null
              : WireWriter.encodeValue(new Statement(kind, 0, 0, device.getNameCertificate(), device.getCredential(), com.google.protobuf.ByteString.copyFrom(
                  device.signStatement(Statement.SIGNATURE_KIND, Statement.encodeSubject(channel, kind, 0, 0, device.getNameCertificate()))))::writeTo));
        }).toList();
        var log = store.openLog(channel);
        for (Entry entry : entries) {
          log.appendRange(entry.range);
          if (hasNames) {
            store.getChannelState(channel).writeValue(entry.key, entry.statement);
          }
        }
        store.syncWrites(failure -> {});
        while (!tasks.isEmpty()) {
          tasks.remove().run();
        }
      }
    }
  }
}

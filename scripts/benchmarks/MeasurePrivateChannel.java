import io.balticrelay.node.BalticNode;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.NodeBuilder;
import io.balticrelay.node.Subscription;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.membership.MembershipConfig.Reachability;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/**
 * Compares catch-up and reading in an open and a private channel, on loopback in one process.
 * Payloads are 200-byte slices of TEXT_FILE.
 *
 * <pre>
 * java -cp baltic-cli/target/baltic/lib/baltic.jar \
 *     -Djava.library.path=baltic-cli/target/baltic/lib/native \
 *     scripts/benchmarks/MeasurePrivateChannel.java NEW_DIRECTORY TEXT_FILE
 * </pre>
 */
public final class MeasurePrivateChannel {
  private static final int MESSAGE_COUNT = 50_000;
  private static final int BATCH_SIZE = 5_000;
  private static final int PAYLOAD_BYTES = 200;

  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    byte[] text = Files.readAllBytes(Path.of(arguments[1]));
    BalticNode author =
        createBuilder(directory.resolve("author")).setReachability(Reachability.PUBLIC).start();
    InetSocketAddress contact = author.getStatus().join().addresses().get(0);
    for (int index = 0; index < 3; index++) {
      createBuilder(directory.resolve("holder" + index)).addContact(contact).start();
    }
    List<String> channels = List.of("open", author.createPrivateChannel("hr").join());
    for (String channel : channels) {
      author.followChannel(channel).join();
      Random random = new Random(1);
      for (int count = 0; count < MESSAGE_COUNT; count += BATCH_SIZE) {
        List<byte[]> payloads = new ArrayList<>();
        random
            .ints(BATCH_SIZE, 0, text.length - PAYLOAD_BYTES)
            .forEach(start -> payloads.add(Arrays.copyOfRange(text, start, start + PAYLOAD_BYTES)));
        author.postAll(channel, payloads).last().saved().join();
      }
    }
    for (int run = 0; run < 8; run++) {
      String channel = channels.get(run % 2);
      try (BalticNode reader =
          createBuilder(directory.resolve("reader" + run)).addContact(contact).start()) {
        author.addChannelMember(channels.get(1), reader.getId()).join();
        long startNanos = System.nanoTime();
        reader.followChannel(channel).join();
        readChannel(reader, channel);
        long caughtUpNanos = System.nanoTime();
        readChannel(reader, channel);
        System.out.printf(
            "%-7.7s catch-up and read %5d ms, second read %4d ms%n",
            channel,
            (caughtUpNanos - startNanos) / 1_000_000,
            (System.nanoTime() - caughtUpNanos) / 1_000_000);
      }
    }
  }

  private static void readChannel(BalticNode node, String channel) {
    try (Subscription subscription = node.subscribe(channel, Cursor.START)) {
      for (int count = 0; count < MESSAGE_COUNT; ) {
        count += subscription.readNext().join().size();
      }
    }
  }

  private static NodeBuilder createBuilder(Path dataDirectory) throws IOException {
    Authority.fromSeed(1).enrollDevice(DeviceClass.LAPTOP).saveIdentity(dataDirectory);
    return BalticNode.builder(dataDirectory)
        .setListenAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
  }
}

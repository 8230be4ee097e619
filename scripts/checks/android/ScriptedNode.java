import io.balticrelay.node.Addresses;
import io.balticrelay.node.BalticNode;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.Message;
import io.balticrelay.node.NodeBuilder;
import io.balticrelay.node.StoredPost;
import io.balticrelay.node.Subscription;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.membership.MembershipConfig.Reachability;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Paths;
import java.security.Security;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.zip.CRC32;
import org.conscrypt.Conscrypt;

/**
 * An application for check_android.py, on either runtime. It answers each command on standard input
 * with one line. Arguments: DATA_DIRECTORY LISTEN_ADDRESS CONTACT_ADDRESS REACHABILITY.
 */
public final class ScriptedNode {
  private static final String CHANNEL = "crew";

  // A payload is the author's id, the author's post index, filler, and the CRC-32 of all those.
  private static final int PAYLOAD_BYTES = 3_300;
  private static final int CHECKSUM_OFFSET = PAYLOAD_BYTES - Integer.BYTES;

  private final BalticNode node;
  private final Subscription subscription;
  private final Queue<Message> uncheckedMessages = new ArrayDeque<>();
  private final Map<Long, Integer> messageCountByAuthor = new HashMap<>();
  private Cursor cursor = Cursor.START;

  private ScriptedNode(BalticNode node) {
    this.node = node;
    subscription = node.subscribe(CHANNEL, Cursor.START);
  }

  public static void main(String[] arguments) {
    try {
      runCommands(arguments);
    } catch (Throwable failure) {
      failure.printStackTrace();
      System.exit(1);
    }
    System.exit(0);
  }

  private static void runCommands(String[] arguments) throws IOException {
    if (System.getProperty("java.vm.name").equals("Dalvik")) {
      // On a phone, the first provider is the platform's Conscrypt, which the bare runtime lacks.
      Security.insertProviderAt(Conscrypt.newProvider(), 1);
    }
    NodeBuilder builder =
        BalticNode.builder(Paths.get(arguments[0]))
            .setListenAddress(Addresses.parse(arguments[1]))
            .setReachability(Reachability.valueOf(arguments[3]))
            .setOffline(true)
            .addChannel(CHANNEL);
    if (!arguments[1].equals(arguments[2])) {
      builder.addContact(Addresses.parse(arguments[2]));
    }
    try (BalticNode node = builder.start();
        BufferedReader input =
            new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))) {
      ScriptedNode application = new ScriptedNode(node);
      System.out.println("started");
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        System.out.println(application.runCommand(line.split(" ")));
      }
    }
  }

  private Object runCommand(String[] words) {
    switch (words[0]) {
      case "connect" -> node.connect().join();
      case "disconnect" -> node.disconnect().join();
      case "post" ->
          postMessages(
              Integer.parseInt(words[1]),
              Integer.parseInt(words[2]),
              Boolean.parseBoolean(words[3]));
      case "await-saved" -> {
        for (StoredPost post : node.getStoredPosts().join()) {
          node.awaitSaved(CHANNEL, post.id()).join();
        }
      }
      case "count-unsaved" -> {
        return node.getStoredPosts().join().size();
      }
      case "count-messages" -> {
        return node.getStatus().join().channels().get(CHANNEL).messageCount();
      }
      case "get-id" -> {
        return node.getId();
      }
      case "create-private" -> {
        String channel = node.createPrivateChannel("leads").join();
        node.addChannelMember(channel, MemberId.parse(words[1])).join();
        return channel;
      }
      case "follow-private" -> node.followChannel(words[1]).join();
      case "post-private" ->
          node.postMessage(words[1], words[2].getBytes(StandardCharsets.UTF_8)).saved().join();
      case "read-private" -> {
        try (Subscription messages = node.subscribe(words[1], Long.parseLong(words[2]))) {
          return new String(messages.readNext().join().get(0).copyPayload(), StandardCharsets.UTF_8);
        }
      }
      case "read" -> {
        return readMessages(Long.parseLong(words[1]));
      }
      default -> throw new IllegalArgumentException("unknown command " + words[0]);
    }
    return "ok";
  }

  /** Returns when the posts from {@code fromIndex} to {@code toIndex}, exclusive, are stored. */
  private void postMessages(int fromIndex, int toIndex, boolean isCompressible) {
    long author = node.getId().value();
    Random random = new Random(author + fromIndex);
    List<byte[]> payloads = new ArrayList<>();
    for (int index = fromIndex; index < toIndex; index++) {
      byte[] payload = new byte[PAYLOAD_BYTES];
      if (!isCompressible) {
        random.nextBytes(payload);
      }
      ByteBuffer buffer = ByteBuffer.wrap(payload).putLong(author).putInt(index);
      buffer.putInt(CHECKSUM_OFFSET, computeChecksum(payload));
      payloads.add(payload);
    }
    node.postAll(CHANNEL, payloads).last().stored().join();
  }

  /** Checks each message's bytes and order up to {@code lastOffset}, and returns that cursor. */
  private Cursor readMessages(long lastOffset) {
    while (cursor.offset() < lastOffset) {
      if (uncheckedMessages.isEmpty()) {
        uncheckedMessages.addAll(subscription.readNext().join());
      }
      Message message = uncheckedMessages.remove();
      ByteBuffer payload = ByteBuffer.wrap(message.copyPayload());
      if (payload.getInt(CHECKSUM_OFFSET) != computeChecksum(payload.array())) {
        throw new IllegalStateException("wrong checksum at offset " + message.offset());
      }
      int expectedIndex = messageCountByAuthor.merge(payload.getLong(), 1, Integer::sum) - 1;
      int index = payload.getInt();
      if (index != expectedIndex) {
        throw new IllegalStateException(
            "offset " + message.offset() + " has index " + index + ", expected " + expectedIndex);
      }
      cursor = message.cursor();
    }
    return cursor;
  }

  private static int computeChecksum(byte[] payload) {
    CRC32 checksum = new CRC32();
    checksum.update(payload, 0, CHECKSUM_OFFSET);
    return (int) checksum.getValue();
  }
}

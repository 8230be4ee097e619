import static java.nio.charset.StandardCharsets.UTF_8;

import io.balticrelay.node.BalticNode;
import io.balticrelay.node.ChannelOptions;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.History;
import io.balticrelay.node.HistoryQuery;
import io.balticrelay.node.Message;
import io.balticrelay.node.Subscription;
import io.balticrelay.node.attachment.ProgressListener;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.identity.MemberId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One process of the phone of docs/android.md. It starts offline, makes one library call for each
 * input line, and prints its outcome as result=TEXT, or result=error TEXT.
 */
public final class PhoneSession {
  private PhoneSession() {}

  public static void main(String[] arguments) throws IOException {
    try (BalticNode node = ClientSupport.createBuilder(arguments).setOffline(true).start()) {
      ClientSupport.printValue("id", node.getId());
      for (String line; (line = ClientSupport.readCommand()) != null && !line.equals("close"); ) {
        Object result;
        try {
          result = runCommand(node, line.split(" "));
        } catch (RuntimeException e) {
          result = "error " + e.toString().replace('\n', ' ');
        }
        ClientSupport.printValue("result", result);
      }
    }
  }

  private static Object runCommand(BalticNode node, String[] words) {
    switch (words[0]) {
      case "follow":
        ChannelOptions options = ChannelOptions.DEFAULT.withPriority(FetchPriority.valueOf(words[2]));
        return node.followChannel(
                words[1], words.length > 3 ? options.withMaxBytes(Long.parseLong(words[3])) : options)
            .join();
      case "create":
        return node.createPrivateChannel(words[1]).join();
      case "add":
        return node.addChannelMember(words[1], MemberId.parse(words[2])).join();
      case "sync":
        BalticNode.SyncResult sync = node.syncChannels(Duration.ofSeconds(25)).join();
        return sync.isComplete() + " " + sync;
      case "post":
        byte[] payload = Arrays.copyOf(words[2].getBytes(UTF_8), Integer.parseInt(words[3]));
        return node.postMessage(words[1], payload, words[2].split("/")[0]).stored().join();
      case "put":
        return node.getAttachments().putFile(words[1], Path.of(words[2]), ProgressListener.NONE).join();
      case "get":
        return node.getAttachments()
            .getFile(words[1], Path.of(words[2]), Duration.ofSeconds(30), ProgressListener.NONE)
            .join();
      case "page":
        History page = node.readHistory(words[1], HistoryQuery.NEWEST.withPreview()).join();
        return page.isComplete() + " " + formatTexts(page.messages());
      case "read":
        return readDeviceStream(node, words.length > 1 ? Cursor.parse(words[1]) : Cursor.START);
      case "status":
        return node.getStatus().join().channels().get(words[1]);
      case "disconnect":
        return node.disconnect().join();
      default:
        throw new IllegalArgumentException("unknown command " + words[0]);
    }
  }

  /** Returns the cursor at the present end, and the texts before it. */
  private static String readDeviceStream(BalticNode node, Cursor cursor) {
    try (Subscription subscription = node.subscribeAll(cursor)) {
      List<Message> messages = new ArrayList<>();
      for (List<Message> batch; !(batch = subscription.readAvailable().join()).isEmpty(); ) {
        messages.addAll(batch);
      }
      return subscription.getResumeCursor() + " " + formatTexts(messages);
    }
  }

  private static String formatTexts(List<Message> messages) {
    List<String> texts = new ArrayList<>();
    messages.forEach(message -> texts.add(new String(message.copyPayload(), UTF_8).split("\0", 2)[0]));
    return String.join(" ", texts);
  }
}

import static java.nio.charset.StandardCharsets.UTF_8;

import io.balticrelay.node.BalticException;
import io.balticrelay.node.BalticNode;
import io.balticrelay.node.ChannelOptions;
import io.balticrelay.node.ChannelProgress;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.History;
import io.balticrelay.node.HistoryQuery;
import io.balticrelay.node.Message;
import io.balticrelay.node.MessageId;
import io.balticrelay.node.NodeListener;
import io.balticrelay.node.PostReceipt;
import io.balticrelay.node.Subscription;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.sync.LastWriterWinsMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Makes one library call for each input line, and prints its outcome as result=JSON. */
public final class LibraryShell {
  private static final String DEVICE_STREAM = "*";
  private static final int TEXT_BYTES = 40;

  private final String[] arguments;
  private final Map<String, Boolean> caughtUpEvents = new ConcurrentHashMap<>();
  private final Map<String, LastWriterWinsMap> maps = new HashMap<>();
  private final Map<String, Subscription> subscriptions = new HashMap<>();
  private final Map<String, List<Object>> records = new HashMap<>();
  private BalticNode node;

  private LibraryShell(String[] arguments) {
    this.arguments = arguments;
  }

  public static void main(String[] arguments) throws IOException {
    LibraryShell shell = new LibraryShell(arguments);
    for (String line; (line = ClientSupport.readCommand()) != null; ) {
      Object result;
      try {
        result = shell.runCommand(line.split(" "));
      } catch (RuntimeException e) {
        result = describeFailure(e);
      }
      ClientSupport.printValue("result", encodeJson(result));
    }
  }

  private Object runCommand(String[] words) throws IOException {
    String channel = words.length > 1 ? words[1] : "";
    switch (words[0]) {
      case "start":
        caughtUpEvents.clear();
        node =
            ClientSupport.createBuilder(arguments)
                .setOffline(channel.equals("offline"))
                .addListener(
                    new NodeListener() {
                      @Override
                      public void onCaughtUpChanged(String name, boolean isCaughtUp) {
                        caughtUpEvents.put(name, isCaughtUp);
                      }
                    })
                .start();
        return node.getId();
      case "close":
        node.close();
        return null;
      case "abort":
        node.abort();
        return null;
      case "connect":
        return node.connect().join();
      case "disconnect":
        return node.disconnect().join();
      case "follow":
        return node.followChannel(channel, parseOptions(words)).join();
      case "unfollow":
        node.unfollowChannel(channel).join();
        return caughtUpEvents.remove(channel);
      case "evict":
        boolean isEvicted = node.evictChannel(channel, parseDuration(words[2])).join();
        caughtUpEvents.remove(channel);
        return isEvicted;
      case "sync":
        BalticNode.SyncResult sync = node.syncChannels(parseDuration(words[1])).join();
        return Map.of("caughtUp", sync.isCaughtUp(), "unsavedCount", sync.unsavedCount());
      case "status":
        return describeProgress(channel);
      case "post":
        return postMessage(channel, words[2], words[3], Integer.parseInt(words[4]), words[5]);
      case "post_status":
        return node.getPostStatus(channel, MessageId.parse(words[2])).join().isSaved();
      case "await_saved":
        return node.awaitSaved(channel, MessageId.parse(words[2]))
            .orTimeout(Long.parseLong(words[3]), TimeUnit.MILLISECONDS)
            .join();
      case "history":
        return readHistory(channel, words);
      case "subscribe":
        return startReader(channel, Cursor.parse(words[2]));
      case "take":
        return takeRecords(channel);
      case "create_private":
        return node.createPrivateChannel(channel).join();
      case "add_member":
        return node.addChannelMember(channel, MemberId.parse(words[2])).join();
      case "attach":
        return node.attachDigest(channel, getMap(channel)).join();
      case "put":
        getMap(channel).put(words[2], words[3].getBytes(UTF_8));
        return node.announceDigest(channel).join();
      case "get":
        byte[] value = getMap(channel).get(words[2]);
        return value == null ? null : new String(value, UTF_8);
      default:
        throw new IllegalArgumentException("unknown command " + words[0]);
    }
  }

  private LastWriterWinsMap getMap(String channel) {
    return maps.computeIfAbsent(channel, key -> new LastWriterWinsMap());
  }

  private static Duration parseDuration(String millis) {
    return Duration.ofMillis(Long.parseLong(millis));
  }

  private static ChannelOptions parseOptions(String[] words) {
    ChannelOptions options = ChannelOptions.DEFAULT;
    for (int index = 2; index < words.length; index += 2) {
      String value = words[index + 1];
      options =
          switch (words[index]) {
            case "priority" -> options.withPriority(FetchPriority.valueOf(value));
            case "since" -> options.withSince(Long.parseLong(value));
            default -> options.withMaxBytes(Long.parseLong(value));
          };
    }
    return options;
  }

  private Object describeProgress(String channel) {
    ChannelProgress progress = node.getStatus().join().channels().get(channel);
    return Map.of(
        "caughtUp", progress.isCaughtUp(),
        "event", caughtUpEvents.getOrDefault(channel, false),
        "messageCount", progress.messageCount(),
        "floorOffset", progress.floorOffset(),
        "unsavedCount", progress.unsavedCount(),
        "text", progress);
  }

  /** {@code key} is "-" for none, a number for a post id, and otherwise an idempotency key. */
  private Object postMessage(String channel, String key, String text, int size, String wait) {
    byte[] payload = Arrays.copyOf(text.getBytes(UTF_8), Math.max(size, text.length()));
    PostReceipt receipt =
        key.equals("-")
            ? node.postMessage(channel, payload)
            : key.matches("-?\\d+")
                ? node.postMessage(channel, payload, Long.parseLong(key))
                : node.postMessage(channel, payload, key);
    (wait.equals("saved") ? receipt.saved() : receipt.stored())
        .orTimeout(20, TimeUnit.SECONDS)
        .join();
    return receipt.id();
  }

  private Object readHistory(String channel, String[] words) {
    HistoryQuery query = HistoryQuery.NEWEST;
    for (int index = 2; index < words.length; index += 2) {
      String value = words[index + 1];
      query =
          switch (words[index]) {
            case "limit" -> query.withLimit(Integer.parseInt(value));
            case "before" -> query.withBefore(value);
            case "time" -> query.withBeforeTime(Instant.ofEpochMilli(Long.parseLong(value)));
            case "bytes" -> query.withMaxPayloadBytes(Integer.parseInt(value));
            default -> value.equals("True") ? query.withPreview() : query;
          };
    }
    History page = node.readHistory(channel, query).join();
    Map<String, Object> result = new HashMap<>();
    result.put("messages", page.messages().stream().map(LibraryShell::consumeMessage).toList());
    result.put("next", page.next());
    result.put("complete", page.isComplete());
    return result;
  }

  private Object startReader(String stream, Cursor cursor) {
    Subscription subscription =
        stream.equals(DEVICE_STREAM) ? node.subscribeAll(cursor) : node.subscribe(stream, cursor);
    subscriptions.put(stream, subscription);
    List<Object> output = Collections.synchronizedList(new ArrayList<>());
    records.put(stream, output);
    readMessages(subscription, subscription.getCursor(), output);
    return null;
  }

  /** The asynchronous reader of docs/library.md. A failure is its last record. */
  private static void readMessages(Subscription subscription, Cursor cursor, List<Object> output) {
    subscription
        .readNext(cursor)
        .thenAcceptAsync(
            batch -> {
              batch.forEach(message -> output.add(consumeMessage(message)));
              readMessages(subscription, batch.get(batch.size() - 1).cursor(), output);
            })
        .exceptionally(
            failure -> {
              Map<String, Object> record = describeFailure(failure);
              record.put("position", subscription.getResumeCursor());
              subscription.close();
              output.add(record);
              return null;
            });
  }

  private Object takeRecords(String stream) {
    List<Object> output = records.get(stream);
    synchronized (output) {
      List<Object> taken = new ArrayList<>(output);
      output.clear();
      return taken;
    }
  }

  /** Also overwrites the payload, whose buffer the reader owns. */
  private static Object consumeMessage(Message message) {
    ByteBuffer payload = message.payload();
    int size = payload.remaining();
    byte[] start = Arrays.copyOf(message.copyPayload(), Math.min(size, TEXT_BYTES));
    if (!payload.isReadOnly()) {
      payload.put(new byte[size]);
    }
    return Map.of(
        "channel", message.channel(),
        "id", message.id(),
        "sequence", message.sequence(),
        "cursor", message.cursor(),
        "timestamp", message.timestampMillis(),
        "backfill", message.isBackfill(),
        "size", size,
        "text", new String(start, UTF_8).split("[\0 ]", 2)[0]);
  }

  private static Map<String, Object> describeFailure(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    Map<String, Object> record = new HashMap<>();
    record.put("error", cause.getClass().getSimpleName());
    record.put("message", cause.getMessage());
    if (cause instanceof BalticException refusal) {
      record.put("error", refusal.getReason());
      record.put("resume", refusal.getResumeCursor());
    }
    return record;
  }

  private static String encodeJson(Object value) {
    if (value == null || value instanceof Number || value instanceof Boolean) {
      return String.valueOf(value);
    } else if (value instanceof Map<?, ?> map) {
      return map.entrySet().stream()
          .map(entry -> encodeJson(entry.getKey()) + ":" + encodeJson(entry.getValue()))
          .collect(Collectors.joining(",", "{", "}"));
    } else if (value instanceof Collection<?> items) {
      return items.stream().map(LibraryShell::encodeJson).collect(Collectors.joining(",", "[", "]"));
    }
    return '"' + value.toString().replaceAll("[\"\\\\\\p{Cc}]", "?") + '"';
  }
}

import io.balticrelay.node.Cursor;
import io.balticrelay.node.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The messages that an application has processed, in order and with duplicates. Thread-safe. */
final class ProcessedMessages {
  private final List<Message> messages = new ArrayList<>();

  synchronized void addAll(List<Message> batch) {
    messages.addAll(batch);
  }

  /** Returns the cursor of the last processed message of {@code channel}. */
  synchronized Cursor getCursor(String channel) {
    return messages.stream()
        .filter(message -> message.channel().equals(channel))
        .map(Message::cursor)
        .reduce(Cursor.START, (earlier, later) -> later);
  }

  synchronized List<Long> listNumbers(Function<Message, Long> numberGetter) {
    return messages.stream().map(numberGetter).toList();
  }

  /** Returns CHANNEL/NUMBER for each message, separated by spaces. */
  synchronized String formatMessages(Function<Message, Long> numberGetter) {
    return messages.stream()
        .map(message -> message.channel() + "/" + numberGetter.apply(message))
        .collect(Collectors.joining(" "));
  }
}

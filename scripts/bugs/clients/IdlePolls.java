import io.balticrelay.node.BalticNode;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.Message;
import io.balticrelay.node.Subscription;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;

/** Polls a quiet channel with a timed stage, and measures the heap that the polls retain. */
public final class IdlePolls {
  /** One hour of polls with a timeout of 100 ms. */
  private static final int IDLE_POLL_COUNT = 36_000;

  private static final AtomicInteger DECODE_COUNT = new AtomicInteger();

  public static void main(String[] arguments) throws Exception {
    try (BalticNode node = ClientSupport.createBuilder(arguments).start();
        Subscription subscription = node.subscribe(ClientSupport.CHANNEL, Cursor.START)) {
      ClientSupport.waitUntilCaughtUp(node);
      long initialBytes = measureHeapBytes();
      for (int index = 0; index < IDLE_POLL_COUNT; index++) {
        pollMessages(subscription, 1);
      }
      ClientSupport.printValue("retainedBytes", measureHeapBytes() - initialBytes);
      node.postMessage(ClientSupport.CHANNEL, new byte[1]).saved().join();
      ClientSupport.pollCondition(() -> !pollMessages(subscription, 100_000).isEmpty(), 30);
      ClientSupport.sleepMillis(5_000);
      ClientSupport.printValue("decodeCount", DECODE_COUNT.get());
    }
  }

  private static long measureHeapBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  private static List<Long> pollMessages(Subscription subscription, long timeoutMicros) {
    try {
      if (ClientSupport.IS_CONTROL) {
        return decodeMessages(subscription.readNext().get(timeoutMicros, TimeUnit.MICROSECONDS));
      }
      return subscription
          .readNext(Cursor.START)
          .thenApply(IdlePolls::decodeMessages)
          .get(timeoutMicros, TimeUnit.MICROSECONDS);
    } catch (TimeoutException e) {
      return List.of();
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  private static List<Long> decodeMessages(List<Message> messages) {
    DECODE_COUNT.incrementAndGet();
    return messages.stream().map(Message::sequence).toList();
  }
}

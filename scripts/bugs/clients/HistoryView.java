import io.balticrelay.node.Addresses;
import io.balticrelay.node.BalticNode;
import io.balticrelay.node.History;
import io.balticrelay.node.HistoryQuery;
import io.balticrelay.node.NodeListener;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Keeps a channel's newest history page, and reads it again on the events that docs/library.md
 * names. Takes DATA_DIRECTORY, CONTACT and CHANNEL. Each command prints the kept and a new page.
 */
public final class HistoryView {
  private static final HistoryQuery QUERY = HistoryQuery.NEWEST.withPreview();

  public static void main(String[] arguments) throws Exception {
    String channel = arguments[2];
    Semaphore events = new Semaphore(1);
    NodeListener listener =
        new NodeListener() {
          @Override
          public void onCaughtUpChanged(String name, boolean isCaughtUp) {
            events.release();
          }

          @Override
          public void onPreviewChanged(String name) {
            events.release();
          }
        };
    BalticNode node =
        BalticNode.builder(Path.of(arguments[0]))
            .setListenAddress(Addresses.parse("127.0.0.1:0"))
            .addContact(Addresses.parse(arguments[1]))
            .addChannel(channel)
            .addListener(listener)
            .start();
    AtomicReference<History> keptPage =
        new AtomicReference<>(node.readHistory(channel, QUERY).join());
    Thread reader =
        new Thread(
            () -> {
              while (true) {
                events.acquireUninterruptibly();
                keptPage.set(node.readHistory(channel, QUERY).join());
              }
            });
    reader.setDaemon(true);
    reader.start();
    while (ClientSupport.readCommand() != null) {
      History newPage = node.readHistory(channel, QUERY).join();
      ClientSupport.printValue("keptCount", keptPage.get().messages().size());
      ClientSupport.printValue("newCount", newPage.messages().size());
      ClientSupport.printValue("isComplete", newPage.isComplete());
    }
  }
}

package io.balticrelay.store.state;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.store.context.StoreContext;
import io.balticrelay.store.file.Disk;
import io.balticrelay.store.segment.SegmentDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Keeps an unreadable {@code state} file from hiding its channel's intact log. After a delay the
 * file is renamed, and the channel continues as after the loss of its state. The first load that
 * can read the file again takes the values that are still missing. Confined to the protocol thread.
 */
public final class UnreadableStates {
  public static final int DELAY_TICK_COUNT = 15;

  /** Failures that are further apart are unrelated. */
  private static final int MAX_GAP_TICK_COUNT = 300;

  private static final String FILE_PREFIX = StateMap.FILE_NAME + "-unreadable-";

  private final StoreContext context;
  private final Map<ChannelId, Outage> outages = new HashMap<>();

  private record Outage(long firstTick, long lastTick) {}

  UnreadableStates(StoreContext context) {
    this.context = context;
  }

  /** Opens the state of {@code channel}. It is given up only if {@code isLogOpen}. */
  StateMap openState(ChannelId channel, boolean isLogOpen) throws IOException {
    Path directory = SegmentDirectory.getChannelPath(context.getDirectory(), channel);
    NavigableSet<String> names = new TreeSet<>(Disk.listFileNames(directory));
    names.removeIf(name -> !name.matches(FILE_PREFIX + "[0-9a-f]{16}"));
    StateMap state;
    try {
      state = StateMap.openChannelState(context, channel);
    } catch (IOException e) {
      long tickCount = context.clock().getTickCount();
      outages.values().removeIf(outage -> tickCount - outage.lastTick > MAX_GAP_TICK_COUNT);
      long firstTick = outages.getOrDefault(channel, new Outage(tickCount, tickCount)).firstTick;
      outages.put(channel, new Outage(firstTick, tickCount));
      if (!isLogOpen || tickCount - firstTick < DELAY_TICK_COUNT) {
        throw e;
      }
      long number =
          names.isEmpty()
              ? 0
              : Identifiers.parseHex(names.last().substring(FILE_PREFIX.length())) + 1;
      String name = FILE_PREFIX + Identifiers.formatHex(number);
      context.lock().requireIntactStore();
      context.disk().renameFile(directory.resolve(StateMap.FILE_NAME), directory.resolve(name));
      context.reportFailure(
          "read the state, which is therefore kept as " + name + ",", directory, e);
      state = StateMap.openChannelState(context, channel);
    }
    outages.remove(channel);
    for (String name : names.descendingSet()) {
      restoreValues(channel, directory.resolve(name), state);
    }
    return state;
  }

  private void restoreValues(ChannelId channel, Path path, StateMap state) {
    try {
      StateMap.readValues(context, channel, path)
          .forEach(
              (key, value) -> {
                if (state.readValue(key) == null) {
                  state.writeValue(key, value);
                }
              });
    } catch (IOException | StoreException e) {
      return; // The next load tries again.
    }
    context
        .committer()
        .requestSync(
            channel,
            failure -> {
              if (failure == null) {
                context.files().deleteFile(path);
              }
            });
  }
}

package io.balticrelay.node;

import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.node.internal.codec.LineFiles;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.store.file.DurableFiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.LoggerFactory;

/**
 * The files {@code channels}, {@code priorities}, {@code since}, {@code max-bytes}, {@code
 * contacts} and {@code added-contacts} in {@code identity/}, which survive the loss of the store.
 * Each is UTF-8 text with one entry per line.
 */
public final class NodeConfiguration {
  /** Below {@link ChannelOptions#MIN_MAX_BYTES}, so that tests can evict few messages. */
  private static final long MIN_STORED_MAX_BYTES = 4_096;

  private final Path channelsFile;
  private final Path prioritiesFile;
  private final Path sinceFile;
  private final Path maxBytesFile;
  private final Path contactsFile;
  private final Path addedContactsFile;

  public NodeConfiguration(Path dataDirectory) {
    Path identityDirectory = DeviceIdentity.getDirectory(dataDirectory);
    channelsFile = identityDirectory.resolve("channels");
    prioritiesFile = identityDirectory.resolve("priorities");
    sinceFile = identityDirectory.resolve("since");
    maxBytesFile = identityDirectory.resolve("max-bytes");
    contactsFile = identityDirectory.resolve("contacts");
    addedContactsFile = identityDirectory.resolve("added-contacts");
  }

  /** Returns the exact names of the followed channels, without normalizing them. */
  public List<String> readChannels() throws IOException {
    return readEntries(channelsFile, ChannelNames::checkExactName);
  }

  /** Replaces the followed channels. A running node does not notice. */
  public void writeChannels(Collection<String> names) {
    writeEntries(channelsFile, names);
  }

  /** Returns the priorities by channel name. Each line is a priority, white space and a name. */
  public Map<String, FetchPriority> readPriorities() throws IOException {
    return readOptions(prioritiesFile, NodeConfiguration::parsePriority);
  }

  /** Returns the timestamps of the oldest history to fetch, by channel name. */
  public Map<String, Long> readSinceMillis() throws IOException {
    return readOptions(sinceFile, Long::parseUnsignedLong);
  }

  public void writeSinceMillis(Map<String, Long> sinceMillis) {
    writeOptions(sinceFile, sinceMillis);
  }

  /** Returns the limits on the channels' files, by channel name. */
  public Map<String, Long> readMaxBytes() throws IOException {
    return readOptions(maxBytesFile, NodeConfiguration::parseMaxBytes);
  }

  private static long parseMaxBytes(String text) {
    long maxBytes = Long.parseLong(text);
    if (maxBytes < MIN_STORED_MAX_BYTES) {
      throw new IllegalArgumentException(
          "max_bytes must be at least " + MIN_STORED_MAX_BYTES + ", got " + text);
    }
    return maxBytes;
  }

  public void writeMaxBytes(Map<String, Long> maxBytes) {
    writeOptions(maxBytesFile, maxBytes);
  }

  private <T> Map<String, T> readOptions(Path file, Function<String, T> parser) throws IOException {
    Map<String, T> options = new TreeMap<>();
    List<String> channels = readChannels();
    readEntries(file, line -> parseOptionLine(line, parser, channels))
        .forEach(entry -> options.put(entry.getKey(), entry.getValue()));
    return options;
  }

  private static <T> Map.Entry<String, T> parseOptionLine(
      String line, Function<String, T> parser, List<String> channels) {
    String[] fields = line.split("[ \\t]+|\\h[ \\t]*", 2);
    T value = parser.apply(fields[0]);
    String name = fields.length == 2 ? fields[1] : "";
    return Map.entry(channels.contains(name) ? name : ChannelNames.normalizeName(name), value);
  }

  /**
   * Parses {@code high}, {@code normal}, {@code paused} or {@code on-demand}.
   *
   * @throws IllegalArgumentException for any other text
   */
  public static FetchPriority parsePriority(String text) {
    for (FetchPriority priority : FetchPriority.values()) {
      if (priority.formatName().equalsIgnoreCase(text)) {
        return priority;
      }
    }
    throw new IllegalArgumentException(
        "priority must be high, normal, paused or on-demand, got '" + text + "'");
  }

  public void writePriorities(Map<String, FetchPriority> priorities) {
    Map<String, String> names = new TreeMap<>();
    priorities.forEach((channel, priority) -> names.put(channel, priority.formatName()));
    writeOptions(prioritiesFile, names);
  }

  private static void writeOptions(Path file, Map<String, ?> options) {
    List<String> lines = new ArrayList<>();
    options.forEach((name, value) -> lines.add(value + " " + name));
    writeEntries(file, lines);
  }

  /** Returns the configured contacts. Their hosts are not resolved. */
  public List<InetSocketAddress> readContacts() throws IOException {
    return readEntries(contactsFile, Addresses::parseContact);
  }

  /** Replaces the configured contacts, each {@code HOST:PORT}. A running node does not notice. */
  public void writeContacts(Collection<String> addresses) {
    writeEntries(contactsFile, addresses);
  }

  /**
   * Records and returns {@code added}, or if that is empty, returns the last that were recorded.
   * They replace the earlier ones, so that obsolete addresses do not accumulate. No failure of the
   * file keeps the node from starting.
   */
  public Collection<InetSocketAddress> updateAddedContacts(Collection<InetSocketAddress> added) {
    try {
      if (added.isEmpty()) {
        return readEntries(addedContactsFile, Addresses::parseContact);
      }
      List<String> lines = added.stream().map(Addresses::format).collect(Collectors.toList());
      if (Files.notExists(addedContactsFile)
          || !lines.equals(Files.readAllLines(addedContactsFile))) {
        writeEntries(addedContactsFile, lines);
      }
    } catch (IOException | StoreException | IllegalArgumentException e) {
      LoggerFactory.getLogger(BalticNode.class)
          .warn("cannot use {}: {}", addedContactsFile, e.getMessage());
    }
    return added;
  }

  private static <T> List<T> readEntries(Path file, Function<String, T> parser) throws IOException {
    return Files.notExists(file) ? List.of() : LineFiles.readEntries(file, parser);
  }

  private static void writeEntries(Path file, Collection<String> entries) {
    StringBuilder text = new StringBuilder();
    entries.forEach(entry -> text.append(entry).append('\n'));
    DurableFiles.replaceFile(file, text.toString().getBytes(StandardCharsets.UTF_8));
  }
}

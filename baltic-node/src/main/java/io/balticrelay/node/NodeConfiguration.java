package io.balticrelay.node;

import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.store.DurableFiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * The files {@code channels}, {@code priorities} and {@code contacts} in {@code identity/}, which
 * survive the loss of the store. Each is UTF-8 text with one entry per line.
 */
public final class NodeConfiguration {
  private final Path channelsFile;
  private final Path prioritiesFile;
  private final Path contactsFile;

  public NodeConfiguration(Path dataDirectory) {
    Path identityDirectory = DeviceIdentity.getDirectory(dataDirectory);
    channelsFile = identityDirectory.resolve("channels");
    prioritiesFile = identityDirectory.resolve("priorities");
    contactsFile = identityDirectory.resolve("contacts");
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
    Map<String, FetchPriority> priorities = new TreeMap<>();
    List<String> channels = readChannels();
    readEntries(prioritiesFile, line -> parsePriorityLine(line, channels))
        .forEach(entry -> priorities.put(entry.getKey(), entry.getValue()));
    return priorities;
  }

  private static Map.Entry<String, FetchPriority> parsePriorityLine(
      String line, List<String> channels) {
    String[] fields = line.split("\\h+", 2);
    FetchPriority priority = parsePriority(fields[0]);
    String name = fields.length == 2 ? fields[1] : "";
    return Map.entry(channels.contains(name) ? name : ChannelNames.normalizeName(name), priority);
  }

  /**
   * Parses {@code high}, {@code normal} or {@code paused}.
   *
   * @throws IllegalArgumentException for any other text
   */
  public static FetchPriority parsePriority(String text) {
    try {
      return FetchPriority.valueOf(text.toUpperCase(Locale.ROOT));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "priority must be high, normal or paused, got '" + text + "'", e);
    }
  }

  void writePriorities(Map<String, FetchPriority> priorities) {
    List<String> lines = new ArrayList<>();
    priorities.forEach(
        (name, priority) -> lines.add(priority.name().toLowerCase(Locale.ROOT) + " " + name));
    writeEntries(prioritiesFile, lines);
  }

  /** Returns the configured contacts. Their hosts are not resolved. */
  public List<InetSocketAddress> readContacts() throws IOException {
    return readEntries(contactsFile, Addresses::parseContact);
  }

  /** Replaces the configured contacts, each {@code HOST:PORT}. A running node does not notice. */
  public void writeContacts(Collection<String> addresses) {
    writeEntries(contactsFile, addresses);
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

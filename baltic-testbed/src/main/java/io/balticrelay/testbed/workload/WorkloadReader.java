package io.balticrelay.testbed.workload;

import static io.balticrelay.testbed.workload.Checks.requireValid;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.overlay.NatType;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/** Reads and validates a workload file: JSON Lines, optionally gzip-compressed. */
public final class WorkloadReader {
  static final int FORMAT_VERSION = 1;

  private static final int BUFFER_BYTES = 65_536;
  private static final ObjectMapper MAPPER =
      new ObjectMapper(
          JsonFactory.builder()
              .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
              .streamReadConstraints(
                  StreamReadConstraints.builder()
                      .maxNestingDepth(16)
                      .maxStringLength(4_096)
                      .maxNameLength(4_096)
                      .maxDocumentLength(4L << 30)
                      .build())
              .build());

  private @Nullable WorkloadBuilder builder;
  private int lineNumber = 1;

  private WorkloadReader() {}

  /**
   * Reads {@code file}.
   *
   * @throws IllegalArgumentException if it is invalid, with the line number and the cause
   */
  public static Workload readWorkload(Path file) throws IOException {
    requireValid(!Files.isDirectory(file), "%s is a directory, expected a workload file", file);
    WorkloadReader reader = new WorkloadReader();
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES)) {
      return reader.readRecords(
          isCompressed(input) ? new GZIPInputStream(input, BUFFER_BYTES) : input);
    } catch (JsonProcessingException e) {
      int line = e.getLocation() == null ? reader.lineNumber : e.getLocation().getLineNr();
      throw createError(file, line, "invalid JSON: " + e.getOriginalMessage(), e);
    } catch (EOFException | ZipException e) {
      throw createError(file, reader.lineNumber, "damaged gzip data: " + e.getMessage(), e);
    } catch (IllegalArgumentException e) {
      throw createError(file, reader.lineNumber, String.valueOf(e.getMessage()), e);
    }
  }

  private static IllegalArgumentException createError(
      Path file, int line, String message, Exception cause) {
    return new IllegalArgumentException(file + ", line " + line + ": " + message, cause);
  }

  private static boolean isCompressed(InputStream input) throws IOException {
    input.mark(2);
    int magic = input.read() | (input.read() << Byte.SIZE);
    input.reset();
    return magic == GZIPInputStream.GZIP_MAGIC;
  }

  private Workload readRecords(InputStream input) throws IOException {
    try (JsonParser parser = MAPPER.createParser(input)) {
      while (parser.nextToken() != null) {
        lineNumber = parser.currentTokenLocation().getLineNr();
        JsonFields fields = new JsonFields(MAPPER.readTree(parser));
        if (builder == null) {
          builder = new WorkloadBuilder(readHeader(fields));
        } else {
          readRecord(fields, builder);
        }
      }
    }
    requireValid(builder != null, "the file has no workload record");
    return Objects.requireNonNull(builder).build();
  }

  private static Workload.Header readHeader(JsonFields fields) {
    requireValid(
        fields.getText("type").equals("workload"),
        "the first record's type must be \"workload\", got %s",
        fields.getField("type"));
    requireValid(
        fields.getInt("version") == FORMAT_VERSION,
        "version must be %d, got %s",
        FORMAT_VERSION,
        fields.getField("version"));
    List<Phase> phases =
        fields.hasField("phases")
            ? fields.getList("phases").stream()
                .map(JsonFields::new)
                .map(phase -> new Phase(phase.getText("name"), phase.getMicros("from_s")))
                .toList()
            : Phase.SINGLE;
    return new Workload.Header(
        fields.getText("name"),
        fields.getLong("seed"),
        fields.getMicros("duration_s"),
        phases,
        fields.hasValue("payload")
            ? fields.getEnum("payload", PayloadKind.values())
            : PayloadKind.RANDOM);
  }

  private static void readRecord(JsonFields fields, WorkloadBuilder builder) {
    String type = fields.getText("type");
    switch (type) {
      case "device" -> builder.addDevice(readDevice(fields, builder));
      case "history" -> builder.addHistory(readHistory(fields, builder));
      case "partition" -> builder.addEvent(readPartition(fields, builder));
      case "heal" -> builder.addEvent(new Event.Heal(fields.getMicros("t")));
      case "post",
          "put",
          "open",
          "offline",
          "online",
          "snapshot",
          "pause",
          "resume",
          "follow",
          "unfollow",
          "rebind",
          "link" ->
          readDeviceEvent(type, fields, builder);
      default ->
          throw new IllegalArgumentException("unexpected record type " + fields.getField("type"));
    }
  }

  private static Device readDevice(JsonFields fields, WorkloadBuilder builder) {
    return new Device(
        builder.getDeviceCount(),
        fields.getText("id"),
        fields.getEnum("class", DeviceClass.values()),
        fields.getEnum("nat", NatType.values()),
        fields.getList("channels").stream()
            .map(name -> builder.resolveChannel(JsonFields.toText(name, "a channel")))
            .toList(),
        fields.getLink(AccessLink.IDEAL),
        fields.getBoolean("online"),
        fields.getField("synced_until_s").isNull()
            ? Device.EMPTY_STORE
            : fields.getMicros("synced_until_s"),
        new LocalNetwork(
            fields.hasValue("nat_mapping_limit")
                ? fields.getInt("nat_mapping_limit")
                : LocalNetwork.DEFAULT.natMappingLimit(),
            fields.hasValue("nat_mapping_timeout_s")
                ? fields.getInt("nat_mapping_timeout_s")
                : LocalNetwork.DEFAULT.natMappingSeconds(),
            fields.hasValue("udp_blocked") && fields.getBoolean("udp_blocked"),
            fields.hasValue("site") ? readSite(fields) : null));
  }

  private static String readSite(JsonFields fields) {
    return fields.getField("site").isIntegralNumber()
        ? fields.getField("site").asText()
        : fields.getText("site");
  }

  private static History readHistory(JsonFields fields, WorkloadBuilder builder) {
    return new History(
        readChannel(fields, builder),
        fields.getMicros("from_s"),
        fields.getMicros("to_s"),
        fields.getInt("size"),
        new JsonFields(fields.getField("counts"))
            .node()
            .propertyStream()
            .map(
                entry ->
                    new History.AuthorCount(
                        builder.resolveDevice(entry.getKey()),
                        JsonFields.toInt(entry.getValue(), "a count")))
            .toList());
  }

  private static Event readPartition(JsonFields fields, WorkloadBuilder builder) {
    List<List<Integer>> groups = new ArrayList<>();
    for (JsonNode group : fields.getList("groups")) {
      groups.add(
          JsonFields.toList(group, "a group").stream()
              .map(id -> builder.resolveDevice(JsonFields.toText(id, "a device id")))
              .toList());
    }
    return new Event.Partition(
        fields.getMicros("t"), groups, fields.hasValue("partial") && fields.getBoolean("partial"));
  }

  private static void readDeviceEvent(String type, JsonFields fields, WorkloadBuilder builder) {
    long time = fields.getMicros("t");
    int device = builder.resolveDevice(fields.getText("device"));
    switch (type) {
      case "post" ->
          builder.addPost(time, device, readChannel(fields, builder), fields.getInt("size"));
      case "put" ->
          builder.addPut(time, device, readChannel(fields, builder), fields.getInt("size"));
      case "open" -> builder.addOpen(time, device, fields.getInt("attachment"));
      case "online" ->
          builder.addOnline(
              time,
              device,
              fields.hasValue("disk")
                  ? fields.getEnum("disk", Event.Disk.values())
                  : Event.Disk.INTACT,
              fields.hasValue("priority_channel")
                  ? builder.resolveChannel(fields.getText("priority_channel"))
                  : Event.Online.BUSIEST_CHANNEL);
      case "offline" ->
          builder.addEvent(
              new Event.Offline(time, device, fields.getEnum("mode", Event.OfflineMode.values())));
      case "snapshot" -> builder.addEvent(new Event.Snapshot(time, device));
      case "pause" -> builder.addEvent(new Event.Pause(time, device));
      case "resume" -> builder.addEvent(new Event.Resume(time, device));
      case "follow" ->
          builder.addEvent(new Event.Follow(time, device, readChannel(fields, builder)));
      case "unfollow" ->
          builder.addEvent(new Event.Unfollow(time, device, readChannel(fields, builder)));
      case "rebind" -> builder.addEvent(new Event.Rebind(time, device));
      default ->
          builder.addEvent(
              new Event.LinkChange(time, device, fields.getLink(builder.getState(device).link())));
    }
  }

  private static int readChannel(JsonFields fields, WorkloadBuilder builder) {
    return builder.resolveChannel(fields.getText("channel"));
  }
}

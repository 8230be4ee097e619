package io.balticrelay.testbed.workload;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** Writes a workload file that {@link WorkloadReader} reads back as an equal workload. */
public final class WorkloadWriter {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final int MICROS_SCALE = 6;

  private final Workload workload;
  private final Map<Long, Integer> attachmentIndexes = new HashMap<>();

  private WorkloadWriter(Workload workload) {
    this.workload = workload;
  }

  /** Writes {@code file}, gzip-compressed if its name ends in {@code .gz}. */
  public static void writeWorkload(Workload workload, Path file) throws IOException {
    WorkloadWriter writer = new WorkloadWriter(workload);
    try (OutputStream raw = Files.newOutputStream(file);
        OutputStream output =
            new BufferedOutputStream(
                file.toString().endsWith(".gz") ? new GZIPOutputStream(raw) : raw)) {
      writeLine(writer.formatHeader(), output);
      for (Device device : workload.getDevices()) {
        writeLine(writer.formatDevice(device), output);
      }
      for (History history : workload.getHistories()) {
        writeLine(writer.formatHistory(history), output);
      }
      for (Event event : workload.getEvents()) {
        writeLine(writer.formatEvent(event), output);
      }
    }
  }

  private static void writeLine(ObjectNode node, OutputStream output) throws IOException {
    output.write(MAPPER.writeValueAsBytes(node));
    output.write('\n');
  }

  private ObjectNode formatHeader() {
    ObjectNode node =
        createRecord("workload")
            .put("version", WorkloadReader.FORMAT_VERSION)
            .put("name", workload.getName())
            .put("seed", workload.getSeed())
            .put("duration_s", toSeconds(workload.getDurationMicros()));
    if (workload.getPayloadKind() != PayloadKind.RANDOM) {
      node.put("payload", JsonFields.formatEnum(workload.getPayloadKind()));
    }
    if (!workload.getPhases().equals(Phase.SINGLE)) {
      ArrayNode phases = node.putArray("phases");
      for (Phase phase : workload.getPhases()) {
        phases.addObject().put("name", phase.name()).put("from_s", toSeconds(phase.startMicros()));
      }
    }
    return node;
  }

  private ObjectNode formatDevice(Device device) {
    ObjectNode node =
        createRecord("device")
            .put("id", device.id())
            .put("class", JsonFields.formatEnum(device.deviceClass()))
            .put("nat", JsonFields.formatEnum(device.natType()));
    ArrayNode channels = node.putArray("channels");
    device.channels().forEach(channel -> channels.add(getChannelName(channel)));
    putLink(node, device.link());
    LocalNetwork network = device.network();
    if (network.natMappingLimit() != LocalNetwork.DEFAULT.natMappingLimit()) {
      node.put("nat_mapping_limit", network.natMappingLimit());
    }
    if (network.natMappingSeconds() != LocalNetwork.DEFAULT.natMappingSeconds()) {
      node.put("nat_mapping_timeout_s", network.natMappingSeconds());
    }
    if (network.isUdpBlocked()) {
      node.put("udp_blocked", true);
    }
    node.put("site", network.site());
    node.properties().removeIf(field -> field.getValue().isNull());
    long syncedUntil = device.syncedUntilMicros();
    return node.put("online", device.isOnline())
        .put("synced_until_s", syncedUntil == Device.EMPTY_STORE ? null : toSeconds(syncedUntil));
  }

  private ObjectNode formatHistory(History history) {
    ObjectNode node =
        createRecord("history")
            .put("channel", getChannelName(history.channel()))
            .put("from_s", toSeconds(history.fromMicros()))
            .put("to_s", toSeconds(history.toMicros()))
            .put("size", history.size());
    ObjectNode counts = node.putObject("counts");
    history
        .counts()
        .forEach(count -> counts.put(getDeviceId(count.author()), count.messageCount()));
    return node;
  }

  private ObjectNode formatEvent(Event event) {
    ObjectNode node = createRecord(event.getType()).put("t", toSeconds(event.timeMicros()));
    if (event instanceof Event.DeviceEvent deviceEvent) {
      node.put("device", getDeviceId(deviceEvent.device()));
    }
    if (event instanceof Event.Post post) {
      node.put("channel", getChannelName(post.channel())).put("size", post.size());
    } else if (event instanceof Event.Put put) {
      attachmentIndexes.put(put.postId(), attachmentIndexes.size());
      node.put("channel", getChannelName(put.channel())).put("size", put.size());
    } else if (event instanceof Event.Open open) {
      node.put("attachment", attachmentIndexes.get(open.postId()));
    } else if (event instanceof Event.Offline offline) {
      node.put("mode", JsonFields.formatEnum(offline.mode()));
    } else if (event instanceof Event.Online online) {
      if (online.disk() != Event.Disk.INTACT) {
        node.put("disk", JsonFields.formatEnum(online.disk()));
      }
      if (online.priorityChannel() != Event.Online.BUSIEST_CHANNEL) {
        node.put("priority_channel", getChannelName(online.priorityChannel()));
      }
    } else if (event instanceof Event.Follow follow) {
      node.put("channel", getChannelName(follow.channel()));
    } else if (event instanceof Event.Unfollow unfollow) {
      node.put("channel", getChannelName(unfollow.channel()));
    } else if (event instanceof Event.LinkChange change) {
      putLink(node, change.link());
    } else if (event instanceof Event.Partition partition) {
      if (partition.isPartial()) {
        node.put("partial", true);
      }
      ArrayNode groups = node.putArray("groups");
      for (List<Integer> group : partition.groups()) {
        ArrayNode ids = groups.addArray();
        group.forEach(device -> ids.add(getDeviceId(device)));
      }
    }
    return node;
  }

  private static void putLink(ObjectNode node, AccessLink link) {
    node.put("down_mbit_s", toDecimal(link.downMbitPerSecond()))
        .put("up_mbit_s", toDecimal(link.upMbitPerSecond()))
        .put("delay_ms", toDecimal(link.delayMillis()))
        .put("loss_percent", toDecimal(link.lossPercent()))
        .put(
            "queue_ms",
            link.queueMillis() == AccessLink.DEFAULT_QUEUE_MILLIS
                ? null
                : toDecimal(link.queueMillis()));
  }

  private static ObjectNode createRecord(String type) {
    return MAPPER.createObjectNode().put("type", type);
  }

  private static BigDecimal toSeconds(long micros) {
    return stripFraction(BigDecimal.valueOf(micros, MICROS_SCALE));
  }

  private static @Nullable BigDecimal toDecimal(double value) {
    return Double.isInfinite(value) ? null : stripFraction(BigDecimal.valueOf(value));
  }

  /** Removes trailing zeros of the fraction only, so that 600 does not become 6E+2. */
  private static BigDecimal stripFraction(BigDecimal value) {
    BigDecimal stripped = value.stripTrailingZeros();
    return stripped.setScale(Math.max(0, stripped.scale()));
  }

  private String getDeviceId(int device) {
    return workload.getDevices().get(device).id();
  }

  private String getChannelName(int channel) {
    return workload.getChannelNames().get(channel);
  }
}

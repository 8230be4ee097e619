package io.balticrelay.protocol.message;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.wire.schema.ReplicationSchema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The fields of {@link MessageHeader#extension} that this release knows. */
public final class HeaderExtension {
  private HeaderExtension() {}

  /** Returns the extension of a header that names {@code unsaved} among {@code dependencyCount}. */
  public static ByteString encodeSaveState(
      List<Dependency> unsaved, int dependencyCount, Map<ChannelId, Long> savedLengths) {
    if (unsaved.isEmpty() && savedLengths.isEmpty()) {
      return ByteString.EMPTY;
    }
    ReplicationSchema.HeaderExtension.Builder fields =
        ReplicationSchema.HeaderExtension.newBuilder().setHasUnsavedDependency(!unsaved.isEmpty());
    if (!savedLengths.isEmpty()) {
      fields.setSavedLengths(encodeLengths(savedLengths));
    }
    for (Dependency dependency : unsaved) {
      if (unsaved.size() < dependencyCount) {
        fields.addUnsavedTags(dependency.tag());
      }
      if (dependency.draftTimestampMillis() > 0) {
        fields.addDraftTags(dependency.tag()).addDraftTimestamps(dependency.draftTimestampMillis());
      }
    }
    return fields.build().toByteString();
  }

  /** Returns {@code extension} for a post that may also be an earlier message of its feed. */
  public static ByteString markPossibleRepeat(ByteString extension) {
    return extension.concat(
        ReplicationSchema.HeaderExtension.newBuilder().setMayRepeat(true).build().toByteString());
  }

  public static boolean isPossibleRepeat(@Nullable MessageHeader header) {
    return header != null && !header.extension().isEmpty() && parseFields(header).getMayRepeat();
  }

  /** Returns the dependencies that were not yet saved when the message was posted. */
  public static List<Dependency> getUnsavedDependencies(@Nullable MessageHeader header) {
    if (header == null || header.extension().isEmpty()) {
      return List.of();
    }
    ReplicationSchema.HeaderExtension fields = parseFields(header);
    Set<Integer> tags = new HashSet<>(fields.getUnsavedTagsList());
    List<Dependency> unsaved = new ArrayList<>(getDependencies(header));
    unsaved.removeIf(
        dependency ->
            !fields.getHasUnsavedDependency()
                || !(tags.isEmpty() || tags.contains(dependency.tag())));
    return unsaved;
  }

  /** Returns how far, at least, the author's feeds in other channels were saved. */
  public static Map<ChannelId, Long> getSavedLengths(@Nullable MessageHeader header) {
    return header == null || header.extension().isEmpty()
        ? Map.of()
        : decodeLengths(parseFields(header).getSavedLengths());
  }

  public static ReplicationSchema.SavedLengths encodeLengths(Map<ChannelId, Long> lengths) {
    ReplicationSchema.SavedLengths.Builder fields = ReplicationSchema.SavedLengths.newBuilder();
    lengths.forEach((channel, length) -> fields.addChannels(channel.value()).addLengths(length));
    return fields.build();
  }

  public static Map<ChannelId, Long> decodeLengths(ReplicationSchema.SavedLengths fields) {
    Map<ChannelId, Long> lengths = new TreeMap<>();
    for (int index = 0;
        index < Math.min(fields.getChannelsCount(), fields.getLengthsCount());
        index++) {
      lengths.put(new ChannelId(fields.getChannels(index)), fields.getLengths(index));
    }
    return lengths;
  }

  /** Returns the dependencies of {@code header}, with their draft timestamps. */
  public static List<Dependency> getDependencies(MessageHeader header) {
    if (header.extension().isEmpty()) {
      return header.dependencies();
    }
    ReplicationSchema.HeaderExtension fields = parseFields(header);
    List<Dependency> dependencies = new ArrayList<>(header.dependencies());
    dependencies.replaceAll(
        dependency -> {
          int index = fields.getDraftTagsList().indexOf(dependency.tag());
          return index < 0 || index >= fields.getDraftTimestampsCount()
              ? dependency
              : new Dependency(
                  dependency.channel(),
                  dependency.sequence(),
                  dependency.tag(),
                  fields.getDraftTimestamps(index));
        });
    return dependencies;
  }

  private static ReplicationSchema.HeaderExtension parseFields(MessageHeader header) {
    try {
      return ReplicationSchema.HeaderExtension.parseFrom(header.extension());
    } catch (InvalidProtocolBufferException e) {
      return ReplicationSchema.HeaderExtension.getDefaultInstance();
    }
  }
}

package io.balticrelay.protocol.message;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.balticrelay.protocol.wire.schema.ReplicationSchema;
import java.util.ArrayList;
import java.util.List;

/** The fields of {@link MessageHeader#extension} that this release knows. */
public final class HeaderExtension {
  private HeaderExtension() {}

  /** Returns the extension of a header that names a post which is not yet saved. */
  public static ByteString encodeUnsavedDependencies(List<Dependency> dependencies) {
    ReplicationSchema.HeaderExtension.Builder fields =
        ReplicationSchema.HeaderExtension.newBuilder().setHasUnsavedDependency(true);
    for (Dependency dependency : dependencies) {
      if (dependency.draftTimestampMillis() > 0) {
        fields.addDraftTags(dependency.tag()).addDraftTimestamps(dependency.draftTimestampMillis());
      }
    }
    return fields.build().toByteString();
  }

  public static boolean hasUnsavedDependency(MessageHeader header) {
    return !header.extension().isEmpty() && parseFields(header).getHasUnsavedDependency();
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

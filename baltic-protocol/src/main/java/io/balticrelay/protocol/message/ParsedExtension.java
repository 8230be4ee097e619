package io.balticrelay.protocol.message;

import com.google.protobuf.InvalidProtocolBufferException;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.wire.schema.ReplicationSchema;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One header's extension, and what {@link HeaderExtension} has derived from it so far. */
final class ParsedExtension {
  final ReplicationSchema.HeaderExtension fields;

  // Unmodifiable. Two threads may each compute a value.
  volatile @Nullable List<Dependency> dependencies;
  volatile @Nullable List<Dependency> unsavedDependencies;
  volatile @Nullable List<Dependency> inheritedDependencies;
  volatile @Nullable Map<ChannelId, Long> savedLengths;

  ParsedExtension(ReplicationSchema.HeaderExtension fields) {
    this.fields = fields;
  }

  /** A malformed extension has no fields. */
  static ParsedExtension parseExtension(MessageHeader header) {
    try {
      return new ParsedExtension(ReplicationSchema.HeaderExtension.parseFrom(header.extension()));
    } catch (InvalidProtocolBufferException e) {
      return new ParsedExtension(ReplicationSchema.HeaderExtension.getDefaultInstance());
    }
  }
}

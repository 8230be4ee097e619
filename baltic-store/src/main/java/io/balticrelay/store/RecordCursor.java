package io.balticrelay.store;

import io.balticrelay.protocol.message.Post;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a series of messages, with one disk read for consecutive messages of the same record. */
final class RecordCursor {
  private final RecordReader reader;
  private long position = MessageLocation.DAMAGED;
  private @Nullable RecordBody body;

  RecordCursor(RecordReader reader) {
    this.reader = reader;
  }

  /** Returns the record that holds the message at {@code location}, or null if it is damaged. */
  @Nullable RecordBody readRecord(MessageLocation location) throws IOException {
    if (location.position() != position) {
      body = reader.readRecord(location);
      position = location.position();
    }
    if (body == null) {
      return null;
    }
    List<Post> posts = body.range().posts();
    boolean isExpected =
        location.index() < posts.size() && posts.get(location.index()).id() == location.postId();
    return isExpected ? body : null;
  }
}

package io.balticrelay.testbed.fleet;

import io.balticrelay.node.Cursor;
import io.balticrelay.testbed.fleet.child.Command;
import io.balticrelay.testbed.workload.Workload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What a device's application remembers across restarts of its process. Thread-safe. */
final class ClientState extends PartialObserver {
  private record Position(long offset, long timeMicros) {}

  private final Map<Integer, Position> positionsByChannel = new HashMap<>();
  private final List<Command.Post> posts = new ArrayList<>();
  private final Set<Long> savedPostIds = new HashSet<>();
  private final Map<Long, String> referencesByPostId = new HashMap<>();
  private final List<Long> putPostIds = new ArrayList<>();
  private final Set<Long> savedPutPostIds = new HashSet<>();
  private Cursor deviceStreamCursor = Cursor.START;
  private long deviceStreamMicros;
  private long deviceStreamPostId = -1;

  @Override
  public synchronized void onStreamOpened(
      long nowMicros, int channel, long afterOffset, long afterPostId, long storedCount) {
    positionsByChannel.put(channel, new Position(afterOffset, nowMicros));
  }

  @Override
  public synchronized void onDelivered(
      long nowMicros, int channel, long offset, int author, long sequence, long postId, int size) {
    positionsByChannel.put(channel, new Position(offset, nowMicros));
  }

  @Override
  public synchronized void onDeviceStreamDelivered(
      long nowMicros, long offset, int prefixHash, long postId) {
    deviceStreamCursor = new Cursor(offset, prefixHash);
    deviceStreamMicros = nowMicros;
    deviceStreamPostId = postId;
  }

  /** Returns whether the device stream's last message is history, and later than {@code micros}. */
  synchronized boolean isReplayingAfter(long micros, Workload workload) {
    return deviceStreamMicros > micros && workload.isHistory(deviceStreamPostId);
  }

  synchronized Cursor getDeviceStreamCursor() {
    return deviceStreamCursor;
  }

  @Override
  public synchronized void onPostSaved(long nowMicros, long postId, int[] holders) {
    savedPostIds.add(postId);
  }

  @Override
  public synchronized void onAttachmentSaved(long nowMicros, long postId, int[] holders) {
    savedPutPostIds.add(postId);
  }

  @Override
  public synchronized void onReferenceRead(long nowMicros, long postId, String reference) {
    referencesByPostId.put(postId, reference);
  }

  /** Returns an empty text if the post has not been read. */
  synchronized String findReference(long postId) {
    return referencesByPostId.getOrDefault(postId, "");
  }

  synchronized void addPut(long postId) {
    putPostIds.add(postId);
  }

  /** Returns the posts of the own attachments whose {@code saved} the client has not seen. */
  synchronized List<Long> getUnsavedPuts() {
    putPostIds.removeAll(savedPutPostIds);
    return List.copyOf(putPostIds);
  }

  synchronized void setInitialOffset(int channel, long offset) {
    positionsByChannel.put(channel, new Position(offset, Long.MIN_VALUE));
  }

  synchronized long getOffset(int channel) {
    Position position = positionsByChannel.get(channel);
    return position == null ? 0 : position.offset();
  }

  /** Forgets the offsets of a store that was replaced at {@code timeMicros}. */
  synchronized void resetOffsets(long timeMicros) {
    positionsByChannel.values().removeIf(position -> position.timeMicros() < timeMicros);
    if (deviceStreamMicros < timeMicros) {
      deviceStreamCursor = Cursor.START;
    }
  }

  synchronized void addPost(Command.Post post) {
    posts.add(post);
  }

  synchronized List<Command.Post> getUnsavedPosts() {
    posts.removeIf(post -> savedPostIds.contains(post.postId()));
    return List.copyOf(posts);
  }
}

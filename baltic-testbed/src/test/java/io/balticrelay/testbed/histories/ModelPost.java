package io.balticrelay.testbed.histories;

import io.balticrelay.node.MessageId;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;

/** What the applications know about one post. Times are true times unless they say otherwise. */
final class ModelPost {
  static final long NEVER = Long.MAX_VALUE;

  final int index;
  final Device author;
  final ModelChannel channel;

  /** Unique. The payload starts with it, and it is the idempotency key. */
  final String label;

  final String payloadText;

  /** The author's earlier posts, in all channels, that this one must follow. */
  final BitSet predecessors = new BitSet();

  /** The messages that the author had read. */
  final BitSet readPosts = new BitSet();

  /** The devices that the author's roster listed as members, and as former members. */
  final BitSet knownMembers = new BitSet();

  final BitSet knownFormerMembers = new BitSet();

  /** The devices whose revocations the author had reported. */
  final BitSet knownRevocations = new BitSet();

  MessageId id;
  long postedMillis;
  long savedMillis = NEVER;

  /** When it was first delivered or saved. It has had its position since some time before that. */
  long publishedMillis = NEVER;

  /** The lowest value of the author's wall clock in any attempt. */
  long timestampMillis = NEVER;

  boolean isLegacy;

  /** Whether it was submitted again by a store that may have lacked it. */
  boolean isResubmitted;

  /** Whether a restored backup had it as an unsaved post. */
  boolean isRestored;

  /** Whether its author lost a store that had it before it was saved. */
  boolean mayBeReleased;

  ModelPost(int index, Device author, ModelChannel channel, String payloadText) {
    this.index = index;
    this.author = author;
    this.channel = channel;
    this.payloadText = payloadText;
    label = parseLabel(payloadText);
  }

  static String parseLabel(String payloadText) {
    int end = payloadText.indexOf(' ');
    return end < 0 ? payloadText : payloadText.substring(0, end);
  }

  /** Returns whether only a message that {@code sinceMillis} may exclude links it to later ones. */
  boolean mayBeUnlinked(long sinceMillis) {
    return isLegacy && mayBeReleased && sinceMillis > 0;
  }

  byte[] encodePayload() {
    return payloadText.getBytes(StandardCharsets.UTF_8);
  }

  @Override
  public String toString() {
    return "'" + label + "' of " + author + " in " + channel;
  }
}

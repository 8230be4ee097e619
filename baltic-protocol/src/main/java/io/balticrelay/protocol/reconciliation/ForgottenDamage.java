package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.ChannelLog.DamagedSpan;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The damaged messages that an operator has declared lost. Streams report them as gaps until a peer
 * repairs them, and they are no evidence of a backlog.
 */
final class ForgottenDamage {
  private static final String STATE_KEY = "forgotten-damage";

  private final Channel channel;
  private final ChannelLog log;
  private final StateStore state;
  private List<DamagedSpan> spans = List.of();

  ForgottenDamage(Channel channel) {
    this.channel = channel;
    log = channel.getLog();
    state = channel.getContext().getStore().getChannelState(channel.getId());
    byte[] value = state.readValue(STATE_KEY);
    if (value != null) {
      spans =
          WireReader.decodeValue(
              ByteBuffer.wrap(value),
              reader -> reader.readList(value.length, ForgottenDamage::readSpan));
      log.setForgottenSpans(spans);
    }
  }

  /** Covers the messages that are damaged now. Throws {@code StoreException} if the write fails. */
  void forgetDamagedMessages() {
    List<DamagedSpan> damaged = log.getDamagedSpans();
    if (!damaged.stream().allMatch(this::isForgotten)) {
      List<DamagedSpan> all = new ArrayList<>(spans);
      damaged.stream().filter(span -> !isForgotten(span)).forEach(all::add);
      channel.getContext().getPendingStateWrites().writeUpdates(channel.getId());
      state.writeValue(STATE_KEY, encodeSpans(all));
      channel.getContext().requestSync();
      spans = all;
      log.setForgottenSpans(spans);
    }
  }

  /** Stops covering the messages that {@code range} has repaired, so that new damage counts. */
  void removeRepairedMessages(MessageRange range) {
    if (!spans.isEmpty()
        && spans.stream()
            .anyMatch(
                span ->
                    span.author().equals(range.author())
                        && span.firstSequence() <= range.getLastSequence()
                        && span.lastSequence() >= range.firstSequence())) {
      channel.getContext().tryStoreOperation(() -> retainDamagedMessages(range.author()));
    }
  }

  private void retainDamagedMessages(MemberId author) {
    List<DamagedSpan> retained = new ArrayList<>(spans);
    retained.removeIf(span -> span.author().equals(author));
    log.getDamagedSpans().stream()
        .filter(span -> span.author().equals(author) && isForgotten(span))
        .forEach(retained::add);
    spans = retained;
    log.setForgottenSpans(spans);
    channel
        .getContext()
        .getPendingStateWrites()
        .submitUpdate(channel.getId(), STATE_KEY, encodeSpans(spans));
  }

  private static byte[] encodeSpans(List<DamagedSpan> spans) {
    return WireWriter.encodeValue(writer -> writer.writeList(spans, ForgottenDamage::writeSpan));
  }

  /**
   * Returns {@link ChannelLog#getDamagedFeedLengths} of the feeds with damage that is not covered.
   */
  Map<MemberId, Long> getAwaitedFeedLengths() {
    Map<MemberId, Long> lengths = new TreeMap<>(log.getDamagedFeedLengths());
    if (!spans.isEmpty()) {
      channel
          .getContext()
          .tryStoreOperation(() -> lengths.keySet().retainAll(findAwaitedAuthors()));
    }
    return lengths;
  }

  private Set<MemberId> findAwaitedAuthors() {
    return log.getDamagedSpans().stream()
        .filter(span -> !isForgotten(span))
        .map(DamagedSpan::author)
        .collect(Collectors.toSet());
  }

  private boolean isForgotten(DamagedSpan damaged) {
    return spans.stream().anyMatch(span -> span.contains(damaged));
  }

  private static DamagedSpan readSpan(WireReader reader) {
    return new DamagedSpan(MemberId.readFrom(reader), reader.readVarint(), reader.readVarint());
  }

  private static void writeSpan(DamagedSpan span, WireWriter writer) {
    span.author().writeTo(writer);
    writer.writeVarint(span.firstSequence());
    writer.writeVarint(span.lastSequence());
  }
}

package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.retention.HoldingTimes;
import io.balticrelay.protocol.retention.RetentionPolicy;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.ReplicationSchema.InheritedAge;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The time since a channel's newest message, which a copy inherits from its source. A log without a
 * follower is copied only while that is below the retention period. It rests on clocks and on
 * peers' reports, so it must cause no deletion.
 */
final class LogAge {
  private static final String STATE_KEY = "inherited-age";

  /** A lower age is not reported, so that an active channel costs no frame. */
  private static final int MIN_REPORTED_MILLIS = 60_000;

  private final Channel channel;
  private final NodeContext context;
  private final StatementSet statements;
  private final HoldingTimes holdingTimes;

  /** The reports about version vectors that this log has not reached. */
  private final Map<Link, InheritedAge> reports = new LinkedHashMap<>();

  LogAge(Channel channel, StatementSet statements, HoldingTimes holdingTimes) {
    this.channel = channel;
    this.context = channel.getContext();
    this.statements = statements;
    this.holdingTimes = holdingTimes;
  }

  /** Returns whether the current policy has ended every message of the log. */
  boolean isExpired() {
    RetentionPolicy policy = RetentionPolicy.findPolicy(statements);
    return policy != null
        && policy.dayCount() > 0
        && (channel.getLog().getMessageCount() == 0
            || estimateAgeMillis() >= policy.getPeriodMillis());
  }

  void sendReport(Link link) {
    long ageMillis = channel.hasRetentionPolicy() ? estimateAgeMillis() : 0;
    if (ageMillis >= MIN_REPORTED_MILLIS) {
      link.sendFrame(
          new RecruitFrame(
              channel.getId(),
              0,
              RecruitFrame.Kind.AGE,
              channel.getLog().getVectorHash(),
              ageMillis));
    }
  }

  void onReport(Link link, RecruitFrame report) {
    if (report.archiveHash() != channel.getLog().getVectorHash()) {
      reports.put(
          link,
          InheritedAge.newBuilder()
              .setVectorHash(report.archiveHash())
              .setAgeMillis(report.ageMillis())
              .setReportTimeMillis(getNetworkTimeMillis())
              .build());
    }
  }

  /** Stores the highest reported age of the log's version vector. Call it when that changes. */
  void inheritAge() {
    if (reports.isEmpty()) {
      return;
    }
    long vectorHash = channel.getLog().getVectorHash();
    reports
        .values()
        .removeIf(
            report ->
                report.getVectorHash() == vectorHash
                    && context.tryStoreOperation(() -> storeAge(report)));
    reports.keySet().retainAll(context.getLinks());
  }

  private void storeAge(InheritedAge report) {
    InheritedAge stored = readStoredAge();
    if (stored == null || report.getAgeMillis() > stored.getAgeMillis()) {
      getState().writeValue(STATE_KEY, WireWriter.encodeValue(writer -> writer.writeProto(report)));
      context.requestSync();
    }
  }

  /** Returns null unless the stored age is that of the current version vector. */
  private @Nullable InheritedAge readStoredAge() {
    byte[] bytes = getState().readValue(STATE_KEY);
    if (bytes == null) {
      return null;
    }
    InheritedAge stored =
        WireReader.decodeValue(
            ByteBuffer.wrap(bytes), reader -> reader.readProto(InheritedAge.parser()));
    return stored.getVectorHash() == channel.getLog().getVectorHash() ? stored : null;
  }

  /** Returns 0 after a read error. A recent signed clock overrides a false report. */
  private long estimateAgeMillis() {
    long[] ageMillis = {0};
    context.tryStoreOperation(() -> ageMillis[0] = measureAgeMillis());
    MessageHeader newest = channel.getLog().getNewestHeader();
    return MessageHeader.clampTimestamp(
        newest == null
            ? ageMillis[0]
            : Math.min(ageMillis[0], Math.abs(getNetworkTimeMillis() - newest.clock())));
  }

  private long measureAgeMillis() {
    long heldMillis = holdingTimes.estimateNewestHoldingMillis();
    InheritedAge stored = readStoredAge();
    // A process that ends soon after the copy has recorded no holding time.
    return stored == null
        ? heldMillis
        : stored.getAgeMillis()
            + Math.max(heldMillis, getNetworkTimeMillis() - stored.getReportTimeMillis());
  }

  private long getNetworkTimeMillis() {
    return context.getNetworkClock().correctTimestamp(context.getWallTimeMillis());
  }

  private StateStore getState() {
    return context.getStore().getChannelState(channel.getId());
  }
}

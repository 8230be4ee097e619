package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.retention.RetentionPolicy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Gets the retention policies of channels without a log from the members that have one: neighbors,
 * and other holders. A policy counts only in the run that has received it, and never once a higher
 * version has been seen.
 */
final class PolicyLookup {
  private static final String KEY_PREFIX = "attachment-policy/";
  private static final int POLL_MILLIS = 1_000;
  private static final int POLL_COUNT = 10;

  // The limits of one run, which draws its channels at random.
  private static final int MAX_CHANNEL_COUNT = 256;
  private static final int MAX_VISIT_COUNT = 4;

  private final NodeContext context;
  private final Timer timer;
  private final Set<Link> queriedLinks = new HashSet<>();
  private final Map<ChannelId, RetentionPolicy> policies = new TreeMap<>();
  private final Map<ChannelId, Long> highestVersions = new TreeMap<>();
  private List<AttachmentId> queriedIds = List.of();
  private Consumer<Map<ChannelId, RetentionPolicy>> callback = unused -> {};
  private int remainingPollCount;

  PolicyLookup(NodeContext context) {
    this.context = context;
    timer = context.createTimer(this::queryNewLinks);
  }

  /** Takes one attachment of each channel, and passes the policies that arrive to {@code onEnd}. */
  void startLookup(List<AttachmentId> ids, Consumer<Map<ChannelId, RetentionPolicy>> onEnd) {
    List<AttachmentId> shuffledIds = new ArrayList<>(ids);
    Collections.shuffle(shuffledIds, context.getRandom());
    queriedIds = shuffledIds.subList(0, Math.min(MAX_CHANNEL_COUNT, ids.size()));
    queriedLinks.clear();
    policies.clear();
    callback = onEnd;
    remainingPollCount = POLL_COUNT;
    queriedIds.stream()
        .filter(
            id ->
                context.getLinks().stream()
                    .noneMatch(
                        link -> link.getNeighbor().getDescriptor().carriesChannel(id.channel())))
        .limit(MAX_VISIT_COUNT)
        .forEach(id -> context.getOverlay().visitHolders(AttachmentTable.getHolderScope(id)));
    queryNewLinks();
  }

  private void queryNewLinks() {
    if (remainingPollCount-- == 0) {
      queriedIds = List.of();
      queriedLinks.clear();
      callback.accept(policies);
      return;
    }
    for (Link link : context.getLinks()) {
      if (!link.isLiveLaneFull() && queriedLinks.add(link)) {
        queriedIds.forEach(id -> link.sendFrame(new PolicyFrame(id, null)));
      }
    }
    timer.scheduleWithin(POLL_MILLIS);
  }

  void onFrame(Link link, PolicyFrame frame) {
    Statement policy = frame.policy();
    if (policy == null) {
      context.tryStoreOperation(() -> answerRequest(link, frame.id()));
    } else if (queriedIds.contains(frame.id())) {
      addPolicy(link, frame.id().channel(), policy);
    }
  }

  private void answerRequest(Link link, AttachmentId id) {
    Statement policy = context.getPolicySource().apply(id.channel());
    if (policy != null && !link.isLiveLaneFull()) {
      link.sendFrame(new PolicyFrame(id, policy));
    }
  }

  private void addPolicy(Link link, ChannelId channel, Statement statement) {
    RetentionPolicy policy = RetentionPolicy.fromStatement(statement);
    if (policy == null || !statement.isAuthentic(channel, context.getAuthenticator())) {
      context.rejectPeer(link, "a forged retention policy");
      return;
    }
    // The version counts in memory too, since its record may be unwritable.
    long seenVersion = highestVersions.merge(channel, policy.version(), Math::max);
    byte[] record = context.getStore().readState(KEY_PREFIX + channel);
    long storedVersion =
        record == null || record.length != Long.BYTES ? 0 : ByteBuffer.wrap(record).getLong();
    if (policy.version() >= Math.max(seenVersion, storedVersion)) {
      policies.put(channel, policy);
    }
    if (seenVersion > storedVersion) {
      byte[] bytes = ByteBuffer.allocate(Long.BYTES).putLong(seenVersion).array();
      context.tryStoreOperation(() -> context.getStore().writeState(KEY_PREFIX + channel, bytes));
      context.requestSync();
    }
  }
}

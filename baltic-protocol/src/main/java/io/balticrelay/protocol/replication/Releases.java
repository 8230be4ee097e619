package io.balticrelay.protocol.replication;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.wire.schema.ReplicationSchema;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The dependencies on a channel that their authors have declared lost, in signed statements. */
public final class Releases {
  static final String KIND = "release 1";

  private static final int MAX_DEPENDENCY_COUNT = 4096;

  private final Channel channel;
  private final StatementSet statements;
  private final Map<MemberId, Map<Integer, Long>> survivingSequences = new TreeMap<>();
  private final Map<MemberId, Map<Integer, List<Dependency>>> survivingHeads = new TreeMap<>();

  private boolean isOwnReleasePending;

  /** Takes the {@code listener} that receives the author of each new release. */
  Releases(Channel channel, StatementSet statements, Consumer<MemberId> listener) {
    this.channel = channel;
    this.statements = statements;
    statements.getStatements(KIND).forEach(this::indexStatement);
    statements.addListener(
        statement -> {
          MemberId author = statement.getSignerId();
          if (author != null && statement.kind().equals(KIND)) {
            indexStatement(statement);
            listener.accept(author);
          }
        });
  }

  static boolean isRelease(Statement statement) {
    return statement.kind().equals(KIND);
  }

  /** Returns whether this device may be about to release a lost post of the channel. */
  boolean isOwnReleasePending() {
    return isOwnReleasePending;
  }

  void setOwnReleasePending(boolean isOwnReleasePending) {
    this.isOwnReleasePending = isOwnReleasePending;
  }

  public Set<MemberId> getAuthors() {
    return survivingSequences.keySet();
  }

  /**
   * Returns the sequence number of the last message that preceded a lost {@code dependency} of
   * {@code author}; 0 if none did; or -1 if it has not been released.
   */
  public long findSurvivingSequence(MemberId author, Dependency dependency) {
    return survivingSequences.getOrDefault(author, Map.of()).getOrDefault(dependency.tag(), -1L);
  }

  /** Returns the recovered messages that preceded a lost {@code dependency}, on any branch. */
  public List<Dependency> findSurvivingHeads(MemberId author, Dependency dependency) {
    List<Dependency> heads =
        new ArrayList<>(
            survivingHeads
                .getOrDefault(author, Map.of())
                .getOrDefault(dependency.tag(), List.of()));
    // A head that is not below the dependency may have been posted after an earlier loss.
    heads.removeIf(head -> head.sequence() >= dependency.sequence());
    return heads;
  }

  /**
   * Releases own {@code dependencies}. They followed {@code heads}, and otherwise no message above
   * {@code survivingSequence}.
   */
  void signRelease(
      Collection<Dependency> dependencies, long survivingSequence, List<Dependency> heads) {
    if (channel.getContext().getStore().getReadOnlyReason() != null) {
      return; // The posts may be in the unreadable part of the outbox.
    }
    List<Dependency> all = new ArrayList<>(dependencies);
    for (int start = 0; start < all.size(); start += MAX_DEPENDENCY_COUNT) {
      int end = Math.min(all.size(), start + MAX_DEPENDENCY_COUNT);
      signStatement(all.subList(start, end), survivingSequence, heads);
    }
  }

  private void signStatement(
      List<Dependency> dependencies, long survivingSequence, List<Dependency> heads) {
    ReplicationSchema.Release.Builder release =
        ReplicationSchema.Release.newBuilder().setSurvivingSequence(survivingSequence);
    heads.forEach(head -> release.addHeadSequences(head.sequence()).addHeadTags(head.tag()));
    dependencies.forEach(lost -> release.addSequences(lost.sequence()).addTags(lost.tag()));
    ByteString body = release.build().toByteString();
    NodeContext context = channel.getContext();
    long key = Identifiers.hashToLong(body.toByteArray());
    Statement statement =
        Statement.sign(context.getAuthenticator(), channel.getId(), KIND, key, 0, body);
    context.tryStoreOperation(() -> statements.addStatement(statement));
    context.requestSync();
  }

  private void indexStatement(Statement statement) {
    MemberId author = statement.getSignerId();
    ReplicationSchema.Release release = statement.parseBody(ReplicationSchema.Release.parser());
    if (author == null
        || release == null
        || release.getSequencesCount() != release.getTagsCount()
        || release.getHeadSequencesCount() != release.getHeadTagsCount()) {
      return;
    }
    List<Dependency> heads = new ArrayList<>();
    for (int index = 0; index < release.getHeadTagsCount(); index++) {
      heads.add(
          new Dependency(
              channel.getId(), release.getHeadSequences(index), release.getHeadTags(index)));
    }
    if (!heads.isEmpty()) {
      Map<Integer, List<Dependency>> headsByTag =
          survivingHeads.computeIfAbsent(author, unused -> new HashMap<>());
      release.getTagsList().forEach(tag -> headsByTag.put(tag, heads));
    }
    Map<Integer, Long> sequences =
        survivingSequences.computeIfAbsent(author, unused -> new HashMap<>());
    for (int index = 0; index < release.getTagsCount(); index++) {
      long sequence = Math.min(release.getSurvivingSequence(), release.getSequences(index) - 1);
      sequences.merge(release.getTags(index), Math.max(0, sequence), Math::min);
    }
  }
}

package io.balticrelay.protocol.replication;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.reconciliation.Statement;
import io.balticrelay.protocol.reconciliation.StatementSet;
import io.balticrelay.protocol.wire.schema.ReplicationSchema;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The dependencies on a channel that their authors have declared lost, in signed statements. */
public final class Releases {
  private static final String KIND = "release 1";

  private final Channel channel;
  private final StatementSet statements;
  private final Map<MemberId, Map<Integer, Long>> survivingSequences = new TreeMap<>();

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

  /** Releases own dependencies, which no message above {@code survivingSequence} preceded. */
  void signRelease(Collection<Dependency> dependencies, long survivingSequence) {
    ReplicationSchema.Release.Builder release =
        ReplicationSchema.Release.newBuilder().setSurvivingSequence(survivingSequence);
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
        || release.getSequencesCount() != release.getTagsCount()) {
      return;
    }
    Map<Integer, Long> sequences =
        survivingSequences.computeIfAbsent(author, unused -> new HashMap<>());
    for (int index = 0; index < release.getTagsCount(); index++) {
      long sequence = Math.min(release.getSurvivingSequence(), release.getSequences(index) - 1);
      sequences.merge(release.getTags(index), Math.max(0, sequence), Math::min);
    }
  }
}

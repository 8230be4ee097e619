package io.balticrelay.protocol.reconciliation;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.PrefixIndex;
import io.balticrelay.protocol.message.SetSummary;
import io.balticrelay.protocol.port.Authenticator;
import io.balticrelay.protocol.port.MessageStore;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A channel's signed statements: the latest version for each kind, signer and key. They are stored
 * in the channel's directory, all carriers replicate them, and retention never removes one.
 */
public final class StatementSet implements ReconciledSet<Statement> {
  /** The limit on the statements of one member, so that it cannot fill the others' heaps. */
  public static final int MAX_BYTES_PER_SIGNER = 256 * 1024;

  private static final String KEY_PREFIX = "statement-";

  private final ChannelId channel;
  private final StateStore state;
  private final Authenticator authenticator;
  private final Map<String, Entry> entriesByStateKey = new TreeMap<>();
  private final PrefixIndex<Entry> index =
      new PrefixIndex<>(Entry::fingerprint, Entry::fingerprint);
  private final Map<@Nullable MemberId, Integer> bytesBySigner = new HashMap<>();
  private final List<Consumer<Statement>> listeners = new ArrayList<>();

  /** The outcome of {@link #addStatement}. */
  public enum AddResult {
    ADDED,
    /** The set has this statement, or one that replaces it. */
    KNOWN,
    OVER_QUOTA,
    FORGED
  }

  private record Entry(Statement statement, long fingerprint) {
    /** Equal versions are ordered by their fingerprints, so that all members keep the same one. */
    boolean replaces(Entry other) {
      return statement.version() == other.statement.version()
          ? fingerprint > other.fingerprint
          : statement.version() > other.statement.version();
    }
  }

  /** Loads the stored statements. */
  public StatementSet(ChannelId channel, MessageStore store, Authenticator authenticator) {
    this.channel = channel;
    this.state = store.getChannelState(channel);
    this.authenticator = authenticator;
    for (String stateKey : state.listKeys(KEY_PREFIX)) {
      byte[] bytes = state.readValue(stateKey);
      if (bytes != null) {
        Statement statement = WireReader.decodeValue(ByteBuffer.wrap(bytes), Statement::readFrom);
        putEntry(stateKey, new Entry(statement, Identifiers.hashToLong(bytes)));
      }
    }
  }

  /** Registers a receiver of the statements that are added from now on. */
  public void addListener(Consumer<Statement> listener) {
    listeners.add(listener);
  }

  /**
   * Returns the statements of {@code kind}. The caller checks whether their signers may make them.
   */
  public List<Statement> getStatements(String kind) {
    List<Statement> statements = getItems(0, -1);
    statements.removeIf(statement -> !statement.kind().equals(kind));
    return statements;
  }

  /**
   * Verifies and stores {@code statement}, which is durable after the store's next sync.
   *
   * @throws io.balticrelay.protocol.port.StoreException if the write fails
   */
  public AddResult addStatement(Statement statement) {
    byte[] bytes = WireWriter.encodeValue(statement::writeTo);
    Entry entry = new Entry(statement, Identifiers.hashToLong(bytes));
    String stateKey = createStateKey(statement);
    Entry previous = entriesByStateKey.get(stateKey);
    if (previous != null && !entry.replaces(previous)) {
      return AddResult.KNOWN;
    }
    int signerBytes =
        bytesBySigner.getOrDefault(statement.getSignerId(), 0)
            + bytes.length
            - (previous == null ? 0 : previous.statement.getEncodedBytes());
    if (statement.body().size() > Statement.MAX_BODY_BYTES
        || (statement.signer() != null && signerBytes > MAX_BYTES_PER_SIGNER)) {
      return AddResult.OVER_QUOTA;
    }
    if (!statement.isAuthentic(channel, authenticator)) {
      return AddResult.FORGED;
    }
    state.writeValue(stateKey, bytes);
    putEntry(stateKey, entry);
    listeners.forEach(listener -> listener.accept(statement));
    return AddResult.ADDED;
  }

  private void putEntry(String stateKey, Entry entry) {
    Entry previous = entriesByStateKey.put(stateKey, entry);
    int addedBytes = entry.statement.getEncodedBytes();
    if (previous != null) {
      index.removeItem(previous);
      addedBytes -= previous.statement.getEncodedBytes();
    }
    index.addItem(entry);
    bytesBySigner.merge(entry.statement.getSignerId(), addedBytes, Integer::sum);
  }

  private static String createStateKey(Statement statement) {
    long kindHash = Identifiers.hashToLong(ByteString.copyFromUtf8(statement.kind()).toByteArray());
    return KEY_PREFIX
        + Objects.toString(statement.getSignerId(), "authority")
        + "-"
        + Identifiers.formatHex(kindHash)
        + "-"
        + Identifiers.formatHex(statement.key());
  }

  @Override
  public SetSummary summarizeItems(long fromKey, long toKey) {
    return index.summarizeItems(fromKey, toKey);
  }

  @Override
  public List<Statement> getItems(long fromKey, long toKey) {
    List<Statement> statements = new ArrayList<>();
    index.getItems(fromKey, toKey).forEach(entry -> statements.add(entry.statement));
    return statements;
  }

  @Override
  public int getItemBytes(Statement statement) {
    return statement.getEncodedBytes();
  }
}

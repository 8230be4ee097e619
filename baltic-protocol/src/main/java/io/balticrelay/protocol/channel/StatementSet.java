package io.balticrelay.protocol.channel;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.PrefixIndex;
import io.balticrelay.protocol.message.SetSummary;
import io.balticrelay.protocol.port.Authenticator;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A channel's signed statements: the latest version for each kind, signer and key. They are stored
 * in the channel's directory, all carriers replicate them, and retention never removes one.
 *
 * <p>Quotas keep a member from filling the others' heaps. At a quota its lowest versions are
 * evicted, so all carriers keep the same statements, whatever the order of their arrival.
 *
 * <p>A failed write discards no statement that {@link #keepStatement} has verified: it may be a
 * removal or a retention policy. It takes effect in memory, and its write is retried.
 */
public final class StatementSet implements ReconciledSet<Statement> {
  /** The quota of one member in one channel, for each {@link Category}. */
  public static final int QUOTA_BYTES = 256 * 1024;

  /** The start of the kinds that describe the roster and the keys of a private channel. */
  public static final String PRIVATE_KIND_PREFIX = "private ";

  /** The kind of the grants of a private channel, which later grants make redundant. */
  public static final String GRANT_KIND = PRIVATE_KIND_PREFIX + "grants 1";

  /** Like {@link #GRANT_KIND}, for the key in the recipient's credential. */
  public static final String CREDENTIAL_GRANT_KIND = PRIVATE_KIND_PREFIX + "credential grants 1";

  private static final String KEY_PREFIX = "statement-";

  private static final String NAME_KEY_SUFFIX = createKeySuffix(NameStatements.KIND, 0);

  /** Equal versions are ordered by their fingerprints, so that all members keep the same one. */
  private static final Comparator<Entry> VERSION_ORDER =
      Comparator.comparingLong((Entry entry) -> entry.statement.version())
          .thenComparingLong(Entry::fingerprint);

  private final ChannelId channel;
  private final StateStore state;
  private final PendingStateWrites pendingWrites;
  private final Authenticator authenticator;
  private final SharedQuota sharedQuota;
  private final Map<String, Entry> entriesByStateKey = new HashMap<>();
  private final PrefixIndex<Entry> index =
      new PrefixIndex<>(Entry::fingerprint, Entry::fingerprint);
  private final Map<QuotaKey, Usage> usages = new HashMap<>();
  private final Map<String, Integer> entryCountsByKind = new HashMap<>(4);
  private final List<Consumer<Statement>> listeners = new ArrayList<>();

  /** Null unless the channel is open, since only then the set is compared with peers. */
  private @Nullable Consumer<Runnable> checkQueue;

  private boolean hasPrivateStatements;

  /** The outcome of {@link #addStatement}. */
  public enum AddResult {
    ADDED,
    /** The set has this statement, or one that replaces it. */
    KNOWN,
    OVER_QUOTA,
    FORGED
  }

  private enum Category {
    GENERAL,
    GRANT,
    CREDENTIAL_GRANT,
    /** Never evicted, since the history needs all. Its excess counts in the {@link SharedQuota}. */
    PERMANENT;

    static Category fromKind(String kind) {
      if (kind.equals(GRANT_KIND)) {
        return GRANT;
      } else if (kind.equals(CREDENTIAL_GRANT_KIND)) {
        return CREDENTIAL_GRANT;
      }
      return kind.startsWith(PRIVATE_KIND_PREFIX) ? PERMANENT : GENERAL;
    }
  }

  private record QuotaKey(@Nullable MemberId signer, Category category) {
    static QuotaKey fromStatement(Statement statement) {
      return new QuotaKey(statement.getSignerId(), Category.fromKind(statement.kind()));
    }
  }

  private static final class Usage {
    final TreeSet<Entry> entries = new TreeSet<>(VERSION_ORDER);
    int byteCount;
  }

  record Entry(Statement statement, String stateKey, long fingerprint, int byteCount) {
    static Entry fromStatement(Statement statement) {
      byte[] bytes = WireWriter.encodeValue(statement::writeTo);
      return new Entry(
          statement, createStateKey(statement), Identifiers.hashToLong(bytes), bytes.length);
    }
  }

  /** Loads the stored statements. */
  public StatementSet(ChannelId channel, NodeContext context) {
    this.channel = channel;
    this.state = context.getStore().getChannelState(channel);
    this.authenticator = context.getAuthenticator();
    this.sharedQuota = context.getSharedQuota();
    this.pendingWrites = context.getPendingStateWrites();
    Map<String, Statement> names = new HashMap<>(0);
    for (String stateKey : state.listKeys(KEY_PREFIX)) {
      byte[] bytes = Objects.requireNonNull(state.readValue(stateKey));
      if (stateKey.endsWith(NAME_KEY_SUFFIX)) {
        names.put(stateKey, WireReader.decodeValue(ByteBuffer.wrap(bytes), Statement::readFrom));
      } else {
        loadEntry(stateKey, bytes);
      }
    }
    pendingWrites.getUpdates(channel).forEach(this::loadEntry);
    if (!names.isEmpty()) {
      NameStatements.moveNames(names, state, context);
    }
  }

  private void loadEntry(String stateKey, byte @Nullable [] bytes) {
    if (bytes == null) {
      removeEntry(stateKey);
    } else if (stateKey.startsWith(KEY_PREFIX)) {
      Statement statement = WireReader.decodeValue(ByteBuffer.wrap(bytes), Statement::readFrom);
      putEntry(new Entry(statement, stateKey, Identifiers.hashToLong(bytes), bytes.length));
    }
  }

  /** Registers a receiver of the statements that are added from now on. */
  public void addListener(Consumer<Statement> listener) {
    listeners.add(listener);
  }

  /**
   * Runs {@code task} once, after a {@code RosterCheck} that begins no earlier than this call. It
   * never runs if the channel is or gets closed.
   */
  public void runAfterRosterCheck(Runnable task) {
    if (checkQueue != null) {
      checkQueue.accept(task);
    }
  }

  public boolean hasPrivateStatements() {
    return hasPrivateStatements;
  }

  public void setCheckQueue(Consumer<Runnable> checkQueue) {
    this.checkQueue = checkQueue;
  }

  /**
   * Returns the statements of {@code kind}. The caller checks whether their signers may make them.
   */
  public List<Statement> getStatements(String kind) {
    if (!entryCountsByKind.containsKey(kind)) {
      // A large channel has a saved length of each author, which a feature it lacks must not scan.
      return new ArrayList<>(0);
    }
    List<Statement> statements = getItems(0, -1);
    statements.removeIf(statement -> !statement.kind().equals(kind));
    return statements;
  }

  /**
   * Returns whether the statements are present and written. Takes values of {@link
   * Statement#computeFingerprint}.
   */
  public boolean containsAll(List<Long> fingerprints) {
    Map<String, byte @Nullable []> unwritten = pendingWrites.getUpdates(channel);
    for (long fingerprint : fingerprints) {
      List<Entry> entries = index.getItems(fingerprint, fingerprint);
      if (entries.isEmpty()
          || (!unwritten.isEmpty() && unwritten.containsKey(entries.get(0).stateKey))) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether the store has yet to accept a change of the set. */
  public boolean hasUnwrittenStatements() {
    return pendingWrites.getUpdates(channel).keySet().stream()
        .anyMatch(stateKey -> stateKey.startsWith(KEY_PREFIX));
  }

  /**
   * Verifies and stores {@code statement}. The whole set is durable after the store's next sync.
   *
   * @throws io.balticrelay.protocol.port.StoreException if a write fails; it is then not added
   */
  public AddResult addStatement(Statement statement) {
    pendingWrites.writeUpdates(channel);
    return insertStatement(statement, state::writeValue);
  }

  /** Like {@link #addStatement}, but adds {@code statement} even if its write must be retried. */
  public AddResult keepStatement(Statement statement) {
    return insertStatement(
        statement, (stateKey, bytes) -> pendingWrites.submitUpdate(channel, stateKey, bytes));
  }

  private AddResult insertStatement(Statement statement, BiConsumer<String, byte[]> writer) {
    Entry entry = Entry.fromStatement(statement);
    if (!isNewer(entry)) {
      return AddResult.KNOWN;
    }
    List<Entry> evictions = selectEvictions(entry);
    if (evictions == null || statement.body().size() > Statement.MAX_BODY_BYTES) {
      return AddResult.OVER_QUOTA;
    }
    if (!statement.isAuthentic(channel, authenticator)) {
      return AddResult.FORGED;
    }
    writer.accept(entry.stateKey, WireWriter.encodeValue(statement::writeTo));
    replaceEntries(evictions, entry);
    listeners.forEach(listener -> listener.accept(statement));
    return AddResult.ADDED;
  }

  boolean isNewer(Entry entry) {
    Entry previous = entriesByStateKey.get(entry.stateKey);
    return previous == null || VERSION_ORDER.compare(entry, previous) > 0;
  }

  /** Adds a verified {@code entry} in memory, unless it is obsolete or over the quota. */
  boolean addUnwrittenEntry(Entry entry) {
    List<Entry> evictions = isNewer(entry) ? selectEvictions(entry) : null;
    if (evictions != null) {
      replaceEntries(evictions, entry);
    }
    return evictions != null;
  }

  /** Writes an entry of {@link #addUnwrittenEntry}, if the set still has it. */
  void writeEntry(Entry entry) {
    if (!index.getItems(entry.fingerprint, entry.fingerprint).isEmpty()) {
      pendingWrites.submitUpdate(
          channel, entry.stateKey, WireWriter.encodeValue(entry.statement::writeTo));
    }
  }

  private void replaceEntries(List<Entry> evictions, Entry entry) {
    for (Entry evicted : evictions) {
      pendingWrites.submitUpdate(channel, evicted.stateKey, null);
      removeEntry(evicted.stateKey);
    }
    putEntry(entry);
  }

  /** Returns the entries whose eviction makes {@code entry} fit, or null if it cannot fit. */
  private @Nullable List<Entry> selectEvictions(Entry entry) {
    Entry previous = entriesByStateKey.get(entry.stateKey);
    QuotaKey key = QuotaKey.fromStatement(entry.statement);
    Usage usage = usages.get(key);
    if (key.signer == null || usage == null) {
      return List.of();
    }
    int excessBytes =
        usage.byteCount
            + entry.byteCount
            - (previous == null ? 0 : previous.byteCount)
            - QUOTA_BYTES;
    if (key.category == Category.PERMANENT) {
      return sharedQuota.hasCapacity(key.signer, channel, excessBytes) ? List.of() : null;
    }
    List<Entry> evictions = new ArrayList<>();
    Iterator<Entry> candidates = usage.entries.headSet(entry).iterator();
    while (excessBytes > 0 && candidates.hasNext()) {
      Entry candidate = candidates.next();
      if (!candidate.equals(previous)) {
        evictions.add(candidate);
        excessBytes -= candidate.byteCount;
      }
    }
    return excessBytes > 0 ? null : evictions;
  }

  private void putEntry(Entry entry) {
    removeEntry(entry.stateKey);
    entriesByStateKey.put(entry.stateKey, entry);
    index.addItem(entry);
    QuotaKey key = QuotaKey.fromStatement(entry.statement);
    hasPrivateStatements |= key.category != Category.GENERAL;
    entryCountsByKind.merge(entry.statement.kind(), 1, Integer::sum);
    Usage usage = usages.computeIfAbsent(key, unused -> new Usage());
    usage.entries.add(entry);
    usage.byteCount += entry.byteCount;
    if (key.signer != null && key.category == Category.PERMANENT) {
      sharedQuota.recordUse(key.signer, channel, usage.byteCount - QUOTA_BYTES);
    }
  }

  private void removeEntry(String stateKey) {
    Entry entry = entriesByStateKey.remove(stateKey);
    if (entry != null) {
      index.removeItem(entry);
      entryCountsByKind.computeIfPresent(
          entry.statement.kind(), (unused, count) -> count > 1 ? count - 1 : null);
      Usage usage = Objects.requireNonNull(usages.get(QuotaKey.fromStatement(entry.statement)));
      usage.entries.remove(entry);
      usage.byteCount -= entry.byteCount;
    }
  }

  private static String createStateKey(Statement statement) {
    return KEY_PREFIX
        + Objects.toString(statement.getSignerId(), "authority")
        + createKeySuffix(statement.kind(), statement.key());
  }

  private static String createKeySuffix(String kind, long key) {
    long kindHash = Identifiers.hashToLong(ByteString.copyFromUtf8(kind).toByteArray());
    return "-" + Identifiers.formatHex(kindHash) + "-" + Identifiers.formatHex(key);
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

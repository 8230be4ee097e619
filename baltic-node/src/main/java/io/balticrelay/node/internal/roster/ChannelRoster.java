package io.balticrelay.node.internal.roster;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.identity.MemberId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The members of a private channel. The administrator signs one statement for each member, so a
 * change from a stale copy cannot undo another member's. Immutable.
 *
 * <p>The present administrator's statements decide first, and then the appointment. Its copy of the
 * roster may be stale, and an earlier administrator's key may be stolen, so earlier statements
 * count only to reduce access: a listed device stays listed, and only an addition ends a removal. A
 * revoked administrator's additions count only with {@link Attestations}.
 *
 * <p>Within a term, a {@link Removal} holds until an addition names its id, whatever the versions.
 */
public final class ChannelRoster {
  public static final int MAX_MEMBER_COUNT = 128;

  /** The key is the member's id. The body is the result of {@link #encodeChange}. */
  public static final String MEMBER_KIND = StatementSet.PRIVATE_KIND_PREFIX + "member 1";

  /** The authority's statement. The key is the administrator's id; the body lists members. */
  public static final String APPOINTMENT_KIND =
      StatementSet.PRIVATE_KIND_PREFIX + "administrator 1";

  /** Each follower's statement. The body is the key for which its grants are encrypted. */
  public static final String PUBLIC_KEY_KIND = Statement.PUBLIC_KEY_KIND;

  /** The start of an addition's body. Earlier builds wrote only this, or nothing for a removal. */
  public static final ByteString ADDITION = ByteString.copyFrom(new byte[] {1});

  /** 557 years of milliseconds. Keeps an administrator from exhausting its successor's versions. */
  private static final long MAX_VERSIONS_PER_TERM = 1L << 44;

  private static final int CHANGE_HEADER_BYTES = 1 + Long.BYTES;
  private static final int MAX_REMOVAL_ID_COUNT = 64;

  /** A version and a zero byte, by which its length differs from that of a removal id. */
  private static final int READMISSION_BYTES = Long.BYTES + 1;

  /** The version of a device that the appointment omits. Any later listing ends its exclusion. */
  private static final long OMITTED_VERSION = -1;

  private final SortedMap<MemberId, Entry> entries = new TreeMap<>();
  private final List<Statement> statements = new ArrayList<>();

  /** A change lists only the latest removals, which lead to the earlier ones. */
  private final List<Statement> namedRemovals = new ArrayList<>();

  private final SortedMap<MemberId, ByteString> publicKeys = new TreeMap<>();
  private final Map<RemovalGraph.Key, Statement> changesByKey = new HashMap<>();
  private final Map<RemovalGraph.Key, RemovalGraph> removalGraphs;
  private final Set<MemberId> overriddenAdditions = new TreeSet<>();
  private final NavigableMap<Long, RosterCopy> copiesByTerm = new TreeMap<>();

  /** The members whose addition may follow the revocation or the replacement of its signer. */
  private final Set<MemberId> disputedMembers = new HashSet<>();

  private final MemberId administrator;
  private final long term;
  private final long version;
  private final long highestSignedVersion;
  private final boolean hasUncopiedRemoval;
  private final boolean isOwnAdditionDisputed;
  private final SortedMap<MemberId, Long> signedMemberVersions;

  /**
   * An addition or a removal.
   *
   * @param signerTerm the term in which it was signed, or else its signer's latest term
   * @param readmissionVersion the version of the addition that has ended the last removal, or 0
   */
  private record Entry(long signerTerm, long version, boolean isMember, long readmissionVersion) {
    Entry(long signerTerm, long version, boolean isMember) {
      this(signerTerm, version, isMember, 0);
    }

    /** A replaced administrator's changes precede its successor's, whatever their versions. */
    static Entry selectLater(Entry first, Entry second) {
      Comparator<Entry> order =
          Comparator.comparingLong((Entry entry) -> Math.min(entry.signerTerm, entry.version))
              .thenComparingLong(Entry::version);
      return order.compare(first, second) >= 0 ? first : second;
    }

    /** Returns whether this change follows one with {@code otherVersion} in {@code otherTerm}. */
    boolean isLaterThan(long otherTerm, long otherVersion) {
      // A version up to the term is that of a change that the term has inherited.
      boolean isInSameOrLaterTerm =
          otherVersion <= otherTerm || Math.min(signerTerm, version) >= otherTerm;
      return (version > otherVersion && isInSameOrLaterTerm)
          || (signerTerm > otherTerm && version >= signerTerm);
    }
  }

  public ChannelRoster(
      MemberId self, MemberId creator, StatementSet source, Predicate<MemberId> isRevoked) {
    List<Statement> appointments = source.getStatements(APPOINTMENT_KIND);
    appointments.removeIf(statement -> statement.signer() != null);
    appointments.sort(
        Comparator.comparingLong(Statement::version).thenComparingLong(Statement::key));
    statements.addAll(appointments);
    Map<MemberId, Long> termsByAdministrator = new HashMap<>(Map.of(creator, 0L));
    Map<MemberId, Long> firstTerms = new HashMap<>(termsByAdministrator);
    Map<MemberId, Entry> earlierEntries = new HashMap<>(Map.of(creator, new Entry(0, 0, true)));
    RosterCopy latestCopy = RosterCopy.EMPTY;
    for (Statement appointment : appointments) {
      MemberId appointee = new MemberId(appointment.key());
      termsByAdministrator.put(appointee, appointment.version());
      firstTerms.putIfAbsent(appointee, appointment.version());
      earlierEntries.put(appointee, new Entry(appointment.version(), appointment.version(), true));
      latestCopy = RosterCopy.parseBody(appointment.body());
      for (MemberId device : latestCopy.listedDevices()) {
        earlierEntries.putIfAbsent(device, new Entry(0, 0, true));
      }
      copiesByTerm.put(appointment.version(), latestCopy);
    }
    Set<MemberId> copiedMembers = latestCopy.members();
    Statement latest = appointments.isEmpty() ? null : appointments.get(appointments.size() - 1);
    administrator = latest == null ? creator : new MemberId(latest.key());
    term = latest == null ? 0 : latest.version();

    List<Statement> changes = source.getStatements(MEMBER_KIND);
    changes.removeIf(change -> !termsByAdministrator.containsKey(change.getSignerId()));
    long latestVersion = term;
    Map<MemberId, Long> highestVersions = new HashMap<>();
    for (Statement change : changes) {
      statements.add(change);
      MemberId member = new MemberId(change.key());
      MemberId signer = Objects.requireNonNull(change.getSignerId());
      changesByKey.put(new RemovalGraph.Key(signer, member), change);
      Entry entry = parseChange(change, Objects.requireNonNull(termsByAdministrator.get(signer)));
      boolean isInPresentTerm = isInPresentTerm(signer, entry);
      (isInPresentTerm ? entries : earlierEntries).merge(member, entry, Entry::selectLater);
      highestVersions.merge(member, change.version(), Math::max);
      if (isInPresentTerm || change.version() <= getMaxClockVersion()) {
        latestVersion = Math.max(latestVersion, change.version());
      }
    }
    removalGraphs = RemovalGraph.readGraphs(source, termsByAdministrator.keySet());
    Map<MemberId, Entry> signedEarlierEntries = new HashMap<>(earlierEntries);
    for (Map.Entry<RemovalGraph.Key, RemovalGraph> graph : removalGraphs.entrySet()) {
      MemberId signer = graph.getKey().signer();
      MemberId member = graph.getKey().member();
      long signerTerm = Objects.requireNonNull(termsByAdministrator.get(signer));
      long firstTerm = Objects.requireNonNull(firstTerms.get(signer));
      Set<Long> namedIds = graph.getValue().findNamedIds(getRemovalIds(graph.getKey()));
      for (Removal removal : graph.getValue().getRemovals()) {
        // A reappointment replaces the signer's earlier appointment, whose removals precede it.
        long minTerm = removal.getVersion() > firstTerm ? firstTerm : 0;
        long removalTerm = Math.max(minTerm, Math.min(removal.term(), signerTerm));
        Entry entry = new Entry(removalTerm, removal.getVersion(), false);
        boolean isNamed = namedIds.contains(removal.id());
        if (isInPresentTerm(signer, entry)) {
          applyPresentRemoval(member, entry, isNamed);
          latestVersion = Math.max(latestVersion, entry.version);
        } else {
          Entry change = signedEarlierEntries.get(member);
          applyEarlierRemoval(member, entry, isNamed, change, earlierEntries);
        }
        (isNamed ? namedRemovals : statements).add(removal.statement());
      }
    }
    highestVersions.keySet().removeAll(entries.keySet());
    Set<MemberId> changedMembers = Set.copyOf(entries.keySet());
    earlierEntries.keySet().removeAll(changedMembers);
    disputedMembers.removeAll(changedMembers);
    disputedMembers.retainAll(copiedMembers);
    List<Statement> attestations = source.getStatements(Attestations.KIND);
    attestations.removeIf(
        statement -> {
          MemberId signer = statement.getSignerId();
          return signer == null || isRevoked.test(signer);
        });
    hasUncopiedRemoval = inheritEntries(earlierEntries, copiedMembers, attestations);
    applyEpochExclusions(source, highestVersions, latestCopy.version());
    entries.put(administrator, new Entry(term, term, true));
    version = latestVersion;
    highestSignedVersion =
        changes.stream().mapToLong(Statement::version).reduce(version, Math::max);
    entries.replaceAll(
        (member, entry) ->
            isRevoked.test(member) ? new Entry(term, KeyEpoch.Scope.REVOKED, false) : entry);
    signedMemberVersions = getMemberVersions();
    if (isRevoked.test(administrator)) {
      omitUnattestedMembers(
          changedMembers,
          copiedMembers,
          AuthorityStatements.findRosters(source, administrator),
          attestations,
          Attestations.findStatement(source, Attestations.FIRST_ROSTER_KIND, self, term));
    }
    isOwnAdditionDisputed = disputedMembers.contains(self) && !isMember(self);
    for (Statement publicKey : source.getStatements(PUBLIC_KEY_KIND)) {
      MemberId signer = publicKey.getSignerId();
      if (signer != null && isMember(signer) && publicKey.key() == 0) {
        statements.add(publicKey);
        publicKeys.put(signer, publicKey.body());
      }
    }
  }

  private boolean isInPresentTerm(MemberId signer, Entry entry) {
    return administrator.equals(signer)
        && entry.signerTerm == term
        && entry.version > term
        && entry.version - term <= MAX_VERSIONS_PER_TERM;
  }

  /** Takes whether the administrator's last change of {@code member} names {@code removal}. */
  private void applyPresentRemoval(MemberId member, Entry removal, boolean isNamed) {
    Entry change = entries.getOrDefault(member, removal);
    if (change.isMember && isNamed) {
      // A forged addition may omit the readmission's version.
      long readmissionVersion = Math.max(change.readmissionVersion, removal.version + 1);
      entries.put(member, new Entry(term, change.version, true, readmissionVersion));
      return;
    } else if (change.isMember && change.version >= removal.version) {
      overriddenAdditions.add(member);
    }
    // A member that has only the addition grants each key whose exclusion has a lower version.
    entries.put(member, new Entry(term, Math.max(change.version, removal.version), false));
  }

  /**
   * Applies a {@code removal} of an earlier term to {@code earlierEntries}, unless {@code change}
   * has ended it before the appointment that followed. Only that appointment's copy can show this.
   *
   * @param isNamed whether the last change by the removal's signer names it
   * @param change the latest change of {@code member} in the earlier terms
   */
  private void applyEarlierRemoval(
      MemberId member,
      Entry removal,
      boolean isNamed,
      @Nullable Entry change,
      Map<MemberId, Entry> earlierEntries) {
    long excludedVersion = removal.version;
    if (change != null && change.isMember) {
      long changeTerm = Math.min(change.signerTerm, change.version);
      boolean isInLaterTerm = changeTerm > removal.signerTerm;
      if (isInLaterTerm || isNamed) {
        long requiredVersion =
            Math.max(change.readmissionVersion, isInLaterTerm ? 0 : removal.version);
        if (requiredVersion <= findMaxReadmissionVersion(member, change)) {
          return;
        }
        disputedMembers.add(member);
      }
      excludedVersion = Math.max(excludedVersion, change.version);
    } else if (change != null) {
      return;
    }
    earlierEntries.merge(
        member,
        new Entry(removal.signerTerm, excludedVersion, false),
        (known, added) -> known.isMember || added.version > known.version ? added : known);
  }

  /**
   * Returns the body of the administrator's next change: 1 for an addition or 0; the term, so that
   * no reappointment revives it; the ids of its latest removals of {@code member}; and an
   * addition's {@link Entry#readmissionVersion}, unless that is 0.
   *
   * @param removalId a random id if this is a new removal, and otherwise null
   */
  public ByteString encodeChange(
      MemberId member, long changeVersion, boolean isMember, @Nullable Long removalId) {
    // The heads come last, so that the limit on the count drops only their predecessors.
    Set<Long> headIds = findHeadRemovalIds(member);
    List<Long> removalIds = new ArrayList<>(new LinkedHashSet<>(getRemovalIds(member)));
    removalIds.removeAll(headIds);
    removalIds.addAll(headIds);
    if (removalId != null) {
      removalIds.add(removalId);
    }
    int count = Math.min(removalIds.size(), MAX_REMOVAL_ID_COUNT);
    Entry previous = entries.get(member);
    long readmissionVersion = 0;
    if (isMember && previous != null) {
      readmissionVersion = previous.isMember ? previous.readmissionVersion : changeVersion;
    }
    int suffixBytes = readmissionVersion == 0 ? 0 : READMISSION_BYTES;
    ByteBuffer body = ByteBuffer.allocate(CHANGE_HEADER_BYTES + count * Long.BYTES + suffixBytes);
    body.put((byte) (isMember ? 1 : 0)).putLong(term);
    removalIds.subList(removalIds.size() - count, removalIds.size()).forEach(body::putLong);
    if (readmissionVersion != 0) {
      body.putLong(readmissionVersion);
    }
    return ByteString.copyFrom(body.array());
  }

  /** Returns the body of the administrator's next {@link Removal} of {@code member}. */
  public ByteString encodeRemoval(MemberId member) {
    return Removal.encodeBody(term, findHeadRemovalIds(member));
  }

  private Set<Long> findHeadRemovalIds(MemberId member) {
    return removalGraphs
        .getOrDefault(new RemovalGraph.Key(administrator, member), new RemovalGraph(List.of()))
        .findHeadIds(getRemovalIds(member));
  }

  /** Returns the removals that the administrator's last change of {@code member} lists. */
  public List<Long> getRemovalIds(MemberId member) {
    return getRemovalIds(new RemovalGraph.Key(administrator, member));
  }

  private List<Long> getRemovalIds(RemovalGraph.Key key) {
    List<Long> removalIds = new ArrayList<>();
    Statement change = changesByKey.get(key);
    if (change != null) {
      ByteBuffer body = ByteBuffer.wrap(change.body().toByteArray());
      for (int offset = CHANGE_HEADER_BYTES;
          offset + Long.BYTES <= findReadmissionOffset(change.body());
          offset += Long.BYTES) {
        removalIds.add(body.getLong(offset));
      }
    }
    return removalIds;
  }

  /** Returns the version of the administrator's last change of {@code member} in this term. */
  public long getChangeVersion(MemberId member) {
    Statement change = changesByKey.get(new RemovalGraph.Key(administrator, member));
    return Math.max(term + 1, change == null ? 0 : change.version());
  }

  /** Returns the devices whose addition in this term has replaced a removal without naming it. */
  public Set<MemberId> getOverriddenAdditions() {
    return overriddenAdditions;
  }

  /** Returns the size of {@code body} if it has no readmission version. */
  private static int findReadmissionOffset(ByteString body) {
    int offset = body.size() - READMISSION_BYTES;
    return offset >= CHANGE_HEADER_BYTES && (offset - CHANGE_HEADER_BYTES) % Long.BYTES == 0
        ? offset
        : body.size();
  }

  private static Entry parseChange(Statement change, long latestSignerTerm) {
    ByteString body = change.body();
    long signedTerm =
        body.size() >= CHANGE_HEADER_BYTES
            ? body.substring(1).asReadOnlyByteBuffer().getLong()
            : latestSignerTerm;
    ByteBuffer suffix = body.substring(findReadmissionOffset(body)).asReadOnlyByteBuffer();
    return new Entry(
        Math.min(signedTerm, latestSignerTerm),
        change.version(),
        body.startsWith(ADDITION),
        suffix.hasRemaining() ? suffix.getLong() : 0);
  }

  /** Returns whether an earlier administrator has removed one of {@code copiedMembers}. */
  private boolean inheritEntries(
      Map<MemberId, Entry> earlierEntries,
      Set<MemberId> copiedMembers,
      List<Statement> attestations) {
    boolean hasRemoval = false;
    for (Map.Entry<MemberId, Entry> earlier : earlierEntries.entrySet()) {
      MemberId member = earlier.getKey();
      Entry entry = earlier.getValue();
      if (!entry.isMember) {
        // The limit on the version lets each later addition exceed it.
        entry = new Entry(term, Math.min(term, entry.version), false);
        hasRemoval |= copiedMembers.contains(member);
      } else if (!copiedMembers.contains(member)
          || (entry.readmissionVersion > findMaxReadmissionVersion(member, entry)
              && new Attestations(
                      attestations,
                      entry.signerTerm,
                      signer -> !signer.equals(member) && copiedMembers.contains(signer))
                  .isRefuted(member, entry.readmissionVersion))) {
        entry = new Entry(term, OMITTED_VERSION, false);
      }
      entries.put(member, entry);
    }
    return hasRemoval;
  }

  /** Voids the additions that the administrator may have signed after its revocation. */
  private void omitUnattestedMembers(
      Set<MemberId> changedMembers,
      Set<MemberId> copiedMembers,
      List<AttestedRoster> authorityRosters,
      List<Statement> attestations,
      @Nullable Statement firstRoster) {
    Attestations memberAttestations = new Attestations(attestations, term, this::isListed);
    List<AttestedRoster> memberRosters =
        memberAttestations.selectRosters(Set.copyOf(getMembers()), authorityRosters, firstRoster);
    for (MemberId member : getMembers()) {
      long minVersion = Objects.requireNonNull(entries.get(member)).readmissionVersion;
      List<AttestedRoster> rosters = new ArrayList<>(memberRosters);
      // The authority attests only additions, so it omits a member that an appointment lists.
      if (minVersion > 0 || !copiedMembers.contains(member)) {
        rosters.addAll(authorityRosters);
      }
      if (changedMembers.contains(member)
          && !memberAttestations.isAttestedByAuthority(member, minVersion, authorityRosters)
          && !rosters.stream().allMatch(roster -> roster.hasAddition(member, minVersion))) {
        entries.put(member, new Entry(term, OMITTED_VERSION, false));
        disputedMembers.add(member);
      }
    }
  }

  /**
   * Returns whether the addition of this device is void, because it may follow the revocation or
   * the replacement of its signer.
   */
  public boolean isOwnAdditionDisputed() {
    return isOwnAdditionDisputed;
  }

  /**
   * Keeps an earlier administrator's removal in force once an epoch of a later term excludes the
   * device, even if an addition that the appointment's copy lacks has replaced or outranked that
   * removal. The epoch's creator had the appointment before it had that addition.
   *
   * @param highestVersions for each device that the present term has not changed, the highest
   *     version of its changes. An exclusion above it is ignored, since any member can declare one.
   */
  private void applyEpochExclusions(
      StatementSet source, Map<MemberId, Long> highestVersions, long copiedVersion) {
    Map<MemberId, Entry> additions = new HashMap<>();
    highestVersions.forEach(
        (member, highestVersion) -> {
          Entry entry = Objects.requireNonNull(entries.get(member));
          long additionVersion = Math.min(entry.version, copiedVersion);
          long maxReadmissionVersion = findMaxReadmissionVersion(member, entry);
          if (entry.readmissionVersion > maxReadmissionVersion) {
            additionVersion = Math.min(additionVersion, maxReadmissionVersion);
          }
          if (entry.isMember && additionVersion < highestVersion) {
            additions.put(member, new Entry(entry.signerTerm, additionVersion, true));
          }
        });
    if (additions.isEmpty()) {
      return;
    }
    for (Statement statement : source.getStatements(KeyEpoch.KIND)) {
      KeyEpoch epoch = KeyEpoch.parseStatement(statement);
      if (epoch == null || !isListed(epoch.creator()) || epoch.scope().term() > term) {
        continue;
      }
      additions.forEach(
          (member, addition) -> {
            Long removalVersion = epoch.scope().exclusions().get(member);
            if (removalVersion != null
                && epoch.scope().term() > addition.signerTerm
                && removalVersion > addition.version
                && removalVersion <= Objects.requireNonNull(highestVersions.get(member))
                && !addition.isLaterThan(epoch.scope().term(), removalVersion)) {
              entries.merge(
                  member,
                  new Entry(term, Math.min(term, removalVersion), false),
                  (known, removal) -> known.isMember ? removal : Entry.selectLater(known, removal));
            }
          });
    }
  }

  /**
   * Returns for each member the version of the addition that has ended its last removal, or 0. An
   * earlier term's readmission counts only if the appointment that followed has copied it.
   */
  public SortedMap<MemberId, Long> getReadmissionVersions() {
    SortedMap<MemberId, Long> versions = getMemberVersions();
    versions.replaceAll(
        (member, additionVersion) -> {
          Entry entry = Objects.requireNonNull(entries.get(member));
          return Math.min(entry.readmissionVersion, findMaxReadmissionVersion(member, entry));
        });
    return versions;
  }

  /** Returns the limit by the appointment that has followed {@code addition}, if there is one. */
  private long findMaxReadmissionVersion(MemberId member, Entry addition) {
    Map.Entry<Long, RosterCopy> copy =
        copiesByTerm.higherEntry(Math.min(addition.signerTerm, addition.version));
    return copy == null ? Long.MAX_VALUE : copy.getValue().getMaxReadmissionVersion(member);
  }

  /**
   * Returns whether the appointment lists a device that an earlier administrator has removed. Only
   * an epoch of this term keeps that administrator from replacing the removal by an addition.
   */
  public boolean hasUncopiedRemoval() {
    return hasUncopiedRemoval;
  }

  /** Returns the version of each member's addition. */
  public SortedMap<MemberId, Long> getMemberVersions() {
    SortedMap<MemberId, Long> versions = new TreeMap<>();
    entries.forEach(
        (member, entry) -> {
          if (entry.isMember) {
            versions.put(member, entry.version);
          }
        });
    return versions;
  }

  /** Like {@link #getMemberVersions}, but includes the additions that lack {@link Attestations}. */
  public SortedMap<MemberId, Long> getSignedMemberVersions() {
    return signedMemberVersions;
  }

  /** Returns the version of the latest appointment, or 0. */
  public long getTerm() {
    return term;
  }

  /** Returns the version for the administrator's next change. */
  public long computeNextVersion(long wallTimeMillis) {
    return Math.max(version + 1, Math.min(wallTimeMillis, getMaxClockVersion()));
  }

  /** No clock and no earlier administrator can use up the upper half of a term's versions. */
  private long getMaxClockVersion() {
    return term + MAX_VERSIONS_PER_TERM / 2;
  }

  public MemberId getAdministrator() {
    return administrator;
  }

  /** Returns the statements that determine this roster and its public keys. */
  public List<Statement> getStatements() {
    return statements;
  }

  /** Returns the version that a further change must exceed. */
  public long getVersion() {
    return version;
  }

  /** Like {@link #getVersion}, but also counts administrators' versions that are too high. */
  public long getHighestSignedVersion() {
    return highestSignedVersion;
  }

  /** Returns the public keys of the members that have followed the channel. */
  public SortedMap<MemberId, ByteString> getPublicKeys() {
    return publicKeys;
  }

  /** Returns the statements that list {@code members}, and the one that has the latest version. */
  public List<Statement> findStatements(Set<MemberId> members) {
    List<Statement> selected = new ArrayList<>(statements);
    selected.removeIf(
        statement ->
            statement.kind().equals(PUBLIC_KEY_KIND)
                || (statement.kind().equals(MEMBER_KIND)
                    && statement.version() != version
                    && !members.contains(new MemberId(statement.key()))));
    for (Statement removal : namedRemovals) {
      if (isMember(new MemberId(removal.key()))) {
        selected.add(removal);
      }
    }
    return selected;
  }

  /** Returns whether {@code member} is, or has ever been, a member. */
  public boolean isListed(@Nullable MemberId member) {
    return member != null && entries.containsKey(member);
  }

  public boolean isMember(@Nullable MemberId member) {
    Entry entry = member == null ? null : entries.get(member);
    return entry != null && entry.isMember;
  }

  /** Returns whether {@code member} is listed and revoked. */
  public boolean isRevoked(MemberId member) {
    Entry entry = entries.get(member);
    return entry != null && entry.version == KeyEpoch.Scope.REVOKED && !entry.isMember;
  }

  public List<MemberId> getMembers() {
    List<MemberId> members = new ArrayList<>(entries.keySet());
    members.removeIf(member -> !isMember(member));
    return members;
  }

  /** Returns whether the addition of {@code member} stays within the limit on members. */
  public boolean hasCapacityFor(MemberId member) {
    return isMember(member) || getMembers().size() < MAX_MEMBER_COUNT;
  }

  public List<MemberId> getFormerMembers() {
    return List.copyOf(computeScope().exclusions().keySet());
  }

  /** Returns the scope that a key must have to be used now. */
  public KeyEpoch.Scope computeScope() {
    SortedMap<MemberId, Long> exclusions = new TreeMap<>();
    entries.forEach(
        (member, entry) -> {
          if (!isMember(member)) {
            exclusions.put(member, entry.version);
          }
        });
    return new KeyEpoch.Scope(term, exclusions);
  }

  /**
   * Returns whether every member may get a key with {@code scope}. A later addition ends an
   * exclusion, unless that is a revocation. The copy in an appointment is no addition.
   */
  public boolean isWithinScope(KeyEpoch.Scope scope) {
    for (Map.Entry<MemberId, Long> exclusion : scope.exclusions().entrySet()) {
      Entry entry = entries.get(exclusion.getKey());
      if (entry != null
          && entry.isMember
          && (exclusion.getValue() == KeyEpoch.Scope.REVOKED
              || !entry.isLaterThan(scope.term(), exclusion.getValue()))) {
        return false;
      }
    }
    return scope.term() <= term;
  }
}

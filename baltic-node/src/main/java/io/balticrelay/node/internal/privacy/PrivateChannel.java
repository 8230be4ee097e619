package io.balticrelay.node.internal.privacy;

import com.google.protobuf.ByteString;
import io.balticrelay.node.BalticException;
import io.balticrelay.node.BalticNode;
import io.balticrelay.node.ChannelAccess;
import io.balticrelay.node.ChannelMembers;
import io.balticrelay.node.MemberRemoval;
import io.balticrelay.node.internal.codec.AppointmentText;
import io.balticrelay.node.internal.roster.ChannelCrypto;
import io.balticrelay.node.internal.roster.ChannelRoster;
import io.balticrelay.node.internal.roster.KeyEpoch;
import io.balticrelay.node.internal.roster.KeyWrapper;
import io.balticrelay.node.internal.roster.PrivateChannelNames;
import io.balticrelay.node.internal.state.NodeServices;
import io.balticrelay.node.internal.state.StoredCredentials;
import io.balticrelay.protocol.channel.PrivacyPolicy;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.sync.Digest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The roster and the keys of a private channel that this device follows or has followed; see
 * docs/private-channels.md. Confined to the protocol thread, apart from {@link #getReader}.
 */
public final class PrivateChannel {
  /** Members other than an epoch's creator wait 1 to 5 times this long, so that few grant twice. */
  private static final int GRANT_DELAY_MILLIS = 500;

  private static final int RETRY_DELAY_MILLIS = 5_000;

  /** A lookup that finds nothing queries every device in reach. */
  private static final int LOOKUP_INTERVAL_MILLIS = 600_000;

  private final NodeServices services;
  private final PrivacyHost host;
  private final CredentialLookups credentialLookups;
  private final String name;
  private final ChannelId id;
  private final MemberId self;
  private final StatementSet statements;
  private final StatementCopy copy;
  private final ChannelCrypto crypto;
  private final KeyVault vault;
  private final CredentialGrantDelay grantDelay;
  private final KeyPublisher publisher;
  private final AttestationPublisher attestations;
  private final OwnRosterChanges ownChanges;
  private final UncheckedAdditions uncheckedAdditions;
  private final PrivateReader reader;
  private final Timer updateTimer;
  private final Timer grantTimer;

  private volatile KeyRing keyRing;

  private boolean hasLoadedRosterFile;
  private boolean isKeyRingStale;
  private boolean hasUnpublishedChanges = true;

  /** Whether {@link #grantAllHeads} has yet to run for the present statements. */
  private boolean isGrantingPending = true;

  private boolean areCredentialsUnchecked = true;
  private long nextLookupMillis = Long.MIN_VALUE;

  /** The result of {@link #findRequiredStatements} for the present key ring, or null. */
  private @Nullable List<Long> requiredStatements;

  private @Nullable String loggedFailure;
  private @Nullable Digest sealedDigest;

  PrivateChannel(
      NodeServices services,
      PrivacyHost host,
      CredentialLookups credentialLookups,
      String name,
      StatementCopy copy) {
    this.credentialLookups = credentialLookups;
    this.services = services;
    this.host = host;
    this.name = name;
    this.id = ChannelId.fromName(name);
    this.self = services.identity().getMemberId();
    this.statements = copy.getStatements();
    this.copy = copy;
    crypto = new ChannelCrypto(services.identity(), name);
    KeyWrapper wrapper = new KeyWrapper(crypto.deriveSecret("hpke key"));
    vault = new KeyVault(self, statements, services.store().getChannelState(id), crypto, wrapper);
    grantDelay = new CredentialGrantDelay(services, id, this::invalidateState);
    publisher = new KeyPublisher(id, statements, services.authenticator(), crypto, wrapper);
    ownChanges = new OwnRosterChanges(services, id, publisher, this::refreshRoster);
    uncheckedAdditions =
        new UncheckedAdditions(
            services.store().getChannelState(id),
            statements,
            services.storeMonitor()::recordFailure,
            this::invalidateState);
    attestations =
        new AttestationPublisher(
            id,
            statements,
            services.authenticator(),
            services.revocations(),
            this::completeFirstRoster);
    try {
      // The attestation must have the roster that a lost store had.
      copy.restoreStatements();
    } catch (StoreException e) {
      services.storeMonitor().recordFailure(e); // publishChanges reads the file again.
    }
    // A mere carrier may have received statements after a revocation, so it attests nothing.
    keyRing = createKeyRing(publisher.hasPublicKey() ? readRoster().getMemberVersions() : Map.of());
    reader = new PrivateReader(services, host, id, crypto, copy, this::getKeyRing);
    updateTimer = new Timer(services.scheduler(), () -> runIfOpen(this::applyChanges));
    grantTimer = new Timer(services.scheduler(), () -> runIfOpen(this::grantAllHeads));
    statements.addListener(
        statement -> {
          if (statement.isPrivate()) {
            invalidateState();
          }
        });
    updateTimer.scheduleWithin(0);
  }

  private ChannelRoster readRoster() {
    return new ChannelRoster(
        self, PrivateChannelNames.getCreator(name), statements, services.revocations()::isRevoked);
  }

  /** Attests {@code previousVersions} when this device first finds the administrator revoked. */
  private KeyRing createKeyRing(Map<MemberId, Long> previousVersions) {
    ChannelRoster roster = readRoster();
    if (roster.isRevoked(roster.getAdministrator())
        && !services.revocations().isRevoked(self)
        && attestations.publishStatements(roster, previousVersions)) {
      roster = readRoster();
    }
    return vault.createKeyRing(
        roster, uncheckedAdditions.getMembers(), grantDelay::selectDelayedGrants);
  }

  private KeyRing getKeyRing() {
    return keyRing;
  }

  PrivateReader getReader() {
    return reader;
  }

  StatementSet getStatements() {
    return statements;
  }

  /** Reports a new statement or revocation, or that the channel is followed again. */
  public void invalidateState() {
    isKeyRingStale = true;
    hasUnpublishedChanges = true;
    isGrantingPending = true;
    areCredentialsUnchecked = true;
    requiredStatements = null;
    updateTimer.scheduleWithin(0);
  }

  public void setCaughtUp(boolean isCaughtUp) {
    refreshKeyRing();
    if (isCaughtUp) {
      completeFirstRoster();
      if (keyRing.getRoster().getAdministrator().equals(self)) {
        lookUpMissingCredentials();
      }
    }
    reader.setCaughtUp(isCaughtUp);
    host.onStreamChanged(id);
  }

  private void runIfOpen(Runnable task) {
    if (copy.isOpen()) {
      tryTask(task);
    }
  }

  /** Returns false, and schedules another update, if the store or the quota fails {@code task}. */
  private boolean tryTask(Runnable task) {
    try {
      task.run();
      return true;
    } catch (StoreException e) {
      services.storeMonitor().recordFailure(e);
    } catch (BalticException e) {
      if (!Objects.equals(e.getMessage(), loggedFailure)) {
        loggedFailure = e.getMessage();
        LoggerFactory.getLogger(BalticNode.class).error("channel {}: {}", id, loggedFailure);
      }
    }
    updateTimer.scheduleWithin(RETRY_DELAY_MILLIS);
    return false;
  }

  private void applyChanges() {
    refreshKeyRing();
    publishChanges();
    if (keyRing.getRoster().getAdministrator().equals(self)) {
      recordUncopiedRemovals();
    }
    if (services.followedChannels().findName(id) == null) {
      // Peers leave an archive as soon as they have compared it.
      grantAllHeads();
      return;
    }
    grantTimer.scheduleWithin(
        (long) GRANT_DELAY_MILLIS + services.random().nextInt(4 * GRANT_DELAY_MILLIS));
    if (sealedDigest != null) {
      // Repeats the comparisons that have failed for lack of a key.
      services.getProtocol().getMessaging().attachDigest(id, sealedDigest);
    }
  }

  private void grantAllHeads() {
    publishChanges();
    if (keyRing.getRoster().isMember(self)) {
      publishGrants(KeyRing::getHeads);
      recordUncopiedRemovals();
    }
    isGrantingPending = false;
  }

  /** Returns whether a grant waits for this device's roster check, delay or retry. */
  boolean hasUnsignedGrant() {
    if (!copy.isOpen() || (!isGrantingPending && uncheckedAdditions.getMembers().isEmpty())) {
      return false;
    } else if (!tryTask(this::refreshKeyRing)) {
      return true;
    }
    List<MemberId> recipients = listOtherMembers();
    if (!isGrantingPending) {
      // The others have their grants, or an invalid public key.
      recipients.retainAll(uncheckedAdditions.getMembers());
    }
    recipients.removeIf(member -> findOwedHeads(member).isEmpty());
    return !recipients.isEmpty()
        && (!Collections.disjoint(keyRing.getRoster().getPublicKeys().keySet(), recipients)
            || !findCredentials(recipients).isEmpty());
  }

  /** Returns the heads that {@code member} lacks. A former member grants only its own keys. */
  private List<KeyEpoch> findOwedHeads(MemberId member) {
    List<KeyEpoch> heads = keyRing.findUngrantedHeads(member);
    heads.removeIf(head -> !keyRing.getRoster().isMember(self) && !head.creator().equals(self));
    return heads;
  }

  private void recordUncopiedRemovals() {
    if (keyRing.getRoster().hasUncopiedRemoval() && keyRing.getRoster().isMember(self)) {
      rotateKeyIfNeeded();
    }
  }

  private void publishGrants(Function<KeyRing, List<KeyEpoch>> epochSelector) {
    Collection<Credential> credentials = findCredentials(listCredentialRecipients()).values();
    boolean hasLinkedEpochs;
    do {
      hasLinkedEpochs = publisher.publishGrants(keyRing, epochSelector.apply(keyRing), credentials);
      refreshKeyRing();
    } while (hasLinkedEpochs);
  }

  private void refreshKeyRing() {
    if (isKeyRingStale) {
      keyRing = createKeyRing(keyRing.getRoster().getMemberVersions());
      isKeyRingStale = false;
      reader.onKeyRingChanged();
    }
  }

  private ChannelRoster refreshRoster() {
    refreshKeyRing();
    return keyRing.getRoster();
  }

  /** Must succeed before anything is encrypted or granted. */
  private void publishChanges() {
    if (!hasUnpublishedChanges) {
      return;
    }
    if (!hasLoadedRosterFile) {
      // A lost or restored store must not make this device forget a removal or a key.
      for (ByteString sealedKey : copy.restoreStatements().sealedKeys()) {
        isKeyRingStale |= vault.addSealedKey(sealedKey);
      }
      markRestoredAdditions();
      hasLoadedRosterFile = true;
    }
    publisher.publishPublicKey();
    ownChanges.repeatReplacedChanges();
    publisher.withdrawCredentialGrants(refreshRoster());
    copy.updateFile(vault.getSealedKeys());
    boolean areKeysStored = tryTask(vault::storeKeys);
    publishMissingCredentials();
    publishGrants(
        keyRing.getRoster().isMember(self) && !hasOtherFollower()
            ? KeyRing::getHeads
            : KeyRing::getOwnHeads);
    hasUnpublishedChanges = !areKeysStored;
  }

  /** A member that has its grants stays a key recipient, since its addition has had a check. */
  private void markRestoredAdditions() {
    refreshKeyRing();
    for (Statement statement : copy.getRestoredStatements()) {
      if (statement.kind().equals(ChannelRoster.MEMBER_KIND)
          && self.equals(statement.getSignerId())
          && statement.body().startsWith(ChannelRoster.ADDITION)
          && !keyRing.findUngrantedHeads(new MemberId(statement.key())).isEmpty()) {
        uncheckedAdditions.addRestoredMember(new MemberId(statement.key()));
        isKeyRingStale = true;
      }
    }
  }

  /**
   * Returns the members whose grants use their credentials: those that have not followed. An
   * unchecked addition waits for its roster check if another member can grant the keys. Otherwise
   * they must survive the loss of this device, so the grant travels with the addition, and a
   * removal withdraws it during the recipient's {@link CredentialGrantDelay}.
   */
  private List<MemberId> listCredentialRecipients() {
    List<MemberId> recipients = listOtherMembers();
    if (hasOtherFollower()) {
      recipients.removeAll(keyRing.getRoster().getPublicKeys().keySet());
      recipients.removeAll(uncheckedAdditions.getMembers());
    }
    return recipients;
  }

  private List<MemberId> listOtherMembers() {
    List<MemberId> others = keyRing.getRoster().getMembers();
    others.remove(self);
    return others;
  }

  /** Returns whether another member has followed, and its addition has had a roster check. */
  private boolean hasOtherFollower() {
    Set<MemberId> uncheckedMembers = uncheckedAdditions.getMembers();
    return keyRing.getRoster().getPublicKeys().keySet().stream()
        .anyMatch(member -> !member.equals(self) && !uncheckedMembers.contains(member));
  }

  private Map<MemberId, Credential> findCredentials(List<MemberId> members) {
    return MemberCredentials.findCredentials(statements, members, services.identity()::isTrusted);
  }

  /** An addition or an appointment by an earlier release has no credential. */
  private void publishMissingCredentials() {
    for (MemberId member : listMembersWithoutCredential()) {
      Credential credential = StoredCredentials.findCredential(services, member);
      if (credential != null) {
        publisher.publishCredential(credential);
      }
    }
  }

  private List<MemberId> listMembersWithoutCredential() {
    if (!keyRing.getRoster().isMember(self)) {
      return List.of();
    }
    List<MemberId> members = listCredentialRecipients();
    members.removeAll(findCredentials(members).keySet());
    return members;
  }

  /** Asks the devices in reach for the credentials that no statement has. */
  private void lookUpMissingCredentials() {
    long nowMillis = services.scheduler().getTimeMillis();
    if (nowMillis < nextLookupMillis || !areCredentialsUnchecked) {
      return;
    }
    List<MemberId> members = listMembersWithoutCredential();
    areCredentialsUnchecked = !members.isEmpty();
    for (MemberId member : members) {
      nextLookupMillis = nowMillis + LOOKUP_INTERVAL_MILLIS;
      CompletableFuture<?> unused =
          credentialLookups
              .requestCredential(member)
              .thenAccept(
                  credential ->
                      services
                          .scheduler()
                          .execute(() -> runIfOpen(() -> publisher.publishCredential(credential))));
    }
  }

  ChannelAccess getAccess() {
    refreshKeyRing();
    return reader.getAccess();
  }

  boolean isMember() {
    refreshKeyRing();
    return keyRing.getRoster().isMember(self);
  }

  public ChannelMembers getMembers() {
    refreshKeyRing();
    ChannelRoster roster = keyRing.getRoster();
    List<MemberId> unconfirmedMembers = roster.getMembers();
    unconfirmedMembers.removeIf(
        member -> member.equals(self) || roster.getPublicKeys().containsKey(member));
    Map<MemberId, String> names = new TreeMap<>();
    for (MemberId member : roster.getMembers()) {
      names.compute(member, (key, absent) -> services.authorNames().findName(member));
    }
    return new ChannelMembers(
        roster.getAdministrator(),
        List.copyOf(roster.getMembers()),
        roster.getFormerMembers(),
        roster.getVersion(),
        reader.countMissingKeys(),
        List.copyOf(unconfirmedMembers),
        Collections.unmodifiableMap(names),
        Collections.unmodifiableMap(roster.getReadmissionVersions()));
  }

  /** Adds {@code member} if this device has its credential, and returns whether it has. */
  public boolean tryAddMember(MemberId member) {
    checkChange(member, true);
    Credential credential = findKnownCredential(member);
    if (credential != null) {
      addMember(credential);
    }
    return credential != null;
  }

  private @Nullable Credential findKnownCredential(MemberId member) {
    Credential published = findCredentials(List.of(member)).get(member);
    return published == null ? StoredCredentials.findCredential(services, member) : published;
  }

  public void addMember(Credential credential) {
    MemberId member = credential.getMemberId();
    checkChange(member, true);
    if (!services.identity().isTrusted(credential)) {
      throw new IllegalArgumentException(
          "the deployment's authority has not signed this credential of " + member);
    }
    // Written first, so that no crash leaves the addition without it.
    publisher.publishCredential(credential);
    signChange(member, true);
  }

  public MemberRemoval removeMember(MemberId member) {
    checkChange(member, false);
    signChange(member, false);
    // This store may be a backup, and every peer stale, so nothing rules out an earlier grant.
    return new MemberRemoval(true);
  }

  private void checkChange(MemberId member, boolean isMember) {
    publishChanges();
    ChannelRoster roster = keyRing.getRoster();
    if (!roster.getAdministrator().equals(self)) {
      throw new BalticException(
          BalticException.Reason.NOT_ADMINISTRATOR,
          "only member " + roster.getAdministrator() + " can change the members of this channel");
    } else if (!isMember && member.equals(self)) {
      throw new IllegalArgumentException("the administrator cannot remove itself");
    } else if (!isMember && !roster.isListed(member)) {
      throw new IllegalArgumentException(member + " has never been a member of this channel");
    } else if (isMember && services.revocations().isRevoked(member)) {
      throw new IllegalArgumentException("member " + member + " is revoked");
    } else if (isMember && !roster.hasCapacityFor(member)) {
      throw new IllegalArgumentException(
          "a private channel has at most " + ChannelMembers.MAX_MEMBER_COUNT + " members");
    }
  }

  /** Signs an addition or a removal, without the checks and the credential of its callers. */
  public void signChange(MemberId member, boolean isMember) {
    if (isMember && !refreshRoster().isMember(member)) {
      uncheckedAdditions.addMember(member);
    }
    if (isMember) {
      ownChanges.signAddition(member);
    } else {
      ownChanges.signRemoval(member);
    }
    publishChanges();
    if (keyRing.getRoster().isMember(member) != isMember) {
      throw new IllegalStateException(
          "the roster has refused the change of " + member + "; appoint another administrator");
    }
  }

  /** Returns null if neither {@code appointment} nor this device has the credential. */
  @Nullable Credential findAppointeeCredential(AppointmentText appointment) {
    MemberId appointee = new MemberId(appointment.statement().key());
    checkAppointment(appointment);
    return appointment.credentials().stream()
        .filter(credential -> credential.getMemberId().equals(appointee))
        .findFirst()
        .orElseGet(() -> findKnownCredential(appointee));
  }

  private void checkAppointment(AppointmentText appointment) {
    Statement statement = appointment.statement();
    MemberId appointee = new MemberId(statement.key());
    if (services.revocations().isRevoked(appointee)) {
      throw new IllegalArgumentException("member " + appointee + " is revoked");
    } else if (!statement.kind().equals(ChannelRoster.APPOINTMENT_KIND)
        || statement.signer() != null
        || !statement.isAuthentic(id, services.authenticator())
        || !appointment.credentials().stream().allMatch(services.identity()::isTrusted)) {
      throw new IllegalArgumentException(
          "the deployment's authority has not signed this appointment for this channel");
    }
  }

  /** Takes the result of {@link PrivateChannels#findAppointeeCredential}. */
  public void applyAppointment(AppointmentText appointment, Credential appointeeCredential) {
    MemberId appointee = appointeeCredential.getMemberId();
    checkAppointment(appointment);
    List<Credential> credentials = new ArrayList<>(appointment.credentials());
    credentials.add(appointeeCredential);
    // Written first, so that no crash leaves the appointment without them.
    for (Credential credential : credentials) {
      if (findCredentials(List.of(credential.getMemberId())).isEmpty()) {
        publisher.publishCredential(credential);
      }
    }
    statements.addStatement(appointment.statement());
    publishChanges();
    if (!keyRing.getRoster().getAdministrator().equals(appointee)) {
      throw new IllegalArgumentException("the channel has a later appointment");
    }
  }

  /** Encrypts {@code post} for this device alone, until {@link #encryptDraft}. */
  Post sealDraft(Post post) {
    // A retry of an accepted post stays valid after a removal.
    if (services.getProtocol().getMessaging().getHolders(id, post.id()) == null
        && services.store().openLog(id).findOwnPost(post.id()) == null) {
      checkMembership();
      if (!isAwaitingDelayedKey()) {
        // A backup that has the draft then has the epoch, even if its segments are copied later.
        rotateKeyIfNeeded();
      }
    }
    return crypto.sealDraft(post);
  }

  /** Implements {@link PrivacyPolicy#isKeyDelayed}. */
  boolean isKeyDelayed() {
    refreshKeyRing();
    return isAwaitingDelayedKey();
  }

  boolean hasDelayedGrant() {
    return !tryTask(this::refreshKeyRing) || grantDelay.hasDelayedGrant();
  }

  private boolean isAwaitingDelayedKey() {
    return keyRing.findCurrentEpoch() == null && grantDelay.shouldHoldDrafts();
  }

  private void checkMembership() {
    publishChanges();
    if (!keyRing.getRoster().isMember(self)) {
      String cause =
          switch (reader.getAccess()) {
            case REVOKED -> "it is revoked";
            case REMOVED -> "the administrator has removed it";
            case AWAITING_ADMINISTRATOR ->
                "its addition is by a replaced or revoked administrator, and a new one must"
                    + " confirm it";
            case NO_ROSTER -> "no roster has arrived; check the name and the connection";
            default -> "it has not been added, or its addition has not arrived yet";
          };
      throw new BalticException(
          BalticException.Reason.NOT_A_MEMBER,
          "this device (" + self + ") is not a member of the private channel: " + cause);
    }
  }

  /**
   * Returns {@code draft} under the current key, or null after a failure, until the epoch is
   * durable, or during a {@link CredentialGrantDelay}. An author that has been removed since it
   * stored the draft encrypts it for the remaining members.
   */
  @Nullable Post encryptDraft(Post draft) {
    onRosterChecked();
    if (isAwaitingDelayedKey()) {
      return null;
    }
    KeyEpoch epoch = tryTask(this::rotateKeyIfNeeded) ? keyRing.findCurrentEpoch() : null;
    // The ciphertext replaces the draft, so it must not outlive its epoch in a power loss.
    if (epoch == null || !copy.isDurable(epoch.statement())) {
      return null;
    }
    byte[] plaintext = crypto.openDraft(draft);
    if (plaintext == null) {
      return null;
    }
    if (services.store().openLog(id).findOwnPost(draft.id()) != null) {
      requiredStatements = null; // The logged ciphertext may need this one as its replacement.
    }
    MessageHeader header = Objects.requireNonNull(draft.header());
    MessageHeader encryptedHeader =
        new MessageHeader(
            header.timestampMillis(),
            header.clock(),
            header.dependencies(),
            keyRing.getRoster().getVersion() + 1,
            header.extension());
    return crypto.sealPost(
        epoch.id(),
        keyRing.getKey(epoch),
        new Post(draft.id(), encryptedHeader, ByteBuffer.wrap(plaintext)));
  }

  /** Reports that the statements have just been compared with the carriers in reach. */
  void onRosterChecked() {
    uncheckedAdditions.confirmAllAdditions();
    completeFirstRoster();
    lookUpMissingCredentials();
  }

  private void completeFirstRoster() {
    refreshKeyRing();
    attestations.completeFirstRoster();
  }

  /** Declares a key that excludes everybody who is known to have left, unless there is one. */
  private void rotateKeyIfNeeded() {
    publishChanges();
    if (keyRing.findCurrentEpoch() == null && grantDelay.endDelays()) {
      // Members that have not followed have a grant of the delayed key, but get none of a new one.
      invalidateState();
      publishChanges();
    }
    while (keyRing.findCurrentEpoch() == null) {
      publisher.publishEpoch(keyRing);
      publishChanges();
    }
  }

  /** Implements {@link PrivacyPolicy#findRequiredStatements}. */
  @Nullable List<Long> findRequiredStatements() {
    Set<ByteString> epochIds = new LinkedHashSet<>();
    List<Statement> replacementParts = new ArrayList<>();
    if (requiredStatements == null
        && tryTask(this::grantAllHeads)
        && tryTask(() -> collectUnsavedEpochs(epochIds, replacementParts))
        && epochIds.stream().allMatch(keyRing::hasEpoch)) {
      KeyEpoch current = keyRing.findCurrentEpoch();
      if (current != null) {
        epochIds.add(current.id());
      } else {
        // Messages are also saved again after a revocation, before any post has rotated the key.
        keyRing.getHeads().forEach(head -> epochIds.add(head.id()));
      }
      List<Statement> keyStatements = keyRing.findKeyStatements(epochIds);
      if (!keyStatements.stream().allMatch(this::survivesStoreLoss)) {
        return null;
      }
      Set<MemberId> listedDevices = new HashSet<>(keyRing.getRoster().getMembers());
      listedDevices.add(self);
      keyStatements.forEach(statement -> listedDevices.add(statement.getSignerId()));
      requiredStatements =
          Stream.of(
                  replacementParts,
                  keyStatements,
                  keyRing.getRoster().findStatements(listedDevices))
              .flatMap(List::stream)
              .map(Statement::computeFingerprint)
              .collect(Collectors.toList());
    }
    return requiredStatements;
  }

  /**
   * Adds the epochs of the unsaved posts to {@code epochIds}. After a restore the log may have a
   * post under another epoch than the outbox, or under a lost one. The outbox's ciphertext then
   * replaces it, by the statements that are added to {@code replacementParts}.
   */
  private void collectUnsavedEpochs(Set<ByteString> epochIds, List<Statement> replacementParts) {
    ChannelLog log = services.store().openLog(id);
    List<Post> replacedPosts = new ArrayList<>();
    for (Post pending : services.store().getOutbox().getPendingPosts(id)) {
      FeedPosition position = log.findOwnPost(pending.id());
      Post logged = position == null ? null : log.readPost(position);
      Post post = logged != null && logged.hasSameContent(pending) ? logged : pending;
      if (hasEpoch(post) || !hasEpoch(pending)) {
        // A draft gets no acknowledgement before its encryption.
        addEpochId(epochIds, hasEpoch(post) ? post : pending);
        continue;
      }
      PostReplacements replacements = keyRing.getReplacements();
      Post replacement = replacements.findReplacement(self, post);
      if (replacement == null || !hasEpoch(replacement)) {
        replacement = pending;
        publisher.publishReplacement(post, replacement, replacements.findParts(self, post));
      }
      addEpochId(epochIds, replacement);
      replacedPosts.add(post);
    }
    refreshKeyRing();
    replacedPosts.forEach(
        post -> replacementParts.addAll(keyRing.getReplacements().findParts(self, post)));
  }

  private boolean hasEpoch(Post post) {
    ByteString epochId = ChannelCrypto.findEpochId(post.payload());
    return epochId != null && keyRing.hasEpoch(epochId);
  }

  private static void addEpochId(Set<ByteString> epochIds, Post post) {
    ByteString epochId = ChannelCrypto.findEpochId(post.payload());
    if (epochId != null && !ChannelCrypto.isDraft(post)) {
      epochIds.add(epochId);
    }
  }

  /** Implements {@link PrivacyPolicy#areKeysShared}. */
  boolean areKeysShared(Set<MemberId> holders) {
    if (!tryTask(this::publishChanges)
        || !tryTask(this::refreshKeyRing)
        || grantDelay.hasDelayedGrant()) {
      return false;
    }
    ChannelRoster roster = keyRing.getRoster();
    boolean areAllGranted = true;
    for (MemberId member : roster.getMembers()) {
      List<KeyEpoch> ungranted = findOwedHeads(member);
      if (ungranted.isEmpty()
          && holders.contains(member)
          && roster.getPublicKeys().containsKey(member)) {
        return true;
      }
      areAllGranted &= ungranted.isEmpty();
    }
    return areAllGranted;
  }

  /** Implements {@link PrivacyPolicy#hasKeyRecipient}. */
  boolean hasKeyRecipient() {
    refreshKeyRing();
    return hasOtherFollower()
        || listOtherMembers().isEmpty()
        || !findCredentials(listOtherMembers()).isEmpty();
  }

  /** Only its statement lets this device derive and grant an own key again. */
  private boolean survivesStoreLoss(Statement statement) {
    return !statement.kind().equals(KeyEpoch.KIND)
        || !self.equals(statement.getSignerId())
        || copy.isDurable(statement);
  }

  /** Returns the digest to attach in place of {@code digest}. */
  Digest sealDigest(Digest digest) {
    sealedDigest = new SealedDigest(this, digest);
    return sealedDigest;
  }

  public void detachDigest() {
    sealedDigest = null;
  }

  /** Returns the epoch under which this member encrypts now, after a rotation if one is due. */
  KeyEpoch prepareEpoch() {
    checkMembership();
    rotateKeyIfNeeded();
    return Objects.requireNonNull(keyRing.findCurrentEpoch());
  }

  byte[] sealDigestStep(char step, byte[] body) {
    KeyEpoch epoch = prepareEpoch();
    return crypto.sealDigestStep(epoch.id(), keyRing.getKey(epoch), step, body, services.random());
  }

  /**
   * Returns null unless the key is current: steps are unsigned, and former members have old keys.
   */
  byte @Nullable [] openDigestStep(char step, byte[] envelope) {
    publishChanges();
    ByteString epochId = ChannelCrypto.findEpochId(ByteBuffer.wrap(envelope));
    ByteString key =
        epochId != null && keyRing.isCurrent(epochId) ? keyRing.findKey(epochId) : null;
    return key == null ? null : crypto.openDigestStep(key, step, envelope);
  }
}

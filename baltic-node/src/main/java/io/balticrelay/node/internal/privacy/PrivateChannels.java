package io.balticrelay.node.internal.privacy;

import io.balticrelay.node.ChannelAccess;
import io.balticrelay.node.internal.codec.AppointmentText;
import io.balticrelay.node.internal.roster.AuthorityStatements;
import io.balticrelay.node.internal.roster.ChannelCrypto;
import io.balticrelay.node.internal.roster.PrivateChannelNames;
import io.balticrelay.node.internal.state.NodeServices;
import io.balticrelay.protocol.channel.PrivacyPolicy;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.messaging.Messaging;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.sync.Digest;
import io.balticrelay.store.record.StoredMessage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's private channels. Only its name decides whether a channel is private, so no missing
 * state can let a plaintext out. Any thread may read; changes run on the protocol thread.
 */
public final class PrivateChannels implements PrivacyPolicy, AutoCloseable {
  private static final int MAX_CACHED_ALIAS_COUNT = 16_384;
  private static final int RETRY_DELAY_MILLIS = 5_000;

  /** Fully constructed before the first channel is attached. */
  private final NodeServices services;

  private final PrivacyHost host;

  private final MemberId self;
  private final RosterFiles rosterFiles;
  private final CredentialLookups credentialLookups;
  private final Map<String, PrivateChannel> channelsByName = new ConcurrentHashMap<>();

  /** Includes unfollowed channels, on whose messages later posts still depend. */
  private final Map<ChannelId, KnownChannel> knownChannels = new ConcurrentHashMap<>();

  /** Replaced when it is full, and when a name is added. */
  private volatile Map<Alias, ChannelId> resolvedAliases = new ConcurrentHashMap<>();

  /** For each channel that the protocol has open. Confined to the protocol thread. */
  private final Map<ChannelId, StatementCopy> copies = new TreeMap<>();

  /** Confined to the protocol thread. */
  private boolean isStarted;

  private record KnownChannel(String name, ChannelId ownAlias) {}

  private record Alias(MemberId author, ChannelId id) {}

  public PrivateChannels(NodeServices services, PrivacyHost host, MemberId self, Path dataDirectory)
      throws IOException {
    this.services = services;
    this.host = host;
    this.self = self;
    rosterFiles = new RosterFiles(dataDirectory);
    rosterFiles.getNames().forEach(this::addName);
    credentialLookups = new CredentialLookups(services);
  }

  public CredentialLookups getCredentialLookups() {
    return credentialLookups;
  }

  /** Makes other channels' posts use the alias of {@code name}, if that is private. */
  public void addName(String name) {
    if (PrivateChannelNames.isPrivate(name)) {
      rosterFiles.addName(name);
      knownChannels.put(
          ChannelId.fromName(name),
          new KnownChannel(name, PrivateChannelNames.computeAlias(name, self)));
      resolvedAliases = new ConcurrentHashMap<>();
    }
  }

  public void attachChannel(String name, StatementSet statements) {
    if (PrivateChannelNames.isPrivate(name)) {
      addName(name);
      openChannel(ChannelId.fromName(name), statements).getReader().refreshCaughtUp();
    }
  }

  private PrivateChannel openChannel(ChannelId id, StatementSet statements) {
    String name = Objects.requireNonNull(knownChannels.get(id)).name();
    PrivateChannel channel = channelsByName.get(name);
    if (channel == null || !channel.getStatements().equals(statements)) {
      channel =
          new PrivateChannel(
              services, host, credentialLookups, name, Objects.requireNonNull(copies.get(id)));
      channelsByName.put(name, channel);
    }
    return channel;
  }

  /** Reports that the node is fully constructed. Runs on the protocol thread. */
  public void startChannels() {
    isStarted = true;
    copies.forEach((id, copy) -> scheduleRestore(id, copy, 0));
    reopenLostChannels();
  }

  /**
   * Makes this device a former follower of each unfollowed channel that has a roster file and that
   * the store has lost. That restores its statements, so it is archived and still grants its keys.
   * An archive with an unchecked addition is reopened too, since that may await a grant.
   */
  private void reopenLostChannels() {
    Messaging messaging = services.getProtocol().getMessaging();
    Set<ChannelId> ids = new TreeSet<>(knownChannels.keySet());
    ids.removeAll(copies.keySet());
    // At a start, this list has every closed archive.
    for (ChannelId id : messaging.listUnconfirmedLogs()) {
      if (ids.contains(id) && !hasUncheckedAddition(id)) {
        ids.remove(id);
      }
    }
    for (ChannelId id : ids) {
      if (services.followedChannels().findName(id) == null && messaging.canFollow(id)) {
        try {
          messaging.followChannel(id);
        } catch (StoreException e) {
          services.storeMonitor().recordFailure(e);
        }
        messaging.unfollowChannel(id);
      }
    }
  }

  private boolean hasUncheckedAddition(ChannelId id) {
    try {
      return services.followedChannels().findName(id) == null
          && UncheckedAdditions.hasStoredAddition(services.store().getChannelState(id));
    } catch (StoreException e) {
      services.storeMonitor().recordFailure(e);
      return false;
    }
  }

  @Override
  public void onChannelOpened(ChannelId channel, StatementSet statements) {
    StatementCopy copy = new StatementCopy(services, channel, statements, rosterFiles);
    copies.put(channel, copy);
    if (isStarted) {
      scheduleRestore(channel, copy, 0);
    }
  }

  /** A former follower still grants keys, and any holder still serves its statements. */
  private void scheduleRestore(ChannelId id, StatementCopy copy, int delayMillis) {
    if (!rosterFiles.hasContents(id)
        && copy.getStatements().getItems(0, -1).stream().noneMatch(Statement::isPrivate)) {
      return;
    }
    services
        .scheduler()
        .schedule(
            delayMillis,
            () -> {
              try {
                if (copy.isOpen() && isPrivate(id)) {
                  openChannel(id, copy.getStatements());
                } else if (copy.isOpen()) {
                  copy.updateStatements();
                }
              } catch (StoreException e) {
                services.storeMonitor().recordFailure(e);
                scheduleRestore(id, copy, RETRY_DELAY_MILLIS);
              }
            });
  }

  @Override
  public void onChannelClosed(ChannelId channel) {
    Objects.requireNonNull(copies.remove(channel)).close();
  }

  @Override
  public boolean checkStatementCopy(ChannelId channel, List<Long> fingerprints, Runnable onCopied) {
    try {
      return fingerprints.isEmpty()
          || Objects.requireNonNull(copies.get(channel)).checkStatements(fingerprints, onCopied);
    } catch (StoreException e) {
      services.storeMonitor().recordFailure(e);
      return false;
    }
  }

  /** Does nothing unless {@code name} is an attached private channel. */
  public void runIfPrivate(String name, Consumer<PrivateChannel> action) {
    PrivateChannel channel = channelsByName.get(name);
    if (channel != null) {
      action.accept(channel);
    }
  }

  public @Nullable PrivateReader findReader(String name) {
    PrivateChannel channel = channelsByName.get(name);
    return channel == null ? null : channel.getReader();
  }

  /** Releases the messages of {@code author}, or of all authors if it is null. */
  public void releaseAuthor(@Nullable MemberId author) {
    channelsByName.forEach(
        (name, channel) -> {
          // A delayed grant brings its key within seconds.
          if (services.followedChannels().findName(ChannelId.fromName(name)) != null
              && (author != null || !channel.hasDelayedGrant())) {
            channel.getReader().releaseAuthor(author);
          }
        });
  }

  public void onMemberRevoked() {
    channelsByName.values().forEach(PrivateChannel::invalidateState);
  }

  /** Runs on the protocol thread. Returns none if this device already has the revocation. */
  public List<String> createAttestationRequests(MemberId administrator) {
    List<String> requests = new ArrayList<>();
    if (services.revocations().isRevoked(administrator)) {
      return requests;
    }
    copies.forEach(
        (id, copy) -> {
          String request =
              AuthorityStatements.createRequest(
                  id, copy.getStatements(), administrator, services.revocations()::isRevoked);
          if (request != null) {
            requests.add(request);
          }
        });
    return requests;
  }

  /** Runs on the protocol thread. Throws unless the channel is private and followed. */
  public PrivateChannel getChannel(String channelName) {
    String name = services.followedChannels().resolveName(channelName);
    if (!PrivateChannelNames.isPrivate(name)) {
      throw new IllegalArgumentException(
          "channel '"
              + name
              + "' is open; use the full name that its creation returned for a private channel");
    }
    services.followedChannels().checkFollowed(name);
    host.attachChannel(name);
    return Objects.requireNonNull(channelsByName.get(name));
  }

  /**
   * Fails with {@code KEY_UNAVAILABLE} if neither this device nor a lookup finds the credential.
   */
  public CompletableFuture<Credential> findAppointeeCredential(
      String name, AppointmentText appointment) {
    MemberId appointee = new MemberId(appointment.statement().key());
    return services
        .calls()
        .supplyResult(
            services.createLogGate(name),
            () -> Optional.ofNullable(getChannel(name).findAppointeeCredential(appointment)))
        .thenCompose(
            known ->
                known
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> credentialLookups.requestCredential(appointee)));
  }

  /** Runs on the protocol thread. */
  public ChannelAccess getAccess(String name) {
    PrivateChannel channel = channelsByName.get(name);
    if (channel != null) {
      return channel.getAccess();
    }
    return PrivateChannelNames.isPrivate(name) ? ChannelAccess.NO_ROSTER : ChannelAccess.READABLE;
  }

  /** Returns whether a key that has arrived is yet to be decrypted. Runs on the protocol thread. */
  public boolean hasDelayedGrant(String name) {
    PrivateChannel channel = channelsByName.get(name);
    return channel != null && channel.hasDelayedGrant();
  }

  /** Returns the channels in which this device has yet to sign a grant. For the protocol thread. */
  public Set<ChannelId> findChannelsWithUnsignedGrants() {
    Set<ChannelId> ids = new TreeSet<>();
    channelsByName.forEach(
        (name, channel) -> {
          if (channel.hasUnsignedGrant()) {
            ids.add(ChannelId.fromName(name));
          }
        });
    return ids;
  }

  /** Blocks until the name and the roster are durable, if {@code name} is private. */
  public void writeRosterFile(String name) {
    if (PrivateChannelNames.isPrivate(name)) {
      rosterFiles.addName(name);
      rosterFiles.writeFile(ChannelId.fromName(name));
    }
  }

  public Post sealDraft(String name, Post post) {
    checkSpelling(name);
    return PrivateChannelNames.isPrivate(name) ? getChannel(name).sealDraft(post) : post;
  }

  public Digest sealDigest(String name, Digest digest) {
    checkSpelling(name);
    return PrivateChannelNames.isPrivate(name) ? getChannel(name).sealDigest(digest) : digest;
  }

  /** An open channel of release 0.1.0 may have such a name, but then it also has messages. */
  private void checkSpelling(String name) {
    if (PrivateChannelNames.isMistyped(name)
        && services.store().getReader(ChannelId.fromName(name)).getMessageCount() == 0) {
      throw new IllegalArgumentException(
          "'"
              + name
              + "' resembles the name of a private channel, but would not be encrypted;"
              + " use the exact name that its creation returned");
    }
  }

  /** Returns a copy of the payload, which is decrypted if the channel is private. */
  public Plaintext openPost(String name, MemberId author, Post post, long offset) {
    if (!PrivateChannelNames.isPrivate(name)) {
      return Plaintext.fromBytes(post.copyPayload());
    }
    PrivateChannel channel = channelsByName.get(name);
    return channel == null ? Plaintext.PENDING : channel.getReader().openPost(author, post, offset);
  }

  /** Like {@link #openPost}, but takes over the payload of a public {@code message}. */
  public Plaintext openMessage(String name, StoredMessage message) {
    return PrivateChannelNames.isPrivate(name)
        ? openPost(name, message.author(), message.toPost(), message.offset())
        : new Plaintext(message.payload(), false, false);
  }

  public boolean isPending(String name, StoredMessage message) {
    return PrivateChannelNames.isPrivate(name) && openMessage(name, message).isPending();
  }

  public boolean isOverdue(String name, StoredMessage message) {
    return PrivateChannelNames.isPrivate(name) && openMessage(name, message).isOverdue();
  }

  /** Returns whether this device is known not to be among the readers of {@code message}. */
  public boolean isExcluded(String name, StoredMessage message) {
    PrivateChannel channel = channelsByName.get(name);
    return channel != null && channel.getReader().isExcluded(message);
  }

  /** Returns {@code dependencies} with the ids of the known private channels for their aliases. */
  public List<Dependency> resolveAliases(MemberId author, List<Dependency> dependencies) {
    if (knownChannels.isEmpty()) {
      return dependencies;
    }
    List<Dependency> resolved = new ArrayList<>(dependencies.size());
    for (Dependency dependency : dependencies) {
      resolved.add(dependency.withChannel(resolveAlias(author, dependency.channel())));
    }
    return resolved;
  }

  @Override
  public ChannelId resolveAlias(MemberId author, ChannelId alias) {
    if (knownChannels.isEmpty()) {
      return alias;
    }
    if (resolvedAliases.size() > MAX_CACHED_ALIAS_COUNT) {
      resolvedAliases = new ConcurrentHashMap<>();
    }
    return resolvedAliases.computeIfAbsent(new Alias(author, alias), this::resolveAlias);
  }

  private ChannelId resolveAlias(Alias alias) {
    for (KnownChannel known : knownChannels.values()) {
      if (PrivateChannelNames.computeAlias(known.name(), alias.author()).equals(alias.id())) {
        return ChannelId.fromName(known.name());
      }
    }
    return alias.id();
  }

  @Override
  public ChannelId getAlias(ChannelId channel) {
    KnownChannel known = knownChannels.get(channel);
    return known == null ? channel : known.ownAlias();
  }

  @Override
  public ChannelId getAlias(ChannelId channel, MemberId author) {
    return author.equals(self) ? getAlias(channel) : channel;
  }

  @Override
  public Set<ChannelId> getPrivateChannels() {
    return knownChannels.keySet();
  }

  @Override
  public byte[] computeKeystream(ChannelId channel, byte[] input) {
    String name = Objects.requireNonNull(knownChannels.get(channel)).name();
    return ChannelCrypto.computeMac(name.getBytes(StandardCharsets.UTF_8), "dependency", input);
  }

  @Override
  public boolean isPrivate(ChannelId channel) {
    return knownChannels.containsKey(channel);
  }

  @Override
  public boolean isMember(ChannelId channel) {
    KnownChannel known = knownChannels.get(channel);
    if (known == null) {
      return true;
    }
    PrivateChannel attached = channelsByName.get(known.name());
    return attached != null && attached.isMember();
  }

  @Override
  public boolean isKeyDelayed(ChannelId channel) {
    KnownChannel known = knownChannels.get(channel);
    PrivateChannel attached = known == null ? null : channelsByName.get(known.name());
    return attached != null && attached.isKeyDelayed();
  }

  @Override
  public boolean hasUnsignedGrant(ChannelId channel) {
    KnownChannel known = knownChannels.get(channel);
    PrivateChannel attached = known == null ? null : channelsByName.get(known.name());
    return attached != null && attached.hasUnsignedGrant();
  }

  @Override
  public boolean needsKey(ChannelId channel, Post draft) {
    // Without the name, neither the key nor the required statements of a private post are known.
    return isPrivate(channel) ? ChannelCrypto.isDraft(draft) : draft.isEncrypted();
  }

  @Override
  public @Nullable Post encryptDraft(ChannelId channel, StatementSet statements, Post draft) {
    return isPrivate(channel) ? openChannel(channel, statements).encryptDraft(draft) : null;
  }

  @Override
  public @Nullable List<Long> findRequiredStatements(ChannelId channel, StatementSet statements) {
    return isPrivate(channel)
        ? openChannel(channel, statements).findRequiredStatements()
        : List.of();
  }

  @Override
  public boolean areKeysShared(ChannelId channel, StatementSet statements, Set<MemberId> holders) {
    try {
      return isPrivate(channel)
          ? openChannel(channel, statements).areKeysShared(holders)
          : UndecryptedGrants.areKeysShared(
              self, statements, holders, services.revocations()::isRevoked);
    } catch (StoreException e) {
      services.storeMonitor().recordFailure(e);
      return false;
    }
  }

  @Override
  public boolean hasKeyRecipient(ChannelId channel, StatementSet statements) {
    return !isPrivate(channel) || openChannel(channel, statements).hasKeyRecipient();
  }

  @Override
  public boolean isSamePayload(ChannelId channel, ByteBuffer first, ByteBuffer second) {
    return isPrivate(channel) ? Post.haveSameNonce(first, second) : first.equals(second);
  }

  @Override
  public void close() {
    rosterFiles.close();
  }
}

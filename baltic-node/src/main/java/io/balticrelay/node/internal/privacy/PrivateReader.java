package io.balticrelay.node.internal.privacy;

import com.google.protobuf.ByteString;
import io.balticrelay.node.ChannelAccess;
import io.balticrelay.node.internal.roster.ChannelCrypto;
import io.balticrelay.node.internal.roster.ChannelRoster;
import io.balticrelay.node.internal.state.NodeServices;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.store.ChannelReader;
import io.balticrelay.store.record.StoredMessage;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the streams of a private channel deliver a message, wait for it, report it as
 * unreadable, or skip it. They skip only an invalid message, or after a release: no roster proves
 * that an addition or a key will never arrive. A timeout or a release is durable before any stream
 * passes the message, so no restart takes it back.
 *
 * <p>Any thread may read; the methods that change state run on the protocol thread.
 */
public final class PrivateReader {
  /** How long the statement that adds an author may arrive after that author's message. */
  private static final int STATEMENT_TIMEOUT_MILLIS = 30_000;

  /** The key of a release of all authors in {@link #releasedOffsets}. */
  private static final MemberId ALL_AUTHORS = new MemberId(0);

  private final NodeServices services;
  private final PrivacyHost host;
  private final ChannelId id;
  private final MemberId self;
  private final ChannelCrypto crypto;
  private final Supplier<KeyRing> keyRingSupplier;
  private final StatementCopy copy;
  private final SkipConfirmations confirmations;
  private final LostEpochs lostEpochs;
  private final Timer answerTimer;

  /** The unlisted authors at which a stream has waited, and whether they have used a valid key. */
  private final Map<MemberId, Boolean> hasKeyByUnlistedAuthor = new ConcurrentHashMap<>();

  /** The offset through which each author's undecryptable messages are skipped. */
  private final AuthorOffsets releasedOffsets;

  /** The offset through which each author's undecryptable messages have outlasted the timeout. */
  private final AuthorOffsets overdueOffsets;

  /** The offset of a message that is known to be readable. */
  private volatile long readableOffset;

  /** Each author's messages that {@link #hasReadableMessage} need not read again. */
  private final Map<MemberId, KeylessRange> keylessRanges = new ConcurrentHashMap<>();

  /** The authors, none of them a member, for whose messages a timeout or a sync is running. */
  private final Set<MemberId> awaitedAuthors = ConcurrentHashMap.newKeySet();

  /** The epoch of the last message of a listed author at which a reader has had to wait. */
  private volatile @Nullable ByteString blockingEpochId;

  /** The messages through this offset arrived before the last comparison of statements ended. */
  private volatile long comparedOffset;

  /** Messages through this offset have outlasted the timeout. Confined to the protocol thread. */
  private long expiredOffset;

  /** The offsets in which {@code keyRing} has the key of none of an author's messages. */
  private record KeylessRange(KeyRing keyRing, long afterOffset, long lastOffset) {}

  PrivateReader(
      NodeServices services,
      PrivacyHost host,
      ChannelId id,
      ChannelCrypto crypto,
      StatementCopy copy,
      Supplier<KeyRing> keyRingSupplier) {
    this.services = services;
    this.host = host;
    this.id = id;
    this.self = services.identity().getMemberId();
    this.crypto = crypto;
    this.keyRingSupplier = keyRingSupplier;
    this.copy = copy;
    this.confirmations = new SkipConfirmations(id, copy.getStatements(), services.authenticator());
    this.lostEpochs = new LostEpochs(services, id, copy, keyRingSupplier);
    this.answerTimer = new Timer(services.scheduler(), this::answerSkipRequests);
    this.releasedOffsets = new AuthorOffsets(services, id, "skipped-");
    this.overdueOffsets = new AuthorOffsets(services, id, "overdue-");
    refreshCaughtUp();
    answerTimer.scheduleWithin(0);
  }

  /** Decrypts a post. {@code offset} is 0 if it is in no stream. */
  public Plaintext openPost(MemberId author, Post logged, long offset) {
    KeyRing keyRing = keyRingSupplier.get();
    Post post = keyRing.selectCiphertext(author, logged);
    ByteString epochId = ChannelCrypto.findEpochId(post.payload());
    if (epochId == null) {
      return Plaintext.INVALID;
    } else if (ChannelCrypto.isDraft(post)) {
      // No grant can deliver the key of another author's draft.
      return author.equals(self) ? Plaintext.fromBytes(crypto.openDraft(post)) : Plaintext.INVALID;
    }
    ChannelRoster roster = keyRing.getRoster();
    ByteString key = keyRing.findKey(epochId);
    if (key != null && roster.isListed(author)) {
      return Plaintext.fromBytes(crypto.openPost(key, author, post));
    } else if ((key != null && crypto.openPost(key, author, post) == null)
        || releasedOffsets.coversOffset(author, offset)
        || releasedOffsets.coversOffset(ALL_AUTHORS, offset)) {
      return Plaintext.INVALID;
    } else if (overdueOffsets.coversOffset(author, offset)
        || (offset > 0
            && roster.isListed(author)
            && roster.isMember(self)
            && lostEpochs.checkEpoch(author, post.id(), epochId))) {
      // A reader gains nothing by passing the last messages, which may yet become readable.
      return hasReadableSuccessor(keyRing, offset) ? Plaintext.OVERDUE : Plaintext.PENDING;
    }
    if (roster.isListed(author)) {
      blockingEpochId = epochId;
    } else if (offset > 0 && roster.isMember(self)) {
      hasKeyByUnlistedAuthor.merge(author, key != null, Boolean::logicalOr);
    }
    if (!roster.isMember(author)
        && offset > 0
        && roster.isMember(self)
        && awaitedAuthors.add(author)) {
      services.scheduler().execute(() -> awaitStatements(author, offset));
    }
    return Plaintext.PENDING;
  }

  /** Returns whether this device has the key of a listed device's message after {@code offset}. */
  private boolean hasReadableSuccessor(KeyRing keyRing, long offset) {
    return offset < readableOffset
        || getListedDevices().stream()
            .anyMatch(author -> hasReadableMessage(keyRing, author, offset));
  }

  private boolean hasReadableMessage(KeyRing keyRing, MemberId author, long afterOffset) {
    ChannelReader reader = services.store().getReader(id);
    KeylessRange range = keylessRanges.get(author);
    if (range == null
        || range.keyRing() != keyRing
        || afterOffset < range.afterOffset()
        || afterOffset > range.lastOffset()) {
      range = new KeylessRange(keyRing, afterOffset, afterOffset);
    }
    for (long offset = reader.findNextOffset(author, range.lastOffset());
        offset > 0;
        offset = reader.findNextOffset(author, offset)) {
      List<StoredMessage> messages = reader.read(offset - 1, 1, Integer.MAX_VALUE);
      if (messages.isEmpty()) {
        return false;
      }
      Post post = keyRing.selectCiphertext(author, messages.get(0).toPost());
      ByteString epochId = ChannelCrypto.findEpochId(post.payload());
      if (epochId != null && keyRing.findKey(epochId) != null) {
        readableOffset = offset;
        return true;
      }
      keylessRanges.put(author, new KeylessRange(keyRing, range.afterOffset(), offset));
    }
    return false;
  }

  private void awaitStatements(MemberId author, long offset) {
    long lastOffset = getMessageCount();
    boolean isExpired = offset <= expiredOffset && isSkippable(author);
    services
        .scheduler()
        .schedule(
            isExpired ? 0 : STATEMENT_TIMEOUT_MILLIS,
            () -> {
              if (!isExpired && isCaughtUp()) {
                expiredOffset = Math.max(expiredOffset, lastOffset);
              }
              try {
                if (offset <= expiredOffset && isSkippable(author)) {
                  passMessages(overdueOffsets, author, expiredOffset);
                } else {
                  resumeStreams(author);
                }
              } catch (StoreException e) {
                onSkipFailed(author, e);
              }
            });
  }

  /**
   * A removed author still grants its keys when it returns. A revoked one cannot return. An
   * unlisted one with a valid key has been added by a statement that is yet to arrive.
   */
  private boolean isSkippable(MemberId author) {
    KeyRing keyRing = keyRingSupplier.get();
    ChannelRoster roster = keyRing.getRoster();
    boolean isUnreadable =
        roster.isListed(author)
            ? roster.isRevoked(author) && !keyRing.mayReceiveKey()
            : !hasKeyByUnlistedAuthor.getOrDefault(author, false);
    return isUnreadable
        && copy.isOpen()
        && ((roster.isRevoked(author) && roster.isRevoked(roster.getAdministrator()))
            || confirmations.requestConfirmation(roster, author));
  }

  /** The administrator decides on each requested skip, even if its application reads no stream. */
  private void answerSkipRequests() {
    ChannelRoster roster = keyRingSupplier.get().getRoster();
    if (!copy.isOpen() || !roster.getAdministrator().equals(self)) {
      return;
    }
    Set<MemberId> decidedAuthors = new TreeSet<>(overdueOffsets.getAuthors());
    decidedAuthors.addAll(releasedOffsets.getAuthors());
    // A member's messages may be released here, and still get their key elsewhere.
    decidedAuthors.removeIf(author -> author.equals(ALL_AUTHORS) || roster.isMember(author));
    confirmations.confirmSkips(roster, decidedAuthors);
    for (MemberId author : confirmations.findRequestedAuthors(roster)) {
      if (!decidedAuthors.contains(author)
          && (!roster.isListed(author) || roster.isRevoked(author))) {
        answerTimer.scheduleWithin(STATEMENT_TIMEOUT_MILLIS);
        try {
          checkFirstMessage(author);
        } catch (StoreException e) {
          services.storeMonitor().recordFailure(e);
        }
      }
    }
  }

  private void checkFirstMessage(MemberId author) {
    ChannelReader reader = services.store().getReader(id);
    long offset = reader.findNextOffset(author, reader.getFloorOffset());
    if (offset > 0) {
      reader
          .read(offset - 1, 1, Integer.MAX_VALUE)
          .forEach(message -> openPost(author, message.toPost(), offset));
      if (awaitedAuthors.add(author)) {
        awaitStatements(author, offset);
      }
    }
  }

  private void passMessages(AuthorOffsets offsets, MemberId author, long lastOffset) {
    offsets.raiseOffset(
        author,
        lastOffset,
        failure -> {
          if (failure == null) {
            blockingEpochId = null;
            answerTimer.scheduleWithin(0);
            resumeStreams(author);
          } else {
            onSkipFailed(author, failure);
          }
        });
  }

  private void onSkipFailed(MemberId author, StoreException failure) {
    services.storeMonitor().recordFailure(failure);
    services.scheduler().schedule(STATEMENT_TIMEOUT_MILLIS, () -> resumeStreams(author));
  }

  private void resumeStreams(MemberId author) {
    awaitedAuthors.remove(author);
    host.onStreamChanged(id);
  }

  /**
   * Skips the present unreadable messages of {@code author}, or of all authors if it is null. A
   * device that is no member skips only other non-members, since its addition would bring the keys.
   */
  void releaseAuthor(@Nullable MemberId author) {
    ChannelRoster roster = keyRingSupplier.get().getRoster();
    ChannelReader reader = services.store().getReader(id);
    boolean isReleased =
        author == null
            ? roster.isMember(self)
            : (roster.isMember(self) || (roster.isListed(author) && !roster.isMember(author)))
                && reader.findNextOffset(author, reader.getFloorOffset()) > 0;
    if (isReleased) {
      passMessages(releasedOffsets, author == null ? ALL_AUTHORS : author, getMessageCount());
    }
  }

  /** The protocol reports no change while the channel is not followed. */
  void refreshCaughtUp() {
    setCaughtUp(isCaughtUp());
  }

  void setCaughtUp(boolean isCaughtUp) {
    comparedOffset = isCaughtUp ? Long.MAX_VALUE : getMessageCount();
  }

  /**
   * Returns whether this device is no member, by a roster that is at least as recent as {@code
   * message} and as its author's.
   */
  boolean isExcluded(StoredMessage message) {
    ChannelRoster roster = keyRingSupplier.get().getRoster();
    MessageHeader header = message.header();
    return !roster.isMember(self)
        && message.offset() <= comparedOffset
        && (header == null || header.keyEpoch() - 1 <= roster.getHighestSignedVersion());
  }

  /**
   * Returns the last offset among {@code messages} that {@link #isExcluded} may have accepted
   * before this device's latest addition, or 0.
   */
  public long findLastOffsetBeforeAddition(List<StoredMessage> messages) {
    long additionVersion =
        keyRingSupplier.get().getRoster().getMemberVersions().getOrDefault(self, Long.MAX_VALUE);
    long offset = 0;
    for (StoredMessage message : messages) {
      MessageHeader header = message.header();
      if (header == null || header.keyEpoch() - 1 < additionVersion) {
        offset = message.offset();
      }
    }
    return offset;
  }

  public boolean isFormerMember() {
    ChannelRoster roster = keyRingSupplier.get().getRoster();
    return roster.isListed(self) && !roster.isMember(self);
  }

  /** Returns the present and the former members. */
  public List<MemberId> getListedDevices() {
    ChannelRoster roster = keyRingSupplier.get().getRoster();
    List<MemberId> devices = roster.getMembers();
    devices.addAll(roster.getFormerMembers());
    return devices;
  }

  /** Returns the keys that this device lacks and that it, or a reader, waits for. */
  int countMissingKeys() {
    KeyRing keyRing = keyRingSupplier.get();
    Set<ByteString> ids = new HashSet<>(keyRing.getAwaitedIds());
    ByteString epochId = blockingEpochId;
    if (epochId != null && keyRing.findKey(epochId) == null) {
      ids.add(epochId);
    }
    return ids.size();
  }

  /** Forgets what readers waited for under an earlier roster. They then read again. */
  void onKeyRingChanged() {
    lostEpochs.readStatements();
    answerTimer.scheduleWithin(0);
    blockingEpochId = null;
    host.onStreamChanged(id);
    host.onPreviewChanged(id);
  }

  ChannelAccess getAccess() {
    ChannelRoster roster = keyRingSupplier.get().getRoster();
    if (services.revocations().isRevoked(self)) {
      return ChannelAccess.REVOKED;
    } else if (roster.isOwnAdditionDisputed()) {
      return ChannelAccess.AWAITING_ADMINISTRATOR;
    } else if (roster.isMember(self)) {
      return countMissingKeys() > 0 ? ChannelAccess.AWAITING_KEY : ChannelAccess.READABLE;
    } else if (roster.isListed(self)) {
      return ChannelAccess.REMOVED;
    }
    return roster.getStatements().isEmpty() ? ChannelAccess.NO_ROSTER : ChannelAccess.NOT_A_MEMBER;
  }

  private long getMessageCount() {
    return services.store().getReader(id).getMessageCount();
  }

  private boolean isCaughtUp() {
    return services.getProtocol().getMessaging().getChannelStatus(id).isCaughtUp();
  }
}

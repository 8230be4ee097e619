package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.schema.AttachmentSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The members that keep one attachment replicated. Each completed {@link Placement} creates a
 * higher version. The removal of a lost member keeps the version, since each device needs its own
 * proof of that.
 *
 * @param author null if it is unknown, revoked or without its store
 * @param holders at most three distinct members. A handover can make the author one of them.
 */
public record HolderList(long version, @Nullable MemberId author, List<MemberId> holders) {
  static final HolderList EMPTY = new HolderList(0, null, List.of());

  /** The low bits of a version derive from its creator, and order concurrent placements. */
  private static final long CREATOR_MASK = (1 << 16) - 1;

  private static final long MAX_VERSION = Long.MAX_VALUE / 2;

  /** 1,024 placements. */
  private static final long MAX_VERSION_INCREMENT = (CREATOR_MASK + 1) << 10;

  /** Stands for the unknown list of a pin at {@code holder}. Any received list replaces it. */
  static HolderList createPlaceholder(MemberId holder) {
    return new HolderList(0, null, List.of(holder));
  }

  static HolderList fromProto(AttachmentSchema.HolderList fields) {
    WireReader.requireCount("holders", fields.getHoldersCount(), Placement.HOLDER_COUNT);
    return new HolderList(
        WireReader.requireRange("version", fields.getVersion(), 0, MAX_VERSION),
        fields.hasAuthor() ? new MemberId(fields.getAuthor()) : null,
        fields.getHoldersList().stream()
            .distinct()
            .map(MemberId::new)
            .collect(Collectors.toList()));
  }

  AttachmentSchema.HolderList toProto() {
    AttachmentSchema.HolderList.Builder fields =
        AttachmentSchema.HolderList.newBuilder().setVersion(version);
    if (author != null) {
      fields.setAuthor(author.value());
    }
    holders.forEach(holder -> fields.addHolders(holder.value()));
    return fields.build();
  }

  HolderList createSuccessor(MemberId creator, List<MemberId> newHolders) {
    long newVersion =
        (version | CREATOR_MASK) + 1 + (Identifiers.mixBits(creator.value()) & CREATOR_MASK);
    return new HolderList(Math.min(MAX_VERSION, newVersion), author, newHolders);
  }

  /** Raises the version toward {@code unverifiedVersion}, which must not exhaust the range. */
  HolderList advanceVersion(long unverifiedVersion) {
    long limitedVersion = Math.min(unverifiedVersion, version + MAX_VERSION_INCREMENT);
    return new HolderList(Math.max(version, limitedVersion), author, holders);
  }

  HolderList withAuthor(@Nullable MemberId newAuthor) {
    return new HolderList(version, newAuthor, holders);
  }

  HolderList removeMembers(Predicate<MemberId> isLost) {
    return new HolderList(
        version,
        author != null && isLost.test(author) ? null : author,
        holders.stream().filter(isLost.negate()).collect(Collectors.toList()));
  }

  /** Returns the holders and the author, in a new list. */
  List<MemberId> listMembers() {
    List<MemberId> members = new ArrayList<>(holders);
    if (author != null && !members.contains(author)) {
      members.add(author);
    }
    return members;
  }
}

package io.balticrelay.protocol.message;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.wire.schema.ReplicationSchema;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The fields of {@link MessageHeader#extension} that this release knows. */
public final class HeaderExtension {
  private static final int MAX_TIMED_COUNT = 32;

  /** The fields of an author that posts in one channel. No post encodes or parses them again. */
  private static final ReplicationSchema.HeaderExtension EMPTY_FRONTIER_FIELDS =
      ReplicationSchema.HeaderExtension.newBuilder().setIsFrontierComplete(true).build();

  private static final ByteString EMPTY_FRONTIER = EMPTY_FRONTIER_FIELDS.toByteString();

  private HeaderExtension() {}

  /** Returns the extension of a header that names {@code unsaved} among {@code dependencyCount}. */
  public static ByteString encodeSaveState(
      List<Dependency> unsaved, int dependencyCount, Map<ChannelId, Long> savedLengths) {
    if (unsaved.isEmpty() && savedLengths.isEmpty()) {
      return ByteString.EMPTY;
    }
    ReplicationSchema.HeaderExtension.Builder fields =
        ReplicationSchema.HeaderExtension.newBuilder().setHasUnsavedDependency(!unsaved.isEmpty());
    if (!savedLengths.isEmpty()) {
      fields.setSavedLengths(encodeLengths(savedLengths));
    }
    for (Dependency dependency : unsaved) {
      if (unsaved.size() < dependencyCount) {
        fields.addUnsavedTags(dependency.tag());
      }
      if (dependency.draftTimestampMillis() > 0) {
        fields.addDraftTags(dependency.tag()).addDraftTimestamps(dependency.draftTimestampMillis());
      }
    }
    return fields.build().toByteString();
  }

  /** Returns {@code header} with the fields of {@link #encodeSaveState} replaced. */
  public static MessageHeader setSaveState(MessageHeader header, ByteString saveState) {
    ReplicationSchema.HeaderExtension fields = getFields(header);
    if (saveState.isEmpty() && !hasSaveState(fields)) {
      return header;
    }
    ByteString otherFields =
        fields.toBuilder()
            .clearHasUnsavedDependency()
            .clearUnsavedTags()
            .clearDraftTags()
            .clearDraftTimestamps()
            .clearSavedLengths()
            .build()
            .toByteString();
    return replaceExtension(header, otherFields.concat(saveState));
  }

  private static boolean hasSaveState(ReplicationSchema.HeaderExtension fields) {
    return fields.getHasUnsavedDependency()
        || fields.getUnsavedTagsCount() > 0
        || fields.getDraftTagsCount() > 0
        || fields.getDraftTimestampsCount() > 0
        || fields.hasSavedLengths();
  }

  /**
   * Returns a draft's {@code header} with a reference to a shared frontier, or none if {@code id}
   * is 0.
   *
   * @param omittedChannels the channels of that frontier on which the draft does not depend
   */
  public static MessageHeader setSharedFrontier(
      MessageHeader header, long id, Collection<ChannelId> omittedChannels) {
    ReplicationSchema.HeaderExtension.Builder fields =
        getFields(header).toBuilder().setSharedFrontierId(id).clearOmittedChannels();
    omittedChannels.forEach(channel -> fields.addOmittedChannels(channel.value()));
    return createHeader(header, header.dependencies(), fields.build());
  }

  /** Returns the id of the shared frontier to which a draft's {@code header} refers, or 0. */
  public static long getSharedFrontierId(@Nullable MessageHeader header) {
    return header == null ? 0 : getFields(header).getSharedFrontierId();
  }

  /** Returns the {@code omittedChannels} of {@link #setSharedFrontier}. */
  public static Set<ChannelId> getOmittedChannels(MessageHeader header) {
    Set<ChannelId> channels = new HashSet<>();
    getFields(header).getOmittedChannelsList().forEach(id -> channels.add(new ChannelId(id)));
    return channels;
  }

  /** Returns the nonce of the encrypted entries of {@code header}, or 0 if it has none. */
  public static long getNonce(MessageHeader header) {
    return header.extension().isEmpty() ? 0 : getFields(header).getNonce();
  }

  public static MessageHeader setNonce(MessageHeader header, long nonce) {
    return replaceExtension(
        header, getFields(header).toBuilder().setNonce(nonce).build().toByteString());
  }

  private static MessageHeader replaceExtension(MessageHeader header, ByteString extension) {
    return new MessageHeader(
        header.timestampMillis(),
        header.clock(),
        header.dependencies(),
        header.keyEpoch(),
        extension);
  }

  /**
   * Returns the fields by which an author states whether a post is also an earlier message.
   *
   * @param mayRepeat whether the author has neither the messages nor the tombstones of a part of
   *     its feed
   * @param isRepeat whether the author has the post's tombstone
   * @param knownBranchEnds the short hashes of the last messages of the author's other branches
   */
  public static ByteString encodeRepeatMarks(
      boolean mayRepeat, boolean isRepeat, List<Integer> knownBranchEnds) {
    if (!mayRepeat && !isRepeat && knownBranchEnds.isEmpty()) {
      return ByteString.EMPTY;
    }
    return ReplicationSchema.HeaderExtension.newBuilder()
        .setMayRepeat(mayRepeat || isRepeat)
        .setIsRepeat(isRepeat)
        .addAllKnownBranchEnds(knownBranchEnds)
        .build()
        .toByteString();
  }

  /**
   * Returns the field that confines {@code mayRepeat} of {@link #encodeRepeatMarks} to the messages
   * up to {@code uncheckedLength}.
   */
  public static ByteString encodeUncheckedLength(long uncheckedLength) {
    return ReplicationSchema.HeaderExtension.newBuilder()
        .setUncheckedLength(uncheckedLength)
        .build()
        .toByteString();
  }

  /** Returns the highest sequence number that a possible repeat's original can have. */
  public static long getUncheckedLength(MessageHeader header) {
    ReplicationSchema.HeaderExtension fields = getFields(header);
    return fields.getUncheckedLength() > 0 && !fields.getIsRepeat()
        ? fields.getUncheckedLength()
        : Long.MAX_VALUE;
  }

  public static boolean isRepeat(@Nullable MessageHeader header) {
    return header != null && getFields(header).getIsRepeat();
  }

  public static List<Integer> getKnownBranchEnds(@Nullable MessageHeader header) {
    return header == null ? List.of() : getFields(header).getKnownBranchEndsList();
  }

  public static boolean isPossibleRepeat(@Nullable MessageHeader header) {
    return header != null && getFields(header).getMayRepeat();
  }

  /** Returns the header by which a submitted post passes the hash of its idempotency key. */
  public static MessageHeader createKeyHeader(long keyHash) {
    return new MessageHeader(0, 0, List.of(), 0, encodeKeyHash(keyHash));
  }

  /** Returns the hash of the post's idempotency key, or 0. */
  public static long getKeyHash(@Nullable MessageHeader header) {
    return header == null ? 0 : getFields(header).getKeyHash();
  }

  /** Returns {@code extension} with the key hash of {@code source}, if that has one. */
  public static ByteString copyKeyHash(@Nullable MessageHeader source, ByteString extension) {
    long keyHash = getKeyHash(source);
    return keyHash == 0 ? extension : extension.concat(encodeKeyHash(keyHash));
  }

  private static ByteString encodeKeyHash(long keyHash) {
    return ReplicationSchema.HeaderExtension.newBuilder()
        .setKeyHash(keyHash)
        .build()
        .toByteString();
  }

  /** Returns the dependencies that were not yet saved when the message was posted. */
  public static List<Dependency> getUnsavedDependencies(@Nullable MessageHeader header) {
    if (header == null || !getFields(header).getHasUnsavedDependency()) {
      return List.of();
    }
    ParsedExtension parsed = header.getParsedExtension();
    List<Dependency> unsaved = parsed.unsavedDependencies;
    if (unsaved == null) {
      unsaved = Collections.unmodifiableList(selectDependencies(header, true));
      parsed.unsavedDependencies = unsaved;
    }
    return unsaved;
  }

  /** Returns the dependencies that were saved when the message was posted. */
  public static List<Dependency> getSavedDependencies(@Nullable MessageHeader header) {
    if (header == null) {
      return List.of();
    }
    return getFields(header).getHasUnsavedDependency()
        ? selectDependencies(header, false)
        : getDependencies(header);
  }

  /** Takes a {@code header} with an unsaved dependency. If it lists no tag, all are unsaved. */
  private static List<Dependency> selectDependencies(MessageHeader header, boolean isUnsaved) {
    Set<Integer> tags = new HashSet<>(getFields(header).getUnsavedTagsList());
    List<Dependency> selected = new ArrayList<>();
    for (Dependency dependency : getDependencies(header)) {
      if (isUnsaved == (tags.isEmpty() || tags.contains(dependency.tag()))) {
        selected.add(dependency);
      }
    }
    return selected;
  }

  /** Returns how far, at least, the author's feeds in other channels were saved. */
  public static Map<ChannelId, Long> getSavedLengths(@Nullable MessageHeader header) {
    if (header == null || !getFields(header).hasSavedLengths()) {
      return Map.of();
    }
    ParsedExtension parsed = header.getParsedExtension();
    Map<ChannelId, Long> lengths = parsed.savedLengths;
    if (lengths == null) {
      lengths = Collections.unmodifiableSortedMap(decodeLengths(parsed.fields.getSavedLengths()));
      parsed.savedLengths = lengths;
    }
    return lengths;
  }

  public static ReplicationSchema.SavedLengths encodeLengths(Map<ChannelId, Long> lengths) {
    ReplicationSchema.SavedLengths.Builder fields = ReplicationSchema.SavedLengths.newBuilder();
    lengths.forEach((channel, length) -> fields.addChannels(channel.value()).addLengths(length));
    return fields.build();
  }

  public static SortedMap<ChannelId, Long> decodeLengths(ReplicationSchema.SavedLengths fields) {
    SortedMap<ChannelId, Long> lengths = new TreeMap<>();
    for (int index = 0;
        index < Math.min(fields.getChannelsCount(), fields.getLengthsCount());
        index++) {
      lengths.put(new ChannelId(fields.getChannels(index)), fields.getLengths(index));
    }
    return lengths;
  }

  /** Returns the dependencies of {@code header}, with their timestamps and draft timestamps. */
  public static List<Dependency> getDependencies(MessageHeader header) {
    if (header.extension().isEmpty() || header.dependencies().isEmpty()) {
      return header.dependencies();
    }
    ParsedExtension parsed = header.getParsedExtension();
    List<Dependency> timed = parsed.dependencies;
    if (timed == null) {
      timed = addTimestamps(header.dependencies(), header, parsed.fields);
      parsed.dependencies = timed;
    }
    return timed;
  }

  /** Returns a new list of the direct and then the inherited dependencies of {@code header}. */
  public static List<Dependency> getAllDependencies(MessageHeader header) {
    List<Dependency> dependencies = new ArrayList<>(getDependencies(header));
    dependencies.addAll(getInheritedDependencies(header));
    return dependencies;
  }

  /** Returns the dependencies that {@code header} repeats from the earlier messages of its feed. */
  public static List<Dependency> getInheritedDependencies(@Nullable MessageHeader header) {
    if (header == null || getFields(header).getInheritedChannelsCount() == 0) {
      return List.of();
    }
    ParsedExtension parsed = header.getParsedExtension();
    List<Dependency> inherited = parsed.inheritedDependencies;
    if (inherited == null) {
      inherited = addTimestamps(decodeInherited(parsed.fields), header, parsed.fields);
      parsed.inheritedDependencies = inherited;
    }
    return inherited;
  }

  private static List<Dependency> decodeInherited(ReplicationSchema.HeaderExtension fields) {
    int count =
        Math.min(
            fields.getInheritedChannelsCount(),
            Math.min(fields.getInheritedSequencesCount(), fields.getInheritedTagsCount()));
    List<Dependency> inherited = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      inherited.add(
          new Dependency(
              new ChannelId(fields.getInheritedChannels(index)),
              clampValue(fields.getInheritedSequences(index)),
              fields.getInheritedTags(index)));
    }
    return inherited;
  }

  /** Returns whether a dependency has a {@link Dependency#draftTimestampMillis}. */
  public static boolean hasDraftTimestamp(MessageHeader header) {
    return getFields(header).getDraftTagsCount() > 0;
  }

  /** Returns whether an inherited dependency is in the channel of a direct one. */
  public static boolean hasSideBranch(@Nullable MessageHeader header) {
    return header != null && getFields(header).getHasSideBranch();
  }

  /** Returns the inherited dependencies that were saved when the message was signed. */
  public static List<Dependency> getSavedInheritedDependencies(@Nullable MessageHeader header) {
    if (header == null || header.extension().isEmpty()) {
      return List.of();
    }
    ReplicationSchema.HeaderExtension fields = getFields(header);
    long[] masks = new long[1 + fields.getFurtherSavedMasksCount()];
    masks[0] = fields.getSavedInheritedMask();
    for (int index = 1; index < masks.length; index++) {
      masks[index] = fields.getFurtherSavedMasks(index - 1);
    }
    BitSet savedIndexes = BitSet.valueOf(masks);
    List<Dependency> inherited =
        savedIndexes.isEmpty() ? List.of() : getInheritedDependencies(header);
    List<Dependency> saved = new ArrayList<>();
    for (int index = 0; index < inherited.size(); index++) {
      if (savedIndexes.get(index)) {
        saved.add(inherited.get(index));
      }
    }
    return saved;
  }

  /** Returns whether the direct and inherited dependencies cover all of the author's channels. */
  public static boolean isFrontierComplete(@Nullable MessageHeader header) {
    return header != null && getFields(header).getIsFrontierComplete();
  }

  /**
   * Returns {@code header} with other dependencies. The extension gets the timestamps of the {@code
   * inherited} ones, and of the last {@link #MAX_TIMED_COUNT} {@code dependencies}.
   */
  public static MessageHeader setFrontier(
      MessageHeader header,
      List<Dependency> dependencies,
      List<Dependency> inherited,
      boolean isComplete) {
    Set<Dependency> saved = new HashSet<>(getSavedInheritedDependencies(header));
    return setFrontier(header, dependencies, inherited, saved::contains, isComplete);
  }

  /** Also marks the {@code inherited} dependencies that {@code isSaved} accepts. */
  public static MessageHeader setFrontier(
      MessageHeader header,
      List<Dependency> dependencies,
      List<Dependency> inherited,
      Predicate<Dependency> isSaved,
      boolean isComplete) {
    if (isComplete
        && dependencies.isEmpty()
        && inherited.isEmpty()
        && (header.extension().isEmpty() || header.extension().equals(EMPTY_FRONTIER))) {
      return new MessageHeader(
          header.timestampMillis(), header.clock(), List.of(), header.keyEpoch(), EMPTY_FRONTIER);
    }
    BitSet savedIndexes = new BitSet();
    for (int index = 0; index < inherited.size(); index++) {
      savedIndexes.set(index, isSaved.test(inherited.get(index)));
    }
    long[] masks = savedIndexes.toLongArray();
    Set<ChannelId> directChannels = new HashSet<>();
    if (!inherited.isEmpty()) {
      dependencies.forEach(dependency -> directChannels.add(dependency.channel()));
    }
    ReplicationSchema.HeaderExtension.Builder fields =
        getFields(header).toBuilder()
            .clearTimedTags()
            .clearAges()
            .clearInheritedChannels()
            .clearInheritedSequences()
            .clearInheritedTags()
            .clearFurtherSavedMasks()
            .setSavedInheritedMask(masks.length == 0 ? 0 : masks[0])
            .setHasSideBranch(
                inherited.stream().map(Dependency::channel).anyMatch(directChannels::contains))
            .setIsFrontierComplete(isComplete);
    for (int index = 1; index < masks.length; index++) {
      fields.addFurtherSavedMasks(masks[index]);
    }
    List<Dependency> timed = new ArrayList<>(dependencies);
    timed.removeIf(dependency -> dependency.timestampMillis() == 0);
    timed.subList(0, Math.max(0, timed.size() - MAX_TIMED_COUNT)).clear();
    timed.addAll(inherited);
    for (Dependency dependency : timed) {
      if (dependency.timestampMillis() > 0) {
        fields
            .addTimedTags(dependency.tag())
            .addAges(header.timestampMillis() - dependency.timestampMillis());
      }
    }
    for (Dependency dependency : inherited) {
      fields
          .addInheritedChannels(dependency.channel().value())
          .addInheritedSequences(dependency.sequence())
          .addInheritedTags(dependency.tag());
    }
    List<Dependency> direct = new ArrayList<>(dependencies);
    direct.replaceAll(Dependency::removeTimestamps);
    return createHeader(header, direct, fields.build());
  }

  private static MessageHeader createHeader(
      MessageHeader original,
      List<Dependency> dependencies,
      ReplicationSchema.HeaderExtension fields) {
    MessageHeader header =
        new MessageHeader(
            original.timestampMillis(),
            original.clock(),
            dependencies,
            original.keyEpoch(),
            fields.toByteString());
    header.cacheExtension(new ParsedExtension(fields));
    return header;
  }

  private static List<Dependency> addTimestamps(
      List<Dependency> dependencies,
      MessageHeader header,
      ReplicationSchema.HeaderExtension fields) {
    Map<Integer, Integer> draftIndexes = indexTags(fields.getDraftTagsList());
    Map<Integer, Integer> ageIndexes = indexTags(fields.getTimedTagsList());
    List<Dependency> timed = new ArrayList<>(dependencies);
    timed.replaceAll(
        dependency -> {
          int draftIndex = draftIndexes.getOrDefault(dependency.tag(), -1);
          int ageIndex = ageIndexes.getOrDefault(dependency.tag(), -1);
          return new Dependency(
              dependency.channel(),
              dependency.sequence(),
              dependency.tag(),
              draftIndex < 0 || draftIndex >= fields.getDraftTimestampsCount()
                  ? 0
                  : fields.getDraftTimestamps(draftIndex),
              ageIndex < 0 || ageIndex >= fields.getAgesCount()
                  ? 0
                  : clampValue(header.timestampMillis() - fields.getAges(ageIndex)));
        });
    return Collections.unmodifiableList(timed);
  }

  /** Returns the first index of each of {@code tags}. */
  private static Map<Integer, Integer> indexTags(List<Integer> tags) {
    Map<Integer, Integer> indexes = new HashMap<>(2 * tags.size());
    for (int index = 0; index < tags.size(); index++) {
      indexes.putIfAbsent(tags.get(index), index);
    }
    return indexes;
  }

  private static long clampValue(long value) {
    return Math.max(0, Math.min(MessageHeader.MAX_CLOCK, value));
  }

  private static ReplicationSchema.HeaderExtension getFields(MessageHeader header) {
    if (header.extension().isEmpty()) {
      return ReplicationSchema.HeaderExtension.getDefaultInstance();
    }
    return header.extension().equals(EMPTY_FRONTIER)
        ? EMPTY_FRONTIER_FIELDS
        : header.getParsedExtension().fields;
  }
}

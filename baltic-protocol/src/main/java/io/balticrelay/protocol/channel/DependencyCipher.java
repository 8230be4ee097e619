package io.balticrelay.protocol.channel;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.message.MessageHeader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts what one header or statement says about its author's private channels, so that only
 * devices with a channel's name can tell which one an entry concerns. The author's signature
 * authenticates the result.
 *
 * <p>An entry's keystream depends on the channel's name, the author, the nonce and the entry's
 * index in its channel. Its first word replaces the channel's id, and the others mask the fields. A
 * reader therefore computes one keystream for each private channel that it knows.
 */
public final class DependencyCipher {
  /** Marks an encrypted sequence number or length. No feed becomes that long. */
  private static final long ENCRYPTED_FLAG = 1L << 34;

  /** Keeps an encrypted draft timestamp positive, and exceeds every real one. */
  private static final long TIMESTAMP_FLAG = 1L << 53;

  /** The index of a channel's saved length. Its dependencies have the indexes from 0. */
  private static final int LENGTH_INDEX = -1;

  private final PrivacyPolicy policy;
  private final MemberId author;
  private final long nonce;

  private record Keystream(ChannelId token, long sequence, int tag, long timestamp) {
    /** Encrypts a plain {@code dependency}, or decrypts an encrypted one. */
    Dependency maskFields(Dependency dependency, ChannelId newChannel) {
      long draftMillis = dependency.draftTimestampMillis();
      return new Dependency(
          newChannel,
          maskSequence(dependency.sequence()),
          dependency.tag() ^ tag,
          draftMillis == 0
              ? 0
              : draftMillis ^ ((timestamp & (TIMESTAMP_FLAG - 1)) | TIMESTAMP_FLAG));
    }

    long maskSequence(long value) {
      return value ^ ((sequence & (ENCRYPTED_FLAG - 1)) | ENCRYPTED_FLAG);
    }
  }

  /** Takes a {@code nonce} that {@code author} uses for no other header or statement. */
  public DependencyCipher(PrivacyPolicy policy, MemberId author, long nonce) {
    this.policy = policy;
    this.author = author;
    this.nonce = nonce;
  }

  /** Returns whether a direct dependency or a saved length of {@code header} is encrypted. */
  public static boolean hasEncryptedChange(@Nullable MessageHeader header) {
    return header != null
        && HeaderExtension.getNonce(header) != 0
        && (header.dependencies().stream().anyMatch(named -> isEncrypted(named.sequence()))
            || hasEncryptedLength(HeaderExtension.getSavedLengths(header)));
  }

  public static boolean hasEncryptedLength(Map<ChannelId, Long> lengths) {
    return lengths.values().stream().anyMatch(DependencyCipher::isEncrypted);
  }

  private static boolean isEncrypted(long sequence) {
    return sequence >= ENCRYPTED_FLAG;
  }

  /** Takes an own {@code header} that names private channels by their aliases. */
  public MessageHeader encryptHeader(MessageHeader header) {
    if (policy.getPrivateChannels().isEmpty()) {
      return header;
    }
    Map<Dependency, Dependency> replacements = new HashMap<>();
    Map<ChannelId, Integer> counts = new HashMap<>();
    for (Dependency dependency : HeaderExtension.getAllDependencies(header)) {
      ChannelId channel = policy.resolveAlias(author, dependency.channel());
      if (!channel.equals(dependency.channel()) && !replacements.containsKey(dependency)) {
        Keystream keystream = computeKeystream(channel, counts.merge(channel, 1, Integer::sum) - 1);
        replacements.put(dependency, keystream.maskFields(dependency, keystream.token));
      }
    }
    Map<ChannelId, Long> lengths = encryptLengths(HeaderExtension.getSavedLengths(header));
    return replacements.isEmpty() && !hasEncryptedLength(lengths)
        ? header
        : replaceEntries(header, named -> replacements.getOrDefault(named, named), lengths, nonce);
  }

  /** Takes own {@code lengths} that name private channels by their aliases. */
  public Map<ChannelId, Long> encryptLengths(Map<ChannelId, Long> lengths) {
    Map<ChannelId, Long> encrypted = new TreeMap<>();
    lengths.forEach(
        (alias, length) -> {
          ChannelId channel = policy.resolveAlias(author, alias);
          if (channel.equals(alias)) {
            encrypted.put(channel, length);
          } else {
            Keystream keystream = computeKeystream(channel, LENGTH_INDEX);
            encrypted.put(keystream.token, keystream.maskSequence(length));
          }
        });
    return encrypted;
  }

  /**
   * Returns {@code header} with the private channels that this device knows under their aliases,
   * and without the other encrypted entries.
   */
  public static @Nullable MessageHeader decryptHeader(
      PrivacyPolicy policy, MemberId author, @Nullable MessageHeader header) {
    long nonce = header == null ? 0 : HeaderExtension.getNonce(header);
    return header == null || nonce == 0
        ? header
        : new DependencyCipher(policy, author, nonce).decryptEntries(header);
  }

  private MessageHeader decryptEntries(MessageHeader header) {
    Map<ChannelId, Dependency> entriesByToken = new HashMap<>();
    HeaderExtension.getAllDependencies(header)
        .forEach(named -> entriesByToken.put(named.channel(), named));
    Map<Dependency, Dependency> replacements = new HashMap<>();
    for (ChannelId channel : policy.getPrivateChannels()) {
      for (int index = 0; ; index++) {
        Keystream keystream = computeKeystream(channel, index);
        Dependency entry = entriesByToken.get(keystream.token);
        if (entry == null || !isEncrypted(entry.sequence())) {
          break;
        }
        replacements.put(entry, keystream.maskFields(entry, policy.getAlias(channel, author)));
      }
    }
    return replaceEntries(
        header,
        named -> isEncrypted(named.sequence()) ? replacements.get(named) : named,
        decryptLengths(HeaderExtension.getSavedLengths(header)),
        0);
  }

  /** Like {@link #decryptHeader}, for saved {@code lengths}. */
  public Map<ChannelId, Long> decryptLengths(Map<ChannelId, Long> lengths) {
    if (!hasEncryptedLength(lengths)) {
      return lengths;
    }
    Map<ChannelId, Long> plain = new TreeMap<>(lengths);
    plain.values().removeIf(DependencyCipher::isEncrypted);
    for (ChannelId channel : policy.getPrivateChannels()) {
      Keystream keystream = computeKeystream(channel, LENGTH_INDEX);
      Long length = lengths.get(keystream.token);
      if (length != null && isEncrypted(length)) {
        plain.put(policy.getAlias(channel, author), keystream.maskSequence(length));
      }
    }
    return plain;
  }

  private Keystream computeKeystream(ChannelId channel, int index) {
    byte[] input =
        ByteBuffer.allocate(20).putLong(author.value()).putLong(nonce).putInt(index).array();
    ByteBuffer bytes = ByteBuffer.wrap(policy.computeKeystream(channel, input));
    return new Keystream(
        new ChannelId(bytes.getLong()), bytes.getLong(), bytes.getInt(), bytes.getLong());
  }

  /** Omits the dependencies for which {@code mapper} returns null. */
  private static MessageHeader replaceEntries(
      MessageHeader header,
      Function<Dependency, @Nullable Dependency> mapper,
      Map<ChannelId, Long> lengths,
      long newNonce) {
    List<Dependency> direct = mapAll(HeaderExtension.getDependencies(header), mapper);
    List<Dependency> inherited = mapAll(HeaderExtension.getInheritedDependencies(header), mapper);
    // A stable position would identify a channel from one header to the next.
    inherited.sort(Comparator.comparing(Dependency::channel));
    Set<Dependency> saved =
        new HashSet<>(mapAll(HeaderExtension.getSavedInheritedDependencies(header), mapper));
    ByteString saveState =
        HeaderExtension.encodeSaveState(
            mapAll(HeaderExtension.getUnsavedDependencies(header), mapper), direct.size(), lengths);
    return HeaderExtension.setFrontier(
        HeaderExtension.setNonce(HeaderExtension.setSaveState(header, saveState), newNonce),
        direct,
        inherited,
        saved::contains,
        HeaderExtension.isFrontierComplete(header));
  }

  private static List<Dependency> mapAll(
      List<Dependency> dependencies, Function<Dependency, @Nullable Dependency> mapper) {
    List<Dependency> mapped = new ArrayList<>();
    for (Dependency dependency : dependencies) {
      Dependency replacement = mapper.apply(dependency);
      if (replacement != null) {
        mapped.add(replacement);
      }
    }
    return mapped;
  }
}

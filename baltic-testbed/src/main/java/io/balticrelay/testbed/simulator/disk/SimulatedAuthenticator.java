package io.balticrelay.testbed.simulator.disk;

import static io.balticrelay.protocol.identity.Identifiers.mixBits;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.Authenticator;
import io.balticrelay.testbed.simulator.engine.VirtualProcess;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/**
 * Hashes and signatures from a 64-bit mixing function. They have the real sizes, and they detect an
 * altered field or payload size, but not altered payload bytes. Verification takes virtual time.
 */
public final class SimulatedAuthenticator implements Authenticator {
  private static final long MIX_INCREMENT = 0x9E3779B97F4A7C15L;

  /** The times of an Ed25519 verification and of SHA-256 on one core. */
  private static final long SIGNATURE_MICROS = 60;

  private static final long HASHED_BYTES_PER_MICROSECOND = 400;

  private final Credential credential;
  private final VirtualProcess process;
  private long busyUntilMicros = Long.MIN_VALUE;

  public SimulatedAuthenticator(Credential credential, VirtualProcess process) {
    this.credential = credential;
    this.process = process;
  }

  public static Credential createCredential(Random random) {
    byte[] publicKey = new byte[Credential.PUBLIC_KEY_BYTES];
    random.nextBytes(publicKey);
    return new Credential(publicKey, new byte[Credential.SIGNATURE_BYTES]);
  }

  @Override
  public Credential getCredential() {
    return credential;
  }

  @Override
  public VerifiedRange signPosts(
      ChannelId channel, long firstSequence, Hash previousHash, List<Post> posts) {
    MemberId author = credential.getMemberId();
    List<Hash> hashes = new ArrayList<>();
    Hash hash = previousHash;
    for (Post post : posts) {
      hash = hashMessage(channel, author, firstSequence + hashes.size(), hash, post);
      hashes.add(hash);
    }
    MessageRange range =
        new MessageRange(
            author,
            firstSequence,
            previousHash,
            firstSequence == 1 ? credential : null,
            posts,
            createSignature(hash.word0()));
    return new VerifiedRange(range, hashes);
  }

  @Override
  public void verifyRange(
      ChannelId channel, MessageRange range, Credential author, VerificationCallback callback) {
    VerifiedRange hashed = hashRange(channel, range);
    boolean isValid =
        author.getMemberId().equals(range.author())
            && isSignatureOf(hashed.getLastHash().word0(), range.signature());
    VerifiedRange result = isValid ? hashed : null;
    long nowMicros = process.getVirtualTimeMicros();
    busyUntilMicros =
        Math.max(nowMicros, busyUntilMicros)
            + SIGNATURE_MICROS
            + range.getPayloadBytes() / HASHED_BYTES_PER_MICROSECOND;
    process.scheduleMicros(busyUntilMicros - nowMicros, () -> callback.onResult(result));
  }

  @Override
  public byte[] signStatement(String kind, byte[] subject) {
    return signAs(credential.getMemberId().value(), kind, subject);
  }

  @Override
  public boolean isSignedByMember(
      String kind, byte[] subject, Credential member, byte[] signature) {
    return Arrays.equals(signature, signAs(member.getMemberId().value(), kind, subject));
  }

  @Override
  public boolean isTrusted(Credential member) {
    return true;
  }

  @Override
  public boolean isSignedByAuthority(String kind, byte[] subject, byte[] signature) {
    return Arrays.equals(signature, signAsAuthority(kind, subject));
  }

  @Override
  public boolean isAuthentic(Revocation revocation) {
    return isSignatureOf(revocation.member().value(), revocation.authoritySignature());
  }

  /** Computes the hashes of {@code range}, without checking its signature. */
  public static VerifiedRange hashRange(ChannelId channel, MessageRange range) {
    List<Hash> hashes = new ArrayList<>(range.posts().size());
    Hash hash = range.previousHash();
    for (Post post : range.posts()) {
      hash =
          hashMessage(channel, range.author(), range.firstSequence() + hashes.size(), hash, post);
      hashes.add(hash);
    }
    return new VerifiedRange(range, hashes);
  }

  static Hash hashMessage(
      ChannelId channel, MemberId author, long sequence, Hash previousHash, Post post) {
    long state = mixBits(previousHash.word0() + channel.value());
    state = mixBits(state + author.value());
    state = mixBits(state + post.id());
    MessageHeader header = post.header();
    if (header != null) {
      state = mixBits(mixBits(state + header.timestampMillis()) + header.clock());
      state = mixBits(state + header.dependencies().hashCode());
    }
    state = mixBits(state + (sequence << Integer.SIZE) + post.payload().remaining());
    return new Hash(state, ~state, state + MIX_INCREMENT, state - MIX_INCREMENT);
  }

  static byte[] createSignature(long signedValue) {
    return ByteBuffer.allocate(Credential.SIGNATURE_BYTES).putLong(mixBits(signedValue)).array();
  }

  private static boolean isSignatureOf(long signedValue, byte[] signature) {
    return ByteBuffer.wrap(signature).getLong() == mixBits(signedValue);
  }

  /** Returns the signature of the simulated deployment's authority. */
  public static byte[] signAsAuthority(String kind, byte[] subject) {
    return signAs(0, kind, subject);
  }

  private static byte[] signAs(long signer, String kind, byte[] subject) {
    return createSignature(mixBits(signer + kind.hashCode()) + Arrays.hashCode(subject));
  }
}

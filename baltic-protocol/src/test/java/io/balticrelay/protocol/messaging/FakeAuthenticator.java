package io.balticrelay.protocol.messaging;

import io.balticrelay.protocol.FakeSignatures;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.Authenticator;
import io.balticrelay.protocol.port.Scheduler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Hashes without cryptography. A signature is the last hash itself. */
record FakeAuthenticator(Credential credential, Scheduler scheduler) implements Authenticator {
  static FakeAuthenticator createForIndex(int index, Scheduler scheduler) {
    byte[] publicKey = ByteBuffer.allocate(Credential.PUBLIC_KEY_BYTES).putInt(index).array();
    return new FakeAuthenticator(
        new Credential(publicKey, new byte[Credential.SIGNATURE_BYTES]), scheduler);
  }

  @Override
  public Credential getCredential() {
    return credential;
  }

  @Override
  public VerifiedRange signPosts(
      ChannelId channel, long firstSequence, Hash previousHash, List<Post> posts) {
    return signPosts(firstSequence, previousHash, posts);
  }

  VerifiedRange signPosts(long sequence, Hash previousHash, List<Post> posts) {
    MemberId author = credential.getMemberId();
    List<Hash> hashes = hashPosts(author, previousHash, posts);
    byte[] signature = createSignature(hashes.get(hashes.size() - 1));
    Credential first = sequence == 1 ? credential : null;
    return new VerifiedRange(
        new MessageRange(author, sequence, previousHash, first, posts, signature), hashes);
  }

  @Override
  public void verifyRange(
      ChannelId channel, MessageRange range, Credential author, VerificationCallback callback) {
    VerifiedRange verified =
        new VerifiedRange(range, hashPosts(range.author(), range.previousHash(), range.posts()));
    boolean isValid = Arrays.equals(range.signature(), createSignature(verified.getLastHash()));
    scheduler.schedule(1, () -> callback.onResult(isValid ? verified : null));
  }

  @Override
  public byte[] signStatement(String kind, byte[] subject) {
    return FakeSignatures.signAsMember(getCredential(), kind, subject);
  }

  @Override
  public boolean isSignedByMember(
      String kind, byte[] subject, Credential member, byte[] signature) {
    return Arrays.equals(signature, FakeSignatures.signAsMember(member, kind, subject));
  }

  @Override
  public boolean isTrusted(Credential member) {
    return true;
  }

  @Override
  public boolean isSignedByAuthority(String kind, byte[] subject, byte[] signature) {
    return Arrays.equals(signature, FakeSignatures.signAsAuthority(kind, subject));
  }

  @Override
  public boolean isAuthentic(Revocation revocation) {
    return false;
  }

  private static byte[] createSignature(Hash hash) {
    return ByteBuffer.allocate(Credential.SIGNATURE_BYTES).putLong(hash.word0()).array();
  }

  private static List<Hash> hashPosts(MemberId author, Hash previousHash, List<Post> posts) {
    List<Hash> hashes = new ArrayList<>();
    long word = previousHash.word0();
    for (Post post : posts) {
      word = (word ^ (word >>> 29) ^ author.value()) * 0x9E3779B97F4A7C15L + post.id();
      word = (word + Objects.hash(post.payload(), post.header())) * 0xBF58476D1CE4E5B9L;
      hashes.add(new Hash(word, 0, 0, 0));
    }
    return hashes;
  }
}

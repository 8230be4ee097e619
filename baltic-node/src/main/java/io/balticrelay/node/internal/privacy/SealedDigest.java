package io.balticrelay.node.internal.privacy;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.sync.Digest;
import org.jspecify.annotations.Nullable;

/** Encrypts each step of an application's digest with a private channel's current key. */
final class SealedDigest implements Digest {
  private static final char SUMMARY = 'S';
  private static final char REQUEST = 'R';
  private static final char DELTA = 'D';

  private final PrivateChannel channel;
  private final Digest digest;

  /** The last summary is reused, because a new ciphertext would be pushed as a change. */
  private @Nullable Summary lastSummary;

  private record Summary(ByteString epochId, ByteString plaintext, ByteString envelope) {}

  SealedDigest(PrivateChannel channel, Digest digest) {
    this.channel = channel;
    this.digest = digest;
  }

  @Override
  public byte[] summarize() {
    ByteString epochId = channel.prepareEpoch().id();
    ByteString plaintext = ByteString.copyFrom(digest.summarize());
    if (lastSummary == null
        || !lastSummary.epochId.equals(epochId)
        || !lastSummary.plaintext.equals(plaintext)) {
      byte[] envelope = channel.sealDigestStep(SUMMARY, plaintext.toByteArray());
      lastSummary = new Summary(epochId, plaintext, ByteString.copyFrom(envelope));
    }
    return lastSummary.envelope.toByteArray();
  }

  @Override
  public byte @Nullable [] compare(byte[] remoteSummary) {
    byte[] summary = channel.openDigestStep(SUMMARY, remoteSummary);
    byte[] request = summary == null ? null : digest.compare(summary);
    return request == null ? null : channel.sealDigestStep(REQUEST, request);
  }

  /** Answers a request that it cannot decrypt with no bytes, which {@link #merge} ignores. */
  @Override
  public byte[] fetch(byte[] request) {
    byte[] plaintext = channel.openDigestStep(REQUEST, request);
    return plaintext == null ? new byte[0] : channel.sealDigestStep(DELTA, digest.fetch(plaintext));
  }

  @Override
  public boolean merge(byte[] delta) {
    byte[] plaintext = channel.openDigestStep(DELTA, delta);
    return plaintext != null && digest.merge(plaintext);
  }
}

package io.balticrelay.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.balticrelay.node.Addresses;
import io.balticrelay.node.BalticNode;
import io.balticrelay.node.ChannelProgress;
import io.balticrelay.node.NodeStatus;
import io.balticrelay.protocol.sync.Digest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Scanner;

/**
 * A program with its own {@link Digest}: an append-only byte array with one writer. It reads the
 * commands {@code append BYTES}, {@code freeze} and {@code status}, and prints a line for each.
 */
final class DigestApplication implements Digest {
  static final String CHANNEL = "readings";

  private byte[] content = new byte[0];
  private boolean isFrozen;

  public static void main(String[] arguments) throws IOException {
    DigestApplication state = new DigestApplication();
    try (BalticNode node =
        BalticNode.builder(Path.of(arguments[0]))
            .addChannel(CHANNEL)
            .addContact(Addresses.parse(arguments[1]))
            .setOffline(true)
            .start()) {
      node.attachDigest(CHANNEL, state).join();
      node.connect().join();
      for (Scanner input = new Scanner(System.in, UTF_8); input.hasNext(); ) {
        String command = input.next();
        if (command.equals("append")) {
          state.appendBytes(input.nextInt());
          node.announceDigest(CHANNEL).join();
        } else if (command.equals("freeze")) {
          state.freezeContent();
        }
        NodeStatus status = node.getStatus().join();
        ChannelProgress progress = status.channels().get(CHANNEL);
        System.out.println(
            String.join(
                ";",
                status.id().toString(),
                String.valueOf(progress.isCaughtUp()),
                state.describeContent(),
                String.valueOf(status.counters().get("grafts_sent")),
                progress.eagerPeers().toString(),
                progress.lazyPeers().toString()));
      }
    }
  }

  private synchronized void appendBytes(int byteCount) {
    int offset = content.length;
    content = Arrays.copyOf(content, offset + byteCount);
    for (; offset < content.length; offset++) {
      content[offset] = (byte) (offset % 251);
    }
  }

  /** Stops merging, so that this member forwards no change although its links work. */
  private synchronized void freezeContent() {
    isFrozen = true;
  }

  private synchronized String describeContent() {
    return content.length + " bytes, hash " + Arrays.hashCode(content);
  }

  @Override
  public synchronized byte[] summarize() {
    return ByteBuffer.allocate(Integer.BYTES).putInt(content.length).array();
  }

  @Override
  public synchronized byte[] compare(byte[] remoteSummary) {
    return !isFrozen && ByteBuffer.wrap(remoteSummary).getInt() > content.length
        ? summarize()
        : null;
  }

  @Override
  public synchronized byte[] fetch(byte[] request) {
    int offset = ByteBuffer.wrap(request).getInt();
    int byteCount = Math.min(content.length - offset, MAX_BYTES - Integer.BYTES);
    return ByteBuffer.allocate(Integer.BYTES + byteCount)
        .putInt(offset)
        .put(content, offset, byteCount)
        .array();
  }

  @Override
  public synchronized boolean merge(byte[] delta) {
    ByteBuffer source = ByteBuffer.wrap(delta);
    int offset = source.getInt();
    if (offset > content.length || offset + source.remaining() <= content.length) {
      return false;
    }
    content = Arrays.copyOf(content, offset + source.remaining());
    source.get(content, offset, source.remaining());
    return true;
  }
}

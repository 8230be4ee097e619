package io.balticrelay.testbed.simulator.faults;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.discovery.ContactList;
import io.balticrelay.protocol.discovery.ContactRecord;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.membership.Heartbeat;
import io.balticrelay.protocol.port.Authenticator;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.testbed.simulator.network.Host;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;

/**
 * Sends contact records with dead addresses in place of a third of its heartbeats. Most name the
 * sender, with a valid signature; the rest name a real contact, with an invalid one.
 */
final class FalseContactRecords implements UnaryOperator<Frame> {
  private final Authenticator self;
  private final Authenticator contact;
  private final List<ChannelId> channels;
  private final Random random;
  private long sequence = Long.MAX_VALUE / 2;

  FalseContactRecords(
      Authenticator self, Authenticator contact, List<ChannelId> channels, Random random) {
    this.self = self;
    this.contact = contact;
    this.channels = channels;
    this.random = random;
  }

  @Override
  public Frame apply(Frame frame) {
    if (!(frame instanceof Heartbeat) || random.nextInt(3) > 0) {
      return frame;
    }
    return new ContactList(
        List.of(
            new ContactList.Entry(random.nextInt(10) > 0 ? signRecord(self) : forgeRecord(), 1)));
  }

  private ContactRecord signRecord(Authenticator signer) {
    InetSocketAddress deadAddress =
        new InetSocketAddress("203.0.113." + random.nextInt(1, 255), Host.LISTEN_PORT);
    return ContactRecord.signRecord(signer, ++sequence, List.of(deadAddress), channels, 0);
  }

  /** The signature is the last field of the encoding. */
  private ContactRecord forgeRecord() {
    ContactRecord valid = signRecord(contact);
    byte[] encoded = valid.encoded().toByteArray();
    Arrays.fill(encoded, encoded.length - Credential.SIGNATURE_BYTES, encoded.length, (byte) 1);
    return new ContactRecord(
        valid.member(),
        valid.sequence(),
        valid.addresses(),
        channels,
        0,
        ByteString.copyFrom(encoded));
  }
}

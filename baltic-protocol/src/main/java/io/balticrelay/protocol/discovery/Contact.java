package io.balticrelay.protocol.discovery;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One entry of the {@link ContactDirectory}, and the state of its dials. */
final class Contact {
  /** The addresses that may be dialed, the last one that worked first. */
  final List<InetSocketAddress> addresses = new ArrayList<>(1);

  /** Whether the member accepts connections only from its own LAN. */
  final boolean isOnLan;

  /** Null for a configured or announced address until a dial of it connects. */
  @Nullable MemberId member;

  /** Null until one arrives; without it the contact is not passed on. */
  @Nullable ContactRecord record;

  List<ChannelId> channels = List.of();

  /** Whether this device has had a connection to the member at one of the addresses. */
  boolean isVerified;

  /** The dials since the last success that have failed while other peers were reachable. */
  int failureCount;

  /** Whether the latest dial on the present network has not succeeded. */
  boolean isSuspected;

  /** Whether the latest connection has used UDP. */
  boolean hasUsedUdp;

  long dialMillis = -1;
  long replyMillis = -1;
  long lastTimeoutMillis = -1;
  long retryMillis;
  NetworkProblem.@Nullable Cause failure;

  /** The backoff of the dials with which a member that has links looks for LAN links. */
  int lanDialCount;

  long nextLanDialMillis;

  /** When this LAN contact's announcement was last reported. */
  long announceMillis = Long.MIN_VALUE / 2;

  /** The directories' roots in its latest reply. */
  Set<MemberId> roots = Set.of();

  /** Whether this contact, if it is configured, is dialed until it reports this member's roots. */
  boolean needsComparison;

  /** Whether a root reported this contact as silent at the last round of {@link ContactSearch}. */
  boolean isReported;

  /** The backoff of {@link ContactSearch} while this contact replies. */
  int searchCount;

  long nextSearchMillis;

  Contact(@Nullable MemberId member, boolean isOnLan) {
    this.member = member;
    this.isOnLan = isOnLan;
  }

  static Contact readFrom(WireReader reader) {
    Contact contact = new Contact(MemberId.readFrom(reader), reader.readBoolean());
    contact.isVerified = reader.readBoolean();
    contact.failureCount = reader.readCount(Integer.MAX_VALUE);
    contact.addresses.addAll(readAddresses(reader));
    contact.channels = reader.readList(ContactRecord.MAX_CHANNEL_COUNT, ChannelId::readFrom);
    if (reader.readBoolean()) {
      // The fields are stored beside the encoding, whose parsing would delay the first dial.
      contact.record =
          new ContactRecord(
              Objects.requireNonNull(contact.member),
              reader.readLong(),
              readAddresses(reader),
              contact.channels,
              reader.readCount(Character.MAX_VALUE),
              ByteString.copyFrom(reader.readBuffer(ContactRecord.MAX_ENCODED_BYTES)));
    }
    return contact;
  }

  /** Reads an entry that release 0.1.0 stored: an address, a descriptor and an age. */
  static Contact readFormat1(WireReader reader) {
    InetSocketAddress address = reader.readAddress();
    Contact contact = new Contact(MemberId.readFrom(reader), false);
    contact.addresses.add(address);
    reader.readBytes(2); // The device class and the NAT type.
    List<ChannelId> channels =
        reader.readList(PeerDescriptor.MAX_CHANNEL_COUNT, ChannelId::readFrom);
    contact.channels =
        channels.subList(0, Math.min(channels.size(), ContactRecord.MAX_CHANNEL_COUNT));
    reader.readVarint();
    return contact;
  }

  void writeTo(WireWriter writer) {
    Objects.requireNonNull(member).writeTo(writer);
    writer.writeBoolean(isOnLan);
    writer.writeBoolean(isVerified);
    writer.writeVarint(failureCount);
    writeAddresses(addresses, writer);
    writer.writeList(channels, ChannelId::writeTo);
    writer.writeBoolean(record != null);
    if (record != null) {
      writer.writeLong(record.sequence());
      writeAddresses(record.addresses(), writer);
      writer.writeVarint(record.extraTcpPort());
      writer.writeVarint(record.encoded().size());
      writer.writeBytes(record.encoded().toByteArray());
    }
  }

  void recordSuccess() {
    isSuspected = false;
    failureCount = 0;
    failure = null;
  }

  /** Returns whether the latest dial that has ended, or is overdue, has had no reply. */
  boolean isSilent() {
    return failure != null && failure != NetworkProblem.Cause.CONTACT_OVERLOADED;
  }

  void restartSearchBackoff() {
    searchCount = 0;
    nextSearchMillis = 0;
  }

  void restartLanBackoff() {
    lanDialCount = 0;
    nextLanDialMillis = 0;
  }

  /** Makes {@code address} the first one. Returns whether it is new. */
  boolean addFirstAddress(InetSocketAddress address) {
    boolean isNew = !addresses.remove(address);
    addresses.add(0, address);
    if (addresses.size() > ContactRecord.MAX_ADDRESS_COUNT) {
      addresses.remove(ContactRecord.MAX_ADDRESS_COUNT);
    }
    return isNew;
  }

  /** Returns each address over UDP and, beyond the LAN, over TCP. */
  List<Candidate> getCandidates() {
    List<Candidate> candidates = new ArrayList<>();
    for (InetSocketAddress address : addresses) {
      candidates.add(Candidate.createDirect(address));
      if (!isOnLan) {
        candidates.add(new Candidate(Candidate.Kind.TCP, address));
      }
      if (record != null && record.extraTcpPort() != 0) {
        candidates.add(
            new Candidate(
                Candidate.Kind.TCP,
                new InetSocketAddress(address.getAddress(), record.extraTcpPort())));
      }
    }
    return candidates;
  }

  boolean sharesChannel(PeerDescriptor descriptor) {
    for (ChannelId channel : channels) {
      if (descriptor.carriesChannel(channel)) {
        return true;
      }
    }
    return false;
  }

  private static List<InetSocketAddress> readAddresses(WireReader reader) {
    return reader.readList(ContactRecord.MAX_ADDRESS_COUNT, WireReader::readAddress);
  }

  private static void writeAddresses(List<InetSocketAddress> addresses, WireWriter writer) {
    writer.writeList(addresses, (address, target) -> target.writeAddress(address));
  }
}

package io.balticrelay.testbed.firewall;

import io.netty.channel.socket.DatagramPacket;

/** One packet of the node. It owns a reference to the datagram that it shares with its bundle. */
final class LinkPacket {
  static final int IP_AND_UDP_HEADER_BYTES = 28;

  final DatagramPacket datagram;

  /** The packet's time on the sender's access link. */
  final int senderDelayMicros;

  private final int startIndex;
  private final int length;

  /** The arrival at the downlink's queue while in transit, and then the departure. */
  long timeMicros;

  LinkPacket(DatagramPacket datagram, int startIndex, int length, int senderDelayMicros) {
    this.datagram = datagram;
    this.startIndex = startIndex;
    this.length = length;
    this.senderDelayMicros = senderDelayMicros;
  }

  int getIpBytes() {
    return IP_AND_UDP_HEADER_BYTES + length;
  }

  /** Returns the datagram, whose content is this packet until another one is selected. */
  DatagramPacket selectContent() {
    datagram.content().setIndex(startIndex, startIndex + length);
    return datagram;
  }
}

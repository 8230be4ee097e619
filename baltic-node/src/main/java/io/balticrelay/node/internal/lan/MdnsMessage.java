package io.balticrelay.node.internal.lan;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetSocketAddress;
import java.nio.Buffer;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What discovery needs of a DNS message (RFC 1035, 6762 and 6763).
 *
 * @param questions the names that a query asks for, in lower case
 * @param portsByInstance the live instances of the service that a response announces
 * @param hostAddresses the data of a response's address records
 */
record MdnsMessage(
    Set<String> questions, Map<String, Integer> portsByInstance, List<byte[]> hostAddresses) {
  static final String SERVICE_NAME = "_baltic._udp.local";

  private static final int RESPONSE_FLAG = 0x8000;
  private static final int AUTHORITATIVE_FLAG = 0x0400;
  private static final int TYPE_A = 1;
  private static final int TYPE_PTR = 12;
  private static final int TYPE_TXT = 16;
  private static final int TYPE_AAAA = 28;
  private static final int TYPE_SRV = 33;
  private static final int CLASS_INTERNET = 1;
  private static final int CACHE_FLUSH_FLAG = 0x8000;
  private static final int POINTER_FLAGS = 0xC0;
  private static final int MAX_LABEL_COUNT = 128;

  /** The priority and the weight precede the port. */
  private static final int SRV_PORT_OFFSET = 4;

  static byte[] encodeQuery() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream output = writeHeader(bytes, 0, 1, 0);
    output.write(encodeName(SERVICE_NAME));
    output.writeShort(TYPE_PTR);
    output.writeShort(CLASS_INTERNET);
    return bytes.toByteArray();
  }

  /** With {@code ttlSeconds} 0, the announcement is withdrawn. */
  static byte[] encodeAnnouncement(String label, InetSocketAddress address, int ttlSeconds)
      throws IOException {
    String instance = label + "." + SERVICE_NAME;
    String host = label + ".local";
    byte[] target = encodeName(host);
    byte[] service =
        ByteBuffer.allocate(SRV_PORT_OFFSET + Short.BYTES + target.length)
            .putInt(0)
            .putShort((short) address.getPort())
            .put(target)
            .array();
    int addressType = address.getAddress() instanceof Inet4Address ? TYPE_A : TYPE_AAAA;
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream output = writeHeader(bytes, RESPONSE_FLAG | AUTHORITATIVE_FLAG, 0, 4);
    writeRecord(output, SERVICE_NAME, TYPE_PTR, ttlSeconds, encodeName(instance));
    writeRecord(output, instance, TYPE_SRV, ttlSeconds, service);
    writeRecord(output, instance, TYPE_TXT, ttlSeconds, new byte[1]);
    writeRecord(output, host, addressType, ttlSeconds, address.getAddress().getAddress());
    return bytes.toByteArray();
  }

  private static DataOutputStream writeHeader(
      ByteArrayOutputStream bytes, int flags, int questionCount, int answerCount)
      throws IOException {
    DataOutputStream output = new DataOutputStream(bytes);
    for (int field : new int[] {0, flags, questionCount, answerCount, 0, 0}) {
      output.writeShort(field);
    }
    return output;
  }

  private static void writeRecord(
      DataOutputStream output, String name, int type, int ttlSeconds, byte[] data)
      throws IOException {
    output.write(encodeName(name));
    output.writeShort(type);
    output.writeShort(CLASS_INTERNET | (type == TYPE_PTR ? 0 : CACHE_FLUSH_FLAG));
    output.writeInt(ttlSeconds);
    output.writeShort(data.length);
    output.write(data);
  }

  private static byte[] encodeName(String name) {
    ByteBuffer encoding = ByteBuffer.allocate(name.length() + 2);
    for (String label : name.split("\\.", -1)) {
      encoding.put((byte) label.length()).put(label.getBytes(StandardCharsets.US_ASCII));
    }
    return encoding.array();
  }

  /** Returns null unless {@code input}, from index 0 to its limit, is a valid message. */
  static @Nullable MdnsMessage decodeMessage(ByteBuffer input) {
    MdnsMessage message = new MdnsMessage(new HashSet<>(), new HashMap<>(), new ArrayList<>());
    try {
      boolean isResponse = (input.getInt() & RESPONSE_FLAG) != 0;
      int questionCount = input.getChar();
      int recordCount = input.getChar() + input.getChar() + input.getChar();
      for (int index = 0; index < questionCount; index++) {
        String name = readName(input);
        input.getInt();
        if (!isResponse) {
          message.questions.add(name);
        }
      }
      for (int index = 0; isResponse && index < recordCount; index++) {
        message.readRecord(input);
      }
      return message;
    } catch (BufferUnderflowException | IndexOutOfBoundsException | IllegalArgumentException e) {
      return null;
    }
  }

  private void readRecord(ByteBuffer input) {
    String name = readName(input);
    int type = input.getChar();
    input.getChar();
    int ttlSeconds = input.getInt();
    int dataBytes = input.getChar();
    if (type == TYPE_SRV && ttlSeconds != 0 && name.endsWith("." + SERVICE_NAME)) {
      portsByInstance.put(name, (int) input.getChar(input.position() + SRV_PORT_OFFSET));
    } else if ((type == TYPE_A && dataBytes == 4) || (type == TYPE_AAAA && dataBytes == 16)) {
      byte[] address = new byte[dataBytes];
      input.duplicate().get(address);
      hostAddresses.add(address);
    }
    ((Buffer) input).position(input.position() + dataBytes);
  }

  private static String readName(ByteBuffer input) {
    StringBuilder name = new StringBuilder();
    ByteBuffer source = input;
    for (int count = 0; count < MAX_LABEL_COUNT; count++) {
      int length = source.get() & 0xFF;
      if (length == 0) {
        return name.toString().toLowerCase(Locale.ROOT);
      } else if (length >= POINTER_FLAGS) {
        int offset = (length - POINTER_FLAGS) << Byte.SIZE | (source.get() & 0xFF);
        source = input.duplicate();
        ((Buffer) source).position(offset);
      } else {
        byte[] label = new byte[length];
        source.get(label);
        name.append(name.length() == 0 ? "" : ".")
            .append(new String(label, StandardCharsets.UTF_8));
      }
    }
    throw new IllegalArgumentException("a name has more than " + MAX_LABEL_COUNT + " labels");
  }
}

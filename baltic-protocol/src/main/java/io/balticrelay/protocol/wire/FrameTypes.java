package io.balticrelay.protocol.wire;

/** The type bytes of all frames. A number is never reused. */
public final class FrameTypes {
  public static final int HELLO = 1;
  public static final int OFFER = 2;
  public static final int ANSWER = 3;
  public static final int REFUSAL = 4;
  public static final int LINK_OPEN = 5;
  public static final int RELAY_REQUEST = 6;
  public static final int RELAY_OFFER = 7;
  public static final int ADDRESS_REPORT = 8;
  public static final int PUNCH = 9;
  public static final int HEARTBEAT = 16;
  public static final int VIEW_UPDATE = 17;
  public static final int DISCONNECT = 18;
  public static final int JOIN = 19;
  public static final int JOIN_REPLY = 20;
  public static final int FORWARD_JOIN = 21;
  public static final int SHUFFLE = 22;
  public static final int SEARCH = 23;
  public static final int SEARCH_REPLY = 24;
  public static final int REVOCATION_STEP = 25;
  public static final int CONTACT_LIST = 26;
  public static final int FORWARD_JOIN_REPLY = 27;
  public static final int SHUFFLE_REPLY = 28;
  public static final int ROOT_LIST = 29;
  public static final int REVOCATION_NOTICE = 30;
  public static final int DUPLICATE_IDENTITY_NOTICE = 31;
  public static final int CREDENTIAL_QUERY = 32;
  public static final int CONTACT_QUERY = 40;
  public static final int REACHABILITY_REQUEST = 41;

  /** The membership's frames have the types below this one, and the data plane's the others. */
  public static final int CONTROL_LIMIT = 64;

  public static final int STATUS = 64;
  public static final int LEAVE = 65;
  public static final int STATEMENTS = 66;
  public static final int HEADS = 67;
  public static final int REQUEST = 68;
  public static final int RESPONSE = 69;
  public static final int GOSSIP = 70;
  public static final int IHAVE = 71;
  public static final int ROUTE = 72;
  public static final int GRAFT = 73;
  public static final int PRUNE = 74;
  public static final int REPLICATE = 75;
  public static final int ACKNOWLEDGEMENT = 76;
  public static final int RECRUIT = 77;
  public static final int APPLICATION_DIGEST = 78;
  public static final int ARCHIVE = 79;
  public static final int SHARED_STATEMENT = 80;
  public static final int NAME_REQUEST = 84;
  public static final int NAME_RESPONSE = 85;

  public static final int PREVIEW_REQUEST = 96;

  public static final int CLOCK = 112;
  public static final int FLOOR_REQUEST = 113;
  public static final int FLOOR_RESPONSE = 114;

  public static final int HOLDER_LIST = 119;
  public static final int ATTACHMENT_QUERY = 120;
  public static final int ATTACHMENT_AVAILABILITY = 121;
  public static final int BLOCK_REQUEST = 122;
  public static final int BLOCK_RESPONSE = 123;
  public static final int PIN_REQUEST = 124;
  public static final int PIN_RESPONSE = 125;
  public static final int HOLDER_ROUTE = 126;
  public static final int RETENTION_POLICY = 127;

  private FrameTypes() {}
}

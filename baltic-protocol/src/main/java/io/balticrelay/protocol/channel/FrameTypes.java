package io.balticrelay.protocol.channel;

/** The type bytes of the data plane's frames. */
public final class FrameTypes {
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

  public static final int PREVIEW_REQUEST = 96;

  public static final int CLOCK = 112;
  public static final int FLOOR_REQUEST = 113;
  public static final int FLOOR_RESPONSE = 114;

  private FrameTypes() {}
}

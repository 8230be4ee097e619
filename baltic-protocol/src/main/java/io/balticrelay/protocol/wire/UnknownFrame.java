package io.balticrelay.protocol.wire;

/** A frame whose type a later release has added. Its receiver ignores it. */
public record UnknownFrame(int type) implements Frame {
  /** Discards the fields. */
  public static UnknownFrame readFrom(int type, WireReader reader) {
    reader.skipRemaining();
    return new UnknownFrame(type);
  }

  @Override
  public int getType() {
    return type;
  }

  /** Returns the lane that every connection may use, since the actual one is unknown. */
  @Override
  public Lane getLane() {
    return Lane.CONTROL;
  }

  @Override
  public void writeTo(WireWriter writer) {}
}

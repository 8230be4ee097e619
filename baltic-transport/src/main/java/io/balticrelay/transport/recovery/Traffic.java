package io.balticrelay.transport.recovery;

/** What a connection has carried in one direction since the reader last cleared the fields. */
public final class Traffic {
  public long deliveredBytes;
  public long lostBytes;
}

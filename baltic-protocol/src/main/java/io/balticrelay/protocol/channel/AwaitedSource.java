package io.balticrelay.protocol.channel;

/**
 * A member on a slow link, from which a device expects messages that its other peers may lack too.
 *
 * @param distance the number of links to that member, or 0 if there is none
 * @param messageCount the number of messages that it reports
 */
public record AwaitedSource(int distance, long messageCount) {
  public static final AwaitedSource NONE = new AwaitedSource(0, 0);
}

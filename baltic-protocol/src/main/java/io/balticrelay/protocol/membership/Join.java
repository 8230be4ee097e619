package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;

/**
 * HyParView's JOIN, sent to a contact over a signaling connection after the sender's {@link Hello}.
 *
 * @param seniority how many refusals the sender has had since its last accepted join
 */
record Join(Purpose purpose, int seniority) implements ControlFrame {
  static final int TYPE = 19;
  static final int MAX_SENIORITY = 100;

  /** Why a member connects to a contact. */
  enum Purpose {
    /** It needs links. */
    ENTER,
    /** It is a laptop that stays connected for a while, so that the contact can broker it. */
    STANDBY,
    /** It compares leaders, to detect islands, and refreshes its contacts. */
    PROBE,
    /** It is congested, and needs a link to this contact but no proposals. */
    LINK
  }

  static Join readFrom(WireReader reader) {
    return new Join(reader.readEnum(Purpose.values()), reader.readCount(MAX_SENIORITY));
  }

  @Override
  public int getType() {
    return TYPE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeEnum(purpose);
    writer.writeVarint(seniority);
  }
}

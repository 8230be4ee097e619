package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.reconciliation.SetStep;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;

/** One step of a comparison of two members' revocations. */
public record RevocationStep(SetStep<Revocation> step) implements ControlFrame {
  public static RevocationStep readFrom(WireReader reader) {
    return new RevocationStep(SetStep.readFrom(reader, Revocation::readFrom));
  }

  @Override
  public int getType() {
    return FrameTypes.REVOCATION_STEP;
  }

  @Override
  public void writeTo(WireWriter writer) {
    step.writeTo(writer, Revocation::writeTo);
  }
}

package io.balticrelay.protocol.retention;

import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.RetentionSchema;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Has one answer for each position of the {@link FloorRequest} with this {@code id}.
 *
 * @param proof the sender's {@link RetentionProof}, if an answer has a pruned floor
 */
public record FloorResponse(
    ChannelId channel, long id, List<Answer> answers, @Nullable Statement proof)
    implements ChannelFrame {
  /**
   * What a peer knows about one position.
   *
   * @param clock the clock of the message at the position, if it is held
   * @param timestampMillis its timestamp
   * @param floor if the position is held, the last message before it that is pruned or older than
   *     the request needs; otherwise the floor at or above it to which the peer has pruned
   * @param isIncomplete whether the peer has excluded history that the request needs, and so has no
   *     vote and no {@code floor}
   * @param contentHash the held message's {@link Post#hashContent} if that was requested, or 0
   */
  public record Answer(
      boolean isHeld,
      long clock,
      long timestampMillis,
      @Nullable FeedFloor floor,
      boolean isIncomplete,
      long contentHash) {
    /** The answer of a holder that cannot read the message, and so has no vote. */
    static final Answer UNREADABLE =
        new Answer(true, MessageHeader.MAX_CLOCK, MessageHeader.MAX_CLOCK, null, false, 0);

    boolean isUnreadable() {
      return equals(UNREADABLE);
    }
  }

  public static FloorResponse readFrom(ChannelId channel, WireReader reader) {
    RetentionSchema.FloorResponse fields = reader.readProto(RetentionSchema.FloorResponse.parser());
    WireReader.requireCount(
        "answerCount", fields.getAnswersCount(), FloorRequest.MAX_POSITION_COUNT);
    List<Answer> answers = new ArrayList<>();
    for (RetentionSchema.FloorResponse.Answer answer : fields.getAnswersList()) {
      FeedFloor floor =
          answer.hasFloor() ? decodeFloor(answer.getFloor(), answer.getHasPruned()) : null;
      answers.add(
          new Answer(
              answer.getIsHeld(),
              answer.getClock(),
              answer.getTimestampMillis(),
              floor,
              answer.getIsIncomplete(),
              answer.getContentHash()));
    }
    return new FloorResponse(
        channel,
        fields.getId(),
        answers,
        fields.getProof().isEmpty()
            ? null
            : WireReader.decodeField(fields.getProof(), Statement::readFrom));
  }

  private static FeedFloor decodeFloor(
      RetentionSchema.FloorResponse.Floor fields, boolean isPruned) {
    return new FeedFloor(
        WireReader.decodeField(fields.getCredential(), Credential::readFrom),
        WireReader.requireRange("sequence", fields.getSequence(), 1, MessageHeader.MAX_CLOCK),
        WireReader.decodeField(fields.getHash(), Hash::readFrom),
        WireReader.requireRange("clock", fields.getClock(), 0, MessageHeader.MAX_CLOCK),
        MessageHeader.clampTimestamp(fields.getTimestampMillis()),
        isPruned ? FeedFloor.Reason.PRUNED : FeedFloor.Reason.EXCLUDED);
  }

  @Override
  public int getType() {
    return FrameTypes.FLOOR_RESPONSE;
  }

  @Override
  public void writeFields(WireWriter writer) {
    RetentionSchema.FloorResponse.Builder fields =
        RetentionSchema.FloorResponse.newBuilder().setId(id);
    for (Answer answer : answers) {
      RetentionSchema.FloorResponse.Answer.Builder encoded =
          RetentionSchema.FloorResponse.Answer.newBuilder()
              .setIsHeld(answer.isHeld())
              .setIsIncomplete(answer.isIncomplete())
              .setContentHash(answer.contentHash())
              .setClock(answer.clock())
              .setTimestampMillis(answer.timestampMillis());
      FeedFloor floor = answer.floor();
      if (floor != null) {
        encoded.setHasPruned(floor.isPruned());
        encoded.setFloor(
            RetentionSchema.FloorResponse.Floor.newBuilder()
                .setCredential(WireWriter.encodeField(floor.credential()::writeTo))
                .setSequence(floor.sequence())
                .setHash(WireWriter.encodeField(floor.hash()::writeTo))
                .setClock(floor.clock())
                .setTimestampMillis(floor.timestampMillis()));
      }
      fields.addAnswers(encoded);
    }
    if (proof != null) {
      fields.setProof(WireWriter.encodeField(proof::writeTo));
    }
    writer.writeProto(fields.build());
  }
}

package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.AntiEntropySchema;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One step of a {@link SetReconciler}'s comparison: the fields of a frame.
 *
 * @param isRepeat whether an earlier comparison has begun on the link
 * @param weight the sender's {@code ReconciledSet.getWeight} in an opening step, and otherwise null
 * @param endsTurn whether the sender has answered all of the receiver's previous turn
 */
public record SetStep<T>(
    int comparisonId,
    boolean isRepeat,
    @Nullable Long weight,
    boolean endsTurn,
    List<Range> ranges,
    List<T> items) {
  static final int MAX_PART_BIT_COUNT = 8;
  static final int MAX_ENTRY_COUNT = 1024;

  /**
   * A range that the receiver must answer.
   *
   * @param partHashes the sender's hash of each equal part; empty if the step lists its items
   */
  public record Range(KeyRange keys, List<Long> partHashes) {
    static Range readFrom(WireReader reader) {
      Range range =
          new Range(
              KeyRange.readFrom(reader),
              reader.readList(1 << MAX_PART_BIT_COUNT, WireReader::readLong));
      int partCount = range.partHashes.size();
      if (partCount > 0
          && (Integer.bitCount(partCount) != 1
              || range.keys.prefixBitCount() + range.getPartBitCount() > Long.SIZE)) {
        throw new MalformedDataException(range.keys + " cannot have " + partCount + " equal parts");
      }
      return range;
    }

    void writeTo(WireWriter writer) {
      keys.writeTo(writer);
      writer.writeList(partHashes, (hash, target) -> target.writeLong(hash));
    }

    int getPartBitCount() {
      return Integer.numberOfTrailingZeros(partHashes.size());
    }
  }

  public boolean isOpening() {
    return weight != null;
  }

  public static <T> SetStep<T> readFrom(WireReader reader, Function<WireReader, T> itemDecoder) {
    AntiEntropySchema.SetStep fields = reader.readProto(AntiEntropySchema.SetStep.parser());
    return new SetStep<>(
        fields.getComparisonId(),
        fields.getIsRepeat(),
        fields.hasWeight() ? fields.getWeight() : null,
        fields.getEndsTurn(),
        WireReader.decodePacked(fields.getRanges(), MAX_ENTRY_COUNT, Range::readFrom),
        WireReader.decodePacked(fields.getItems(), MAX_ENTRY_COUNT, itemDecoder));
  }

  public void writeTo(WireWriter writer, BiConsumer<T, WireWriter> itemEncoder) {
    AntiEntropySchema.SetStep.Builder fields =
        AntiEntropySchema.SetStep.newBuilder()
            .setComparisonId(comparisonId)
            .setIsRepeat(isRepeat)
            .setEndsTurn(endsTurn)
            .setRanges(WireWriter.encodePacked(ranges, Range::writeTo))
            .setItems(WireWriter.encodePacked(items, itemEncoder));
    if (weight != null) {
      fields.setWeight(weight);
    }
    writer.writeProto(fields.build());
  }
}

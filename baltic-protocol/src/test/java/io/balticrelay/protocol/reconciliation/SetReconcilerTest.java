package io.balticrelay.protocol.reconciliation;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.channel.ReconciledSet;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.message.PrefixIndex;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SetReconcilerTest {
  private final Random random = new Random(1);
  private int itemBytes = Long.BYTES;
  private Endpoint left = new Endpoint();
  private Endpoint right = new Endpoint();

  private final class Endpoint extends PrefixIndex<Long>
      implements ReconciledSet<Long>, SetReconciler.Peer<Long> {
    final SetReconciler<Long> reconciler = new SetReconciler<>(this, this, random);
    final ArrayDeque<byte[]> sentSteps = new ArrayDeque<>();
    final Set<Long> missingItems = new HashSet<>();
    final List<String> overflows = new ArrayList<>();
    final List<ExpectedItem<Long>> expectedItems = new ArrayList<>();
    final Set<Long> receivedItems = new HashSet<>();
    int sentBytes;
    int turnCount;
    boolean isCompared;

    Endpoint() {
      super(item -> item, Identifiers::mixBits);
    }

    @Override
    public int getItemBytes(Long item) {
      return itemBytes;
    }

    @Override
    public void sendStep(SetStep<Long> step) {
      byte[] bytes =
          WireWriter.encodeValue(
              writer -> step.writeTo(writer, (item, target) -> target.writeLong(item)));
      sentSteps.add(bytes);
      sentBytes += bytes.length;
      turnCount += step.endsTurn() ? 1 : 0;
    }

    @Override
    public boolean isWritable() {
      return sentSteps.size() < 2;
    }

    @Override
    public void onItems(List<Long> items) {
      items.forEach(missingItems::remove);
      receivedItems.addAll(items);
    }

    @Override
    public List<ExpectedItem<Long>> listExpectedItems() {
      return expectedItems;
    }

    void expectItem(long item) {
      expectedItems.add(new ExpectedItem<>(item, item, Identifiers.mixBits(item)));
    }

    @Override
    public void onCompared() {
      assertThat(missingItems).isEmpty();
      isCompared = true;
    }

    @Override
    public void onOverflow(String reason) {
      overflows.add(reason);
    }

    void deliverStep(Endpoint target) {
      if (!sentSteps.isEmpty()) {
        target.reconciler.onStep(
            WireReader.decodeValue(
                ByteBuffer.wrap(sentSteps.remove()),
                reader -> SetStep.readFrom(reader, WireReader::readLong)));
        reconciler.sendSteps();
      }
    }
  }

  private void createSets(int commonCount, int leftCount, int rightCount) {
    left = new Endpoint();
    right = new Endpoint();
    random.longs(commonCount).boxed().peek(left::addItem).forEach(right::addItem);
    random.longs(leftCount).boxed().peek(left::addItem).forEach(right.missingItems::add);
    random.longs(rightCount).boxed().peek(right::addItem).forEach(left.missingItems::add);
  }

  private void deliverSteps(int maxCount) {
    for (int count = 0;
        count < maxCount && left.sentSteps.size() + right.sentSteps.size() > 0;
        count++) {
      if (random.nextBoolean()) {
        left.deliverStep(right);
      } else {
        right.deliverStep(left);
      }
    }
  }

  private void assertComparisonEnds() {
    deliverSteps(100_000);
    for (Endpoint endpoint : List.of(left, right)) {
      assertThat(endpoint.overflows).isEmpty();
      assertThat(endpoint.isCompared).isTrue();
      assertThat(endpoint.reconciler.isRunning()).isFalse();
    }
  }

  private int drawSize() {
    return random.nextInt(1 << random.nextInt(15));
  }

  @ParameterizedTest
  @ValueSource(ints = {Long.BYTES, 350, 60_000})
  void deliversTheDifferenceWhicheverEndsOpenOrRestart(int byteCount) {
    itemBytes = byteCount;
    for (int run = 0; run < 1_000; run++) {
      createSets(drawSize(), drawSize(), drawSize());
      for (int count = random.nextInt(4); count >= 0; count--) {
        Endpoint opener = random.nextBoolean() ? left : right;
        opener.isCompared = false;
        opener.reconciler.startComparison();
        deliverSteps(random.nextInt(5));
      }
      assertComparisonEnds();
    }
  }

  @Test
  void deliversOnlyThePeersItemsWhateverIsExpectedOrDeferred() {
    for (int run = 0; run < 500; run++) {
      createSets(drawSize(), drawSize(), drawSize());
      for (Endpoint endpoint : List.of(left, right)) {
        int omittedPercent = random.nextInt(3) * random.nextInt(10);
        endpoint.missingItems.stream()
            .filter(item -> random.nextInt(100) >= omittedPercent)
            .forEach(endpoint::expectItem);
        random.longs(random.nextInt(3)).forEach(endpoint::expectItem);
        endpoint.reconciler.prepareComparison();
        endpoint.reconciler.sendWeight();
      }
      for (Endpoint endpoint : List.of(left, right)) {
        deliverSteps(random.nextInt(5));
        endpoint.reconciler.sendHashes(random.nextBoolean());
      }

      assertComparisonEnds();
      assertThat(new HashSet<>(right.getItems(0, -1)).containsAll(left.receivedItems)).isTrue();
      assertThat(new HashSet<>(left.getItems(0, -1)).containsAll(right.receivedItems)).isTrue();
    }
  }

  @Test
  void bytesFollowTheDifferenceAndNotTheSize() {
    createSets(200_000, 10, 0);

    right.reconciler.startComparison();

    assertComparisonEnds();
    assertThat(left.sentBytes + right.sentBytes).isLessThan(30_000);
  }

  @Test
  void listsFewLargeItemsThatThePeerHas() {
    itemBytes = 350;
    createSets(2_000, 125, 125);

    right.reconciler.startComparison();

    assertComparisonEnds();
    assertThat(right.receivedItems).hasSizeLessThan(500);
  }

  @Test
  void returningDeviceGetsTheDifferenceInOneTurn() {
    createSets(1_000, 300, 0);

    right.reconciler.startComparison();

    assertComparisonEnds();
    assertThat(left.turnCount).isEqualTo(1);
  }

  @Test
  void reportsPeerThatAsksWithoutReading() {
    createSets(10, 0, 0);
    List<SetStep.Range> ranges =
        Collections.nCopies(1_000, new SetStep.Range(KeyRange.ALL, List.of()));

    for (int index = 0; index < 100; index++) {
      left.reconciler.onStep(
          new SetStep<>(7, false, index == 0 ? 0L : null, false, ranges, List.of()));
    }

    assertThat(left.overflows).hasSize(1);
    assertThat(left.reconciler.isRunning()).isFalse();
  }
}

package io.balticrelay.testbed.check;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FindingsTest {
  @Test
  void mergeKeepsEveryViolationAndTheEarliestExemptions() {
    Findings merged = new Findings();
    for (int device = 299; device >= 0; device--) {
      Findings shard = new Findings();
      shard.add(Finding.LOST, device, device, 0, "");
      shard.add(Finding.NO_ROUTE, device, device, 0, "");
      merged.addAll(shard);
    }

    assertThat(merged.getExamples(Finding.LOST)).hasSize(300);
    assertThat(merged.getCount(Finding.NO_ROUTE)).isEqualTo(300);
    assertThat(merged.getExamples(Finding.NO_ROUTE))
        .extracting(Findings.Example::device)
        .containsExactly(0, 1, 2, 3, 4, 5, 6, 7, 8, 9);
  }
}

package io.balticrelay.testbed.workload.generator;

import java.util.Arrays;
import java.util.Random;

/** A Zipf distribution over ranks from 0. */
final class Zipf {
  private final double[] cumulativeWeights;

  Zipf(int rankCount, double exponent) {
    cumulativeWeights = new double[rankCount];
    double total = 0;
    for (int rank = 0; rank < rankCount; rank++) {
      total += Math.pow(rank + 1, -exponent);
      cumulativeWeights[rank] = total;
    }
  }

  double getProbability(int rank) {
    return (cumulativeWeights[rank] - (rank == 0 ? 0 : cumulativeWeights[rank - 1]))
        / getTotalWeight();
  }

  int drawRank(Random random) {
    int position = Arrays.binarySearch(cumulativeWeights, random.nextDouble(getTotalWeight()));
    return position >= 0 ? position : -position - 1;
  }

  private double getTotalWeight() {
    return cumulativeWeights[cumulativeWeights.length - 1];
  }
}

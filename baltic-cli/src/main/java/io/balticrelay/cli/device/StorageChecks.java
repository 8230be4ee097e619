package io.balticrelay.cli.device;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/** The checks of {@code baltic doctor} that interpret the field {@code storage} of the status. */
final class StorageChecks {
  private static final int MIN_DAYS_UNTIL_FULL = 14;

  private StorageChecks() {}

  static List<Finding> checkStorage(JsonNode storage) {
    return List.of(checkGrowth(storage), checkFailures(storage));
  }

  static String describeUsage(JsonNode storage) {
    return "the store uses "
        + (storage.path("storeBytes").asLong() >> 20)
        + " MiB, with "
        + (storage.path("usableBytes").asLong() >> 20)
        + " MiB free"
        + (storage.hasNonNull("daysUntilFull")
            ? "; days until full: " + storage.path("daysUntilFull")
            : "");
  }

  private static Finding checkGrowth(JsonNode storage) {
    return storage.path("daysUntilFull").asLong(Long.MAX_VALUE) < MIN_DAYS_UNTIL_FULL
        ? Finding.createWarning(
            "growth",
            describeUsage(storage),
            "Free some space, or set a retention period. See docs/operations.md.")
        : Finding.createOk("growth", describeUsage(storage));
  }

  private static Finding checkFailures(JsonNode storage) {
    if (storage.hasNonNull("recentFailure")) {
      return Finding.createError(
          "store-io",
          storage.path("recentFailure").asText(),
          "Remove that cause. The node acknowledges nothing that it cannot sync.");
    }
    long failureCount = storage.path("failureCount").asLong();
    String message = "failed reads and writes since the start: " + failureCount;
    return failureCount > 0
        ? Finding.createWarning("store-io", message, "The node's log names the causes.")
        : Finding.createOk("store-io", message);
  }
}

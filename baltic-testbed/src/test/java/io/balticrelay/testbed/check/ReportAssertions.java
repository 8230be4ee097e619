package io.balticrelay.testbed.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import java.util.stream.Stream;

/** Assertions on the findings of a report. */
final class ReportAssertions {
  private ReportAssertions() {}

  /** Asserts that exactly these violations and exemptions occurred. */
  static void assertFindings(JsonNode report, String... expected) {
    assertThat(
            Stream.of("violations", "exemptions")
                .flatMap(group -> report.path(group).propertyStream())
                .filter(count -> count.getValue().asLong() > 0)
                .map(Map.Entry::getKey))
        .as("%s", report.path("examples"))
        .containsExactlyInAnyOrder(expected);
  }
}

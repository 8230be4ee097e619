package io.balticrelay.testbed.simulator;

import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.testbed.workload.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One device's trace lines of the current window, with identifiers replaced by workload names. */
final class DeviceTrace {
  private static final int MAX_TEXT_LENGTH = 600;
  private static final Pattern IDENTIFIER = Pattern.compile("\\b[0-9a-f]{16}\\b");

  /** The identity hash in the text of an array or other object, which differs between runs. */
  private static final Pattern IDENTITY_HASH = Pattern.compile("@[0-9a-f]{1,8}\\b");

  private final DeviceContext context;
  private final List<Line> lines = new ArrayList<>();

  record Line(long timeMicros, String text) {}

  DeviceTrace(DeviceContext context) {
    this.context = context;
  }

  void addLine(String text) {
    String named =
        IDENTIFIER.matcher(IDENTITY_HASH.matcher(text).replaceAll("")).replaceAll(this::findName);
    long nowMicros = context.getTimeMicros();
    lines.add(
        new Line(
            nowMicros,
            String.format(
                Locale.ROOT,
                "%.4f %s %." + MAX_TEXT_LENGTH + "s",
                Micros.toSeconds(nowMicros),
                context.device().id(),
                named)));
  }

  void drainTo(List<Line> target) {
    target.addAll(lines);
    lines.clear();
  }

  private String findName(MatchResult match) {
    String name = context.directory().findName(Identifiers.parseHex(match.group()));
    return Matcher.quoteReplacement(Objects.requireNonNullElse(name, match.group()));
  }
}

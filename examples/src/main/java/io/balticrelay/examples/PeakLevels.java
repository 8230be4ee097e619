package io.balticrelay.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.balticrelay.protocol.sync.Digest;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The highest level that anyone has read on each gauge. Taking the maximum is idempotent,
 * commutative and associative, as {@link Digest#merge} requires. The state is small, so the summary
 * and the request are the whole state, as lines of {@code GAUGE LEVEL}.
 */
final class PeakLevels implements Digest {
  /** At most 1,000 gauges, so that the state always fits in {@link Digest#MAX_BYTES}. */
  private static final Pattern READING = Pattern.compile("(\\d{1,3}) (\\d{1,9})");

  private final Map<Integer, Integer> levels = new TreeMap<>();

  @Override
  public synchronized byte[] summarize() {
    return encodeLevels(levels);
  }

  @Override
  public synchronized byte[] compare(byte[] remoteSummary) {
    return selectHigher(decodeLevels(remoteSummary), levels).isEmpty() ? null : summarize();
  }

  @Override
  public synchronized byte[] fetch(byte[] request) {
    return encodeLevels(selectHigher(levels, decodeLevels(request)));
  }

  @Override
  public synchronized boolean merge(byte[] delta) {
    Map<Integer, Integer> higherLevels = selectHigher(decodeLevels(delta), levels);
    if (higherLevels.isEmpty()) {
      return false;
    }
    levels.putAll(higherLevels);
    System.out.println("peak levels: " + levels);
    return true;
  }

  private static Map<Integer, Integer> selectHigher(
      Map<Integer, Integer> candidates, Map<Integer, Integer> reference) {
    Map<Integer, Integer> higherLevels = new TreeMap<>(candidates);
    higherLevels
        .entrySet()
        .removeIf(entry -> entry.getValue() <= reference.getOrDefault(entry.getKey(), -1));
    return higherLevels;
  }

  private static byte[] encodeLevels(Map<Integer, Integer> levels) {
    StringBuilder text = new StringBuilder();
    levels.forEach((gauge, level) -> text.append(gauge).append(' ').append(level).append('\n'));
    return text.toString().getBytes(UTF_8);
  }

  private static Map<Integer, Integer> decodeLevels(byte[] bytes) {
    Map<Integer, Integer> levels = new TreeMap<>();
    for (String line : new String(bytes, UTF_8).lines().toList()) {
      Matcher reading = READING.matcher(line);
      if (!reading.matches()) {
        throw new IllegalArgumentException("expected a gauge from 0 to 999, a space and a level");
      }
      levels.merge(Integer.valueOf(reading.group(1)), Integer.valueOf(reading.group(2)), Math::max);
    }
    return levels;
  }
}

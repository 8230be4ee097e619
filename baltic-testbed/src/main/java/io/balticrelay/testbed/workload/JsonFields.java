package io.balticrelay.testbed.workload;

import static io.balticrelay.testbed.workload.Checks.requireValid;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Typed access to one record's fields, with errors that name the field and its value. */
record JsonFields(JsonNode node) {
  private static final double MAX_SECONDS = 1e9;

  JsonFields {
    requireValid(node.isObject(), "expected a JSON object, got %s", node.getNodeType());
  }

  /** Returns the name of an enum constant in workload files. */
  static String formatEnum(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  static String toText(JsonNode value, String name) {
    String text = requireType(value, JsonNode::isTextual, name, "a string").textValue();
    requireValid(
        text.chars().noneMatch(Character::isISOControl),
        "%s must not contain a control character, got %s",
        name,
        value);
    return text;
  }

  static int toInt(JsonNode value, String name) {
    return requireType(value, JsonFields::isInt, name, "a 32-bit integer").intValue();
  }

  static List<JsonNode> toList(JsonNode value, String name) {
    return requireType(value, JsonNode::isArray, name, "a list").valueStream().toList();
  }

  boolean hasField(String name) {
    return node.has(name);
  }

  /** Returns whether the field is present and not null. */
  boolean hasValue(String name) {
    return node.hasNonNull(name);
  }

  JsonNode getField(String name) {
    requireValid(node.has(name), "missing field %s", name);
    return node.get(name);
  }

  String getText(String name) {
    return toText(getField(name), name);
  }

  int getInt(String name) {
    return toInt(getField(name), name);
  }

  long getLong(String name) {
    return requireType(getField(name), JsonFields::isLong, name, "a 64-bit integer").longValue();
  }

  boolean getBoolean(String name) {
    return requireType(getField(name), JsonNode::isBoolean, name, "true or false").booleanValue();
  }

  List<JsonNode> getList(String name) {
    return toList(getField(name), name);
  }

  double getNumber(String name) {
    return requireType(getField(name), JsonNode::isNumber, name, "a number").doubleValue();
  }

  /** Reads a field in seconds. */
  long getMicros(String name) {
    double seconds = getNumber(name);
    requireValid(
        Math.abs(seconds) <= MAX_SECONDS,
        "%s must be within %.0f s of 0, got %s",
        name,
        MAX_SECONDS,
        seconds);
    return Micros.fromSeconds(seconds);
  }

  <T extends Enum<T>> T getEnum(String name, T[] values) {
    String text = getText(name);
    for (T value : values) {
      if (formatEnum(value).equals(text)) {
        return value;
      }
    }
    List<String> names = Stream.of(values).map(JsonFields::formatEnum).toList();
    throw new IllegalArgumentException(
        name + " must be one of " + names + ", got " + getField(name));
  }

  /** Reads the link fields. An absent one keeps its value in {@code base}; null resets it. */
  AccessLink getLink(AccessLink base) {
    return new AccessLink(
        getLinkField("down_mbit_s", base, AccessLink::downMbitPerSecond),
        getLinkField("up_mbit_s", base, AccessLink::upMbitPerSecond),
        getLinkField("delay_ms", base, AccessLink::delayMillis),
        getLinkField("loss_percent", base, AccessLink::lossPercent),
        getLinkField("queue_ms", base, AccessLink::queueMillis));
  }

  private double getLinkField(String name, AccessLink base, Function<AccessLink, Double> getter) {
    return hasValue(name)
        ? getNumber(name)
        : getter.apply(hasField(name) ? AccessLink.IDEAL : base);
  }

  private static boolean isLong(JsonNode value) {
    return value.canConvertToExactIntegral() && value.canConvertToLong();
  }

  private static boolean isInt(JsonNode value) {
    return isLong(value) && value.canConvertToInt();
  }

  private static JsonNode requireType(
      JsonNode value, Predicate<JsonNode> hasType, String name, String type) {
    requireValid(hasType.test(value), "%s must be %s, got %.80s", name, type, value);
    return value;
  }
}

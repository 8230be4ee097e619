package io.balticrelay.testbed.workload;

import java.util.Base64;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Writes a field report as a JSON object of an exact size. A payload too short for the fixed fields
 * is a prefix of one. Its text lists recurring assets, each with a new event id, so that a long
 * message barely compresses alone and many compress well together. {@code PayloadsTest} bounds the
 * ratios.
 */
final class TextPayload {
  private static final String[] WORDS =
      splitWords(
          """
          north south east west site road line pump valve cable truck gate tower bridge water power
          fuel clear ready open closed damaged repaired replaced tested blocked flooded secure level
          pressure signal battery generator pole crane boat harbor pier river track depot leak fence
          """);
  private static final String[] STATES =
      splitWords("en_route on_site working blocked done standby");

  private static final String SUFFIX = "\"}";

  private static final int ASSET_COUNT = 160;
  private static final int ASSET_ID_BYTES = 32;
  private static final int EVENT_ID_BYTES = 14;
  private static final String[] ASSETS = createAssets();

  private final byte[] bytes;
  private final SplittableRandom random;
  private int length;

  private TextPayload(long postId, int size) {
    bytes = new byte[size];
    random = new SplittableRandom(Payloads.mixBits(postId));
  }

  static byte[] createPayload(long postId, int size) {
    TextPayload payload = new TextPayload(postId, size);
    payload.writeReport();
    return payload.bytes;
  }

  private void writeReport() {
    writeNumber("{\"id\":\"", 16, 16);
    writeNumber("\",\"device\":\"unit-", 4, 10);
    writeNumber("\",\"time\":17", 11, 10);
    writeNumber(",\"position\":{\"latitude\":5", 1, 10);
    writeNumber(".", 5, 10);
    writeNumber(",\"longitude\":2", 1, 10);
    writeNumber(".", 5, 10);
    writeText("},\"status\":\"");
    writeText(STATES[random.nextInt(STATES.length)]);
    writeText("\",\"text\":\"");
    if (length + SUFFIX.length() <= bytes.length) {
      writeEvents();
      length = bytes.length - SUFFIX.length();
    }
    writeText(SUFFIX);
  }

  private void writeEvents() {
    while (length < bytes.length) {
      writeText(ASSETS[random.nextInt(ASSET_COUNT)]);
      writeText(drawId(random, EVENT_ID_BYTES));
      writeText(". ");
    }
  }

  private static String[] createAssets() {
    SplittableRandom random = new SplittableRandom(1);
    return Stream.generate(
            () ->
                String.join(
                    " ",
                    WORDS[random.nextInt(WORDS.length)],
                    WORDS[random.nextInt(WORDS.length)],
                    drawId(random, ASSET_ID_BYTES),
                    ""))
        .limit(ASSET_COUNT)
        .toArray(String[]::new);
  }

  private static String drawId(SplittableRandom random, int byteCount) {
    byte[] id = new byte[byteCount];
    random.nextBytes(id);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(id);
  }

  private void writeNumber(String prefix, int digitCount, int radix) {
    writeText(prefix);
    for (int index = 0; index < digitCount; index++) {
      writeCharacter(Character.forDigit(random.nextInt(radix), radix));
    }
  }

  private void writeText(String text) {
    for (int index = 0; index < text.length(); index++) {
      writeCharacter(text.charAt(index));
    }
  }

  private void writeCharacter(char character) {
    if (length < bytes.length) {
      bytes[length++] = (byte) character;
    }
  }

  private static String[] splitWords(String text) {
    return text.strip().split("\\s+", -1);
  }
}

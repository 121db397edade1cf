package dev.stagewrite.core.testing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.stagewrite.core.StagewriteException;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Feeds seeded mutations of valid input to a parser, which must accept each or refuse it with a
 * {@link StagewriteException}.
 */
public final class Fuzzer {
  private Fuzzer() {}

  /**
   * Mutates text with the characters of {@code alphabet}, and returns how many mutations the parser
   * refused.
   */
  public static int fuzzText(
      List<String> samples, String alphabet, int caseCount, Consumer<String> parser) {
    Random random = new Random(caseCount);
    int refusedCount = 0;
    for (int index = 0; index < caseCount; index++) {
      StringBuilder text = new StringBuilder(samples.get(index % samples.size()));
      for (int editCount = 1 + random.nextInt(3); editCount > 0; editCount--) {
        int start = random.nextInt(text.length() + 1);
        int length = random.nextInt(3);
        text.replace(
            start,
            start + length,
            String.valueOf(alphabet.charAt(random.nextInt(alphabet.length())))
                .repeat(random.nextBoolean() ? length : random.nextInt(3)));
      }
      try {
        parser.accept(text.toString());
      } catch (StagewriteException e) {
        refusedCount++;
      } catch (RuntimeException e) {
        throw new AssertionError("Case " + index + " failed: " + text, e);
      }
    }
    return refusedCount;
  }

  /** As {@link #fuzzText}, with all byte values. */
  public static int fuzzBytes(byte[] sample, int caseCount, Consumer<byte[]> parser) {
    String alphabet =
        IntStream.range(0, 256).mapToObj(Character::toString).collect(Collectors.joining());
    return fuzzText(
        List.of(new String(sample, ISO_8859_1)),
        alphabet,
        caseCount,
        text -> parser.accept(text.getBytes(ISO_8859_1)));
  }
}

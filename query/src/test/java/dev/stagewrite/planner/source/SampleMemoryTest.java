package dev.stagewrite.planner.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.input.text.ValueSample;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The sample of a text input holds few values and few long rows, and still gives exact types. */
class SampleMemoryTest extends TextTestBase {
  @Test
  void keepsFewExamplesOfDecimalsOfVaryingLength() {
    Random random = new Random(1);
    ValueSample merged = new ValueSample();
    StringBuilder text = new StringBuilder("v,id\n");
    for (int part = 0; part < 20; part++) {
      ValueSample sample = new ValueSample();
      for (int row = 0; row < 200; row++) {
        String value =
            random.nextLong(-9, (long) Math.pow(10, random.nextInt(1, 10)))
                + "."
                + random.nextLong((long) Math.pow(10, random.nextInt(1, 10)));
        sample.addValue(value.getBytes(UTF_8), 0, value.length(), false, row);
        text.append(value).append(",1\n");
      }
      merged.addSample(sample);
    }

    assertThat(merged.listExamples()).hasSizeLessThan(50);
    assertThat(merged.listExamples().stream().mapToLong(ValueSample.Example::getCount).sum())
        .isEqualTo(4000);
    assertThat(listTypes(pinFile("t.csv", text.toString()))).startsWith("DECIMAL(18,9)");
  }

  @Test
  void samplesRowsThatAreTooLongToReadConcurrently() {
    String row = "{\"v\": 1, \"text\": \"" + "x".repeat(3_000_000) + "\"}\n";

    assertThat(listTypes(pinFile("t.jsonl", row + row + row.replace("1", "1.25"))))
        .containsExactly("DECIMAL(18,2)", "VARCHAR");
  }
}

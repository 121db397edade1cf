package dev.stagewrite.planner.source;

import static dev.stagewrite.planner.source.InputFixture.assertInvalid;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.input.PinnedInput;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The values that a batch parses from CSV are those that DuckDB casts from the same text. */
class CsvValueTest extends TextTestBase {
  private static final int ROW_COUNT = 2000;

  private final Random random = new Random(1);

  @Test
  void parsesEveryTypeAsDuckDbCastsIt() {
    Map<String, Supplier<String>> generators = new LinkedHashMap<>();
    generators.put(
        "INTEGER", () -> choose("-2147483648", "-0", "+7", "007", "" + random.nextInt()));
    generators.put(
        "BIGINT",
        () -> choose("" + Long.MIN_VALUE, "" + (random.nextLong() >> random.nextInt(64))));
    generators.put("DECIMAL(9,3)", () -> generateNumber(6, 3));
    generators.put("DECIMAL(18,2)", () -> generateNumber(16, 2));
    generators.put("DECIMAL(38,10)", () -> generateNumber(28, 10));
    generators.put(
        "DOUBLE",
        () ->
            choose(
                generateNumber(8, 7),
                generateNumber(3, 11),
                "" + random.nextGaussian(),
                "-0.0",
                "1e300",
                "+.5",
                "5.",
                "NaN",
                "-inf",
                "Infinity"));
    generators.put("BOOLEAN", () -> choose("true", "false", "TRUE", "No", "y", "f", "1", "0"));
    generators.put("DATE", this::generateDate);
    generators.put("TIME", this::generateTime);
    generators.put(
        "TIMESTAMP",
        () -> choose(generateDate(), generateDate() + choose(" ", "T") + generateTime()));
    generators.put(
        "TIMESTAMPTZ",
        () ->
            choose(
                "9999-12-31 23:00:00-12:00",
                generateDate() + " " + generateTime() + choose("Z", "+02", "-03:30", "+13:45")));
    generators.put("VARCHAR", () -> choose("x", "Malmö", "y".repeat(1 + random.nextInt(40))));

    generators.forEach(
        (type, generator) -> {
          String text =
              Stream.generate(() -> random.nextInt(9) == 0 ? "" : generator.get())
                  .limit(ROW_COUNT)
                  .map(cell -> "1," + cell + "," + cell + "\n")
                  .collect(Collectors.joining("", "id,v,text\n", ""));
          PinnedInput input =
              pinFile("t.csv", text, "type.v=" + type, "type.text=VARCHAR", "decimal=point");

          assertThat(
                  fixture.readRows(
                      input,
                      input.listColumnNames(),
                      "SELECT count(*), min(text) FILTER (v::VARCHAR IS DISTINCT FROM text::%s::VARCHAR) FROM t"
                          .formatted(type)))
              .as(type)
              .containsExactly(ROW_COUNT + "|NULL");
        });
  }

  @Test
  void reordersDatesThatEndWithTheYear() {
    String text =
        "id;day;seen\n1;13.02.2027;13/02/2027 09:05:30.5\n2;01.12.1969;01/12/1969 23:59:59\n";

    assertThat(fixture.readRows(pinFile("t.csv", text)))
        .containsExactly("1|2027-02-13|2027-02-13 09:05:30.5", "2|1969-12-01|1969-12-01 23:59:59");
    assertThat(fixture.readRows(pinFile("t.csv", "id,day\n1,02/13/2027\n2,12/01/1969\n")))
        .containsExactly("1|2027-02-13", "2|1969-12-01");
    assertInvalid(
        () -> readUnsampled(pinFile("t.csv", text), text + "3;29.02.2027;\n"), "29.02.2027");
  }

  @Test
  void discardsTheEarlierFieldsOfAnErrorRow() {
    PinnedInput input =
        pinFile(
            "t.csv",
            "a,b,c,d\nx,,true,1\nyy,2,false,z\n,3,,z\nw,4,true,5\n",
            "type.d=INTEGER",
            "error-column=error");

    assertThat(fixture.readRows(input))
        .containsExactly(
            "x|NULL|true|1|NULL",
            "NULL|NULL|NULL|NULL|yy,2,false,z",
            "NULL|NULL|NULL|NULL|,3,,z",
            "w|4|true|5|NULL");
  }

  @Test
  void findsATotalWordAtEveryOffsetOfARow() {
    for (String word :
        List.of("TOTAL", "Sum", "somme", "Gesamt", "overall", "razem", "ИТОГО", "合計")) {
      PinnedInput input = pinFile("t.csv", "a,b,c\nx,y,z\n");
      for (int length = 1; length <= Long.BYTES; length++) {
        String text = "a,b,c\n" + "x".repeat(length) + "," + word + ",z\n";

        assertInvalid(() -> readUnsampled(input, text), "may be a total");
      }
    }
  }

  private String choose(String... texts) {
    return texts[random.nextInt(texts.length)];
  }

  private String generateDigits(int count) {
    return random.ints(count, 0, 10).mapToObj(String::valueOf).collect(Collectors.joining());
  }

  private String generateNumber(int integerDigitCount, int scale) {
    return choose("", "-")
        + choose("0", (1 + random.nextInt(9)) + generateDigits(random.nextInt(integerDigitCount)))
        + choose("", "." + generateDigits(1 + random.nextInt(scale)));
  }

  private String generateDate() {
    return LocalDate.ofEpochDay(random.nextInt(-700_000, 2_900_000)).toString();
  }

  private String generateTime() {
    return "%02d:%02d:%02d".formatted(random.nextInt(24), random.nextInt(60), random.nextInt(60))
        + choose("", "." + generateDigits(1 + random.nextInt(6)), ".123456000");
  }
}

package dev.stagewrite.parquet.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.parquet.predicate.JsonFilter;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The filter drops many texts, and only those that DuckDB rejects without an error. */
class JsonFieldFilterTest {
  private static final int BLOCK_COUNT = Integer.getInteger("stagewrite.cases", 400) / 20;
  private static final int ROW_COUNT = 200;
  private static final String MUTATIONS = "\"\\{}[],:.-+0123456789eEntfux \t\n\1é/";

  private static final List<String> STRUCTURES =
      List.of(
          "{\"device\":@,\"a\":{\"b\":@}}",
          "{ \"a\" : { \"c\" : [@, @], \"b\" : @ },\n\"b\": @}  ",
          "{\"a\":{\"b\":@,\"b\":@},\"padding\":{}}",
          "{\"a\":{\"\\u0062\":@},\"padding\":[]}",
          "{\"a\":{\"b\":[@]},\"padding\":@}",
          "{\"a\":{\"b\":{\"c\":@}}}",
          "{\"a\":[{\"b\":@}],\"A\":{\"b\":@}}",
          "{\"a\":@,\"a/b\":@,\"\":{\"a\":{\"b\":@}}}",
          "[{\"a\":{\"b\":@}}, @]");

  private static final List<String> SCALARS =
      List.of(
          "null",
          "true",
          "false",
          "-0",
          "-0.0",
          "27.5",
          "28.0",
          "28.000001",
          "27.99999999999999999999",
          "0.0000001",
          "-28.5",
          "99.96",
          "2e1",
          "3E+1",
          "127",
          "128",
          "2147483648",
          "123456789012",
          "9007199254740993",
          "99999999999999999999",
          "\"\"",
          "\"29\"",
          "\"alert\"",
          "\"alerts\"",
          "\"al\\u0065rt\"",
          "\"a \\\"quoted\\\" \\\\ text\\n\"",
          "\"x\\/y\"",
          "\"é€😀\"",
          "\"\\ud800\"");

  @ParameterizedTest
  @CsvSource({
    "INTEGER, GT, 28",
    "TINYINT, IN, 3;28",
    "BIGINT, EQ, 123456789012",
    "DOUBLE, GT, 28",
    "DOUBLE, LE, -28.25",
    "'DECIMAL(3,1)', EQ, 28.0",
    "INTEGER, IS_NULL, ''",
    "VARCHAR, IN, alert;x/y;true;28",
    "VARCHAR, GE, b"
  })
  void dropsOnlyRowsThatFail(
      String type, InputFilter.Operator operator, String constants, @TempDir Path directory) {
    InputFilter condition =
        new InputFilter(JsonFilter.FIELD_NAME, operator, List.of(constants.split(";")));
    JsonFilter plan =
        new JsonFilter(
            "text",
            "/a/b",
            SqlType.parse(type),
            List.of(
                operator == InputFilter.Operator.IS_NULL
                    ? new InputFilter(JsonFilter.FIELD_NAME, operator, List.of())
                    : condition));
    Random random = new Random(constants.hashCode());
    List<String> droppedTexts = new ArrayList<>();
    for (int block = 0; block < BLOCK_COUNT; block++) {
      String structure =
          STRUCTURES.get(block % 2 == 0 ? block / 2 % STRUCTURES.size() : random.nextInt(2));
      List<String> texts =
          Stream.generate(() -> createText(structure, random)).limit(ROW_COUNT).toList();
      droppedTexts.addAll(listDroppedTexts(new JsonFieldFilter(plan), texts));
    }

    assertThat(droppedTexts.size()).isGreaterThan(BLOCK_COUNT * ROW_COUNT / 50);
    try (Engine engine = new Engine(directory, 1)) {
      assertThat(
              engine.query(
                  "SELECT text FROM (SELECT text, CAST(text ->> '$.a.b' AS %s) AS field FROM unnest(%s) texts(text)) WHERE %s"
                      .formatted(type, Sql.quoteList(droppedTexts), condition.formatCondition()),
                  row -> row.getString(1)))
          .isEmpty();
    }
  }

  private static String createText(String structure, Random random) {
    StringBuilder text = new StringBuilder(structure);
    for (int index; (index = text.indexOf("@")) >= 0; ) {
      text.replace(
          index,
          index + 1,
          random.nextBoolean()
              ? String.valueOf(random.nextInt(70) - 30)
              : SCALARS.get(random.nextInt(SCALARS.size())));
    }
    if (random.nextInt(3) == 0) {
      int index = random.nextInt(text.length());
      int mutation = random.nextInt(MUTATIONS.length());
      text.replace(
          index,
          index + random.nextInt(2),
          MUTATIONS.substring(mutation, mutation + random.nextInt(2)));
    }
    // A mutation may have split a surrogate pair.
    return new String(text.toString().getBytes(UTF_8), UTF_8);
  }

  private static List<String> listDroppedTexts(JsonFieldFilter filter, List<String> texts) {
    ByteArrayOutputStream page = new ByteArrayOutputStream();
    texts.forEach(text -> page.writeBytes(text.getBytes(UTF_8)));
    byte[] bytes = Arrays.copyOf(page.toByteArray(), page.size() + 16);
    Values values = new Values(16);
    long[] words = values.resetValues(texts.size());
    values.setStringBytes(bytes);
    for (int index = 0, offset = 0; index < texts.size(); index++) {
      int length = texts.get(index).getBytes(UTF_8).length;
      Values.setString(words, index, bytes, offset, length);
      offset += length;
    }
    List<String> dropped = new ArrayList<>();
    // Each block may create further templates.
    for (int row = 0; row < texts.size(); row++) {
      filter.startBlock();
      if (filter.selectRows(values, BlockCursor.ALL_ROWS, new int[] {row}, 1, new int[1]) == 0) {
        dropped.add(texts.get(row));
      }
    }
    return dropped;
  }
}

package dev.stagewrite.parquet.encoder;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.engine.Sql;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Encodes random schemas and distributions, and checks the rows and statistics against DuckDB. */
class RoundTripPropertyTest {
  /** Each maps the unsigned 64-bit number {@code #} to a value. */
  private static final List<String> PRIMITIVES =
      List.of(
          "# % 2 = 0",
          "(# % 256)::UTINYINT",
          "((# % 256)::INT - 128)::TINYINT",
          "(# % 65536)::USMALLINT",
          "((# % 65536)::INT - 32768)::SMALLINT",
          "((# % 4294967296)::BIGINT - 2147483648)::INT",
          "(# % 4294967296)::UINTEGER",
          "(#::HUGEINT - 9223372036854775808)::BIGINT",
          "(# >> 1)::BIGINT",
          "#::UBIGINT",
          "(#::HUGEINT - 1000) * 5000000000000000000",
          "(((# % 19999)::INT - 9999) * 0.01)::DECIMAL(4, 2)",
          "(((# % 1999999999)::INT - 999999999) * 0.001)::DECIMAL(9, 3)",
          "((# % 1000000000000000000)::BIGINT - 5000)::DECIMAL(18, 0)",
          "((#::HUGEINT - 5000) * 0.01)::DECIMAL(22, 2)",
          "((#::HUGEINT - 5000) * 0.01)::DECIMAL(28, 2)",
          "((#::HUGEINT - 5000) * 0.01)::DECIMAL(30, 2)",
          "((#::DOUBLE - 1000) / 7)::FLOAT",
          "(#::DOUBLE - 1000) / 7",
          "['nan', '-0.0', '0.0', 'inf', '-inf', '1.5'][1 + (# % 6)::INT]::DOUBLE",
          "DATE '1900-01-01' + (# % 100000)::INT",
          "make_timestamp((# % 9000000000000000)::BIGINT - 3000000000000000)",
          "make_timestamp((# % 9000000000000000)::BIGINT)::TIMESTAMPTZ",
          "make_timestamp((# % 86400000000)::BIGINT)::TIME",
          "md5(#::VARCHAR)::UUID",
          "#::VARCHAR",
          "'same prefix ' || #",
          "repeat('é😀', (# % 9)::INT) || left(#::VARCHAR, (# % 5)::INT)",
          "unhex(left(md5(#::VARCHAR), 2 * (# % 17)::INT))",
          "['b', 'a', 'a label that is not inline'][1 + (# % 3)::INT]::ENUM('b', 'a', 'a label that is not inline')");

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("stagewrite.seeds", 24));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void preservesRowsAndReportsTrueStatistics(int seed) {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    int rowCount = List.of(1, 65, 3000, 14_337, 45_000).get(seed % 5);
    String columns =
        IntStream.range(0, 6)
            .mapToObj(index -> generateValue(random, index < 4 ? 0 : 3) + " AS c" + index)
            .collect(Collectors.joining(", "));
    String sql = "SELECT i, " + columns + " FROM range(" + rowCount + ") r(i)";
    try (OutputFixture fixture = new OutputFixture()) {
      fixture.hasDeltaEncodings = seed % 2 == 0;
      PartitionSpec spec =
          (random.nextInt(3) == 0 ? fixture.startSpec(sql).bucket("i", 3) : fixture.startSpec(sql))
              .build();
      List<EncodedFile> files =
          fixture.encodeFiles(sql, spec, random.nextInt(4) == 0 ? 300_000 : 1 << 30);
      fixture.assertSameRows(files, sql);
      checkStatistics(fixture, spec.schema(), files.get(random.nextInt(files.size())));
    }
  }

  private static void checkStatistics(OutputFixture fixture, Schema schema, EncodedFile file) {
    String source = " FROM read_parquet(" + fixture.saveFiles(List.of(file)) + ")";
    fixture.engine.execute("CREATE TABLE file_rows AS" + source);
    for (FileMetrics.Column column : file.metrics().columns()) {
      Types.NestedField field = schema.asStruct().field(column.fieldId());
      if (field == null) {
        continue;
      }
      assertThat(
              fixture.queryTexts(
                  "SELECT count(*) || ' ' || count(*) - count("
                      + field.name()
                      + ") FROM file_rows"))
          .containsExactly(column.valueCount() + " " + column.nullCount());
      for (String aggregate : List.of("min", "max")) {
        // DuckDB prunes by the footer's bounds, so each extreme must still be found.
        String extreme =
            fixture
                .queryTexts(
                    "SELECT " + aggregate + "(" + field.name() + ")::VARCHAR FROM file_rows")
                .get(0);
        if (extreme != null) {
          assertThat(
                  fixture.queryTexts(
                      "SELECT count(*)"
                          + source
                          + " WHERE "
                          + field.name()
                          + " = "
                          + Sql.quoteLiteral(extreme)))
              .as(field.toString())
              .doesNotContain("0");
        }
      }
      if (column.lowerBound() != null
          && Set.of(Type.TypeID.INTEGER, Type.TypeID.LONG, Type.TypeID.DECIMAL)
              .contains(field.type().typeId())) {
        assertThat(
                fixture.queryTexts(
                    "SELECT min("
                        + field.name()
                        + ") || ' ' || max("
                        + field.name()
                        + ") FROM file_rows"))
            .containsExactly(
                Conversions.fromByteBuffer(field.type(), column.lowerBound())
                    + " "
                    + Conversions.fromByteBuffer(field.type(), column.upperBound()));
      }
    }
  }

  private static String generateValue(Random random, int depth) {
    String hash = "hash(i, " + random.nextInt(1000) + ")";
    String value =
        switch (depth == 0 ? 0 : random.nextInt(5)) {
          case 0 ->
              PRIMITIVES
                  .get(random.nextInt(PRIMITIVES.size()))
                  .replace("#", "(" + generateNumber(random, hash) + ")::UBIGINT");
          case 1 ->
              "{'a b': "
                  + generateValue(random, depth - 1)
                  + ", 'x\"(,': "
                  + generateValue(random, depth - 1)
                  + "}";
          case 2 -> {
            String element = generateValue(random, depth - 1);
            yield "list_slice(["
                + element
                + ", NULL, "
                + element
                + "], 1, ("
                + hash
                + " % 4)::INT)";
          }
          case 3 -> "array_value(" + generateValue(random, depth - 1) + ", NULL)";
          default ->
              "CASE WHEN "
                  + hash
                  + " % 3 = 0 THEN MAP {} ELSE MAP {'k' || i: "
                  + generateValue(random, depth - 1)
                  + ", 'other': NULL} END";
        };
    // DuckDB has no CASE for arrays.
    return value.contains("array_value")
        ? value
        : switch (random.nextInt(6)) {
          case 0 -> "CASE WHEN hash(" + hash + ") % 4 > 0 THEN " + value + " END";
          case 1 ->
              "CASE WHEN i // " + (1 + random.nextInt(20_000)) + " % 2 = 1 THEN " + value + " END";
          default -> "(" + value + ")";
        };
  }

  private static String generateNumber(Random random, String hash) {
    return switch (random.nextInt(6)) {
      case 0 -> hash;
      case 1 -> hash + " >> " + random.nextInt(64);
      case 2 -> "hash(" + hash + " % " + (1 + random.nextInt(3000)) + ")";
      case 3 -> "i // " + (1 + random.nextInt(500));
      case 4 -> "CASE WHEN i < 20000 THEN " + hash + " % 5 ELSE " + hash + " END";
      default -> "i * " + random.nextInt(1000);
    };
  }
}

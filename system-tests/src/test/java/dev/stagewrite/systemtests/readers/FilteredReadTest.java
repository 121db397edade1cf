package dev.stagewrite.systemtests.readers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.parquet.encoder.OutputTypes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.data.InternalRecordWrapper;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.expressions.Evaluator;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.transforms.Transforms;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * For each type and partition transform, a filtered read must equal the same filter on a full scan.
 */
class FilteredReadTest {
  private static final String TIMESTAMPS =
      "'1969-12-31 00:00:00.999999', '1969-12-31 23:59:59.999999', '1970-01-01', '1900-02-28 23:00:00', '2027-12-31 23:59:59.999999'";
  private static final String FLOATS = "'-0.0', '0.0', 'nan', '-1.5', '2.5', '-0.0', '3e38'";
  private static final Map<String, String> VALUES_BY_TYPE =
      new TreeMap<>(
          Map.ofEntries(
              Map.entry("BOOLEAN", "true, true, false"),
              Map.entry("INTEGER", "-2147483640, -1, 0, 2147483647"),
              Map.entry(
                  "BIGINT", "-9223372036854775800, -1, 9007199254740993, 9223372036854775807"),
              Map.entry("FLOAT", FLOATS),
              Map.entry("DOUBLE", FLOATS),
              Map.entry("DECIMAL(9, 2)", "-0.01, 1.28, -1234567.89, 9999999.99"),
              Map.entry("DECIMAL(18, 2)", "-0.01, 0, -1.29, 9999999999999999.99"),
              Map.entry(
                  "DECIMAL(38, 2)",
                  "-0.01, 1.28, -99999999999999999999999.01, 99999999999999999999999.99"),
              Map.entry("DATE", "'0002-01-01', '1969-12-31', '1970-01-01', '9998-12-31'"),
              Map.entry("TIME", "'00:00:00', '12:00:00.000001', '23:59:59.999999'"),
              Map.entry("TIMESTAMP", TIMESTAMPS),
              Map.entry("TIMESTAMPTZ", TIMESTAMPS),
              Map.entry(
                  "VARCHAR",
                  "'', 'a/b=c#?%20 ..', repeat('😀', 70), chr(65533), repeat(chr(1114111), 70), repeat('é', 70) || 'z', repeat(chr(55295), 70)"),
              Map.entry(
                  "UUID",
                  "'00000000-0000-0000-0000-000000000001', 'ffffffff-0000-0000-8000-000000000000', '7fffffff-0000-0000-0000-000000000000'"),
              Map.entry(
                  "BLOB",
                  "''::BLOB, unhex('00'), unhex(repeat('ff', 70)), unhex('7f' || repeat('ff', 70)), unhex('80')")));
  private static final Map<String, UnaryOperator<PartitionSpec.Builder>> PARTITIONINGS =
      new TreeMap<>(
          Map.of(
              "void",
              spec -> spec,
              "identity",
              spec -> spec.identity("v"),
              "bucket[3]",
              spec -> spec.bucket("v", 3),
              "truncate[10]",
              spec -> spec.truncate("v", 10),
              "year",
              spec -> spec.year("v"),
              "month",
              spec -> spec.month("v"),
              "day",
              spec -> spec.day("v"),
              "hour",
              spec -> spec.hour("v")));

  private static final Environment ENVIRONMENT = Environment.fromVariables(Map.of());
  private static final List<TestTable> TABLES = new ArrayList<>();
  @TempDir private static Path directory;

  @BeforeAll
  static void publishTables() {
    try (Engine engine = new Engine(directory, 1)) {
      VALUES_BY_TYPE.forEach(
          (type, values) ->
              PARTITIONINGS.forEach(
                  (transform, partitioning) -> {
                    String sql =
                        "SELECT (n - 1)::INT AS id, v::"
                            + type
                            + " AS v FROM unnest(["
                            + values
                            + ", NULL]) WITH ORDINALITY t(v, n)";
                    boolean isRefusedAtSubmit =
                        type.matches("UUID|FLOAT|DOUBLE") && transform.equals("identity");
                    if (!isRefusedAtSubmit
                        && Transforms.fromString(transform)
                            .canTransform(OutputTypes.toSchema(engine, sql).findType("v"))) {
                      TestTable table =
                          new TestTable(
                              type + " by " + transform,
                              Location.of(directory.resolve("table" + TABLES.size())).uri(),
                              sql,
                              true);
                      table.publishRows(
                          ENVIRONMENT, engine, partitioning, transform.equals("void") ? 2 : 100);
                      TABLES.add(table);
                    }
                  }));
    }
    assertThat(TABLES).hasSize(57);
  }

  @Test
  void pyicebergSkipsNoMatchingRow() throws Exception {
    TestTable.checkPythonReaders(TABLES, Map.of(), directory);
  }

  @Test
  void icebergJavaSkipsNoMatchingRow() throws IOException {
    SoftAssertions assertions = new SoftAssertions();
    for (TestTable table : TABLES) {
      org.apache.iceberg.Table iceberg = table.loadIcebergTable(ENVIRONMENT);
      InternalRecordWrapper wrapper = new InternalRecordWrapper(iceberg.schema().asStruct());
      List<Record> rows = TestTable.readRecords(iceberg, Expressions.alwaysTrue());
      assertThat(rows).as(table.name()).hasSizeGreaterThan(3);
      for (Expression filter :
          listFilters(rows.stream().map(row -> wrapper.wrap(row).get(1, Object.class)).toList())) {

        Evaluator evaluator = new Evaluator(iceberg.schema().asStruct(), filter);
        assertions
            .assertThat(TestTable.readRecords(iceberg, filter))
            .as("%s: %s", table.name(), filter)
            .containsExactlyInAnyOrderElementsOf(
                rows.stream().filter(row -> evaluator.eval(wrapper.wrap(row))).toList());
      }
    }
    assertions.assertAll();
  }

  /** Iceberg Java orders NULL before every value, unlike SQL, so each comparison excludes it. */
  private static List<Expression> listFilters(List<Object> values) {
    List<Expression> filters =
        new ArrayList<>(List.of(Expressions.isNull("v"), Expressions.notNull("v")));
    for (Object value : values) {
      if (org.apache.iceberg.util.NaNUtil.isNaN(value)) {
        filters.add(Expressions.isNaN("v"));
      } else if (value != null) {
        Stream.of(
                Expressions.equal("v", value),
                Expressions.notEqual("v", value),
                Expressions.lessThanOrEqual("v", value),
                Expressions.greaterThan("v", value))
            .forEach(
                comparison -> filters.add(Expressions.and(Expressions.notNull("v"), comparison)));
      }
    }
    return filters;
  }
}

package dev.stagewrite.sql.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlParser;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Evaluates each listed function on the extreme values of every type that it accepts. */
class ExpressionFailuresTest {
  private static final String LOCAL_TIME_SQL =
      "coalesce(make_timestamp(epoch_us($x)), $x::TIMESTAMP)";
  private static Engine engine;
  private static List<String> columns;

  /** The table {@code pairs} has each pair of a type's values, in {@code x} and {@code y}. */
  @BeforeAll
  static void createValues(@TempDir Path directory) {
    engine = new Engine(directory, 1);
    // DuckDB's CASE fails for a fixed-size array whatever its value.
    engine.execute(
        """
        CREATE TABLE extremes AS SELECT COLUMNS(lambda name: name NOT SIMILAR TO '.*(fixed|enum).*') FROM test_all_types();
        INSERT INTO extremes BY NAME
          SELECT v AS date, v AS timestamp, v AS timestamp_tz, v AS timestamp_s, v AS timestamp_ms, v AS timestamp_ns, v AS double, v AS float
          FROM unnest(['infinity', '-infinity']) t(v);
        INSERT INTO extremes BY NAME SELECT 'nan' AS double, 'nan' AS float, '-2147483648 months -2147483648 days' AS interval;
        INSERT INTO extremes BY NAME SELECT unnest(['', '\\', '%_(', 'İßǅ' || chr(1114111)]) AS varchar;
        CREATE TABLE pairs AS SELECT x, y FROM extremes x, extremes y""");
    columns = engine.describeQuery("FROM extremes").stream().map(Column::name).toList();
  }

  @AfterAll
  static void closeEngine() {
    engine.close();
  }

  static Stream<String> listFunctions() {
    return Stream.of(
            ExpressionFailures.TOTAL_FUNCTIONS,
            ExpressionFailures.FIRST_ARGUMENT_TOTAL_FUNCTIONS,
            Set.of("%"))
        .flatMap(Set::stream)
        .sorted();
  }

  @ParameterizedTest
  @MethodSource("listFunctions")
  void listedFunctionAcceptsExtremeValues(String name) {
    List<String> calls =
        listArguments(name).stream()
            .map(arguments -> "\"%s\"(%s)".formatted(name, arguments))
            .filter(call -> !ExpressionFailures.canFail(parseExpression(call)))
            .flatMap(ExpressionFailuresTest::listTypedCalls)
            .toList();
    assertThat(calls).isNotEmpty();
    assertThat(calls).filteredOn(call -> !canEvaluate(call, "true")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"make_timestamp($x)", "epoch_us($x)", "$x % 0"})
  void recognizesCallThatCanFail(String call) {
    assertThat(listTypedCalls(call)).anyMatch(typedCall -> !canEvaluate(typedCall, "true"));
    assertThat(ExpressionFailures.canFailOutsideCastsAndOverflows(parseExpression(call))).isTrue();
  }

  @Test
  void localTimeFailsOnlyIfItsCastFails() {
    assertThat(ExpressionFailures.canFail(parseExpression(LOCAL_TIME_SQL))).isTrue();
    assertThat(ExpressionFailures.canFailOutsideCastsAndOverflows(parseExpression(LOCAL_TIME_SQL)))
        .isFalse();
    for (String column : List.of("date", "timestamp", "timestamp_tz", "timestamp_ns")) {
      String condition = bindColumn("TRY($x::TIMESTAMP) IS NOT NULL", column);
      assertThat(canEvaluate(bindColumn(LOCAL_TIME_SQL, column), condition)).as(column).isTrue();
    }
  }

  private static List<String> listArguments(String name) {
    return switch (name) {
      // The condition has an implicit cast, which ExpressionFailures does not examine.
      case "if" -> List.of("$x < $y, $x, $y");
      case "struct_extract" -> List.of("$x, 'a'");
      case "%", "left", "right" -> List.of("$x, 0", "$x, 1", "$x, -1", "$x, 7", "$x, $y");
      case "substr", "substring" ->
          List.of("$x, 0", "$x, -1", "$x, 2, 3", "$x, -2, -3", "$x, 9, 0");
      case "split_part" -> List.of("$x, 'a', 1", "$x, '', -1", "$x, 'a', 0");
      case "regexp_matches", "regexp_full_match", "regexp_extract", "regexp_replace" ->
          List.of("$x, '.'", "$x, '(.)', 1", "$x, '.', 'i'", "$x, $y");
      default -> List.of("$x", "$x, $y", "$x, $y, $x");
    };
  }

  private static SqlExpression parseExpression(String template) {
    return SqlParser.parseQuery(engine, "SELECT " + template.replace("$", ""))
        .findNodes(SqlExpression.class)
        .stream()
        .max(Comparator.comparingInt(node -> node.listNodes().size()))
        .orElseThrow();
  }

  private static String bindColumn(String template, String column) {
    return template.replaceAll("\\$([xy])", "$1.\"" + column + "\"");
  }

  /** Returns {@code template} for each column whose type it accepts. */
  private static Stream<String> listTypedCalls(String template) {
    return columns.stream()
        .map(column -> bindColumn(template, column))
        .filter(call -> canEvaluate(call, "false"));
  }

  private static boolean canEvaluate(String call, String condition) {
    try {
      engine.execute("SELECT max(hash(%s)) FROM pairs WHERE %s".formatted(call, condition));
      return true;
    } catch (StagewriteException e) {
      return false;
    }
  }
}

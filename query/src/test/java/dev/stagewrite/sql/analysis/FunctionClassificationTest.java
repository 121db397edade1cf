package dev.stagewrite.sql.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.EngineSettings;
import dev.stagewrite.sql.order.AggregateOrderGuard;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlParser;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Fails for each entry of {@code duckdb_functions()} whose dependence on order or chance no list
 * states.
 */
class FunctionClassificationTest {
  /** The order of rows decides at most a tie, an estimate or the rounding of these aggregates. */
  private static final Set<String> UNORDERED_AGGREGATES =
      splitNames(
          """
          approx_count_distinct approx_quantile approx_top_k arg_max arg_max_null arg_max_nulls_last arg_min arg_min_null
          arg_min_nulls_last argmax argmin avg bit_and bit_or bit_xor bitstring_agg bool_and bool_or combine_aggr corr count
          count_if count_star countif covar_pop covar_samp decimal_average entropy favg fsum histogram histogram_exact kahan_sum
          kurtosis kurtosis_pop mad max max_by mean median min min_by mode product quantile quantile_cont quantile_disc regr_avgx
          regr_avgy regr_count regr_intercept regr_r2 regr_slope regr_sxx regr_sxy regr_syy sem skewness stddev stddev_pop
          stddev_samp sum sum_no_overflow sumkahan var_pop var_samp variance""");

  /** The planner reads the order of these functions from their OVER clause. */
  private static final Set<String> WINDOW_FUNCTIONS =
      splitNames(
          "cume_dist dense_rank fill first_value lag last_value lead nth_value ntile percent_rank rank rank_dense row_number");

  /** DuckDB calls these volatile, although equal arguments give equal results. */
  private static final Set<String> EFFECT_FUNCTIONS = Set.of("error", "sleep_ms");

  private static Engine engine;

  private record Entry(String name, String type, boolean isVolatile, String definition) {}

  @BeforeAll
  static void openEngine(@TempDir Path directory) {
    engine = new Engine(EngineSettings.of(directory, 1));
  }

  @AfterAll
  static void closeEngine() {
    engine.close();
  }

  private static Set<String> splitNames(String text) {
    return Set.of(text.split("\\s+", -1));
  }

  @Test
  void classifiesEveryFunction() {
    List<Entry> entries =
        engine.query(
            "SELECT DISTINCT lower(function_name), function_type, coalesce(stability = 'VOLATILE', false), coalesce(macro_definition, '') FROM duckdb_functions() WHERE internal",
            row ->
                new Entry(row.getString(1), row.getString(2), row.getBoolean(3), row.getString(4)));

    assertThat(entries)
        .hasSizeGreaterThan(1000)
        .filteredOn(entry -> !isClassified(entry))
        .isEmpty();
  }

  private static boolean isClassified(Entry entry) {
    String name = entry.name();
    return switch (entry.type()) {
      case "aggregate" ->
          UNORDERED_AGGREGATES.contains(name)
              || OrderSensitiveAggregate.NAMES.contains(name)
              || FunctionRules.VOLATILE_FUNCTIONS.contains(name);
      case "window" ->
          WINDOW_FUNCTIONS.contains(name) || OrderSensitiveAggregate.NAMES.contains(name);
      case "scalar" ->
          !entry.isVolatile()
              || Stream.of(
                      FunctionRules.VOLATILE_FUNCTIONS,
                      FunctionRules.FORBIDDEN_FUNCTIONS,
                      EFFECT_FUNCTIONS)
                  .anyMatch(names -> names.contains(name));
      case "macro" -> inheritsClasses(entry);
      // A query may call only FunctionRules.TABLE_FUNCTIONS of these.
      case "table", "table_macro", "pragma" -> true;
      default -> false;
    };
  }

  /** A macro must be in each list that has a function that it calls. */
  private static boolean inheritsClasses(Entry macro) {
    Set<String> calledNames =
        SqlParser.parseQuery(engine, "SELECT " + macro.definition())
            .findOwnNodes(SqlExpression.Call.class)
            .stream()
            .map(SqlExpression.Call::getName)
            .collect(Collectors.toSet());
    return Stream.of(
                OrderSensitiveAggregate.NAMES,
                FunctionRules.VOLATILE_FUNCTIONS,
                FunctionRules.AGGREGATE_MACROS)
            .allMatch(
                names -> names.contains(macro.name()) || Collections.disjoint(names, calledNames))
        && (FunctionRules.AGGREGATE_MACROS.contains(macro.name())
            || Collections.disjoint(FunctionCatalog.listAggregateNames(engine), calledNames));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "last\u00A0(id)",
        "`last`(id)",
        "\"LAST\" /* a */ (id)",
        "json_group_structure(id)",
        "DISTINCT\u00A0ON (id) id"
      })
  void runsEverySpellingOfAnOrderedAggregateOnOneThread(String item, @TempDir Path directory) {
    assertThat(
            AggregateOrderGuard.limitThreads(
                    EngineSettings.of(directory, 4), "SELECT " + item + " FROM t")
                .threadCount())
        .isEqualTo(1);
  }
}

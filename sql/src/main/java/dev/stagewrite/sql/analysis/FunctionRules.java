package dev.stagewrite.sql.analysis;

import dev.stagewrite.core.StagewriteException;
import java.util.Set;

/** Says which of DuckDB's functions a query may call, and which are volatile. */
public final class FunctionRules {
  /** Table functions that compute their rows from their arguments alone. */
  static final Set<String> TABLE_FUNCTIONS =
      Set.of("range", "generate_series", "unnest", "repeat", "json_each", "json_tree");

  /** Functions whose result differs between calls. */
  public static final Set<String> VOLATILE_FUNCTIONS =
      Set.of("random", "uuid", "uuidv4", "uuidv7", "gen_random_uuid", "reservoir_quantile");

  /** The macros that aggregate rows. DuckDB lists them with its scalar macros. */
  public static final Set<String> AGGREGATE_MACROS =
      Set.of(
          "wavg",
          "weighted_avg",
          "geomean",
          "geometric_mean",
          "json_group_array",
          "json_group_object",
          "json_group_structure",
          "variant_group_array");

  /** Functions that read the clock. A job's session replaces them with macros of the same names. */
  static final Set<String> CLOCK_FUNCTIONS =
      Set.of(
          "now",
          "get_current_timestamp",
          "transaction_timestamp",
          "current_date",
          "today",
          "get_current_time",
          "current_localtime",
          "current_localtimestamp");

  /** Functions that read or change the state of the engine, or that bind other SQL. */
  static final Set<String> FORBIDDEN_FUNCTIONS =
      Set.of(
          "current_setting",
          "getvariable",
          "current_database",
          "current_schema",
          "current_schemas",
          "in_search_path",
          "txid_current",
          "current_connection_id",
          "current_query",
          "current_query_id",
          "current_transaction_id",
          "nextval",
          "currval",
          "setval",
          "setseed",
          "write_log",
          "stats",
          "vector_type",
          "json_serialize_plan",
          "index_key");

  private FunctionRules() {}

  static void checkScalarFunction(String name) {
    if (FORBIDDEN_FUNCTIONS.contains(name)) {
      throw StagewriteException.ofInvalidInput(
          "The SQL may not call %s(), which depends on the state of the engine", name);
    }
  }

  static void checkTableFunction(String name) {
    if (!TABLE_FUNCTIONS.contains(name)) {
      throw StagewriteException.ofInvalidInput(
          "The SQL may read only its inputs, not the table function %s(). Pass files with --input NAME=LOCATION",
          name);
    }
  }
}

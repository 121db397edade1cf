package dev.stagewrite.benchmarks.suite;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** One query of a suite, in DuckDB's, Spark's and Trino's dialects. */
public record SuiteQuery(
    String suite,
    String name,
    Dataset dataset,
    String sql,
    String sparkSql,
    String trinoSql,
    List<String> partitionBy) {
  /** Ordered so that at most two of the large inputs are needed at a time. */
  private static final List<String> NIGHTLY_NAMES =
      List.of(
          "quality_summary",
          "top_customers",
          "rolling_revenue",
          "temperature_alerts",
          "priced_deliveries",
          "monthly_statements",
          "shipment_milestones",
          "carrier_on_time_rate",
          "undelivered_shipments",
          "events_with_shipments",
          "deduplicate_events",
          "upsert_with_union",
          "changes_since_yesterday");

  /** Returns the queries that have one of {@code names}, or belong to a suite that has. */
  public static List<SuiteQuery> selectQueries(List<String> names) {
    List<SuiteQuery> queries = listQueries();
    List<SuiteQuery> selected = new ArrayList<>();
    for (String name : names) {
      if (!selected.addAll(
          queries.stream()
              .filter(query -> query.suite.equals(name) || query.name.equals(name))
              .toList())) {
        throw StagewriteException.ofInvalidInput(
            "Query '%s' is unknown: expected one of %s or %s",
            name,
            queries.stream().map(SuiteQuery::suite).distinct().toList(),
            queries.stream().map(SuiteQuery::name).toList());
      }
    }
    return selected;
  }

  private static List<SuiteQuery> listQueries() {
    List<SuiteQuery> queries = new ArrayList<>();
    NIGHTLY_NAMES.forEach(
        name -> queries.add(readQuery("nightly", "nightly/", name, Dataset.NIGHTLY)));
    for (int number = 1; number <= 22; number++) {
      queries.add(createTpchQuery("tpch", "q" + number, TpchData.readQuery(number)));
    }
    queries.add(readQuery("unordered", "", "aggregate_unordered", Dataset.REFERENCE));
    queries.add(readQuery("unordered", "", "deduplicate_unordered", Dataset.REFERENCE));
    queries.add(readQuery("window", "", "latest_container_events", Dataset.REFERENCE));
    queries.add(readQuery("output", "", "invoice_lines", Dataset.REFERENCE));
    queries.add(readQuery("output", "output/", "nested_lines", Dataset.TPCH));
    queries.add(readQuery("output", "output/", "joined_lines", Dataset.TPCH));
    for (int count : List.of(64, 365)) {
      queries.add(
          createTpchQuery(
              "layout",
              "partitions_" + count,
              "SELECT *, l_suppkey % " + count + " AS depot FROM lineitem",
              "depot"));
    }
    queries.add(
        createTpchQuery("layout", "partitions_2526", "SELECT * FROM lineitem", "l_shipdate"));
    queries.add(
        createTpchQuery(
            "layout", "sorted", "SELECT * FROM lineitem ORDER BY l_partkey, l_shipdate"));
    return queries;
  }

  private static SuiteQuery createTpchQuery(
      String suite, String name, String sql, String... partitionBy) {
    return new SuiteQuery(
        suite, name, Dataset.TPCH, sql, sql, TpchData.convertToTrino(sql), List.of(partitionBy));
  }

  private static SuiteQuery readQuery(
      String suite, String directory, String name, Dataset dataset) {
    String sql = SqlResources.readSql("workload/" + directory + name);
    String sparkSql = SqlResources.findSql("workload/" + directory + "spark/" + name).orElse(sql);
    return new SuiteQuery(
        suite,
        name,
        dataset,
        sql,
        sparkSql,
        SqlResources.findSql("workload/" + directory + "trino/" + name).orElse(sparkSql),
        List.of());
  }

  /** Returns the tables that the query names. */
  List<String> listTables() {
    String text = sql.replaceAll("--.*", "");
    return dataset.listTables().stream()
        .filter(table -> Pattern.compile("\\b" + table + "\\b").matcher(text).find())
        .toList();
  }

  /** Returns the prefix of each input below {@code root}. */
  public Map<String, List<Location>> getInputs(Location root) {
    Map<String, List<Location>> inputs = new TreeMap<>();
    listTables()
        .forEach(table -> inputs.put(table, List.of(root.resolve(dataset.getTablePath(table)))));
    return inputs;
  }
}

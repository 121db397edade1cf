package dev.stagewrite.systemtests.promises;

import dev.stagewrite.core.job.WriteMode;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One job of the load: its SQL, and the same query in Java as the independent source of expected
 * rows.
 *
 * @param factor from 1 to 999. It makes the rows and the filter of each job different, and selects
 *     the partition of a partial overwrite and the rows of a delete
 */
record JobSpecification(String jobId, WriteMode mode, int factor, Query query, Dataset dataset) {
  /** Matches the stages of a deduplication that exchanges only keys and row positions. */
  private static final String KEY_EXCHANGE_PATTERN =
      "scan events by fixed splits[^|]*[|][^|]*window[^|]*[|] scan events by fixed splits[^|]*(anti|semi) join";

  /** The queries, one for each way in which the planner divides a job. */
  enum Query {
    PROJECTION("scan events", "region, id AS item, id * %d AS amount, payload AS note", ""),
    ID_TOTALS(
        "scan events by key ranges of id, aggregate",
        "max(region) AS region, id AS item, sum(id * %d)::BIGINT AS amount, count(*)::VARCHAR AS note",
        "GROUP BY id"),
    SHIPMENT_TOTALS(
        "scan events(, aggregate)? [|] aggregate",
        "max(region) AS region, count(*) AS item, sum(id * %d)::BIGINT AS amount, min(payload) AS note",
        "GROUP BY shipment"),
    LATEST_ROWS(
        "(scan events(, window)? [|] window[^|]*|" + KEY_EXCHANGE_PATTERN + ")",
        "region, id AS item, id * %d AS amount, payload AS note",
        "QUALIFY row_number() OVER (PARTITION BY shipment ORDER BY id DESC) = 1"),
    TIED_RANKS("shipment"),
    RANDOM_RANKS("floor(random() * 1000)"),

    /** Equals the projection only if exactly one of each shipment's tied rows is kept. */
    TIED_DEDUPLICATION(
        KEY_EXCHANGE_PATTERN + "( [|] scan events)?( [|]|,) inner join",
        """
        (WITH kept AS (FROM events QUALIFY row_number() OVER (PARTITION BY shipment ORDER BY region) = 1)
        SELECT a.id, a.region, if(a.id = b.id, b.payload, a.payload) AS payload
        FROM events a JOIN kept b USING (shipment)) AS events
        """,
        "region, id AS item, id * %d AS amount, payload AS note",
        "");

    /** Matches the stages that {@code run --dry-run} must report. */
    final String stagesPattern;

    private final String source;
    private final String columnsFormat;
    private final String lastClause;

    /**
     * Numbers tied rows within {@code groupExpression}, and joins that result with itself by
     * number. It equals the projection only if all batches read one numbering (rules 14 and 16).
     */
    Query(String groupExpression) {
      this(
          "scan events [|] window [|] inner join",
          """
          (WITH grouped AS (SELECT *, %s AS group_key FROM events),
            ranked AS (
              SELECT *, group_key || '/' || row_number() OVER (PARTITION BY group_key ORDER BY region) AS rank_key
              FROM grouped)
          SELECT a.id, a.region, b.payload FROM ranked a JOIN ranked b USING (rank_key)) AS events
          """
              .formatted(groupExpression),
          "region, id AS item, id * %d AS amount, payload AS note",
          "");
    }

    Query(String stagesPattern, String columnsFormat, String lastClause) {
      this(stagesPattern, "events", columnsFormat, lastClause);
    }

    Query(String stagesPattern, String source, String columnsFormat, String lastClause) {
      this.source = source;
      this.stagesPattern = stagesPattern;
      this.columnsFormat = columnsFormat;
      this.lastClause = lastClause;
    }
  }

  private record OutputRow(long region, long item, long amount, String note) {}

  /** The scan evaluates the comparisons with constants, and the engine the remainder. */
  String toSql() {
    String sql =
        String.format(
            Locale.ROOT,
            "SELECT '%s' AS job, %s FROM %s WHERE id >= %d AND id %% 7 <> %d%s%s %s",
            jobId,
            String.format(Locale.ROOT, query.columnsFormat, factor),
            query.source,
            getMinimumId(),
            factor % 7,
            hasOneRegion() ? " AND events.region = " + getRegion() : "",
            isForSpark() ? "" : " AND hour(to_timestamp(id * 86400)) = " + getOffsetHours(),
            query.lastClause);
    // The key of an upsert is the region.
    return mode == WriteMode.UPSERT
        ? "SELECT job, region, count(*) AS item, sum(amount)::BIGINT AS amount, min(note) AS note FROM ("
            + sql
            + ") GROUP BY ALL"
        : sql;
  }

  /** Returns the {@code --where} of a delete or an overwrite. */
  String formatCondition() {
    return mode == WriteMode.DELETE
        ? "ord(job[-1]) % 3 = " + factor % 3 + (deletesOnlyOddItems() ? " AND item % 2 <> 0" : "")
        : "region = " + getRegion();
  }

  boolean matchesCondition(RowGroup group) {
    return mode == WriteMode.DELETE
        ? group.jobId().charAt(group.jobId().length() - 1) % 3 == factor % 3
            && (group.hasOddItems() || !deletesOnlyOddItems())
        : group.region() == getRegion();
  }

  private boolean deletesOnlyOddItems() {
    return factor % 7 > 1;
  }

  /** Returns whether a delete is a statement, and not a request with a condition. */
  boolean isStatement() {
    return factor % 2 == 0;
  }

  /** Returns the table properties of a delete, which decide whether it writes deletion vectors. */
  Map<String, String> getDeleteProperties() {
    return factor % 5 > 1
        ? Map.of("format-version", "3", "write.delete.mode", "merge-on-read")
        : Map.of("write.delete.mode", "");
  }

  /** Returns whether the job is first staged with an extra input file, and then restarted. */
  boolean needsRestart() {
    return hasQuery() && factor % 11 < 2;
  }

  /** Returns the {@code --check} options. */
  List<String> formatChecks() {
    return hasCheck()
        ? List.of("FROM t WHERE job " + (hasFailingCheck() ? "= '" : "<> '") + jobId + "'")
        : List.of();
  }

  boolean hasFailingCheck() {
    return hasCheck() && factor % 2 == 0;
  }

  private boolean hasCheck() {
    return hasQuery() && factor % 5 == 0 && !isForSpark();
  }

  private boolean isForSpark() {
    return jobId.startsWith(SparkClient.JOB_ID_PREFIX);
  }

  /** The query selects no row in an engine that has kept an earlier job's time zone. */
  String formatTimeZone() {
    return getOffsetHours() == 0 ? "UTC" : "Etc/GMT-" + getOffsetHours();
  }

  private int getOffsetHours() {
    return factor % 13 / 4;
  }

  /** Returns 0, which partitions every join, or null for the default. */
  @Nullable Long getBroadcastLimitBytes() {
    return factor % 4 < 2 ? 0L : null;
  }

  private boolean hasQuery() {
    return mode != WriteMode.DELETE && mode != WriteMode.COMPACT;
  }

  private boolean hasOneRegion() {
    return mode != WriteMode.APPEND && mode != WriteMode.OVERWRITE;
  }

  /** One batch for each file, except that a key range must have room for a whole row group. */
  long getBatchSizeBytes() {
    return query == Query.ID_TOTALS ? dataset.estimateRowGroupBytes() : 0;
  }

  /** Computes the result of {@link #toSql} without a SQL engine. */
  Map<RowGroup, RowDigest> computeExpectedRows() {
    if (!hasQuery()) {
      return Map.of();
    }
    Stream<OutputRow> rows =
        computeOutput(dataset.getFiles().stream().flatMap(List::stream).filter(this::isSelected));
    return (mode == WriteMode.UPSERT ? Stream.of(sumRows(rows.toList())) : rows)
        .collect(
            Collectors.toMap(
                row -> RowGroup.of(jobId, row.region(), row.item()),
                row -> RowDigest.ofRow(jobId, row.region(), row.item(), row.amount(), row.note()),
                RowDigest::addRows));
  }

  /** Lies in the first or the second row group of the first file. */
  private int getMinimumId() {
    return factor * 3;
  }

  private int getRegion() {
    return factor % InputRow.REGION_COUNT;
  }

  private boolean isSelected(InputRow row) {
    return row.id() >= getMinimumId()
        && row.id() % 7 != factor % 7
        && (!hasOneRegion() || row.region() == getRegion());
  }

  private Stream<OutputRow> computeOutput(Stream<InputRow> rows) {
    return switch (query) {
      case PROJECTION, TIED_RANKS, RANDOM_RANKS, TIED_DEDUPLICATION -> rows.map(this::projectRow);
      case ID_TOTALS ->
          groupRows(rows, InputRow::id)
              .map(
                  group ->
                      new OutputRow(
                          group.get(0).region(),
                          group.get(0).id(),
                          sumAmounts(group),
                          String.valueOf(group.size())));
      case SHIPMENT_TOTALS ->
          groupRows(rows, InputRow::shipment)
              .map(
                  group ->
                      new OutputRow(
                          group.stream().mapToLong(InputRow::region).max().orElseThrow(),
                          group.size(),
                          sumAmounts(group),
                          Collections.min(group.stream().map(InputRow::payload).toList())));
      case LATEST_ROWS ->
          groupRows(rows, InputRow::shipment)
              .map(group -> Collections.max(group, Comparator.comparingLong(InputRow::id)))
              .map(this::projectRow);
    };
  }

  private static <K> Stream<List<InputRow>> groupRows(
      Stream<InputRow> rows, Function<InputRow, K> getKey) {
    return rows.collect(Collectors.groupingBy(getKey)).values().stream();
  }

  private OutputRow sumRows(List<OutputRow> rows) {
    return new OutputRow(
        getRegion(),
        rows.size(),
        rows.stream().mapToLong(OutputRow::amount).sum(),
        Collections.min(rows.stream().map(OutputRow::note).toList()));
  }

  private OutputRow projectRow(InputRow row) {
    return new OutputRow(row.region(), row.id(), row.id() * factor, row.payload());
  }

  private long sumAmounts(List<InputRow> rows) {
    return rows.stream().mapToLong(row -> row.id() * factor).sum();
  }
}

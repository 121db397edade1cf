package dev.stagewrite.systemtests.promises;

import dev.stagewrite.systemtests.promises.LedgerModel.Entry;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One write of a ledger table: its SQL, and its effect on a {@link LedgerModel}. Conditions depend
 * on amounts that other statements change, so the result depends on the order of the commits.
 *
 * @param number unique in its ledger, from 1 to below {@link LedgerFeed#ID_STEP}
 * @param factor a random number that selects the rows, and the variant of the statement
 */
record LedgerStatement(int number, Kind kind, int factor, LedgerFeed feed) {
  /** The {@code history.expire.min-snapshots-to-keep} of every ledger and report. */
  static final int RETAINED_VERSION_COUNT = 3;

  /** The properties of every ledger and report. */
  static final Map<String, String> TABLE_PROPERTIES =
      Map.of(
          "format-version", "3",
          "write.delete.mode", "merge-on-read",
          "write.update.mode", "merge-on-read",
          "write.merge.mode", "merge-on-read",
          "stagewrite.maintenance", "true",
          "history.expire.max-snapshot-age-ms", "1",
          "history.expire.min-snapshots-to-keep", String.valueOf(RETAINED_VERSION_COUNT));

  LedgerStatement {
    if (number >= LedgerFeed.ID_STEP) {
      throw new IllegalArgumentException("number=" + number + " would insert the ids of the feed");
    }
  }

  /** What a statement does. {@code COMPACT} is a job without SQL. */
  enum Kind {
    CREATE,
    INSERT,
    UPDATE,
    DELETE,
    MERGE,
    COMPACT,
    SET_WRITE_MODE,
    SET_PARTITIONING,
    ADD_FEE,
    UPDATE_FEE,
    WIDEN_FEE,
    RENAME_FEE,
    DROP_FEE,
    DROP_TAX
  }

  String getScriptId(String tableName) {
    return tableName + "-" + number;
  }

  /** Returns the id of the script's only statement. */
  String getJobId(String tableName) {
    return getScriptId(tableName) + "-1";
  }

  /** Returns the statement, which reads the input {@code feed} if {@link #readsFeed} holds. */
  String toSql(String tableName) {
    String alteration = "ALTER TABLE " + tableName + " ";
    return switch (kind) {
      case CREATE ->
          "CREATE TABLE %s PARTITIONED BY (%s) WITH (%s) AS SELECT *, %s AS memo FROM feed"
              .formatted(
                  tableName, formatRangePartition(), formatProperties(), feed.formatMemo("id"));
      case INSERT ->
          """
          INSERT INTO %s (id, account, amount, memo)
          SELECT id + %d, account, amount, %s FROM feed WHERE %s AND amount %% 16 = %d"""
              .formatted(
                  tableName,
                  number,
                  feed.formatMemo("id + " + number),
                  formatRange("id"),
                  factor % 16);
      case UPDATE ->
          """
          UPDATE %s SET amount = amount + %d, account = if(amount %% 4 = 0, account + 1, account)
          WHERE %s AND amount %% 13 = %d"""
              .formatted(tableName, factor, formatRange("id"), factor % 13);
      case DELETE ->
          """
          DELETE FROM %s WHERE %s
          AND (amount %% 19 = %d OR account %% 37 = %d OR id IN (SELECT id FROM feed WHERE amount %% 97 = %d))"""
              .formatted(
                  tableName, formatRange("id"), factor % 19, getClosedRemainder(), factor % 97);
      case MERGE ->
          """
          MERGE INTO %s t USING (FROM feed WHERE %s AND amount %% 5 = %d) s ON t.id = s.id AND %s
          WHEN MATCHED AND t.amount %% 3 = 0 THEN DELETE
          WHEN MATCHED THEN UPDATE SET amount = t.amount + s.amount
          WHEN NOT MATCHED THEN INSERT (id, account, amount, memo) VALUES (s.id, s.account, s.amount, %s)"""
              .formatted(
                  tableName,
                  formatRange("id"),
                  factor % 5,
                  formatRange("t.id"),
                  feed.formatMemo("s.id"));
      case COMPACT -> throw new IllegalStateException("kind=COMPACT has no SQL");
      case SET_WRITE_MODE ->
          alteration
              + "SET ('write.%s.mode' = '%s')"
                  .formatted(
                      List.of("delete", "update", "merge").get(factor % 3),
                      factor % 2 == 0 ? "merge-on-read" : "copy-on-write");
      case SET_PARTITIONING ->
          alteration
              + "SET PARTITIONED BY (%s)"
                  .formatted(
                      formatRangePartition() + (factor % 2 == 0 ? "" : ", bucket(2, account)"));
      case ADD_FEE -> alteration + "ADD COLUMN fee INTEGER";
      case UPDATE_FEE ->
          "UPDATE %s SET fee = amount %% 100 WHERE %s AND amount %% 7 = %d"
              .formatted(tableName, formatRange("id"), factor % 7);
      case WIDEN_FEE -> alteration + "ALTER COLUMN fee TYPE BIGINT";
      case RENAME_FEE -> alteration + "RENAME COLUMN fee TO tax";
      case DROP_FEE -> alteration + "DROP COLUMN fee";
      case DROP_TAX -> alteration + "DROP COLUMN tax";
    };
  }

  boolean readsFeed() {
    return Set.of(Kind.CREATE, Kind.INSERT, Kind.DELETE, Kind.MERGE).contains(kind);
  }

  /** Applies the statement, and returns the number of rows that it updated or deleted. */
  long applyTo(LedgerModel ledger) {
    List<String> columns = ledger.getColumns();
    switch (kind) {
      case CREATE -> ledger.insertEntries(createEntries(feed.streamRows(), 0));
      case INSERT -> ledger.insertEntries(createEntries(selectFeedRows(16), number));
      case UPDATE -> {
        return ledger.changeEntries(
            selectEntries(13),
            entry ->
                entry.withValues(
                    entry.account() + (entry.amount() % 4 == 0 ? 1 : 0), entry.amount() + factor));
      }
      case DELETE -> {
        Set<Long> ids = selectFeedRows(97).map(LedgerFeed.Row::id).collect(Collectors.toSet());
        return ledger.changeEntries(
            selectEntries(19)
                .or(entry -> ids.contains(entry.id()))
                .or(entry -> isInRange(entry.id()) && entry.account() % 37 == getClosedRemainder()),
            entry -> null);
      }
      case MERGE -> {
        return mergeFeed(ledger);
      }
      case UPDATE_FEE -> {
        return ledger.changeEntries(
            selectEntries(7), entry -> entry.withCharges(entry.amount() % 100, entry.tax()));
      }
      case ADD_FEE -> {
        columns.add("fee:int");
        ledger.changeEntries(entry -> true, entry -> entry.withCharges(null, entry.tax()));
      }
      case RENAME_FEE -> {
        Collections.replaceAll(columns, "fee:int", "tax:int");
        ledger.changeEntries(entry -> true, entry -> entry.withCharges(null, entry.fee()));
      }
      case WIDEN_FEE -> Collections.replaceAll(columns, "fee:int", "fee:long");
      case DROP_FEE -> columns.remove("fee:long");
      case DROP_TAX -> columns.remove("tax:int");
      case COMPACT, SET_WRITE_MODE, SET_PARTITIONING -> {}
    }
    return 0;
  }

  /** Selects the accounts that lose all rows, so that only removed files tell a refresh of them. */
  private int getClosedRemainder() {
    return 1 + factor % 36;
  }

  private long mergeFeed(LedgerModel ledger) {
    Map<Long, Long> amounts =
        selectFeedRows(5).collect(Collectors.toMap(LedgerFeed.Row::id, LedgerFeed.Row::amount));
    List<Entry> newEntries =
        createEntries(selectFeedRows(5).filter(row -> !ledger.hasEntry(row.id())), 0);
    int matchCount =
        ledger.changeEntries(
            entry -> amounts.containsKey(entry.id()),
            entry ->
                entry.amount() % 3 == 0
                    ? null
                    : entry.withValues(entry.account(), entry.amount() + amounts.get(entry.id())));
    ledger.insertEntries(newEntries);
    return matchCount;
  }

  private List<Entry> createEntries(Stream<LedgerFeed.Row> rows, int idOffset) {
    return rows.parallel()
        .map(
            row ->
                Entry.of(
                    row.id() + idOffset,
                    row.account(),
                    row.amount(),
                    feed.computeMemo(row.id() + idOffset)))
        .toList();
  }

  private Stream<LedgerFeed.Row> selectFeedRows(int divisor) {
    return feed.streamRows()
        .filter(row -> isInRange(row.id()) && row.amount() % divisor == factor % divisor);
  }

  private Predicate<Entry> selectEntries(int divisor) {
    return entry -> isInRange(entry.id()) && entry.amount() % divisor == factor % divisor;
  }

  /** Statements on different ranges can both commit from one base version. */
  private boolean isInRange(long id) {
    return id >= getFirstId() && id < getEndId();
  }

  private String formatRange(String column) {
    return "%s >= %d AND %1$s < %d".formatted(column, getFirstId(), getEndId());
  }

  private boolean hasAllRanges() {
    return factor % 11 < 2;
  }

  private long getFirstId() {
    return hasAllRanges() ? 0 : factor / 100 % LedgerFeed.RANGE_COUNT * feed.getRangeWidth();
  }

  private long getEndId() {
    return getFirstId() + (hasAllRanges() ? LedgerFeed.RANGE_COUNT : 1) * feed.getRangeWidth();
  }

  /** A partition has two ranges, so two statements can change different rows of one file. */
  private String formatRangePartition() {
    return feed.formatPartitionField(2);
  }

  private static String formatProperties() {
    return TABLE_PROPERTIES.entrySet().stream()
        .map(entry -> "'" + entry.getKey() + "' = '" + entry.getValue() + "'")
        .collect(Collectors.joining(", "));
  }
}

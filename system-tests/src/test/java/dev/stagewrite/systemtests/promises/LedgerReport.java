package dev.stagewrite.systemtests.promises;

import java.util.Locale;
import java.util.Map;

/** The tables that are computed from a ledger. */
enum LedgerReport {
  /** A refresh from partial aggregates. */
  BALANCES,

  /** A refresh by keys, which writes deletion vectors. */
  TOTALS,

  /** A full run, all of whose exchanges are merged. */
  MERGED_TOTALS;

  static final String BALANCES_SQL =
      """
      SELECT account % 16 AS branch, count(*) AS entry_count, sum(amount)::BIGINT AS total, max(id) AS last_id
      FROM ledger GROUP BY 1
      """;

  static final String TOTALS_SQL =
      """
      SELECT id, account, total, right(previous_memo, 8) AS previous_memo, entry_count
      FROM (
        SELECT id, account, (sum(amount) OVER w)::BIGINT AS total, lag(memo) OVER w AS previous_memo
        FROM (SELECT id, account, amount, right(memo, 256) AS memo FROM ledger)
        WINDOW w AS (PARTITION BY account ORDER BY id))
      JOIN (SELECT account, count(*) AS entry_count FROM ledger GROUP BY account) USING (account)
      """;

  String getTableName(String ledgerName) {
    return ledgerName + LedgerClients.REPORT_SEPARATOR + name().toLowerCase(Locale.ROOT);
  }

  String toSql() {
    return this == BALANCES ? BALANCES_SQL : TOTALS_SQL;
  }

  Map<RowGroup, RowDigest> computeExpectedRows(LedgerModel ledger) {
    return this == BALANCES ? ledger.digestBalances() : ledger.digestTotals();
  }
}

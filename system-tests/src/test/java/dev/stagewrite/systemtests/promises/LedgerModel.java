package dev.stagewrite.systemtests.promises;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.data.Record;
import org.jspecify.annotations.Nullable;

/** The columns and rows that a ledger table should have. It uses no SQL engine. Not thread-safe. */
final class LedgerModel {
  private static final int MEMO_SUFFIX_LENGTH = 8;
  private static final String TOTALS_COLUMNS =
      "id:long,account:long,total:long,previous_memo:string,entry_count:long";
  private static final String BALANCES_COLUMNS =
      "branch:long,entry_count:long,total:long,last_id:long";
  private static final int BRANCH_COUNT = 16;

  /** Each is {@code name:type}, in the table's order. */
  private final List<String> columns =
      new ArrayList<>(List.of("id:long", "account:long", "amount:long", "memo:string"));

  private final NavigableMap<Long, Entry> entries = new TreeMap<>();

  /** One row. To save memory, it has only the hash code and the end of its memo. */
  record Entry(
      long id,
      long account,
      long amount,
      int memoHash,
      String memoSuffix,
      @Nullable Long fee,
      @Nullable Long tax) {
    static Entry of(long id, long account, long amount, String memo) {
      String suffix = memo.substring(memo.length() - MEMO_SUFFIX_LENGTH);
      return new Entry(id, account, amount, memo.hashCode(), suffix, null, null);
    }

    Entry withValues(long newAccount, long newAmount) {
      return new Entry(id, newAccount, newAmount, memoHash, memoSuffix, fee, tax);
    }

    Entry withCharges(@Nullable Long newFee, @Nullable Long newTax) {
      return new Entry(id, account, amount, memoHash, memoSuffix, newFee, newTax);
    }

    private @Nullable Object getValue(String column) {
      return switch (column) {
        case "id:long" -> id;
        case "account:long" -> account;
        case "amount:long" -> amount;
        case "memo:string" -> memoHash;
        case "fee:int", "fee:long" -> fee;
        case "tax:int" -> tax;
        default -> throw new IllegalArgumentException("Unknown column=" + column);
      };
    }
  }

  /** Returns the mutable list of columns. */
  List<String> getColumns() {
    return columns;
  }

  boolean hasEntry(long id) {
    return entries.containsKey(id);
  }

  void insertEntries(List<Entry> newEntries) {
    newEntries.forEach(entry -> entries.put(entry.id(), entry));
  }

  /**
   * Replaces each entry that meets {@code condition}, or deletes it if {@code change} returns null.
   * Returns the number of such entries.
   */
  int changeEntries(Predicate<Entry> condition, UnaryOperator<@Nullable Entry> change) {
    List<Entry> matches = entries.values().stream().filter(condition).toList();
    matches.forEach(entry -> entries.compute(entry.id(), (id, old) -> change.apply(old)));
    return matches.size();
  }

  /** Returns what a read of the ledger must record. */
  Map<RowGroup, RowDigest> digestEntries() {
    return digestRows(
        String.join(",", columns),
        List.copyOf(entries.values()).parallelStream()
            .map(entry -> columns.stream().map(entry::getValue).toArray()));
  }

  /** Computes {@link LedgerReport#TOTALS_SQL}. */
  Map<RowGroup, RowDigest> digestTotals() {
    return digestRows(
        TOTALS_COLUMNS,
        groupEntries(Entry::account).parallelStream().flatMap(LedgerModel::computeRunningTotals));
  }

  private static Stream<Object[]> computeRunningTotals(List<Entry> accountEntries) {
    Stream.Builder<Object[]> rows = Stream.builder();
    long total = 0;
    String previousMemo = null;
    for (Entry entry : accountEntries) {
      total += entry.amount();
      rows.add(
          new Object[] {entry.id(), entry.account(), total, previousMemo, accountEntries.size()});
      previousMemo = entry.memoSuffix();
    }
    return rows.build();
  }

  /** Computes {@link LedgerReport#BALANCES_SQL}. */
  Map<RowGroup, RowDigest> digestBalances() {
    return digestRows(
        BALANCES_COLUMNS,
        groupEntries(entry -> entry.account() % BRANCH_COUNT).stream()
            .map(
                group ->
                    new Object[] {
                      group.get(0).account() % BRANCH_COUNT,
                      group.size(),
                      group.stream().mapToLong(Entry::amount).sum(),
                      group.get(group.size() - 1).id()
                    }));
  }

  /** Each group is in the order of the ids. */
  private Collection<List<Entry>> groupEntries(Function<Entry, Long> getKey) {
    return entries.values().stream().collect(Collectors.groupingBy(getKey)).values();
  }

  private static Map<RowGroup, RowDigest> digestRows(String columnList, Stream<Object[]> rows) {
    return rows.collect(
        Collectors.toMap(
            row -> createGroup(columnList, row), RowDigest::ofRow, RowDigest::addRows));
  }

  /** Returns the group and the digest of a row that was read from a ledger or a report. */
  static Map.Entry<RowGroup, RowDigest> digestRecord(Record row) {
    String columnList =
        row.struct().fields().stream()
            .map(field -> field.name() + ":" + field.type())
            .collect(Collectors.joining(","));
    Object[] values = new Object[row.size()];
    Arrays.setAll(
        values,
        index ->
            row.struct().fields().get(index).name().equals("memo")
                ? (Object) Objects.hashCode(row.get(index))
                : row.get(index));
    return Map.entry(createGroup(columnList, values), RowDigest.ofRow(values));
  }

  /** The group names the columns, so that a read also checks the schema of its version. */
  private static RowGroup createGroup(String columnList, Object[] row) {
    return new RowGroup(columnList, 0, row[0] instanceof Long key && key % LedgerFeed.ID_STEP != 0);
  }
}

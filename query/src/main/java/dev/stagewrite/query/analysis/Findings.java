package dev.stagewrite.query.analysis;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.input.InputFilter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Accumulates what a walk of a plan learns: the constraints on a division, and the use of the
 * inputs.
 */
final class Findings {
  /** The types whose equal values, -0.0 and NaN included, have equal hashes in DuckDB. */
  private static final Pattern KEY_TYPE_PATTERN =
      Pattern.compile(
          "BOOLEAN|U?(TINYINT|SMALLINT|INTEGER|BIGINT|HUGEINT)|FLOAT|DOUBLE|DECIMAL\\([0-9, ]+\\)|VARCHAR|BLOB|UUID|DATE|TIME|TIMESTAMP(_S|_MS|_NS| WITH TIME ZONE)?");

  private final Map<String, List<Column>> inputs;
  private final @Nullable String splitInput;
  private final Map<String, Set<String>> columnsRead = new TreeMap<>();
  private final Map<String, List<List<InputFilter>>> filtersOfScans = new HashMap<>();
  private final Set<String> keyedOperators = new LinkedHashSet<>();
  private final Set<String> keyColumns = new TreeSet<>();
  private @Nullable String globalReason;

  Findings(Map<String, List<Column>> inputs, @Nullable String splitInput) {
    this.inputs = inputs;
    this.splitInput = splitInput;
    inputs.keySet().forEach(name -> columnsRead.put(name, new TreeSet<>()));
  }

  /**
   * Registers a scan of the columns at {@code indexes}; an index out of range is a virtual column.
   */
  Relation addScan(String input, List<Integer> indexes) {
    List<InputFilter> scanFilters = new ArrayList<>();
    filtersOfScans.computeIfAbsent(input, name -> new ArrayList<>()).add(scanFilters);
    List<Column> inputColumns = requireNonNull(inputs.get(input));
    boolean isSplit = input.equals(splitInput);
    List<PlanColumn> columns = new ArrayList<>();
    for (int index : indexes) {
      if (index < 0 || index >= inputColumns.size()) {
        columns.add(PlanColumn.ofSources(Set.of(new PlanColumn.Source(input, null))));
      } else {
        Column column = inputColumns.get(index);
        columns.add(
            new PlanColumn(
                Set.of(new PlanColumn.Source(input, column.name())),
                isSplit && KEY_TYPE_PATTERN.matcher(column.type()).matches()
                    ? Set.of(column.name())
                    : Set.of(),
                new PlanColumn.Origin(column.name(), scanFilters),
                false));
      }
    }
    return new Relation(columns, isSplit);
  }

  /** Records that the result depends on the values of {@code column}. */
  void useColumn(PlanColumn column) {
    checkReference(column);
    column
        .sources()
        .forEach(
            source ->
                requireNonNull(columnsRead.get(source.input()))
                    .add(requireNonNull(source.column())));
  }

  /** Checks a column that an expression refers to. */
  void checkReference(PlanColumn column) {
    if (column.isApproximate()) {
      markGlobal("a subquery over input '" + splitInput + "' that is not a plain IN condition");
    }
    for (PlanColumn.Source source : column.sources()) {
      if (source.column() == null) {
        throw StagewriteException.ofInvalidInput(
            "The SQL may not read virtual columns of input '%s', such as rowid: they depend on the batch",
            source.input());
      }
    }
  }

  /**
   * Records that {@code operator} combines only rows that are equal in each column of {@code keys}.
   */
  void requireKey(String operator, Set<String> keys) {
    if (keys.isEmpty()) {
      markGlobal(
          operator + " without an unmodified column of input '" + splitInput + "' in its key");
    } else if (keyedOperators.isEmpty()) {
      keyColumns.addAll(keys);
    } else if (Collections.disjoint(keyColumns, keys)) {
      markGlobal(
          operator
              + " on "
              + new TreeSet<>(keys)
              + ", which shares no column with the key "
              + keyColumns
              + " of "
              + String.join(" and ", keyedOperators));
    } else {
      keyColumns.retainAll(keys);
    }
    keyedOperators.add(operator);
  }

  /** Records a construct that prevents any division. The first one is reported. */
  void markGlobal(String construct) {
    if (globalReason == null) {
      globalReason = construct;
    }
  }

  /** Discards all that was learned: the query runs whole, on all rows and columns. */
  void markUnknown(String construct) {
    markGlobal(construct);
    filtersOfScans.clear();
    useAllColumns();
  }

  boolean hasUnreadColumns() {
    return inputs.entrySet().stream()
        .anyMatch(
            input ->
                requireNonNull(columnsRead.get(input.getKey())).size() < input.getValue().size());
  }

  /** Records that the columns of {@code input} at {@code indexes} are read, except virtual ones. */
  void useColumns(String input, List<Integer> indexes) {
    List<Column> columns = requireNonNull(inputs.get(input));
    indexes.stream()
        .filter(index -> index >= 0 && index < columns.size())
        .forEach(index -> requireNonNull(columnsRead.get(input)).add(columns.get(index).name()));
  }

  void useAllColumns() {
    inputs.forEach(
        (name, columns) ->
            columnsRead.put(
                name,
                columns.stream().map(Column::name).collect(Collectors.toCollection(TreeSet::new))));
  }

  String describeSplitInput() {
    return "input '" + splitInput + "'";
  }

  Analysis toAnalysis() {
    Map<String, List<InputFilter>> filters = new TreeMap<>();
    for (String input : inputs.keySet()) {
      List<List<InputFilter>> scans = filtersOfScans.getOrDefault(input, List.of(List.of()));
      filters.put(
          input,
          scans.get(0).stream()
              .distinct()
              .filter(filter -> scans.stream().allMatch(scan -> scan.contains(filter)))
              .toList());
    }
    if (globalReason != null) {
      return new Analysis(
          QueryClass.GLOBAL, "it has " + globalReason, List.of(), columnsRead, filters);
    }
    return keyedOperators.isEmpty()
        ? new Analysis(
            QueryClass.ROW_LOCAL,
            "each output row comes from one row of " + describeSplitInput(),
            List.of(),
            columnsRead,
            filters)
        : new Analysis(
            QueryClass.KEY_LOCAL,
            String.join(" and ", keyedOperators)
                + " combine"
                + (keyedOperators.size() == 1 ? "s" : "")
                + " only rows with equal "
                + String.join(", ", keyColumns),
            List.copyOf(keyColumns),
            columnsRead,
            filters);
  }
}

package dev.stagewrite.planner.source;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.parquet.FieldNode;
import dev.stagewrite.parquet.predicate.ValueRange;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The one schema under which all Parquet files of an input are read. */
final class MergedSchema {
  /** Not the NULL type, whose expressions DuckDB folds, so that the column would seem unread. */
  private static final SqlType UNREADABLE_TYPE = SqlType.VARCHAR;

  /** A DOUBLE holds every integer up to this magnitude. */
  private static final BigDecimal MAXIMUM_EXACT_INTEGER = BigDecimal.valueOf(1L << 53);

  private final Map<String, Column> columns = new LinkedHashMap<>();

  /** Why a column cannot be read, by its name. It matters only to a query that reads the column. */
  private final Map<String, String> problems = new HashMap<>();

  private final String inputName;

  /** The stored forms of each column, by its folded name. */
  private final Map<String, List<StoredColumn>> groups;

  /**
   * A column as one or more files store it, the first of those files, and its range in all of them.
   */
  record StoredColumn(FieldNode node, Location file, Supplier<ValueRange> range) {}

  /**
   * Merges the columns of equal names, ignoring case. A column of {@code submicrosecondNames},
   * which are folded, keeps its nanoseconds. Any other does only with {@code keepsNanoseconds}, and
   * if no file has a coarser unit, whose dates may exceed their range.
   */
  MergedSchema(
      String inputName,
      List<StoredColumn> storedColumns,
      boolean keepsNanoseconds,
      Set<String> submicrosecondNames) {
    this.inputName = inputName;
    groups =
        storedColumns.stream()
            .collect(
                Collectors.groupingBy(
                    stored -> SqlTypes.foldName(stored.node().name()),
                    LinkedHashMap::new,
                    Collectors.toList()));
    groups.forEach(
        (key, group) ->
            columns.put(
                key,
                new Column(
                    group.get(0).node().name(),
                    mergeColumn(
                        group,
                        listUnitConversions(
                            keepsNanoseconds, submicrosecondNames.contains(key))))));
  }

  /** Returns the conversions of the files' types to try, in order. */
  private static List<UnaryOperator<SqlType>> listUnitConversions(
      boolean keepsNanoseconds, boolean hasSubmicroseconds) {
    if (hasSubmicroseconds) {
      return List.of(type -> type, MergedSchema::addNanoseconds, SqlTypes::removeNanoseconds);
    }
    return keepsNanoseconds
        ? List.of(type -> type, SqlTypes::removeNanoseconds)
        : List.of(SqlTypes::removeNanoseconds);
  }

  private static SqlType addNanoseconds(SqlType type) {
    if (type.equals(SqlType.TIMESTAMP) || type.equals(SqlType.DATE)) {
      return SqlType.of(SqlType.Kind.TIMESTAMP_NS);
    }
    return type.equals(SqlType.TIMESTAMPTZ) ? SqlType.of(SqlType.Kind.TIMESTAMPTZ_NS) : type;
  }

  private SqlType mergeColumn(
      List<StoredColumn> group, List<UnaryOperator<SqlType>> unitConversions) {
    String name = group.get(0).node().name();
    for (StoredColumn stored : group) {
      Optional<String> problem = stored.node().findProblem();
      if (problem.isPresent()) {
        problems.put(name, "in " + stored.file() + " " + problem.get());
        return stored.node().kind() == SqlType.Kind.DECIMAL
            ? SqlType.of(SqlType.Kind.DOUBLE)
            : UNREADABLE_TYPE;
      }
    }
    Optional<SqlType> merged =
        mergeUnits(name, group, unitConversions)
            .or(() -> mergeValues(name, group, unitConversions));
    if (merged.isPresent()) {
      problems.remove(name);
      return merged.get();
    }
    return group.stream()
        .map(stored -> stored.node().getType(SqlType.TIMESTAMP))
        .filter(type -> !type.containsType(SqlType.NULL::equals))
        .findFirst()
        .orElse(UNREADABLE_TYPE);
  }

  private Optional<SqlType> mergeUnits(
      String name, List<StoredColumn> group, List<UnaryOperator<SqlType>> unitConversions) {
    // A timestamp without a stated kind is an instant if the other files have instants.
    for (SqlType timestamp : List.of(SqlType.TIMESTAMP, SqlType.TIMESTAMPTZ)) {
      for (UnaryOperator<SqlType> conversion : unitConversions) {
        Optional<SqlType> type =
            mergeTypes(name, group, node -> conversion.apply(node.getType(timestamp)));
        if (type.isPresent()) {
          return type;
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Returns a type that holds the values which the statistics allow, although none holds the stored
   * types. pandas writes DOUBLE for integers with a NULL, and for a column of only NULLs.
   */
  private Optional<SqlType> mergeValues(
      String name, List<StoredColumn> group, List<UnaryOperator<SqlType>> unitConversions) {
    List<StoredColumn> withValues =
        group.stream().filter(stored -> stored.range().get().mayHaveValue()).toList();
    if (withValues.isEmpty()) {
      return mergeUnits(name, group.subList(group.size() - 1, group.size()), unitConversions);
    }
    List<StoredColumn> others =
        withValues.stream().filter(stored -> !hasSmallIntegers(stored)).toList();
    boolean fitsDouble =
        !others.isEmpty()
            && others.stream()
                .allMatch(stored -> stored.node().getType(SqlType.TIMESTAMP).isFloatingPoint());
    return mergeUnits(name, withValues, unitConversions)
        .or(() -> fitsDouble ? Optional.of(SqlType.of(SqlType.Kind.DOUBLE)) : Optional.empty());
  }

  private static boolean hasSmallIntegers(StoredColumn stored) {
    ValueRange range = stored.range().get();
    return stored.node().getType(SqlType.TIMESTAMP).isInteger()
        && Stream.of(range.lower(), range.upper())
            .allMatch(
                bound ->
                    bound instanceof BigDecimal number
                        && number.abs().compareTo(MAXIMUM_EXACT_INTEGER) <= 0);
  }

  /** Returns the common type, or records the first conflict in {@link #problems}. */
  private Optional<SqlType> mergeTypes(
      String name, List<StoredColumn> group, Function<FieldNode, SqlType> getType) {
    SqlType type = SqlType.NULL;
    Location origin = group.get(0).file();
    for (StoredColumn stored : group) {
      SqlType storedType = getType.apply(stored.node());
      Optional<SqlType> merged = SqlTypes.mergeTypes(type, storedType);
      if (merged.isEmpty()) {
        problems.putIfAbsent(
            name,
            "has type %s in %s and type %s in %s, and no type holds both without loss"
                .formatted(type, origin, storedType, stored.file()));
        return merged;
      }
      origin = merged.get().equals(type) ? origin : stored.file();
      type = merged.get();
    }
    return Optional.of(type);
  }

  /** Adds {@code column} unless one has its name, and returns the column that has the name. */
  Column addColumn(Column column) {
    return columns.computeIfAbsent(SqlTypes.foldName(column.name()), unused -> column);
  }

  /** Records why a column cannot be read, as the predicate of a sentence about it. */
  void addProblem(String columnName, String problem) {
    problems.putIfAbsent(columnName, problem);
  }

  List<Column> getColumns() {
    return List.copyOf(columns.values());
  }

  /** Returns the columns that some file stores in nanoseconds, with that unit in their types. */
  List<Column> listNanosecondColumns() {
    List<Column> result = new ArrayList<>();
    columns.forEach(
        (key, column) -> {
          SqlType microsecondType = SqlTypes.removeNanoseconds(column.type());
          SqlType type = microsecondType;
          for (StoredColumn stored : groups.getOrDefault(key, List.of())) {
            for (SqlType int96Type : List.of(SqlType.TIMESTAMP, SqlType.TIMESTAMPTZ)) {
              type = copyNanoseconds(stored.node().getType(addNanoseconds(int96Type)), type);
            }
          }
          if (!type.equals(microsecondType)) {
            result.add(new Column(column.name(), type));
          }
        });
    return result;
  }

  /** Returns {@code target} with a nanosecond type wherever {@code source} has one. */
  private static SqlType copyNanoseconds(SqlType source, SqlType target) {
    if (target.getChildren().isEmpty()) {
      return SqlTypes.removeNanoseconds(source).equals(target) ? source : target;
    }
    return target.withChildren(
        target.getChildren().stream()
            .map(
                field ->
                    new SqlType.Field(
                        field.name(),
                        copyNanoseconds(
                            source.findChildType(field.name()).orElse(SqlType.NULL), field.type())))
            .toList());
  }

  /** Refuses a column whose type is unsupported, or differs between files beyond merging. */
  void checkReadable(String columnName) {
    String problem = problems.get(columnName);
    if (problem != null) {
      throw StagewriteException.ofInvalidInput(
          "Column '%s' of input '%s' %s", columnName, inputName, problem);
    }
  }
}

package dev.stagewrite.input.fetch;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.DefaultValue;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.parquet.BitmapColumn;
import dev.stagewrite.parquet.FieldNode;
import dev.stagewrite.parquet.FileSelection;
import dev.stagewrite.parquet.GeneratedColumn;
import dev.stagewrite.parquet.ParquetField;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.parquet.format.SchemaElement;

/**
 * Names the columns of an input's local copies, and computes the input's columns from them.
 *
 * <p>One scan must read all copies, because DuckDB does not keep the order of the branches of a
 * UNION ALL below an aggregate. So each representation of a column gets a name of its own, which is
 * NULL in the copies that have another one.
 */
final class ColumnConversions {
  private static final String DELETED_NAME = "stagewrite_is_deleted";
  private static final String ANY_NAME = "value";

  private final Map<String, SqlType> typesByName = new LinkedHashMap<>();
  private final Map<Representation, String> copyNames = new HashMap<>();
  private final Map<String, List<String>> expressionsByName = new HashMap<>();
  private final Set<String> computedNames = new HashSet<>();

  private boolean hasDeletes;

  private record Representation(String name, List<SchemaElement> elements, String expression) {}

  ColumnConversions(List<Column> columns) {
    columns.forEach(column -> typesByName.put(column.name(), column.type()));
  }

  /** Returns the names of the fetched columns, in order. */
  Set<String> listNames() {
    return typesByName.keySet();
  }

  /** Registers {@code field} as a file's representation of the column {@code name}. */
  FileSelection.CopiedField addField(
      String name, ParquetField field, DefaultValue defaults, boolean isTruncated) {
    SqlType type = requireNonNull(typesByName.get(name));
    FieldNode node = field.node();
    if (node.needsConversion(type, defaults)) {
      computedNames.add(name);
    }
    List<SchemaElement> elements = node.toElements(ANY_NAME, type);
    elements.get(0).unsetRepetition_type();
    String copyName =
        chooseName(name, elements, value -> node.formatValue(value, type, defaults, isTruncated));
    return new FileSelection.CopiedField(field, node.toElements(copyName, type));
  }

  /** Registers a generated representation, which {@code createColumn} builds under a given name. */
  GeneratedColumn addGeneratedColumn(String name, Function<String, GeneratedColumn> createColumn) {
    SchemaElement element = createColumn.apply(ANY_NAME).toElement().setRepetition_type(null);
    return createColumn.apply(chooseName(name, List.of(element), value -> value));
  }

  /** Returns the column that hides {@code deletedRows}. Every copy of the input must have one. */
  GeneratedColumn addDeletedRows(BitSet deletedRows) {
    hasDeletes = true;
    return new BitmapColumn(DELETED_NAME, deletedRows);
  }

  private String chooseName(
      String name, List<SchemaElement> elements, UnaryOperator<String> formatValue) {
    return copyNames.computeIfAbsent(
        new Representation(name, elements, formatValue.apply(ANY_NAME)),
        unused -> {
          List<String> expressions =
              expressionsByName.computeIfAbsent(name, key -> new ArrayList<>());
          String copyName = expressions.isEmpty() ? name : "stagewrite_column_" + copyNames.size();
          expressions.add(
              "CAST("
                  + formatValue.apply(Sql.quoteIdentifier(copyName))
                  + " AS "
                  + typesByName.get(name)
                  + ")");
          return copyName;
        });
  }

  boolean isUnconverted(String name, SqlType storedType) {
    return storedType.equals(typesByName.get(name)) && !computedNames.contains(name);
  }

  /**
   * Returns a SELECT from the copies. The {@code unconvertedNames} keep the types of {@code
   * sourceSql}.
   */
  String formatSelect(String sourceSql, Set<String> unconvertedNames) {
    StringJoiner selectList = new StringJoiner(", ").setEmptyValue("NULL");
    for (Map.Entry<String, SqlType> column : typesByName.entrySet()) {
      String name = column.getKey();
      selectList.add(
          (unconvertedNames.contains(name)
                  ? ""
                  : Sql.guardParquetColumn(formatValue(name), column.getValue()) + " AS ")
              + Sql.quoteIdentifier(name));
    }
    return "SELECT "
        + selectList
        + " FROM "
        + sourceSql
        + (hasDeletes ? " WHERE NOT " + DELETED_NAME : "");
  }

  private String formatValue(String name) {
    List<String> expressions =
        expressionsByName.getOrDefault(
            name, List.of("CAST(NULL AS " + typesByName.get(name) + ")"));
    return expressions.size() == 1
        ? expressions.get(0)
        : "coalesce(" + String.join(", ", expressions) + ")";
  }

  Optional<String> findDeletedColumn() {
    return hasDeletes ? Optional.of(DELETED_NAME) : Optional.empty();
  }
}

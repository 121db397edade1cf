package dev.stagewrite.query.relation;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** One term of an ORDER BY clause. */
public record SortKey(String column, boolean isDescending, boolean isNullsFirst) {
  /** Returns the columns of {@code order}. */
  public static List<String> listColumns(List<SortKey> order) {
    return order.stream().map(SortKey::column).toList();
  }

  /** Returns {@code order}, followed by those of {@code columns} that it lacks. */
  public static List<SortKey> appendColumns(List<SortKey> order, List<String> columns) {
    List<String> sortedColumns = listColumns(order);
    return Stream.concat(
            order.stream(),
            columns.stream()
                .filter(column -> !sortedColumns.contains(column))
                .map(column -> new SortKey(column, false, false)))
        .toList();
  }

  /** Returns {@code order} over the columns that {@code newNames} maps its columns to. */
  static List<SortKey> renameColumns(List<SortKey> order, Map<String, String> newNames) {
    return order.stream()
        .map(
            key ->
                new SortKey(
                    requireNonNull(newNames.get(key.column())),
                    key.isDescending(),
                    key.isNullsFirst()))
        .toList();
  }

  /** Returns the syntax tree of this term. */
  public JsonNode toTree() {
    return JsonNodeFactory.instance
        .objectNode()
        .put("type", isDescending ? "DESCENDING" : "ASCENDING")
        .put("null_order", isNullsFirst ? "NULLS FIRST" : "NULLS LAST")
        .set("expression", SyntaxTrees.createReference(column));
  }

  /** Returns the SQL of this term. */
  public String formatTerm() {
    return column + (isDescending ? " DESC" : "") + (isNullsFirst ? " NULLS FIRST" : " NULLS LAST");
  }
}

package dev.stagewrite.query.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The output of a plan operator.
 *
 * @param isSplit true if each batch computes its own share of the rows; false if every batch
 *     computes all of them
 */
record Relation(List<PlanColumn> columns, boolean isSplit) {
  /** Returns a relation that depends on no input. */
  static Relation ofIndependentColumns(int columnCount) {
    return new Relation(Collections.nCopies(columnCount, PlanColumn.INDEPENDENT), false);
  }

  PlanColumn getColumn(int index) {
    if (index < 0 || index >= columns.size()) {
      throw new UnknownPlanException("a reference to column " + index + " of " + columns.size());
    }
    return columns.get(index);
  }

  Relation appendRelation(Relation other) {
    return new Relation(
        Stream.concat(columns.stream(), other.columns.stream()).toList(), isSplit || other.isSplit);
  }

  Relation appendColumns(List<PlanColumn> otherColumns) {
    return appendRelation(new Relation(otherColumns, false));
  }

  Relation withColumns(List<PlanColumn> otherColumns) {
    return new Relation(otherColumns, isSplit);
  }

  /** Applies a projection map; an empty one keeps all columns. */
  Relation selectColumns(JsonNode indexes) {
    return indexes.isEmpty()
        ? this
        : withColumns(indexes.valueStream().map(index -> getColumn(index.asInt())).toList());
  }

  /** Returns the relation above an operator that filters must not be moved below. */
  Relation withoutOrigins() {
    return withColumns(columns.stream().map(PlanColumn::withoutOrigin).toList());
  }

  /** Returns the relation after an outer join has added rows of NULLs to it. */
  Relation withNullRows() {
    return withColumns(
        columns.stream().map(column -> column.withoutOrigin().withKeys(Set.of())).toList());
  }

  /** Records that two columns are equal in every row. */
  Relation withEqualColumns(int firstIndex, int secondIndex) {
    Set<String> keys = new HashSet<>(getColumn(firstIndex).keys());
    keys.addAll(getColumn(secondIndex).keys());
    List<PlanColumn> copy = new ArrayList<>(columns);
    copy.set(firstIndex, getColumn(firstIndex).withKeys(keys));
    copy.set(secondIndex, getColumn(secondIndex).withKeys(keys));
    return withColumns(copy);
  }
}

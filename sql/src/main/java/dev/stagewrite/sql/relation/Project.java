package dev.stagewrite.sql.relation;

import dev.stagewrite.engine.RowOrdinals;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Returns {@code keptColumns} of its input, and computes {@code items} from the input's columns.
 */
public record Project(Operator input, List<String> keptColumns, Map<String, Expression> items)
    implements Operator {
  /** An item that numbers the rows of all batches of a stage in their order, with gaps. */
  public static final Expression ROW_ORDINAL =
      Expression.of(RowOrdinals.ORDINAL_SQL).markVolatile();

  /** Returns {@code input} with additional columns. */
  public static Operator addColumns(Operator input, Map<String, Expression> items) {
    return items.isEmpty() ? input : new Project(input, input.listColumns(), items);
  }

  /** Returns {@code input} without the columns outside {@code columns}. */
  public static Operator keepColumns(Operator input, Collection<String> columns) {
    List<String> inputColumns = input.listColumns();
    List<String> keptColumns = inputColumns.stream().filter(columns::contains).toList();
    return keptColumns.equals(inputColumns) ? input : new Project(input, keptColumns, Map.of());
  }

  /** Returns the columns of {@code input} that {@code oldNames} maps to, under the map's keys. */
  public static Project renameColumns(Operator input, Map<String, String> oldNames) {
    Map<String, Expression> items = new LinkedHashMap<>();
    oldNames.forEach((name, oldName) -> items.put(name, Expression.ofColumn(oldName)));
    return new Project(input, List.of(), items);
  }

  /** Returns the input column of each item that only copies one. */
  public Map<String, String> listCopiedColumns() {
    Map<String, String> oldNames = new HashMap<>();
    items.forEach(
        (name, item) -> item.findColumn().ifPresent(column -> oldNames.put(name, column)));
    return oldNames;
  }

  @Override
  public List<String> listColumns() {
    return Operator.mergeColumns(keptColumns, items.keySet());
  }

  @Override
  public List<Operator> listInputs() {
    return List.of(input);
  }

  @Override
  public Operator mapInputs(UnaryOperator<Operator> mapper) {
    return new Project(mapper.apply(input), keptColumns, items);
  }

  @Override
  public Collection<Expression> listExpressions() {
    return items.values();
  }

  @Override
  public boolean isOrderSensitive() {
    return items.containsValue(ROW_ORDINAL);
  }
}

package dev.stagewrite.sql.arithmetic;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.syntax.InvalidInputs;
import dev.stagewrite.sql.syntax.NodeMapper;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlNode;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the columns and aliases that the body of a lambda reads from its query, which the bound
 * plan does not locate. Each argument must be a node of the context's tree.
 */
public final class CapturedValues {
  private final AnalysisContext context;
  private @Nullable NameResolver names;

  public CapturedValues(AnalysisContext context) {
    this.context = context;
  }

  /** Replaces each alias of a select item in {@code expression} by that item's expression. */
  public SqlExpression expandAliases(SqlExpression expression) {
    NodeMapper mapper =
        new NodeMapper() {
          @Override
          public SqlNode mapNode(SqlNode node) {
            return node instanceof ColumnReference name && mayBeAlias(name)
                ? findResolution(name)
                    .map(Resolution::alias)
                    .map(item -> mapNode(item.expression()))
                    .orElse(node)
                : replaceChildren(node);
          }
        };
    return mapper.mapChild(expression);
  }

  /** Returns whether each name in {@code expression} reads a column of a table. */
  private boolean readsOnlyColumns(SqlExpression expression) {
    return expression.findNodes(ColumnReference.class).stream()
        .allMatch(name -> findColumn(name).isPresent());
  }

  /** Returns whether {@code expression} reads only columns, and is a struct, list or map. */
  public boolean hasNestedType(SqlExpression expression) {
    return readsOnlyColumns(expression)
        && isNested(() -> getNames().getTypes().getType(expression));
  }

  /**
   * Returns the length of the longest prefix of {@code name} that is a column of a table, or a
   * field of its structs. It is empty if {@code name} reads no such column.
   */
  public Optional<Integer> findFieldPathLength(ColumnReference name) {
    return findColumn(name)
        .map(
            resolution -> {
              List<String> fields = resolution.fieldNames();
              int fieldCount = 0;
              while (fieldCount < fields.size()
                  && isNestedField(resolution, fields.subList(0, fieldCount))) {
                fieldCount++;
              }
              return name.path().size() - fields.size() + fieldCount;
            });
  }

  private boolean isNestedField(Resolution resolution, List<String> fieldNames) {
    TypeResolver types = getNames().getTypes();
    Origin column = requireNonNull(resolution.column()).origin();
    return isNested(
        () ->
            fieldNames.isEmpty() ? types.getType(column) : types.getFieldType(column, fieldNames));
  }

  private static boolean isNested(Supplier<SqlType> type) {
    return InvalidInputs.tryCompute(type)
        .filter(found -> !found.getChildren().isEmpty())
        .isPresent();
  }

  private boolean mayBeAlias(ColumnReference name) {
    return context.hasNode(
        Select.class,
        select ->
            select.items().stream()
                .anyMatch(item -> item.alias().equalsIgnoreCase(name.getName())));
  }

  private Optional<Resolution> findColumn(ColumnReference name) {
    return findResolution(name)
        .filter(found -> found.column() != null && !found.column().sources().isEmpty());
  }

  private Optional<Resolution> findResolution(ColumnReference name) {
    // NameResolver requires a valid query.
    return context.tryBind().findError().isPresent()
        ? Optional.empty()
        : InvalidInputs.tryCompute(() -> getNames().findResolution(name)).flatMap(found -> found);
  }

  private NameResolver getNames() {
    if (names == null) {
      names = new NameResolver(context);
    }
    return names;
  }
}

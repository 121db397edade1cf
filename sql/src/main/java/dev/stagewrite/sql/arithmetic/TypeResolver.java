package dev.stagewrite.sql.arithmetic;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.arithmetic.Origin.Computed;
import dev.stagewrite.sql.arithmetic.Origin.Exported;
import dev.stagewrite.sql.arithmetic.Origin.Merged;
import dev.stagewrite.sql.arithmetic.Origin.Opaque;
import dev.stagewrite.sql.arithmetic.Origin.TableRow;
import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.InvalidInputs;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.NodeMapper;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Lambda;
import dev.stagewrite.sql.syntax.SqlExpression.PositionalReference;
import dev.stagewrite.sql.syntax.SqlExpression.Star;
import dev.stagewrite.sql.syntax.SqlExpression.Subquery;
import dev.stagewrite.sql.syntax.SqlNode;
import dev.stagewrite.sql.syntax.SyntaxPrinter;
import dev.stagewrite.sql.syntax.TableSource;
import dev.stagewrite.sql.syntax.TableSource.DerivedTable;
import dev.stagewrite.sql.syntax.TableSource.NamedTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the type of any expression of a query. DuckDB describes the expression alone, over one row
 * that has a typed NULL for each name and subquery in it. The query's bound plan cannot replace
 * that: it has no text locations for folded constants, macros and repeated keys.
 */
final class TypeResolver {
  private static final String ROW_TABLE_NAME = "stagewrite_row";

  /** The table of typed NULLs. */
  static final FromItem ROW_TABLE = new FromItem(new NamedTable(List.of(ROW_TABLE_NAME), null));

  private final Engine engine;
  private final NameResolver names;
  private final IdentityHashMap<Origin, SqlType> typesByOrigin = new IdentityHashMap<>();
  private final Map<String, List<Column>> columnsBySql = new HashMap<>();

  TypeResolver(Engine engine, NameResolver names) {
    this.engine = engine;
    this.names = names;
  }

  static boolean isExact(SqlType type) {
    return type.isInteger() || type.getKind() == SqlType.Kind.DECIMAL;
  }

  /** Returns 0 for a type other than DECIMAL. */
  static int getScale(SqlType type) {
    return type.getKind() == SqlType.Kind.DECIMAL ? type.getScale() : 0;
  }

  static Query selectAll(FromItem table) {
    return new Query(new Select(List.of(new Item(new Star())), table));
  }

  SqlType getType(SqlExpression expression) {
    return getType(names.resolveExpression(expression));
  }

  SqlType getType(Origin origin) {
    SqlType type = typesByOrigin.get(origin);
    if (type == null) {
      type = computeType(origin);
      typesByOrigin.put(origin, type);
    }
    return type;
  }

  /** Returns false for a value that DuckDB cannot bind, such as a field that its struct lacks. */
  boolean hasType(Origin origin) {
    return InvalidInputs.tryCompute(() -> getType(origin)).isPresent();
  }

  private SqlType computeType(Origin origin) {
    if (origin instanceof Computed computed) {
      return describeItem(new Item(computed.expression())).get(0).type();
    }
    if (origin instanceof Exported exported) {
      return getCommonType(exported.column().listOrigins());
    }
    if (origin instanceof Merged merged) {
      return getCommonType(List.of(merged.left().origin(), merged.right().origin()));
    }
    return origin instanceof TableRow row
        ? SqlType.ofStruct(
            row.columns().stream()
                .map(column -> new SqlType.Field(column.name(), getType(column.origin())))
                .toList())
        : ((Opaque) origin).type().get();
  }

  SqlType getCommonType(List<Origin> origins) {
    List<SqlType> types = origins.stream().map(this::getType).distinct().toList();
    return types.size() == 1
        ? types.get(0)
        : describeSql(
                types.stream()
                    .map(type -> "SELECT " + formatNull(type))
                    .collect(Collectors.joining(" UNION ALL ")),
                List.of())
            .get(0)
            .type();
  }

  SqlType getFieldType(Origin struct, List<String> fieldNames) {
    String path = fieldNames.stream().map(Sql::quoteIdentifier).collect(Collectors.joining("."));
    return describeSql(
            "SELECT parent." + path + " FROM " + ROW_TABLE_NAME,
            List.of(new Column("parent", getType(struct))))
        .get(0)
        .type();
  }

  /** Returns the columns of a select item without stars. */
  List<Column> describeItem(Item item) {
    List<Column> row = new ArrayList<>();
    Item closedItem = new Item(item.alias(), replaceNames(item.expression(), row));
    // Any mix of columns, aggregates and windows binds if all columns are keys.
    return describeSql(
        SyntaxPrinter.formatQuery(engine, new Query(new Select(List.of(closedItem), ROW_TABLE)))
            + row.stream().map(Column::name).collect(Collectors.joining(", ", " GROUP BY (", ")")),
        row);
  }

  /** Returns the columns of a table function, whose arguments may read other tables. */
  List<Column> describeFunction(FromItem table) {
    List<Column> row = new ArrayList<>();
    String sql = SyntaxPrinter.formatQuery(engine, selectAll(replaceNames(table, row)));
    return describeSql("SELECT result.* FROM " + ROW_TABLE_NAME + ", (" + sql + ") result", row);
  }

  /**
   * Returns the names that {@code item} gives its columns, over a table with {@code columnNames}.
   */
  List<String> listStarNames(Item item, List<String> columnNames) {
    return describeSql(
            SyntaxPrinter.formatQuery(engine, new Query(new Select(List.of(item), ROW_TABLE))),
            columnNames.stream().map(name -> new Column(name, SqlType.BOOLEAN)).toList())
        .stream()
        .map(Column::name)
        .toList();
  }

  /** Returns the columns of {@code source}, which reads {@code input} as {@link #ROW_TABLE}. */
  List<Column> describeTable(TableSource source, List<NamedColumn> input) {
    // DESCRIBE cannot follow a WITH clause, unless it is in a subquery.
    return describeQuery(
        selectAll(new FromItem(new DerivedTable(selectAll(new FromItem(source))))), input);
  }

  private List<Column> describeQuery(Query query, List<NamedColumn> input) {
    return describeSql(
        SyntaxPrinter.formatQuery(engine, query),
        input.stream().map(column -> new Column(column.name(), getType(column.origin()))).toList());
  }

  /**
   * Replaces each free name and subquery in {@code root} by a column, which it adds to {@code row}.
   */
  private <T extends SqlNode> T replaceNames(T root, List<Column> row) {
    Set<Lambda> ownLambdas = Expressions.toIdentitySet(root.findOwnNodes(Lambda.class).stream());
    Map<SqlNode, ColumnReference> references = new HashMap<>();
    return new NodeMapper() {
      @Override
      public SqlNode mapNode(SqlNode node) {
        if (node instanceof Subquery subquery) {
          return addColumn(
              node,
              subquery.kind() == Subquery.Kind.SCALAR
                  ? getCommonType(
                      names.getColumns().listOutputs(subquery.query()).get(0).listOrigins())
                  : SqlType.BOOLEAN);
        }
        if (!(node instanceof ColumnReference || node instanceof PositionalReference)) {
          return replaceChildren(node);
        }
        Origin origin = names.resolveExpression((SqlExpression) node);
        // This keeps current_date, and an alias in an argument that must be constant.
        if (origin instanceof Computed computed && computed.expression().listChildren().isEmpty()) {
          return computed.expression();
        }
        return names.findLambda(origin).filter(ownLambdas::contains).isPresent()
            ? node
            : addColumn(node, getType(origin));
      }

      private ColumnReference addColumn(SqlNode node, SqlType type) {
        String name = "stagewrite_" + row.size();
        if (references.putIfAbsent(node, new ColumnReference(name)) == null) {
          row.add(new Column(name, type));
        }
        return requireNonNull(references.get(node));
      }
    }.mapChild(root);
  }

  private List<Column> describeSql(String sql, List<Column> row) {
    String items =
        row.stream()
            .map(column -> formatNull(column.type()) + " AS " + Sql.quoteIdentifier(column.name()))
            .collect(Collectors.joining(", "));
    try {
      return columnsBySql.computeIfAbsent(
          "WITH %s AS (SELECT %s) %s".formatted(ROW_TABLE_NAME, row.isEmpty() ? "1" : items, sql),
          engine::describeQuery);
    } catch (StagewriteException e) {
      throw e.getCode() == ErrorCode.INVALID_INPUT
          ? Refusals.createRefusal("an expression whose type is unknown (" + e.getMessage() + ")")
          : e;
    }
  }

  private static String formatNull(SqlType type) {
    return type.equals(SqlType.NULL) ? "NULL" : "CAST(NULL AS " + type + ")";
  }
}

package dev.stagewrite.sql.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.JsonObject;
import dev.stagewrite.sql.syntax.Modifier.DistinctOn;
import dev.stagewrite.sql.syntax.Modifier.Limit;
import dev.stagewrite.sql.syntax.Modifier.OrderBy;
import dev.stagewrite.sql.syntax.QueryBody.Compound;
import dev.stagewrite.sql.syntax.QueryBody.RecursiveUnion;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression.Between;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Case;
import dev.stagewrite.sql.syntax.SqlExpression.Cast;
import dev.stagewrite.sql.syntax.SqlExpression.Collate;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Comparison;
import dev.stagewrite.sql.syntax.SqlExpression.DefaultKeyword;
import dev.stagewrite.sql.syntax.SqlExpression.Lambda;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.SqlExpression.Operation;
import dev.stagewrite.sql.syntax.SqlExpression.Parameter;
import dev.stagewrite.sql.syntax.SqlExpression.PositionalReference;
import dev.stagewrite.sql.syntax.SqlExpression.Star;
import dev.stagewrite.sql.syntax.SqlExpression.Subquery;
import dev.stagewrite.sql.syntax.SqlExpression.TypeName;
import dev.stagewrite.sql.syntax.TableSource.DerivedTable;
import dev.stagewrite.sql.syntax.TableSource.JoinedTables;
import dev.stagewrite.sql.syntax.TableSource.NamedTable;
import dev.stagewrite.sql.syntax.TableSource.NoTable;
import dev.stagewrite.sql.syntax.TableSource.Pivot;
import dev.stagewrite.sql.syntax.TableSource.Show;
import dev.stagewrite.sql.syntax.TableSource.TableFunction;
import dev.stagewrite.sql.syntax.TableSource.ValueRows;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts the result of {@code json_serialize_sql} to syntax nodes, and refuses any key or value
 * that it does not know. The keys are those of DuckDB's {@code storage/serialization/*.json}.
 */
public final class SyntaxReader {
  private final IdentityHashMap<SqlExpression, TextSpan> spans = new IdentityHashMap<>();

  private SyntaxReader() {}

  static List<ParsedQuery> readStatements(JsonNode result) {
    return JsonObject.convertObject(
        result,
        root -> {
          root.skipKeys("error");
          SyntaxReader reader = new SyntaxReader();
          return root.readList(
              "statements",
              statement -> new ParsedQuery(reader.readStatement(statement), reader.spans));
        });
  }

  private Query readStatement(JsonObject node) {
    node.skipKeys("named_param_map");
    return node.readObject("node", this::readQuery);
  }

  private Query readQuery(JsonObject node) {
    return new Query(
        node.readObject("cte_map", map -> map.readList("map", this::readCte)),
        readBody(node),
        node.readList("modifiers", this::readModifier));
  }

  private Cte readCte(JsonObject entry) {
    return entry.readObject(
        "value",
        node ->
            new Cte(
                entry.readText("key"),
                node.readTexts("aliases"),
                node.readEnum("materialized", Cte.Materialization.class),
                node.readList("key_targets", this::readItem),
                node.readList("payload_aggregates", this::readItem),
                node.readObject("query_node", this::readQuery)));
  }

  private QueryBody readBody(JsonObject node) {
    String type = node.readText("type");
    return switch (type) {
      case "SELECT_NODE" ->
          new Select(
              node.readList("select_list", this::readItem),
              node.readObject("from_table", this::readFromItem),
              node.readOptional("where_clause", this::readOperand),
              new Select.GroupBy(
                  node.readList("group_expressions", this::readOperand),
                  node.readRaw("group_sets")
                      .valueStream()
                      .map(set -> set.valueStream().map(JsonNode::asInt).toList())
                      .toList(),
                  node.readText("aggregate_handling").equals("FORCE_AGGREGATES")),
              node.readOptional("having", this::readOperand),
              node.readOptional("qualify", this::readOperand),
              node.readOptional("sample", SyntaxReader::readSample));
      case "SET_OPERATION_NODE" ->
          new Compound(
              node.readEnum("setop_type", Compound.Kind.class),
              node.readBoolean("setop_all", true),
              node.readList("children", this::readQuery));
      case "RECURSIVE_CTE_NODE" ->
          new RecursiveUnion(
              node.readText("cte_name"),
              node.readTexts("aliases"),
              node.readList("key_targets", this::readItem),
              node.readBoolean("union_all", false),
              node.readObject("left", this::readQuery),
              node.readObject("right", this::readQuery));
      default ->
          throw StagewriteException.ofInvalidInput(
              "The SQL must be exactly one SELECT statement, but it contains %s",
              type.replace("_QUERY_NODE", ""));
    };
  }

  private Modifier readModifier(JsonObject node) {
    return switch (node.readText("type")) {
      case "DISTINCT_MODIFIER" ->
          new DistinctOn(node.readList("distinct_on_targets", this::readOperand));
      case "ORDER_MODIFIER" -> new OrderBy(readOrderKeys(node, "orders"));
      case "LIMIT_MODIFIER" ->
          new Limit(
              node.readOptional("limit", this::readOperand),
              node.readOptional("offset", this::readOperand),
              node.readText("limit_type").equals("PERCENTAGE"));
      default -> throw node.createFailure("an unknown modifier");
    };
  }

  private List<OrderKey> readOrderKeys(JsonObject parent, String key) {
    return parent.readList(
        key,
        node ->
            new OrderKey(
                node.readObject("expression", this::readOperand),
                node.readEnum("type", OrderKey.Direction.class),
                node.readEnum("null_order", OrderKey.NullOrder.class)));
  }

  private static Sample readSample(JsonObject node) {
    return new Sample(
        node.readObject(
            "sample_size",
            size -> {
              size.skipKeys("type", "is_null");
              return size.readRaw("value").decimalValue();
            }),
        node.readBoolean("is_percentage", false),
        node.readText("method"),
        node.readLong("seed", 0),
        node.readBoolean("repeatable", false));
  }

  private FromItem readFromItem(JsonObject node) {
    node.skipKeys("query_location", "query_location_length");
    return new FromItem(
        readSource(node),
        node.readText("alias"),
        node.readTexts("column_name_alias"),
        node.readOptional("sample", SyntaxReader::readSample));
  }

  private TableSource readSource(JsonObject node) {
    return switch (node.readText("type")) {
      case "BASE_TABLE" ->
          new NamedTable(
              readPath(node, "catalog_name", "schema_name", "table_name"),
              node.readOptional(
                  "at_clause",
                  clause ->
                      new Item(
                          clause.readText("unit"), clause.readObject("expr", this::readOperand))));
      case "EMPTY" -> new NoTable();
      case "EXPRESSION_LIST" -> new ValueRows(node.readRows("values", this::readOperand));
      case "JOIN" -> readJoin(node);
      case "PIVOT" ->
          new Pivot(
              node.readObject("source", this::readFromItem),
              node.readList("aggregates", this::readItem),
              node.readTexts("unpivot_names"),
              node.readList("pivots", this::readDimension),
              node.readTexts("groups"),
              node.readBoolean("include_nulls", false));
      case "SHOW_REF" ->
          new Show(
              node.readEnum("show_type", Show.Kind.class),
              readPath(node, "catalog_name", "schema_name", "table_name"),
              node.readOptional("query", this::readQuery));
      case "SUBQUERY" -> new DerivedTable(node.readObject("subquery", this::readStatement));
      case "TABLE_FUNCTION" ->
          new TableFunction(
              node.readObject("function", this::readOperand),
              node.readText("with_ordinality").equals("WITH_ORDINALITY"));
      default -> throw node.createFailure("an unknown table source");
    };
  }

  private JoinedTables readJoin(JsonObject node) {
    SqlExpression ranking = node.readOptional("ranking_expression", this::readOperand);
    return new JoinedTables(
        node.readObject("left", this::readFromItem),
        node.readObject("right", this::readFromItem),
        node.readEnum("join_type", JoinedTables.Kind.class),
        node.readEnum("ref_type", JoinedTables.Matching.class),
        node.readOptional("condition", this::readOperand),
        node.readTexts("using_columns"),
        node.readBoolean("is_implicit", true),
        ranking == null
            ? null
            : new JoinedTables.Nearest(
                ranking,
                node.readLong("nearest_count", 1),
                node.readEnum("nearest_order_type", OrderKey.Direction.ASCENDING),
                node.readBoolean("nearest_approx", false)));
  }

  private Pivot.Dimension readDimension(JsonObject node) {
    return new Pivot.Dimension(
        node.readList("pivot_expressions", this::readOperand),
        node.readTexts("unpivot_names"),
        node.readList(
            "entries",
            entry ->
                new Pivot.Entry(
                    entry.readRaw("values").valueStream().map(JsonNode::toString).toList(),
                    entry.readOptional("star_expr", this::readOperand),
                    entry.readText("alias"))),
        node.readText("pivot_enum"));
  }

  /** The {@code redundantKeys} repeat parts of the qualified name for earlier DuckDB versions. */
  private static List<String> readPath(JsonObject node, String... redundantKeys) {
    node.skipKeys(redundantKeys);
    return node.readObject("qualified_name", name -> name.readTexts("path"));
  }

  /** DuckDB prints no alias of an operand, so this drops it. */
  private SqlExpression readOperand(JsonObject node) {
    return readItem(node).expression();
  }

  private Item readItem(JsonObject node) {
    SqlExpression expression = readUnnamedExpression(node);
    spans.put(expression, TextSpan.read(node));
    return new Item(node.readText("alias"), expression);
  }

  private SqlExpression readUnnamedExpression(JsonObject node) {
    node.skipKeys("type");
    return switch (node.readText("class")) {
      case "BETWEEN" ->
          new Between(
              node.readObject("input", this::readOperand),
              node.readObject("lower", this::readOperand),
              node.readObject("upper", this::readOperand));
      case "CASE" ->
          new Case(
              node.readList(
                  "case_checks",
                  branch ->
                      new Case.When(
                          branch.readObject("when_expr", this::readOperand),
                          branch.readObject("then_expr", this::readOperand))),
              node.readObject("else_expr", this::readOperand));
      case "CAST" ->
          new Cast(
              node.readObject("child", this::readOperand),
              (TypeName) node.readObject("type_expr", this::readOperand),
              node.readBoolean("try_cast", false));
      case "COLLATE" ->
          new Collate(node.readObject("child", this::readOperand), node.readText("collation"));
      case "COLUMN_REF" -> new ColumnReference(node.readTexts("column_names"));
      case "COMPARISON" ->
          new Comparison(
              node.readEnum("type", ComparisonType.class),
              node.readObject("left", this::readOperand),
              node.readObject("right", this::readOperand));
      case "CONJUNCTION", "OPERATOR" ->
          new Operation(
              node.readEnum("type", OperationType.class),
              node.readList("children", this::readOperand));
      case "CONSTANT" ->
          node.readObject(
              "literal",
              literal ->
                  new Literal(
                      literal.readEnum("kind", Literal.Kind.class), literal.readText("text")));
      case "DEFAULT" -> new DefaultKeyword();
      case "FUNCTION" ->
          readCall(
              node,
              ((OrderBy) node.readObject("order_bys", this::readModifier)).keys(),
              "filter",
              null);
      case "LAMBDA" ->
          new Lambda(
              node.readObject("lhs", this::readOperand),
              node.readObject("expr", this::readOperand),
              node.readText("syntax_type").equals("LAMBDA_KEYWORD"));
      case "PARAMETER" -> new Parameter(node.readText("identifier"));
      case "POSITIONAL_REFERENCE" -> new PositionalReference(node.readLong("index", 0));
      case "STAR" -> readStar(node);
      case "SUBQUERY" ->
          new Subquery(
              node.readEnum("subquery_type", Subquery.Kind.class),
              node.readObject("subquery", this::readStatement),
              node.readOptional("child", this::readOperand),
              node.readText("comparison_type").equals("INVALID")
                  ? null
                  : node.readEnum("comparison_type", ComparisonType.class));
      case "TYPE" ->
          new TypeName(
              readPath(node, "catalog", "schema", "type_name"),
              node.readList("children", this::readItem));
      case "WINDOW" ->
          readCall(node, readOrderKeys(node, "arg_orders"), "filter_expr", readOver(node));
      default -> throw node.createFailure("an unknown expression class");
    };
  }

  private Call readCall(
      JsonObject node, List<OrderKey> orderKeys, String filterKey, @Nullable Over over) {
    return new Call(
        readPath(node, "catalog", "schema", "function_name"),
        node.readList(
            "arguments",
            argument ->
                new Item(
                    argument.readText("name"),
                    argument.readObject("expression", this::readOperand))),
        node.readBoolean("is_operator", false),
        node.readBoolean("distinct", false),
        orderKeys,
        node.readOptional(filterKey, this::readOperand),
        node.readBoolean("export_state", false),
        over);
  }

  private Over readOver(JsonObject node) {
    boolean ignoresNulls = node.readBoolean("ignore_nulls", false);
    return new Over(
        node.readList("partitions", this::readOperand),
        readOrderKeys(node, "orders"),
        new Over.Bound(
            node.readEnum("start", Over.BoundaryType.class),
            node.readOptional("start_expr", this::readOperand)),
        new Over.Bound(
            node.readEnum("end", Over.BoundaryType.class),
            node.readOptional("end_expr", this::readOperand)),
        node.readEnum("exclude_clause", Over.Exclusion.NO_OTHER),
        (node.readBoolean("has_ignore_nulls", false) || ignoresNulls) ? ignoresNulls : null);
  }

  private Star readStar(JsonObject node) {
    return new Star(
        node.readText("relation_name"),
        node.readBoolean("columns", false),
        node.readOptional("expr", this::readOperand),
        Stream.concat(
                node.readTexts("exclude_list").stream().map(ColumnReference::new),
                node.readList("qualified_exclude_list", SyntaxReader::readQualifiedColumn).stream())
            .toList(),
        node.readList(
            "replace_list",
            entry -> new Item(entry.readText("key"), entry.readObject("value", this::readOperand))),
        node.readList(
            "rename_list",
            entry ->
                new Star.Rename(
                    entry.readObject("key", SyntaxReader::readQualifiedColumn),
                    entry.readText("value"))));
  }

  private static ColumnReference readQualifiedColumn(JsonObject node) {
    return new ColumnReference(
        SyntaxWriter.QUALIFIED_COLUMN_KEYS.stream()
            .map(node::readText)
            .filter(name -> !name.isEmpty())
            .toList());
  }
}

package dev.stagewrite.sql.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.engine.JsonObject;
import dev.stagewrite.sql.analysis.BoundExpression.AggregateCall;
import dev.stagewrite.sql.analysis.BoundExpression.Constant;
import dev.stagewrite.sql.analysis.BoundExpression.Construct;
import dev.stagewrite.sql.analysis.BoundExpression.Conversion;
import dev.stagewrite.sql.analysis.BoundExpression.Form;
import dev.stagewrite.sql.analysis.BoundExpression.IntervalConstant;
import dev.stagewrite.sql.analysis.BoundExpression.Reference;
import dev.stagewrite.sql.analysis.BoundExpression.ScalarCall;
import dev.stagewrite.sql.analysis.BoundExpression.WindowCall;
import dev.stagewrite.sql.syntax.ComparisonType;
import dev.stagewrite.sql.syntax.Over;
import dev.stagewrite.sql.syntax.TableSource.JoinedTables;
import dev.stagewrite.sql.syntax.TextSpan;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Converts the result of {@code json_serialize_plan} to bound nodes, and refuses any key or value
 * that it does not know. The keys are those of DuckDB's {@code storage/serialization/*.json}.
 */
final class BoundPlanReader {
  private BoundPlanReader() {}

  static BoundOperator readOperator(JsonObject node) {
    BoundOperator.Kind kind = node.readEnum("type", BoundOperator.Kind.class);
    // These describe the positions and types of columns, which each reference repeats.
    node.skipKeys("table_index", "window_index", "unnest_index", "pivot_index", "column_count");
    node.skipKeys("projection_map", "projections", "bindings", "column_ids");
    node.skipKeys("chunk_types", "expr_types", "return_types");
    return new BoundOperator(
        kind,
        readDetail(kind, node),
        node.readList("children", BoundPlanReader::readOperator),
        readOperatorExpressions(kind, node));
  }

  private static BoundOperator.Detail readDetail(BoundOperator.Kind kind, JsonObject node) {
    return switch (kind) {
      case LOGICAL_GET -> readScan(node);
      case LOGICAL_MATERIALIZED_CTE, LOGICAL_RECURSIVE_CTE -> {
        node.skipKeys("materialize", "ref_recurring", "internal_types");
        yield new BoundOperator.CteDefinition(
            node.readText("ctename"),
            (int) node.readLong("table_index", 0),
            node.readBoolean("union_all", false));
      }
      case LOGICAL_CTE_REF -> {
        node.skipKeys("is_recurring");
        yield new BoundOperator.CteScan(
            (int) node.readLong("cte_index", 0),
            node.readTexts("bound_columns"),
            node.readList("chunk_types", BoundPlanReader::readType));
      }
      case LOGICAL_ANY_JOIN, LOGICAL_ASOF_JOIN, LOGICAL_COMPARISON_JOIN, LOGICAL_DELIM_JOIN -> {
        node.skipKeys("mark_index", "mark_types", "delim_flipped");
        yield new BoundOperator.JoinDetail(
            node.readEnum("join_type", JoinedTables.Kind.class),
            node.readList("conditions", BoundPlanReader::readCondition),
            Stream.of("left_projection_map", "right_projection_map")
                .map(key -> node.readRaw(key).valueStream().map(JsonNode::asInt).toList())
                .toList());
      }
      case LOGICAL_AGGREGATE_AND_GROUP_BY -> {
        node.skipKeys("group_index", "aggregate_index", "groupings_index");
        node.skipKeys("grouping_sets", "grouping_functions", "distinct_validity");
        yield new BoundOperator.Grouping(readExpressions(node, "groups"));
      }
      case LOGICAL_EXPRESSION_GET ->
          new BoundOperator.ValueRows(node.readRaw("expressions").path(0).size());
      case LOGICAL_DISTINCT ->
          new BoundOperator.Deduplication(
              node.readText("distinct_type").equals("DISTINCT_ON"),
              readOrderModifier(node, "order_by"));
      case LOGICAL_UNION, LOGICAL_EXCEPT, LOGICAL_INTERSECT -> {
        node.skipKeys("allow_out_of_order");
        yield new BoundOperator.SetDetail(node.readBoolean("setop_all", true));
      }
      default -> {
        node.skipKeys("collection", "sample_options", "limit", "offset", "unpruned_offset");
        yield new BoundOperator.NoDetail();
      }
    };
  }

  private static List<BoundExpression> readOperatorExpressions(
      BoundOperator.Kind kind, JsonObject node) {
    return switch (kind) {
      case LOGICAL_ANY_JOIN -> readExpressions(node, "condition");
      case LOGICAL_ASOF_JOIN, LOGICAL_COMPARISON_JOIN, LOGICAL_DELIM_JOIN ->
          readExpressions(node, "duplicate_eliminated_columns");
      case LOGICAL_DISTINCT -> readExpressions(node, "distinct_targets");
      case LOGICAL_EXPRESSION_GET ->
          node.readRows("expressions", BoundPlanReader::readExpression).stream()
              .flatMap(List::stream)
              .toList();
      case LOGICAL_LIMIT ->
          Stream.of("limit_val", "offset_val")
              .flatMap(key -> node.readObject(key, BoundPlanReader::readLimit).stream())
              .toList();
      case LOGICAL_ORDER_BY, LOGICAL_TOP_N -> readOrderKeys(node, "orders");
      case LOGICAL_PIVOT -> findExpressions(node.readRaw("bound_pivot"));
      case LOGICAL_RECURSIVE_CTE -> readExpressions(node, "key_targets", "payload_aggregates");
      default -> readExpressions(node, "expressions");
    };
  }

  private static List<BoundExpression> readLimit(JsonObject node) {
    node.skipKeys("type", "constant_integer", "constant_percentage");
    return readExpressions(node, "expression");
  }

  private static BoundOperator.JoinCondition readCondition(JsonObject node) {
    return new BoundOperator.JoinCondition(
        node.readText("comparison").equals("INVALID")
            ? null
            : node.readEnum("comparison", ComparisonType.class),
        readExpressions(node, "left", "right"));
  }

  private static BoundOperator.TableScan readScan(JsonObject node) {
    node.skipKeys("names", "parameters", "named_parameters", "at_clause", "extra_info");
    node.skipKeys("input_table_types", "input_table_names", "projected_input", "projection_ids");
    node.skipKeys("table_filters", "table_filters_by_projection", "has_pushed_projection");
    node.skipKeys(
        "ordinality_idx", "source_ordinality", "row_group_order_options", "scan_partition_indices");
    String functionName = readFunctionName(node);
    JsonNode table = node.readRaw("function_data").path("table");
    if (functionName.equals("seq_scan") && !table.isTextual()) {
      throw node.createFailure("no table name");
    }
    return new BoundOperator.TableScan(
        functionName,
        table.asText(),
        node.readList("returned_types", BoundPlanReader::readType),
        node.readList(
            "column_indexes",
            column -> {
              column.skipKeys("child_indexes", "index_type", "type", "field", "has_index");
              return column.hasKey("index") ? column.readIndex("index") : 0;
            }));
  }

  private static String readFunctionName(JsonObject node) {
    node.skipKeys("arguments", "original_arguments", "positional_arguments", "named_arguments");
    node.skipKeys("has_serialize", "function_data", "is_operator");
    List<String> path = node.readObject("qname", name -> name.readTexts("path"));
    return path.get(path.size() - 1);
  }

  /**
   * Concatenates the values of {@code keys}, each of which is an expression, an array or absent.
   */
  private static List<BoundExpression> readExpressions(JsonObject node, String... keys) {
    List<BoundExpression> expressions = new ArrayList<>();
    for (String key : keys) {
      JsonNode value = node.readRaw(key);
      for (JsonNode element : value.isObject() ? List.of(value) : value) {
        expressions.add(JsonObject.convertObject(element, BoundPlanReader::readExpression));
      }
    }
    return List.copyOf(expressions);
  }

  /** Returns the outermost expressions in {@code data}, whose structure depends on a function. */
  private static List<BoundExpression> findExpressions(JsonNode data) {
    return data.has("expression_class")
        ? List.of(JsonObject.convertObject(data, BoundPlanReader::readExpression))
        : data.valueStream().flatMap(child -> findExpressions(child).stream()).toList();
  }

  private static List<BoundExpression> readOrderModifier(JsonObject parent, String key) {
    return Objects.requireNonNullElse(
        parent.readOptional(key, modifier -> readOrderKeys(modifier, "orders")), List.of());
  }

  private static List<BoundExpression> readOrderKeys(JsonObject parent, String key) {
    return parent.readList(
        key,
        node -> {
          node.skipKeys("type", "null_order");
          return node.readObject("expression", BoundPlanReader::readExpression);
        });
  }

  private static BoundExpression readExpression(JsonObject node) {
    String className = node.readText("expression_class");
    String kind = node.readText("type");
    String alias = node.readText("alias");
    TextSpan span = TextSpan.read(node);
    if (className.equals("BOUND_CONSTANT")) {
      return node.readObject(
          "value",
          value -> {
            BoundType type = value.readObject("type", BoundPlanReader::readType);
            return new BoundExpression(readConstant(value, type), type, List.of(), alias, span);
          });
    }
    List<BoundExpression> operands = new ArrayList<>();
    node.readList("case_checks", branch -> readExpressions(branch, "when_expr", "then_expr"))
        .forEach(operands::addAll);
    operands.addAll(
        readExpressions(node, "children", "child", "else_expr", "lambda_expr", "captures"));
    BoundType type =
        className.equals("BOUND_CONJUNCTION")
            ? new BoundType("BOOLEAN", "", "", 0, 0, List.of())
            : node.readObject("return_type", BoundPlanReader::readType);
    Form form =
        switch (className) {
          case "BOUND_REF" -> new Reference((int) node.readLong("index", 0));
          case "BOUND_FUNCTION" -> readFunction(node, kind, operands);
          case "BOUND_AGGREGATE" -> {
            node.skipKeys("state_export");
            yield new AggregateCall(
                readFunctionName(node),
                node.readText("aggregate_type").equals("DISTINCT"),
                readOrderModifier(node, "order_bys"),
                readExpressions(node, "filter"));
          }
          case "BOUND_WINDOW" -> readWindow(node, kind);
          case "BOUND_CASE", "BOUND_CONJUNCTION", "BOUND_OPERATOR", "BOUND_UNNEST" ->
              new Construct(kind);
          case "BOUND_COLUMN_REF" -> {
            node.skipKeys("depth");
            yield new BoundExpression.UnresolvedReference(
                node.readRaw("binding").path("column_index").asInt());
          }
          case "BOUND_LAMBDA", "BOUND_LAMBDA_REF", "BOUND_PARAMETER" -> {
            node.skipKeys("parameter_count", "parameter_names");
            node.skipKeys("binding", "depth", "lambda_index", "identifier", "parameter_data");
            yield new Construct(kind);
          }
          default -> throw node.createFailure("the unknown class " + className);
        };
    return new BoundExpression(form, type, List.copyOf(operands), alias, span);
  }

  private static Form readConstant(JsonObject node, BoundType type) {
    node.skipKeys("geometry_format");
    boolean isNull = node.readBoolean("is_null", false);
    JsonNode value = node.readRaw("value");
    return (type.hasId("INTERVAL") && !isNull)
        ? node.readObject(
            "value",
            fields ->
                new IntervalConstant(
                    fields.readLong("months", 0),
                    fields.readLong("days", 0),
                    fields.readLong("micros", 0)))
        : new Constant(isNull, formatValue(value));
  }

  private static String formatValue(JsonNode value) {
    return value.has("children")
        ? value
            .path("children")
            .valueStream()
            .map(child -> formatValue(child.path("value")))
            .toList()
            .toString()
        : value.asText();
  }

  private static Form readFunction(JsonObject node, String kind, List<BoundExpression> operands) {
    String name = readFunctionName(node);
    if (kind.equals("OPERATOR_CAST")) {
      return node.readObject(
          "function_data",
          data ->
              new Conversion(
                  data.readBoolean("try_cast", false), data.readBoolean("is_default_cast", false)));
    }
    // The bind data of a call with a lambda repeats its body.
    boolean hasLambda = operands.stream().anyMatch(operand -> operand.isConstruct("LAMBDA"));
    return new ScalarCall(
        name, hasLambda ? List.of() : findExpressions(node.readRaw("function_data")));
  }

  private static WindowCall readWindow(JsonObject node, String kind) {
    node.skipKeys("ignore_nulls", "exclude_clause");
    // These repeat the bounds of a RANGE frame for EXPLAIN (SQL).
    node.skipKeys("sql_range_start", "sql_range_start_boundary", "sql_range_order_type");
    node.skipKeys("sql_range_end", "sql_range_end_boundary", "sql_range_order_casts");
    boolean isAggregate = kind.equals("WINDOW_AGGREGATE");
    String name =
        (isAggregate || node.hasKey("qname"))
            ? readFunctionName(node)
            : kind.replace("WINDOW_", "").toLowerCase(Locale.ROOT);
    return new WindowCall(
        name,
        isAggregate,
        node.readBoolean("distinct", false),
        readExpressions(node, "partitions"),
        readOrderKeys(node, "orders"),
        readOrderKeys(node, "arg_orders"),
        readExpressions(node, "filters"),
        node.readEnum("start", Over.BoundaryType.class),
        node.readEnum("end", Over.BoundaryType.class),
        readExpressions(node, "start_expr", "end_expr"));
  }

  private static BoundType readType(JsonObject node) {
    String id = node.readText("id");
    return node.hasKey("type_info")
        ? node.readObject("type_info", info -> readTypeInfo(id, info))
        : new BoundType(id, "", "", 0, 0, List.of());
  }

  private static BoundType readTypeInfo(String id, JsonObject node) {
    node.skipKeys("type", "extension_info", "size", "values", "values_count", "crs");
    List<BoundType.Field> children =
        node.hasKey("child_type")
            ? List.of(
                new BoundType.Field("", node.readObject("child_type", BoundPlanReader::readType)))
            : node.readList(
                "child_types",
                field ->
                    new BoundType.Field(
                        field.readText("first"),
                        field.readObject("second", BoundPlanReader::readType)));
    return new BoundType(
        id,
        node.readText("alias"),
        node.readText("collation"),
        (int) node.readLong("width", 0),
        (int) node.readLong("scale", 0),
        children);
  }
}

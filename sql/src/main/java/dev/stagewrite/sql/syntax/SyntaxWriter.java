package dev.stagewrite.sql.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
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
import dev.stagewrite.sql.syntax.TableSource.Pivot;
import dev.stagewrite.sql.syntax.TableSource.Show;
import dev.stagewrite.sql.syntax.TableSource.TableFunction;
import dev.stagewrite.sql.syntax.TableSource.ValueRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Converts syntax nodes to the JSON that {@code json_deserialize_sql} reads. DuckDB reads only JSON
 * of limited depth, so a placeholder replaces each deeper expression.
 */
final class SyntaxWriter {
  static final List<String> QUALIFIED_COLUMN_KEYS = List.of("catalog", "schema", "table", "column");

  /** An expression takes about three levels of JSON, and DuckDB is known to read 150. */
  private static final int MAXIMUM_DEPTH = 40;

  private static final JsonNodeFactory FACTORY = JsonNodeFactory.instance;

  private final UnaryOperator<SqlExpression> placeholderFactory;
  private int depth;

  /** Builds a JSON object. It converts each value, and omits null. */
  private final class Builder {
    private final ObjectNode object = FACTORY.objectNode();

    Builder put(String key, @Nullable Object value) {
      if (value != null) {
        object.set(key, writeValue(value));
      }
      return this;
    }
  }

  SyntaxWriter(UnaryOperator<SqlExpression> placeholderFactory) {
    this.placeholderFactory = placeholderFactory;
  }

  String writeDocument(Query query) {
    Builder document =
        new Builder().put("error", false).put("statements", List.of(writeStatement(query)));
    return document.object.toString();
  }

  private Builder writeStatement(Query query) {
    return new Builder().put("node", query);
  }

  private JsonNode writeValue(Object value) {
    if (value instanceof String text) {
      return FACTORY.textNode(text);
    } else if (value instanceof Boolean flag) {
      return FACTORY.booleanNode(flag);
    } else if (value instanceof Number number) {
      return FACTORY.numberNode(number.longValue());
    } else if (value instanceof Enum<?> constant) {
      return FACTORY.textNode(constant.name());
    } else if (value instanceof List<?> elements) {
      ArrayNode array = FACTORY.arrayNode();
      for (Object element : elements) {
        array.add(writeValue(element));
      }
      return array;
    }
    return value instanceof JsonNode json ? json : writeObject(value).object;
  }

  private Builder writeObject(Object value) {
    if (value instanceof SqlExpression expression) {
      return writeExpression(expression);
    } else if (value instanceof Item item) {
      return writeExpression(item.expression()).put("alias", item.alias());
    } else if (value instanceof OrderKey key) {
      return new Builder()
          .put("type", key.direction())
          .put("null_order", key.nullOrder())
          .put("expression", key.expression());
    } else if (value instanceof Query query) {
      return writeQuery(query);
    } else if (value instanceof FromItem table) {
      return writeSource(table.source())
          .put("alias", table.alias())
          .put("column_name_alias", table.columnAliases())
          .put("sample", table.sample());
    } else if (value instanceof Sample sample) {
      return writeSample(sample);
    }
    return (Builder) value;
  }

  private Builder writeQuery(Query query) {
    // DuckDB prints (q LIMIT 2) OFFSET 1 without its parentheses, which changes the result.
    if (query.modifiers().stream().filter(Limit.class::isInstance).count() > 1) {
      throw StagewriteException.ofInvalidInput(
          "A query in parentheses has a second LIMIT or OFFSET; put SELECT * FROM before it");
    }
    depth++;
    Builder node = writeBody(query.body());
    node.put(
        "cte_map", new Builder().put("map", query.ctes().stream().map(this::writeCte).toList()));
    node.put("modifiers", query.modifiers().stream().map(this::writeModifier).toList());
    depth--;
    return node;
  }

  private Builder writeCte(Cte cte) {
    return new Builder()
        .put("key", cte.name())
        .put(
            "value",
            new Builder()
                .put("aliases", cte.columnAliases())
                .put("materialized", cte.materialization())
                .put("key_targets", cte.keys())
                .put("payload_aggregates", cte.aggregates())
                .put("query_node", cte.query()));
  }

  private Builder writeBody(QueryBody body) {
    if (body instanceof Compound compound) {
      return new Builder()
          .put("type", "SET_OPERATION_NODE")
          .put("setop_type", compound.kind())
          .put("setop_all", compound.isAll())
          .put("children", compound.branches());
    } else if (body instanceof RecursiveUnion union) {
      return new Builder()
          .put("type", "RECURSIVE_CTE_NODE")
          .put("cte_name", union.cteName())
          .put("aliases", union.columnAliases())
          .put("key_targets", union.keys())
          .put("union_all", union.isAll())
          .put("left", union.anchor())
          .put("right", union.step());
    }
    Select select = (Select) body;
    return new Builder()
        .put("type", "SELECT_NODE")
        .put("select_list", select.items())
        .put("from_table", select.from())
        .put("where_clause", select.where())
        .put("group_expressions", select.groupBy().keys())
        .put("group_sets", select.groupBy().sets())
        .put(
            "aggregate_handling",
            select.groupBy().isAll() ? "FORCE_AGGREGATES" : "STANDARD_HANDLING")
        .put("having", select.having())
        .put("qualify", select.qualify())
        .put("sample", select.sample());
  }

  private Builder writeModifier(Modifier modifier) {
    if (modifier instanceof DistinctOn distinct) {
      return new Builder()
          .put("type", "DISTINCT_MODIFIER")
          .put("distinct_on_targets", distinct.keys());
    } else if (modifier instanceof OrderBy order) {
      return new Builder().put("type", "ORDER_MODIFIER").put("orders", order.keys());
    }
    Limit limit = (Limit) modifier;
    return new Builder()
        .put("type", "LIMIT_MODIFIER")
        .put("limit", limit.count())
        .put("offset", limit.offset())
        .put("limit_type", limit.isPercentage() ? "PERCENTAGE" : "ROW_COUNT");
  }

  private Builder writeSample(Sample sample) {
    JsonNode size =
        sample.isPercentage()
            ? FACTORY.numberNode(sample.size().doubleValue())
            : writeValue(sample.size());
    Builder type = new Builder().put("id", sample.isPercentage() ? "DOUBLE" : "BIGINT");
    return new Builder()
        .put(
            "sample_size", new Builder().put("type", type).put("is_null", false).put("value", size))
        .put("is_percentage", sample.isPercentage())
        .put("method", sample.method())
        .put("seed", sample.seed())
        .put("repeatable", sample.isRepeatable());
  }

  private Builder writeSource(TableSource source) {
    if (source instanceof NamedTable table) {
      Item version = table.version();
      return new Builder()
          .put("type", "BASE_TABLE")
          .put("qualified_name", writePath(table.path()))
          .put(
              "at_clause",
              version == null
                  ? null
                  : new Builder().put("unit", version.alias()).put("expr", version.expression()));
    } else if (source instanceof DerivedTable table) {
      return new Builder().put("type", "SUBQUERY").put("subquery", writeStatement(table.query()));
    } else if (source instanceof JoinedTables join) {
      return writeJoin(join);
    } else if (source instanceof TableFunction function) {
      return new Builder()
          .put("type", "TABLE_FUNCTION")
          .put("function", function.call())
          .put("with_ordinality", function.hasOrdinality() ? "WITH_ORDINALITY" : null);
    } else if (source instanceof ValueRows values) {
      return new Builder().put("type", "EXPRESSION_LIST").put("values", values.rows());
    } else if (source instanceof Pivot pivot) {
      return new Builder()
          .put("type", "PIVOT")
          .put("source", pivot.input())
          .put("aggregates", pivot.aggregates())
          .put("unpivot_names", pivot.valueNames())
          .put("pivots", pivot.dimensions().stream().map(this::writeDimension).toList())
          .put("groups", pivot.groupNames())
          .put("include_nulls", pivot.includesNulls());
    } else if (source instanceof Show show) {
      return new Builder()
          .put("type", "SHOW_REF")
          .put("show_type", show.kind())
          .put("qualified_name", writePath(show.path()))
          .put("query", show.query());
    }
    return new Builder().put("type", "EMPTY");
  }

  private Builder writePath(List<String> path) {
    return new Builder().put("path", path);
  }

  private Builder writeJoin(JoinedTables join) {
    Builder node =
        new Builder()
            .put("type", "JOIN")
            .put("left", join.left())
            .put("right", join.right())
            .put("join_type", join.kind())
            .put("ref_type", join.matching())
            .put("condition", join.condition())
            .put("using_columns", join.usingColumns())
            .put("is_implicit", join.isImplicit());
    JoinedTables.Nearest nearest = join.nearest();
    return nearest == null
        ? node
        : node.put("ranking_expression", nearest.ranking())
            .put("nearest_count", nearest.count())
            .put("nearest_order_type", nearest.direction())
            .put("nearest_approx", nearest.isApproximate());
  }

  private Builder writeDimension(Pivot.Dimension dimension) {
    return new Builder()
        .put("pivot_expressions", dimension.keys())
        .put("unpivot_names", dimension.names())
        .put("entries", dimension.entries().stream().map(this::writeEntry).toList())
        .put("pivot_enum", dimension.enumName());
  }

  private Builder writeEntry(Pivot.Entry entry) {
    return new Builder()
        .put("values", entry.serializedValues().stream().map(JsonObject::parseText).toList())
        .put("star_expr", entry.expression())
        .put("alias", entry.alias());
  }

  private Builder writeExpression(SqlExpression expression) {
    // The text of a lambda, a star or a type depends on its parent.
    boolean isSeparated =
        depth > MAXIMUM_DEPTH
            && !(expression instanceof Lambda
                || expression instanceof Star
                || expression instanceof TypeName)
            && expression.listChildren().stream()
                .anyMatch(child -> !child.listChildren().isEmpty());
    depth++;
    Builder node = writeProperties(isSeparated ? placeholderFactory.apply(expression) : expression);
    depth--;
    return node;
  }

  private Builder createExpression(String className, Object type) {
    return new Builder().put("class", className).put("type", type);
  }

  private Builder writeProperties(SqlExpression expression) {
    if (expression instanceof ColumnReference column) {
      return createExpression("COLUMN_REF", "COLUMN_REF").put("column_names", column.path());
    } else if (expression instanceof Literal literal) {
      return createExpression("CONSTANT", "VALUE_CONSTANT")
          .put("literal", new Builder().put("kind", literal.kind()).put("text", literal.text()));
    } else if (expression instanceof Call call) {
      return writeCall(call);
    } else if (expression instanceof Cast cast) {
      return createExpression("CAST", "OPERATOR_CAST")
          .put("child", cast.operand())
          .put("type_expr", cast.type())
          .put("try_cast", cast.isTry());
    } else if (expression instanceof TypeName type) {
      return createExpression("TYPE", "TYPE")
          .put("qualified_name", writePath(type.path()))
          .put("children", type.parameters());
    } else if (expression instanceof Comparison comparison) {
      return createExpression("COMPARISON", comparison.type())
          .put("left", comparison.left())
          .put("right", comparison.right());
    } else if (expression instanceof Operation operation) {
      boolean isConjunction = operation.type().name().startsWith("CONJUNCTION");
      return createExpression(isConjunction ? "CONJUNCTION" : "OPERATOR", operation.type())
          .put("children", operation.operands());
    } else if (expression instanceof Between between) {
      return createExpression("BETWEEN", "COMPARE_BETWEEN")
          .put("input", between.operand())
          .put("lower", between.lower())
          .put("upper", between.upper());
    } else if (expression instanceof Case choice) {
      return createExpression("CASE", "CASE_EXPR")
          .put("case_checks", choice.branches().stream().map(this::writeBranch).toList())
          .put("else_expr", choice.otherwise());
    } else if (expression instanceof Collate collate) {
      return createExpression("COLLATE", "COLLATE")
          .put("child", collate.operand())
          .put("collation", collate.collation());
    } else if (expression instanceof Lambda lambda) {
      return createExpression("LAMBDA", "LAMBDA")
          .put("lhs", lambda.parameters())
          .put("expr", lambda.body())
          .put("syntax_type", lambda.hasKeyword() ? "LAMBDA_KEYWORD" : "SINGLE_ARROW");
    } else if (expression instanceof Subquery subquery) {
      return createExpression("SUBQUERY", "SUBQUERY")
          .put("subquery_type", subquery.kind())
          .put("subquery", writeStatement(subquery.query()))
          .put("child", subquery.operand())
          .put("comparison_type", Objects.requireNonNullElse(subquery.comparison(), "INVALID"));
    } else if (expression instanceof Star star) {
      return writeStar(star);
    } else if (expression instanceof Parameter parameter) {
      return createExpression("PARAMETER", "VALUE_PARAMETER").put("identifier", parameter.name());
    } else if (expression instanceof PositionalReference reference) {
      return createExpression("POSITIONAL_REFERENCE", "POSITIONAL_REFERENCE")
          .put("index", reference.position());
    }
    return createExpression("DEFAULT", "VALUE_DEFAULT");
  }

  private Builder writeBranch(Case.When branch) {
    return new Builder().put("when_expr", branch.condition()).put("then_expr", branch.result());
  }

  private Builder writeCall(Call call) {
    Over over = call.over();
    // The printed text of a window call does not depend on its type.
    Builder node =
        over == null
            ? createExpression("FUNCTION", "FUNCTION")
                .put("filter", call.filter())
                .put("order_bys", writeModifier(new OrderBy(call.orderKeys())))
                .put("is_operator", call.isOperator())
                .put("export_state", call.exportsState())
            : createExpression("WINDOW", "WINDOW_AGGREGATE")
                .put("filter_expr", call.filter())
                .put("arg_orders", call.orderKeys())
                .put("partitions", over.partitionKeys())
                .put("orders", over.orderKeys())
                .put("start", over.start().type())
                .put("start_expr", over.start().offset())
                .put("end", over.end().type())
                .put("end_expr", over.end().offset())
                .put("exclude_clause", over.exclusion())
                .put("ignore_nulls", over.ignoresNulls())
                .put("has_ignore_nulls", over.ignoresNulls() != null);
    List<Builder> arguments = new ArrayList<>();
    for (Item argument : call.arguments()) {
      arguments.add(new Builder().put("name", argument.alias()).put("expression", argument));
    }
    return node.put("qualified_name", writePath(call.path()))
        .put("arguments", arguments)
        .put("distinct", call.isDistinct());
  }

  private Builder writeStar(Star star) {
    return createExpression("STAR", "STAR")
        .put("relation_name", star.tableName())
        .put("columns", star.isColumns())
        .put("expr", star.selector())
        .put("qualified_exclude_list", star.exclusions().stream().map(this::writeColumn).toList())
        .put(
            "replace_list",
            star.replacements().stream()
                .map(item -> new Builder().put("key", item.alias()).put("value", item.expression()))
                .toList())
        .put(
            "rename_list",
            star.renames().stream()
                .map(
                    rename ->
                        new Builder()
                            .put("key", writeColumn(rename.column()))
                            .put("value", rename.newName()))
                .toList());
  }

  private Builder writeColumn(ColumnReference column) {
    Builder node = new Builder();
    int keyIndex = QUALIFIED_COLUMN_KEYS.size() - column.path().size();
    for (String name : column.path()) {
      node.put(QUALIFIED_COLUMN_KEYS.get(keyIndex++), name);
    }
    return node;
  }
}

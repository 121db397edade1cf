package dev.stagewrite.sql.guard;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.BoundType;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.Modifier.DistinctOn;
import dev.stagewrite.sql.syntax.Modifier.OrderBy;
import dev.stagewrite.sql.syntax.NodeMapper;
import dev.stagewrite.sql.syntax.OperationType;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Operation;
import dev.stagewrite.sql.syntax.SqlExpression.Star;
import dev.stagewrite.sql.syntax.SqlNode;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Expands an expression over COLUMNS of several types into one expression for each column, if a
 * rule would rewrite it for one of those types.
 */
public final class ColumnsExpander {
  private static final String MARKER_FIELD = "stagewrite_columns_marker";
  private static final Pattern ALIAS_ESCAPE_PATTERN = Pattern.compile("\\\\([\\d\\\\])");

  private final AnalysisContext context;
  private final QueryEditor editor;
  private final Predicate<SqlExpression> needsExpansion;
  private final Set<SqlExpression> guardedNodes;

  private ColumnsExpander(AnalysisContext context, Predicate<SqlExpression> needsExpansion) {
    this.needsExpansion = needsExpansion;
    this.context = context;
    editor = new QueryEditor(context);
    guardedNodes =
        context
            .getBoundForms()
            .matchExpressions(
                bound ->
                    TypedGuards.mayBeDefective(bound)
                        || JsonKeyGuard.mayMisreadKey(bound)
                        || TruncatingCasts.needsTruncation(bound))
            .keySet();
  }

  /** An expression that satisfies {@code needsExpansion} is expanded whatever its types are. */
  public static AnalysisContext rewriteQuery(
      AnalysisContext context, Predicate<SqlExpression> needsExpansion) {
    if (!context.hasNode(Star.class, Star::isColumns)) {
      return context;
    }
    ColumnsExpander expander = new ColumnsExpander(context, needsExpansion);
    return expander.editor.rewriteNodes(SqlNode.class, expander::expandClauses);
  }

  private SqlNode expandClauses(SqlNode original, SqlNode node) {
    // The expressions are expanded in the order of the children, in which select items are first.
    Iterator<SqlNode> originals = original.listChildren().iterator();
    Function<SqlExpression, Stream<SqlExpression>> expander =
        key -> expandItem(originals.next(), new Item(key)).stream().map(Item::expression);
    SqlNode result = node;
    if (node instanceof OrderBy order) {
      result =
          new OrderBy(
              order.keys().stream()
                  .flatMap(key -> expander.apply(key.expression()).map(key::withExpression))
                  .toList());
    } else if (node instanceof DistinctOn distinct) {
      result = new DistinctOn(distinct.keys().stream().flatMap(expander).toList());
    } else if (node instanceof Select select) {
      result =
          select
              .withItems(
                  select.items().stream()
                      .flatMap(item -> expandItem(originals.next(), item).stream())
                      .toList())
              .withWhere(expandCondition(((Select) original).where(), select.where()));
    }
    return result.equals(node) ? node : result;
  }

  private @Nullable SqlExpression expandCondition(
      @Nullable SqlExpression original, @Nullable SqlExpression condition) {
    if (original == null || condition == null) {
      return null;
    }
    List<SqlExpression> terms = Item.listExpressions(expandItem(original, new Item(condition)));
    return terms.size() == 1 ? terms.get(0) : new Operation(OperationType.CONJUNCTION_AND, terms);
  }

  private List<Item> expandItem(SqlNode original, Item item) {
    boolean isRequired =
        original.findOwnNodes(SqlExpression.class).stream()
            .anyMatch(node -> !listStars(node).isEmpty() && needsExpansion.test(node));
    if (!isRequired
        && original.findOwnNodes(SqlExpression.class).stream()
            .noneMatch(node -> guardedNodes.contains(node) && !listStars(node).isEmpty())) {
      return List.of(item);
    }
    Star star = listStars(original).get(0);
    List<BoundType.Field> columns = bindColumns(star);
    if (!isRequired
        && columns.stream().map(BoundType.Field::type).distinct().count() == 1
        && !(item.alias().isEmpty()
            && star.replacements().stream().anyMatch(ColumnsExpander::isComputed))) {
      return List.of(item);
    }
    List<String> names = columns.stream().map(BoundType.Field::name).toList();
    return names.stream()
        .map(
            name ->
                (listReplacements(star, name).isEmpty() && !isExcludedElsewhere(star, name))
                    ? substituteColumn(item, star, name)
                    : excludeOtherColumns(item, name, names))
        .toList();
  }

  private static List<Item> listReplacements(Star star, String columnName) {
    return star.replacements().stream()
        .filter(entry -> entry.alias().equalsIgnoreCase(columnName))
        .toList();
  }

  /** Returns whether another table has the column too, so that its bare name is ambiguous. */
  private static boolean isExcludedElsewhere(Star star, String columnName) {
    return star.exclusions().stream()
        .anyMatch(column -> column.getName().equalsIgnoreCase(columnName));
  }

  private static boolean isComputed(Item replacement) {
    return !(replacement.expression() instanceof ColumnReference);
  }

  /**
   * The star stays, so that DuckDB applies the replacement. It names a computed one by the item's
   * text, which becomes the alias before a rule changes it.
   */
  private Item excludeOtherColumns(Item item, String columnName, List<String> columnNames) {
    String alias =
        listReplacements(listStars(item.expression()).get(0), columnName).stream()
            .filter(replacement -> item.alias().isEmpty() && isComputed(replacement))
            .map(replacement -> replaceStars(item, star -> replacement.expression()))
            .map(context::formatExpression)
            .findFirst()
            .orElse(item.alias());
    List<String> otherNames =
        columnNames.stream().filter(name -> !name.equals(columnName)).toList();
    return new Item(alias, replaceStars(item, star -> restrictStar(star, columnName, otherNames)));
  }

  private static Star restrictStar(Star star, String columnName, List<String> otherNames) {
    List<ColumnReference> exclusions = new ArrayList<>(star.exclusions());
    exclusions.removeIf(column -> otherNames.stream().anyMatch(column.getName()::equalsIgnoreCase));
    otherNames.forEach(name -> exclusions.add(new ColumnReference(name)));
    return new Star(
        star.tableName(),
        true,
        star.selector(),
        List.copyOf(exclusions),
        listReplacements(star, columnName),
        List.of());
  }

  /** Omits an unpacked COLUMNS, which does not repeat the enclosing expression. */
  private static List<Star> listStars(SqlNode node) {
    if (node instanceof Star star && star.isColumns()) {
      return List.of(star);
    }
    return (node instanceof SqlExpression expression
            && !expression.isOperation(OperationType.OPERATOR_UNPACK))
        ? node.listChildren().stream().flatMap(child -> listStars(child).stream()).toList()
        : List.of();
  }

  private static SqlExpression replaceStars(Item item, Function<Star, SqlExpression> replacer) {
    IdentityHashMap<Star, SqlExpression> replacements = new IdentityHashMap<>();
    listStars(item.expression()).forEach(star -> replacements.put(star, replacer.apply(star)));
    return NodeMapper.replaceNodes(item.expression(), replacements);
  }

  /** Returns the columns of {@code star}, in order. */
  private List<BoundType.Field> bindColumns(Star star) {
    // RENAME has no effect below an expression, but would name the probe's field.
    SqlExpression probe =
        editor.createExpression(
            "struct_extract_at(struct_pack($1, " + MARKER_FIELD + " := 0), 1)",
            new Star(
                star.tableName(),
                true,
                star.selector(),
                star.exclusions(),
                star.replacements(),
                List.of()));
    List<BoundType.Field> columns =
        editor.replaceNode(star, probe).getPlan().getExpressions().stream()
            .map(bound -> bound.type().children())
            .filter(fields -> fields.size() == 2 && fields.get(1).name().equals(MARKER_FIELD))
            .map(fields -> fields.get(0))
            .distinct()
            .toList();
    if (columns.isEmpty()) {
      throw StagewriteException.ofInvalidInput(
          "Cannot determine the operand types of an expression over COLUMNS. Write the expression once for each column");
    }
    return columns;
  }

  private Item substituteColumn(Item item, Star star, String columnName) {
    ColumnReference column =
        new ColumnReference(
            star.tableName().isEmpty()
                ? List.of(columnName)
                : List.of(star.tableName(), columnName));
    String alias =
        ALIAS_ESCAPE_PATTERN
            .matcher(item.alias().isEmpty() ? "\\0" : item.alias())
            .replaceAll(
                escape ->
                    Matcher.quoteReplacement(expandEscape(escape.group(1), star, columnName)));
    return new Item(alias, replaceStars(item, unused -> column));
  }

  /** In an alias, \0 is the column's name, and \1 to \9 are groups of the star's pattern. */
  private String expandEscape(String escape, Star star, String columnName) {
    if (escape.equals("\\") || escape.equals("0") || star.selector() == null) {
      return escape.equals("0") ? columnName : escape;
    }
    String sql =
        "SELECT regexp_extract(%s, %s, %s)"
            .formatted(
                Sql.quoteLiteral(columnName), context.formatExpression(star.selector()), escape);
    return context.getEngine().query(sql, row -> row.getString(1)).get(0);
  }
}

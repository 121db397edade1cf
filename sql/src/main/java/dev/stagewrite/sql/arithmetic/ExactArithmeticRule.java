package dev.stagewrite.sql.arithmetic;

import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.arithmetic.Formula.Domain;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.rewrite.RewriteRule;
import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.NodeMapper;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody.RecursiveUnion;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.QueryBody.Select.GroupBy;
import dev.stagewrite.sql.syntax.SqlError;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Star;
import dev.stagewrite.sql.syntax.SqlExpression.Subquery;
import dev.stagewrite.sql.syntax.SqlNode;
import dev.stagewrite.sql.syntax.TableSource.DerivedTable;
import dev.stagewrite.sql.syntax.TableSource.JoinedTables;
import dev.stagewrite.sql.syntax.TableSource.Pivot;
import dev.stagewrite.sql.syntax.TableSource.ValueRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Computes a quotient exactly wherever a query rounds, casts or compares it. The query keeps its
 * form: only those expressions change, and a subquery gains a column for each quotient that they
 * read from it.
 */
public final class ExactArithmeticRule implements NodeMapper {
  /** It must precede every rule that generates a division or a lambda. */
  public static final RewriteRule RULE =
      new RewriteRule("exact_arithmetic", ExactArithmeticRule::rewriteQuery);

  private final QueryEditor editor;
  private final NameResolver names;
  private final FractionColumns fractionColumns;
  private final QuotientAnalyzer analyzer;
  private final ConsumerRewriter consumers;

  /** The FROM clause that each star expands. */
  private final IdentityHashMap<Star, FromItem> tablesByStar = new IdentityHashMap<>();

  /** The results of {@link ConsumerRewriter#listDoubleOperands}. */
  private final Set<SqlExpression> doubleOperands;

  private ExactArithmeticRule(AnalysisContext context) {
    doubleOperands =
        Expressions.toIdentitySet(
            context.findNodes(Call.class).stream()
                .flatMap(call -> ConsumerRewriter.listDoubleOperands(call).stream()));
    editor = new QueryEditor(context);
    names = new NameResolver(context);
    fractionColumns = new FractionColumns(names, this, this::getFormula);
    analyzer = new QuotientAnalyzer(context, names, fractionColumns, this);
    consumers = new ConsumerRewriter(context, editor, names, analyzer, fractionColumns, this);
    for (Select select : context.findNodes(Select.class)) {
      select.findOwnNodes(Star.class).forEach(star -> tablesByStar.put(star, select.from()));
    }
    context
        .findNodes(Call.class)
        .forEach(call -> call.findCountedStar().ifPresent(tablesByStar::remove));
  }

  private static AnalysisContext rewriteQuery(AnalysisContext context) {
    if (!mayHaveQuotient(context)) {
      return context;
    }
    ExactArithmeticRule rule = new ExactArithmeticRule(context);
    Query query;
    int additionCount;
    // An added column can need a column of a subquery that this pass has already rewritten.
    do {
      additionCount = rule.fractionColumns.getAdditionCount();
      query = rule.mapChild(context.getQuery());
    } while (additionCount < rule.fractionColumns.getAdditionCount());
    AnalysisContext result = context.withQuery(query);
    Optional<SqlError> error = result.tryBind().findError();
    if (error.isPresent()) {
      throw Refusals.createRefusal("this form of query (" + error.get().message() + ")");
    }
    return result;
  }

  /**
   * Returns false if the rule cannot apply. The plan has no division of constants, and no macro.
   */
  public static boolean mayHaveQuotient(AnalysisContext context) {
    return context.hasNode(Call.class, QuotientAnalyzer::isSource)
        && context.getPlan().isValid()
        && (context.hasNode(
                Call.class,
                call ->
                    call.hasName("/")
                        || QuotientAnalyzer.addsString(call)
                        || (QuotientAnalyzer.isSource(call) && !Expressions.readsColumn(call)))
            || context
                .getPlan()
                .hasExpression(
                    bound ->
                        bound.type().hasId("DOUBLE")
                            && bound.isCall(QuotientAnalyzer.SOURCE_FUNCTIONS)));
  }

  @Override
  public SqlNode mapNode(SqlNode node) {
    checkSupport(node);
    if (node instanceof Star star) {
      return excludeFractions(star);
    }
    if (node instanceof SqlExpression expression) {
      Optional<SqlExpression> replacement =
          Optional.of(expression)
              .filter(doubleOperands::contains)
              .flatMap(consumers::findNearestDouble)
              .or(() -> consumers.rewriteConsumer(expression));
      if (replacement.isPresent()) {
        return replacement.get();
      }
    }
    if (node instanceof Subquery subquery) {
      return fractionColumns.rewriteWithoutFractions(subquery);
    }
    if (node instanceof Select select) {
      return rewriteSelect(select);
    }
    if (node instanceof FromItem table && table.source() instanceof ValueRows values) {
      return rewriteValues(table, values);
    }
    return node instanceof RecursiveUnion union ? rewriteRecursion(union) : replaceChildren(node);
  }

  /** Refuses what would see an added column, and comparisons that have no expression to rewrite. */
  private void checkSupport(SqlNode node) {
    if (node instanceof JoinedTables join) {
      for (List<NamedColumn> key : names.getColumns().listUsingKeys(join)) {
        if (analyzer
            .findOperands(key.stream().map(NamedColumn::toTerm).toList())
            .filter(sides -> !Domain.ofAny(sides).isRounded())
            .isPresent()) {
          throw Refusals.createRefusal(
              "the join key '" + key.get(0).name() + "' unless ON compares it");
        }
      }
    } else if (node instanceof Pivot pivot
        && pivot.groupNames().isEmpty()
        && !fractionColumns.listAddedNames(pivot.input(), "").isEmpty()) {
      throw Refusals.createRefusal("a PIVOT without GROUP BY");
    }
  }

  private Star excludeFractions(Star star) {
    FromItem from = tablesByStar.get(star);
    Star result = replaceChildren(star);
    for (String name :
        from == null ? List.<String>of() : fractionColumns.listAddedNames(from, star.tableName())) {

      result = result.withExclusion(name);
    }
    return result;
  }

  @SuppressWarnings("ReferenceEquality")
  private Select rewriteSelect(Select original) {
    Select select = editor.keepColumnNames(original, replaceChildren(original));
    List<Item> items = new ArrayList<>(select.items());
    items.addAll(listFractions(original, 0));
    GroupBy groupBy = fractionColumns.extendGroupBy(original, select.groupBy());
    return items.size() == select.items().size() && groupBy == select.groupBy()
        ? select
        : new Select(
            items,
            select.from(),
            select.where(),
            groupBy,
            select.having(),
            select.qualify(),
            select.sample());
  }

  private List<Item> listFractions(SqlNode container, int rowIndex) {
    return fractionColumns.listAddedValues(container, rowIndex).stream()
        .map(value -> new Item(value.name(), fractionColumns.createValue(value)))
        .toList();
  }

  /** Only a recursive term is not analyzed before its column's fraction is requested. */
  private Formula getFormula(Term term) {
    return analyzer
        .findFormula(term)
        .orElseThrow(() -> Refusals.createRefusal("a recursive term with a floating-point input"));
  }

  private FromItem rewriteValues(FromItem table, ValueRows values) {
    if (fractionColumns.listAddedNames(values).isEmpty()) {
      return replaceChildren(table);
    }
    List<List<SqlExpression>> rows = new ArrayList<>();
    for (List<SqlExpression> row : values.rows()) {
      rows.add(
          Stream.concat(
                  mapList(row).stream(),
                  listFractions(values, rows.size()).stream().map(Item::expression))
              .toList());
    }
    List<String> aliases =
        Stream.concat(
                names.getColumns().listColumns(table).stream().map(NamedColumn::name),
                fractionColumns.listAddedNames(values).stream())
            .toList();
    return new FromItem(
        new DerivedTable(
            TypeResolver.selectAll(new FromItem(new ValueRows(rows)).withAlias(table.alias()))),
        table.alias(),
        aliases,
        table.sample());
  }

  /** DuckDB casts each column of the recursive term to its type in the anchor. */
  private RecursiveUnion rewriteRecursion(RecursiveUnion union) {
    List<OutputColumn> outputs = names.getColumns().listOutputs(union.step());
    Map<Integer, Function<Formula, SqlExpression>> conversions = new HashMap<>();
    for (int index = 0; index < outputs.size(); index++) {
      if (analyzer.findOperands(outputs.get(index).listTerms()).isPresent()) {
        SqlType type =
            names
                .getTypes()
                .getCommonType(names.getColumns().listOutputs(union).get(index).listOrigins());
        if (TypeResolver.isExact(type)) {
          conversions.put(
              index,
              value ->
                  consumers.roundToScale(value, TypeResolver.getScale(type), /* isTry= */ false));
        }
      }
    }
    return conversions.isEmpty()
        ? replaceChildren(union)
        : new RecursiveUnion(
            union.cteName(),
            union.columnAliases(),
            union.keys(),
            union.isAll(),
            mapChild(union.anchor()),
            fractionColumns.replaceColumns(union.step(), conversions));
  }
}

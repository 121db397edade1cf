package dev.stagewrite.sql.arithmetic;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.engine.fraction.Opcode;
import dev.stagewrite.sql.arithmetic.Formula.Binary;
import dev.stagewrite.sql.arithmetic.Formula.Constant;
import dev.stagewrite.sql.arithmetic.Formula.Domain;
import dev.stagewrite.sql.arithmetic.Formula.Operand;
import dev.stagewrite.sql.arithmetic.NameResolver.GroupKey;
import dev.stagewrite.sql.arithmetic.Origin.Exported;
import dev.stagewrite.sql.arithmetic.OutputColumn.Branch;
import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.NodeMapper;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.QueryBody.Select.GroupBy;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Subquery;
import dev.stagewrite.sql.syntax.SqlNode;
import dev.stagewrite.sql.syntax.TableSource.JoinedTables;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The columns and GROUP BY keys that a query needs in addition to its own. Each has the fraction of
 * a quotient, beside the DOUBLE that DuckDB computes for it.
 */
final class FractionColumns {
  private static final String NAME_PREFIX = "stagewrite_fraction_";

  private final NameResolver names;
  private final NodeMapper rewriter;
  private final Function<Term, Formula> formulas;
  private final Set<String> omittedNames = new HashSet<>();
  private final IdentityHashMap<OutputColumn, String> namesByColumn = new IdentityHashMap<>();
  private final IdentityHashMap<SqlNode, Set<String>> namesByProducer = new IdentityHashMap<>();
  private final IdentityHashMap<SqlNode, Map<Integer, List<NamedTerm>>> rowsByContainer =
      new IdentityHashMap<>();
  private final IdentityHashMap<Select, Map<Integer, SqlExpression>> keysBySelect =
      new IdentityHashMap<>();

  /**
   * A column with a known denominator has its numerator, which is encoded several times faster. The
   * factor of any other is 1.
   */
  private final IdentityHashMap<OutputColumn, BigInteger> factorsByColumn = new IdentityHashMap<>();

  private final Map<String, BigInteger> factorsByName = new HashMap<>();
  private int additionCount;

  FractionColumns(NameResolver names, NodeMapper rewriter, Function<Term, Formula> formulas) {
    this.names = names;
    this.rewriter = rewriter;
    this.formulas = formulas;
  }

  /** Returns the number of columns and keys that have been added. */
  int getAdditionCount() {
    return additionCount;
  }

  /** Returns the value of {@code exported}, whose column is added when the value is used. */
  Formula readColumn(Exported exported, Domain domain) {
    return readColumn(exported.producer(), exported.column(), exported.tableName(), domain);
  }

  private Formula readColumn(
      SqlNode producer, OutputColumn column, String tableName, Domain domain) {
    Supplier<SqlExpression> reference =
        () -> {
          String name = addColumn(producer, column);
          return new ColumnReference(
              tableName.isEmpty() ? List.of(name) : List.of(tableName, name));
        };
    BigInteger denominator = domain.denominator();
    BigInteger factor =
        factorsByColumn.computeIfAbsent(
            column, unused -> denominator == null ? BigInteger.ONE : denominator);
    return factor.equals(BigInteger.ONE)
        ? new Operand(reference, true, domain)
        : new Binary(
            Opcode.DIVIDE,
            new Operand(reference, true, Domain.UNKNOWN),
            new Constant(new BigDecimal(factor)),
            domain);
  }

  /** Returns the SQL of an added column. */
  SqlExpression createValue(NamedTerm value) {
    Formula formula = formulas.apply(value.term());
    BigInteger factor = requireNonNull(factorsByName.get(value.name()));
    return (factor.equals(BigInteger.ONE)
            ? formula
            : formula.applyOpcode(Opcode.MULTIPLY, new Constant(new BigDecimal(factor))))
        .toFraction();
  }

  private String addColumn(SqlNode producer, OutputColumn column) {
    String name = namesByColumn.get(column);
    if (name == null) {
      name = NAME_PREFIX + additionCount++;
      namesByColumn.put(column, name);
      factorsByName.put(name, requireNonNull(factorsByColumn.get(column)));
      namesByProducer.computeIfAbsent(producer, unused -> new LinkedHashSet<>()).add(name);
      for (Branch branch :
          Stream.concat(column.branches().stream(), column.recursiveBranches().get().stream())
              .toList()) {
        rowsByContainer
            .computeIfAbsent(branch.container(), unused -> new HashMap<>())
            .computeIfAbsent(branch.rowIndex(), unused -> new ArrayList<>())
            .add(new NamedTerm(name, branch.term()));
      }
    }
    return name;
  }

  /** Adds {@code fraction} to each grouping set that has {@code key}, and returns it. */
  SqlExpression addGroupKey(GroupKey key, SqlExpression fraction) {
    if (keysBySelect
            .computeIfAbsent(key.select(), unused -> new TreeMap<>())
            .put(key.index(), fraction)
        == null) {
      additionCount++;
    }
    return fraction;
  }

  /**
   * Returns the values whose fractions end a Select, or the row {@code rowIndex} of a ValueRows.
   */
  List<NamedTerm> listAddedValues(SqlNode container, int rowIndex) {
    return rowsByContainer
        .getOrDefault(container, Map.of())
        .getOrDefault(rowIndex, List.of())
        .stream()
        .filter(value -> !omittedNames.contains(value.name()))
        .toList();
  }

  /** Returns the added columns of {@code tableName} in {@code from}, or of all if it is empty. */
  List<String> listAddedNames(FromItem from, String tableName) {
    return from.listTables().stream()
        .filter(table -> tableName.isEmpty() || table.getName().equalsIgnoreCase(tableName))
        .filter(table -> isVisible(from, table))
        .flatMap(table -> names.getColumns().findProducer(table).stream())
        .flatMap(producer -> listAddedNames(producer).stream())
        .distinct()
        .toList();
  }

  Set<String> listAddedNames(SqlNode producer) {
    return namesByProducer.getOrDefault(producer, Set.of());
  }

  /** Returns false for the side of a semi-join or anti-join that only filters. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean isVisible(FromItem from, FromItem table) {
    return from.source() instanceof JoinedTables join
        ? join.listVisibleSides().stream().anyMatch(side -> isVisible(side, table))
        : from == table;
  }

  /** Returns {@code rewritten}, the rewritten GROUP BY of {@code select}, with the added keys. */
  GroupBy extendGroupBy(Select select, GroupBy rewritten) {
    Map<Integer, SqlExpression> addedKeys = keysBySelect.get(select);
    if (addedKeys == null) {
      return rewritten;
    }
    List<SqlExpression> keys =
        new ArrayList<>(rewritten.isAll() ? names.listGroupKeys(select) : rewritten.keys());
    List<List<Integer>> sets = new ArrayList<>();
    for (List<Integer> set :
        rewritten.isAll()
            ? List.of(IntStream.range(0, keys.size()).boxed().toList())
            : rewritten.sets()) {
      sets.add(new ArrayList<>(set));
    }
    addedKeys.forEach(
        (index, fraction) -> {
          sets.stream().filter(set -> set.contains(index)).forEach(set -> set.add(keys.size()));
          keys.add(fraction);
        });
    return new GroupBy(keys, sets, false);
  }

  /**
   * Returns a projection of the rewritten {@code query}, in which each function of {@code
   * conversions} computes the column at its index from that column's exact value.
   */
  Query replaceColumns(Query query, Map<Integer, Function<Formula, SqlExpression>> conversions) {
    if (query.body() instanceof Select select
        && query.modifiers().isEmpty()
        && select.groupBy().equals(GroupBy.NONE)
        && select.items().stream().allMatch(item -> isUnreadColumn(select, item))) {
      // No clause can refer to an item, so its DOUBLE is not needed.
      List<Item> items = new ArrayList<>();
      for (Item item : select.items()) {
        Function<Formula, SqlExpression> conversion = conversions.get(items.size());
        items.add(
            new Item(
                conversion == null
                    ? rewriter.mapChild(item.expression())
                    : conversion.apply(formulas.apply(names.resolveTerm(item.expression())))));
      }
      Query result = rewriter.mapChild(query);
      Select body = (Select) result.body();
      items.addAll(body.items().subList(items.size(), body.items().size()));
      return result.withBody(body.withItems(items));
    }
    List<OutputColumn> outputs = names.getColumns().listOutputs(query);
    List<Item> items = new ArrayList<>();
    for (OutputColumn output : outputs) {
      Function<Formula, SqlExpression> conversion = conversions.get(items.size());
      items.add(
          new Item(
              output.name(),
              conversion == null
                  ? Projections.getColumn(items.size())
                  : conversion.apply(readColumn(query, output, "", Domain.UNKNOWN))));
    }
    // A recursive term also has the fractions that the readers of its CTE need.
    for (NamedTerm value : listAddedValues(outputs.get(0).branches().get(0).container(), 0)) {
      if (!listAddedNames(query).contains(value.name())) {
        items.add(new Item(new ColumnReference(value.name())));
      }
    }
    return Projections.projectQuery(rewriter.mapChild(query), outputs.size(), items);
  }

  /** Returns whether {@code item} is one column, whose alias {@code select} does not read. */
  private static boolean isUnreadColumn(Select select, Item item) {
    return new Item(item.expression()).isUnnamedColumn()
        && !select.hasNode(
            ColumnReference.class, column -> column.getName().equalsIgnoreCase(item.alias()));
  }

  /**
   * Rewrites {@code subquery} without the columns that {@link #replaceColumns} added for a copy.
   */
  Subquery rewriteWithoutFractions(Subquery subquery) {
    Set<String> addedNames = listAddedNames(subquery.query());
    omittedNames.addAll(addedNames);
    Subquery result = rewriter.replaceChildren(subquery);
    omittedNames.removeAll(addedNames);
    return result;
  }
}

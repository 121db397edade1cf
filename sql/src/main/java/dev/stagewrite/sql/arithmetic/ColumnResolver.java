package dev.stagewrite.sql.arithmetic;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.engine.Column;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.arithmetic.Origin.Exported;
import dev.stagewrite.sql.arithmetic.Origin.Merged;
import dev.stagewrite.sql.arithmetic.Origin.Opaque;
import dev.stagewrite.sql.arithmetic.OutputColumn.Branch;
import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.NodeMapper;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody.Compound;
import dev.stagewrite.sql.syntax.QueryBody.RecursiveUnion;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlNode;
import dev.stagewrite.sql.syntax.TableSource;
import dev.stagewrite.sql.syntax.TableSource.JoinedTables;
import dev.stagewrite.sql.syntax.TableSource.NamedTable;
import dev.stagewrite.sql.syntax.TableSource.NoTable;
import dev.stagewrite.sql.syntax.TableSource.Pivot;
import dev.stagewrite.sql.syntax.TableSource.TableFunction;
import dev.stagewrite.sql.syntax.TableSource.ValueRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Lists the columns of queries and FROM items, with their stars expanded. */
final class ColumnResolver {
  private final AnalysisContext context;
  private final NameResolver names;
  private final TypeResolver types;
  private final Map<SqlExpression, String> expressionNames = new HashMap<>();
  private final IdentityHashMap<FromItem, Producer> producers = new IdentityHashMap<>();
  private final IdentityHashMap<FromItem, Select> readers = new IdentityHashMap<>();
  private final IdentityHashMap<FromItem, List<NamedColumn>> columnsByTable =
      new IdentityHashMap<>();
  private final IdentityHashMap<SqlNode, List<OutputColumn>> outputsByNode =
      new IdentityHashMap<>();

  /** The only column of a table function takes the table's alias, and also keeps its own name. */
  private final IdentityHashMap<Origin, String> synonyms = new IdentityHashMap<>();

  /** A Query or ValueRows, and the column aliases of the CTE that it defines. */
  record Producer(SqlNode node, List<String> columnAliases) {}

  ColumnResolver(AnalysisContext context, NameResolver names, TypeResolver types) {
    this.context = context;
    this.names = names;
    this.types = types;
  }

  void addTable(FromItem table, Producer producer, Select reader) {
    producers.put(table, producer);
    readers.put(table, reader);
  }

  /** Returns the Query or ValueRows that computes the rows of {@code table}. */
  Optional<SqlNode> findProducer(FromItem table) {
    return Optional.ofNullable(producers.get(table)).map(Producer::node);
  }

  Optional<NamedColumn> findColumn(List<NamedColumn> columns, String qualifier, String name) {
    return NamedColumn.selectColumns(columns, qualifier).stream()
        .filter(
            column ->
                name.equalsIgnoreCase(column.name())
                    || name.equalsIgnoreCase(synonyms.get(column.origin())))
        .findFirst();
  }

  List<NamedColumn> listColumns(FromItem table) {
    List<NamedColumn> columns = columnsByTable.get(table);
    if (columns == null) {
      columns = applyAliases(table, listSourceColumns(table));
      columnsByTable.put(table, columns);
    }
    return columns;
  }

  private static List<NamedColumn> applyAliases(FromItem table, List<NamedColumn> sourceColumns) {
    if (table.source() instanceof JoinedTables && table.alias().isEmpty()) {
      return sourceColumns;
    }
    Set<String> usedNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    List<NamedColumn> columns = new ArrayList<>();
    for (NamedColumn column : NamedColumn.selectColumns(sourceColumns, "")) {
      String stem = chooseName(table.columnAliases(), columns.size(), column.name());
      String name = stem;
      for (int suffix = 1; !usedNames.add(name); suffix++) {
        name = stem + "_" + suffix;
      }
      columns.add(
          new NamedColumn(
              table.getName(),
              name,
              column.origin(),
              false,
              List.of(new NamedColumn.Source(table, name)),
              List.of()));
    }
    return columns;
  }

  private static String chooseName(List<String> aliases, int index, String defaultName) {
    return index < aliases.size() ? aliases.get(index) : defaultName;
  }

  private List<NamedColumn> listSourceColumns(FromItem table) {
    Producer producer = producers.get(table);
    TableSource source = table.source();
    if (producer != null) {
      List<NamedColumn> columns = new ArrayList<>();
      for (OutputColumn output : listOutputs(producer.node())) {
        columns.add(
            new NamedColumn(
                chooseName(producer.columnAliases(), columns.size(), output.name()),
                new Exported(
                    producer.node(), output, table.getName(), requireNonNull(readers.get(table)))));
      }
      return columns;
    }
    if (source instanceof JoinedTables join) {
      return listJoinColumns(join);
    }
    if (source instanceof TableFunction function) {
      List<NamedColumn> columns =
          toOpaqueColumns(
              types.describeFunction(table), ((Call) function.call()).listOperands(), List.of());
      if (table.columnAliases().isEmpty() && columns.get(0).name().equals(table.alias())) {
        synonyms.put(
            columns.get(0).origin(), types.describeFunction(table.withAlias("")).get(0).name());
      }
      return columns;
    }
    if (source instanceof Pivot pivot) {
      List<NamedColumn> input = NamedColumn.selectColumns(listColumns(pivot.input()), "");
      return toOpaqueColumns(
          types.describeTable(
              NodeMapper.replaceNode(source, pivot.input(), TypeResolver.ROW_TABLE), input),
          Item.listExpressions(pivot.aggregates()),
          input);
    }
    return source instanceof NoTable
        ? List.of()
        : toOpaqueColumns(describeStoredTable(source), List.of(), List.of());
  }

  private List<Column> describeStoredTable(TableSource source) {
    // The columns of DESCRIBE and SUMMARIZE do not depend on their query.
    return context.getInputs().entrySet().stream()
        .filter(
            input ->
                source instanceof NamedTable named
                    && named.getName().equalsIgnoreCase(input.getKey()))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElseGet(
            () ->
                types.describeTable(
                    (TableSource)
                        source.mapChildren(query -> TypeResolver.selectAll(TypeResolver.ROW_TABLE)),
                    List.of()));
  }

  private List<NamedColumn> toOpaqueColumns(
      List<Column> columns, List<SqlExpression> expressions, List<NamedColumn> inputColumns) {
    List<Origin> inputs =
        Stream.concat(
                names.resolveExpressions(expressions).stream(),
                inputColumns.stream().map(NamedColumn::origin))
            .toList();
    return columns.stream()
        .map(column -> new NamedColumn(column.name(), new Opaque(column::type, inputs)))
        .toList();
  }

  List<NamedColumn> listBothSides(JoinedTables join) {
    return Stream.concat(listColumns(join.left()).stream(), listColumns(join.right()).stream())
        .toList();
  }

  /** Returns the left and the right column of each key of a NATURAL join or a join with USING. */
  List<List<NamedColumn>> listUsingKeys(JoinedTables join) {
    List<String> keyNames =
        join.matching() == JoinedTables.Matching.NATURAL
            ? NamedColumn.selectColumns(listColumns(join.left()), "").stream()
                .map(NamedColumn::name)
                .toList()
            : join.usingColumns();
    return keyNames.stream()
        .map(
            name ->
                Stream.of(join.left(), join.right())
                    .flatMap(side -> findColumn(listColumns(side), "", name).stream())
                    .toList())
        .filter(pair -> pair.size() == 2)
        .toList();
  }

  private List<NamedColumn> listJoinColumns(JoinedTables join) {
    List<FromItem> sides = join.listVisibleSides();
    return sides.size() == 1 ? listColumns(sides.get(0)) : mergeUsingKeys(join);
  }

  private List<NamedColumn> mergeUsingKeys(JoinedTables join) {
    IdentityHashMap<NamedColumn, List<NamedColumn>> replacements = new IdentityHashMap<>();
    for (List<NamedColumn> pair : listUsingKeys(join)) {
      NamedColumn left = pair.get(0);
      NamedColumn right = pair.get(1);
      Origin key =
          switch (join.kind()) {
            case FULL -> new Merged(left.toTerm(), right.toTerm());
            case RIGHT -> right.origin();
            default -> left.origin();
          };
      List<NamedColumn.Source> joinedSources =
          pair.stream().flatMap(side -> side.listSources().stream()).toList();
      NamedColumn primary = join.kind() == JoinedTables.Kind.RIGHT ? right : left;
      List<NamedColumn.Source> sources =
          join.kind() == JoinedTables.Kind.FULL || primary.sources().size() > 1
              ? joinedSources
              : primary.sources();
      replacements.put(
          left,
          List.of(
              new NamedColumn("", left.name(), key, false, sources, joinedSources),
              requireQualifier(left)));
      replacements.put(right, List.of(requireQualifier(right)));
    }
    return listBothSides(join).stream()
        .flatMap(column -> replacements.getOrDefault(column, List.of(column)).stream())
        .toList();
  }

  private static NamedColumn requireQualifier(NamedColumn column) {
    return new NamedColumn(
        column.tableName(),
        column.name(),
        column.origin(),
        true,
        column.sources(),
        column.joinedSources());
  }

  /** Returns the columns of a Query, QueryBody or ValueRows. */
  List<OutputColumn> listOutputs(SqlNode node) {
    List<OutputColumn> outputs = outputsByNode.get(node);
    if (outputs == null) {
      outputs = computeOutputs(node);
      outputsByNode.put(node, outputs);
    }
    return outputs;
  }

  private List<OutputColumn> computeOutputs(SqlNode node) {
    if (node instanceof Query query) {
      return listOutputs(query.body());
    }
    if (node instanceof Select select) {
      return names.getStars().expandItems(select).stream()
          .flatMap(item -> listTerms(item).stream())
          .map(
              column ->
                  new OutputColumn(column.name(), List.of(new Branch(select, 0, column.term()))))
          .toList();
    }
    if (node instanceof RecursiveUnion union) {
      List<OutputColumn> anchor = listOutputs(union.anchor());
      return IntStream.range(0, anchor.size())
          .mapToObj(
              index ->
                  new OutputColumn(
                      anchor.get(index).name(),
                      anchor.get(index).branches(),
                      () -> listOutputs(union.step()).get(index).branches()))
          .toList();
    }
    return node instanceof Compound compound
        ? mergeBranches(compound)
        : listCells((ValueRows) node);
  }

  private List<OutputColumn> mergeBranches(Compound compound) {
    Map<String, OutputColumn> outputs = new LinkedHashMap<>();
    for (Query branch : compound.branches()) {
      List<OutputColumn> columns = listOutputs(branch);
      for (int index = 0; index < columns.size(); index++) {
        String key =
            compound.kind() == Compound.Kind.UNION_BY_NAME
                ? columns.get(index).name().toLowerCase(Locale.ROOT)
                : String.valueOf(index);
        outputs.merge(key, columns.get(index), OutputColumn::addBranches);
      }
    }
    return List.copyOf(outputs.values());
  }

  private List<OutputColumn> listCells(ValueRows values) {
    List<List<SqlExpression>> rows = values.rows();
    return IntStream.range(0, rows.get(0).size())
        .mapToObj(
            index ->
                new OutputColumn(
                    "col" + index,
                    IntStream.range(0, rows.size())
                        .mapToObj(
                            row ->
                                new Branch(
                                    values, row, names.resolveTerm(rows.get(row).get(index))))
                        .toList()))
        .toList();
  }

  private List<NamedTerm> listTerms(Item item) {
    SqlExpression expression = item.expression();
    if (expression instanceof Call call && call.isCall("unnest", "unlist")) {
      List<Column> columns = types.describeItem(new Item(getColumnName(item), call));
      if (columns.size() > 1 || !columns.get(0).name().equals(getColumnName(item))) {
        return toGeneratedTerms(toOpaqueColumns(columns, call.listOperands(), List.of()));
      }
    }
    return List.of(new NamedTerm(getColumnName(item), names.resolveTerm(expression)));
  }

  private static List<NamedTerm> toGeneratedTerms(List<NamedColumn> columns) {
    return columns.stream()
        .map(column -> new NamedTerm(column.name(), new Term(column.origin(), null)))
        .toList();
  }

  /** Returns the name of the column of {@code item}, which has no star. */
  String getColumnName(Item item) {
    SqlExpression expression = item.expression();
    if (!item.alias().isEmpty()) {
      return item.alias();
    } else if (expression instanceof ColumnReference column) {
      return column.getName();
    }
    return names
        .findResolution(expression)
        .map(Resolution::column)
        .map(NamedColumn::name)
        .orElseGet(() -> expressionNames.computeIfAbsent(expression, context::formatExpression));
  }
}

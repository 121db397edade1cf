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
import dev.stagewrite.sql.syntax.SqlExpression.Star;
import dev.stagewrite.sql.syntax.SqlNode;
import dev.stagewrite.sql.syntax.TableSource;
import dev.stagewrite.sql.syntax.TableSource.JoinedTables;
import dev.stagewrite.sql.syntax.TableSource.NamedTable;
import dev.stagewrite.sql.syntax.TableSource.NoTable;
import dev.stagewrite.sql.syntax.TableSource.Pivot;
import dev.stagewrite.sql.syntax.TableSource.TableFunction;
import dev.stagewrite.sql.syntax.TableSource.ValueRows;
import java.util.ArrayList;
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
      columns.add(new NamedColumn(table.getName(), name, column.origin(), false));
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
    List<FromItem> sides = listVisibleSides(join);
    return sides.size() == 1 ? listColumns(sides.get(0)) : mergeUsingKeys(join);
  }

  /** Returns the sides whose columns are in the result of {@code join}. */
  static List<FromItem> listVisibleSides(JoinedTables join) {
    return switch (join.kind()) {
      case SEMI, ANTI -> List.of(join.left());
      case RIGHT_SEMI, RIGHT_ANTI -> List.of(join.right());
      default -> List.of(join.left(), join.right());
    };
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
      replacements.put(left, List.of(new NamedColumn(left.name(), key), requireQualifier(left)));
      replacements.put(right, List.of(requireQualifier(right)));
    }
    return listBothSides(join).stream()
        .flatMap(column -> replacements.getOrDefault(column, List.of(column)).stream())
        .toList();
  }

  private static NamedColumn requireQualifier(NamedColumn column) {
    return new NamedColumn(column.tableName(), column.name(), column.origin(), true);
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
      return select.items().stream()
          .flatMap(item -> expandItem(select, item).stream())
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

  private List<NamedTerm> expandItem(Select select, Item item) {
    SqlExpression expression = item.expression();
    if (expression instanceof Star star && star.selector() == null && item.alias().isEmpty()) {
      return expandStar(select, star);
    }
    if (!new Item(expression).isUnnamedColumn()) {
      return expandColumnsItem(select, item);
    }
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

  private String getColumnName(Item item) {
    if (!item.alias().isEmpty()) {
      return item.alias();
    }
    return item.expression() instanceof ColumnReference column
        ? column.getName()
        : context.formatExpression(item.expression());
  }

  private List<NamedTerm> expandColumnsItem(Select select, Item item) {
    String tableName = item.expression().findOwnNodes(Star.class).get(0).tableName();
    List<NamedColumn> input = NamedColumn.selectColumns(listColumns(select.from()), tableName);
    List<Column> columns = types.describeStars(item, tableName, input);
    if (item.expression() instanceof Star && item.alias().isEmpty()) {
      return columns.stream()
          .map(
              column ->
                  new NamedTerm(
                      column.name(),
                      findColumn(input, tableName, column.name())
                          .orElseThrow(() -> Refusals.createRefusal("COLUMNS"))
                          .toTerm()))
          .toList();
    }
    return toGeneratedTerms(toOpaqueColumns(columns, List.of(item.expression()), input));
  }

  private List<NamedTerm> expandStar(Select select, Star star) {
    List<NamedColumn> tableColumns = listColumns(select.from());
    List<NamedColumn> candidates = NamedColumn.selectColumns(tableColumns, star.tableName());
    boolean isStruct = candidates.isEmpty();
    if (isStruct) {
      List<NamedColumn> struct = findColumn(tableColumns, "", star.tableName()).stream().toList();
      Item fields = new Item(new Call("unnest", List.of(new ColumnReference(star.tableName()))));
      candidates = toOpaqueColumns(types.describeStars(fields, "", struct), List.of(), struct);
    }
    List<NamedTerm> columns = new ArrayList<>();
    for (NamedColumn column : candidates) {
      if (star.exclusions().stream().noneMatch(excluded -> column.hasPath(excluded.path()))) {
        Term term =
            isStruct
                ? new NamedColumn(star.tableName(), column.name(), column.origin(), true).toTerm()
                : column.toTerm();
        columns.add(
            new NamedTerm(
                star.renames().stream()
                    .filter(rename -> column.hasPath(rename.column().path()))
                    .map(Star.Rename::newName)
                    .findFirst()
                    .orElse(column.name()),
                star.replacements().stream()
                    .filter(item -> item.alias().equalsIgnoreCase(column.name()))
                    .map(item -> names.resolveTerm(item.expression()))
                    .findFirst()
                    .orElse(term)));
      }
    }
    return columns;
  }
}

package dev.stagewrite.planner.source;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.sql.analysis.SelectStatement;
import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.NodeMapper;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlNode;
import dev.stagewrite.sql.syntax.SqlParser;
import dev.stagewrite.sql.syntax.SyntaxPrinter;
import dev.stagewrite.sql.syntax.TableSource;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * An input of which some text columns are read as bytes, because the query reads them only through
 * {@code encode}. Their values need not be valid UTF-8.
 */
public final class BinaryTextSource extends RetypedSource {
  private final InputSource source;
  private final Set<String> foldedNames;

  private BinaryTextSource(InputSource source, Set<String> foldedNames) {
    super(source);
    this.source = source;
    this.foldedNames = foldedNames;
  }

  /** Replaces the Parquet inputs among {@code sources}, and returns the statement for them. */
  public static SelectStatement readEncodedColumns(
      Engine engine, SelectStatement statement, Map<String, InputSource> sources) {
    if (!statement.sql().toLowerCase(Locale.ROOT).contains("encode")) {
      return statement;
    }
    Query query = SqlParser.parseQuery(engine, statement.sql());
    Set<String> names = listNames(query.findNodes(SqlExpression.ColumnReference.class));
    names.removeAll(
        listNames(
            query.findNodes(SqlExpression.ColumnReference.class, node -> !isEncodedColumn(node))));
    // The rewritten call would also accept a number, which encode refuses.
    names.retainAll(
        sources.values().stream()
            .flatMap(source -> source.getColumns().stream())
            .filter(column -> column.type().equals(SqlType.VARCHAR))
            .map(column -> SqlTypes.foldName(column.name()))
            .collect(Collectors.toSet()));
    if (names.isEmpty()
        || query.hasNode(SqlNode.class, BinaryTextSource::usesImplicitNames)
        || query.hasNode(
            FromItem.class,
            table ->
                query.hasNode(
                    SqlExpression.ColumnReference.class,
                    reference -> SqlTypes.isSameName(reference.getName(), table.getName())))) {
      return statement;
    }
    sources.replaceAll(
        (name, source) ->
            source instanceof ParquetSource || source instanceof TruncatedSource
                ? new BinaryTextSource(source, names)
                : source);
    // This equals encode for text, and is the identity for bytes.
    Query rewritten =
        NodeMapper.transformTree(
            query,
            node ->
                isEncodedColumn(node)
                        && names.containsAll(
                            listNames(node.findNodes(SqlExpression.ColumnReference.class)))
                    ? new SqlExpression.Call(
                        "unhex", List.of(((SqlExpression.Call) node).withName("hex")))
                    : node);
    return SelectStatement.parse(engine, SyntaxPrinter.formatQuery(engine, rewritten));
  }

  private static Set<String> listNames(List<SqlExpression.ColumnReference> references) {
    return references.stream()
        .map(reference -> SqlTypes.foldName(reference.getName()))
        .collect(Collectors.toCollection(HashSet::new));
  }

  private static boolean isEncodedColumn(SqlNode node) {
    return node instanceof SqlExpression.Call call
        && call.hasName("encode")
        && call.listOperands().size() == 1
        && call.getOperand(0) instanceof SqlExpression.ColumnReference;
  }

  /** Returns whether {@code node} can read a column without a reference, or is named by its SQL. */
  private static boolean usesImplicitNames(SqlNode node) {
    return node instanceof SqlExpression.PositionalReference
        || node instanceof TableSource.Pivot
        || (node instanceof SqlExpression.Call method && method.path().size() > 1)
        || (node.listChildren().stream().anyMatch(SqlExpression.Star.class::isInstance)
            && !(node instanceof SqlExpression.Call call && call.findCountedStar().isPresent()))
        || (node instanceof FromItem table && !table.columnAliases().isEmpty())
        || (node instanceof TableSource.JoinedTables join
            && (join.matching() == TableSource.JoinedTables.Matching.NATURAL
                || !join.usingColumns().isEmpty()))
        || (node instanceof QueryBody.Select select
            && select.items().stream()
                .anyMatch(
                    item ->
                        item.alias().isEmpty()
                            && item.expression()
                                .hasNode(SqlNode.class, BinaryTextSource::isEncodedColumn)));
  }

  @Override
  public List<Column> getColumns() {
    return source.getColumns().stream()
        .map(
            column ->
                column.type().equals(SqlType.VARCHAR)
                        && foldedNames.contains(SqlTypes.foldName(column.name()))
                        && isAlwaysStored(column)
                    ? new Column(column.name(), SqlType.BLOB)
                    : column)
        .toList();
  }

  /** A cast of a directory's text to bytes would interpret its backslashes. */
  private boolean isAlwaysStored(Column column) {
    return source.pinInput(List.of()).files().stream()
        .noneMatch(file -> file.partitionValues().containsKey(column.name()));
  }

  @Override
  public PinnedInput pinInput(List<InputFilter> filters) {
    return source.pinInput(filters).withColumns(getColumns());
  }
}

package dev.stagewrite.input.fetch;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.DefaultValue;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.engine.type.SqlType.Kind;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.parquet.FieldNode;
import dev.stagewrite.parquet.LeafType;
import dev.stagewrite.parquet.ParquetField;
import dev.stagewrite.parquet.ParquetFooter;
import dev.stagewrite.parquet.predicate.ValueRange;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * What a footer states about one primitive field, at any depth of {@code column}.
 *
 * @param minimumSql the field's least value in one row
 * @param maximumSql the field's greatest value in one row
 */
record LeafStatistics(
    Column column, SqlType type, String minimumSql, String maximumSql, ValueRange range) {
  private static final Set<Kind> VERIFIED_KINDS =
      Set.of(
          Kind.TINYINT,
          Kind.SMALLINT,
          Kind.INTEGER,
          Kind.BIGINT,
          Kind.DECIMAL,
          Kind.FLOAT,
          Kind.DOUBLE,
          Kind.VARCHAR,
          Kind.DATE,
          Kind.TIMESTAMP,
          Kind.TIMESTAMPTZ);

  /** The writers whose {@code min_value} of a byte-array decimal follows the order of numbers. */
  private static final Pattern DECIMAL_WRITER_PATTERN =
      Pattern.compile("parquet-(mr|cpp-arrow) version ");

  /** {@code formatExtreme} takes the SQL of the enclosing value, and "min" or "max". */
  private record Leaf(FieldNode node, BinaryOperator<String> formatExtreme) {}

  /** Returns the statistics of the row groups that {@code file} selects. */
  static List<LeafStatistics> readAll(InputFile file, ParquetFooter footer) throws IOException {
    FileMetaData stored = footer.readStoredMetadata();
    List<LeafStatistics> statistics = new ArrayList<>();
    for (ParquetField field : footer.getFields()) {
      FieldNode node = field.node();
      Column column = new Column(field.getName(), node.getType(SqlType.TIMESTAMP));
      if (node.containsInt96()
          || node.findProblem().isPresent()
          || (node.leaf() == null && node.needsConversion(column.type(), DefaultValue.NULL))) {
        continue;
      }
      List<Leaf> leaves = listLeaves(node);
      // The leaves of a variant are not listed.
      for (int index = 0; leaves.size() == field.leafCount() && index < leaves.size(); index++) {
        Leaf leaf = leaves.get(index);
        SqlType type = leaf.node().getType(SqlType.TIMESTAMP);
        String value = Sql.quoteIdentifier(column.name());
        if (VERIFIED_KINDS.contains(type.getKind())) {
          readRange(
                  file,
                  footer,
                  stored,
                  new ParquetField(leaf.node(), field.firstLeafIndex() + index, 1),
                  node.leaf() == null)
              .map(
                  range ->
                      new LeafStatistics(
                          column,
                          type,
                          leaf.formatExtreme().apply(value, "min"),
                          leaf.formatExtreme().apply(value, "max"),
                          range))
              .ifPresent(statistics::add);
        }
      }
    }
    return statistics;
  }

  private static List<Leaf> listLeaves(FieldNode node) {
    if (node.leaf() != null) {
      return List.of(new Leaf(node, (value, function) -> value));
    }
    List<Leaf> leaves = new ArrayList<>();
    for (int index = 0; node.kind() != Kind.VARIANT && index < node.children().size(); index++) {
      FieldNode child = node.children().get(index);
      String listFunction = node.kind() == Kind.LIST ? "" : index == 0 ? "map_keys" : "map_values";
      for (Leaf leaf : listLeaves(child)) {
        BinaryOperator<String> formatInner = leaf.formatExtreme();
        leaves.add(
            new Leaf(
                leaf.node(),
                (value, function) ->
                    node.kind() == Kind.STRUCT
                        ? formatInner.apply(
                            "struct_extract(%s, %s)"
                                .formatted(value, Sql.quoteLiteral(child.name())),
                            function)
                        : formatListExtreme(
                            listFunction + "(" + value + ")",
                            formatInner.apply("item", function),
                            function)));
      }
    }
    return leaves;
  }

  /** {@code list_transform} copies the elements, so a list of primitive values is read directly. */
  private static String formatListExtreme(String listSql, String itemSql, String function) {
    return "list_aggregate(%s, '%s')"
        .formatted(
            itemSql.equals("item")
                ? listSql
                : "list_transform(%s, lambda item: %s)".formatted(listSql, itemSql),
            function);
  }

  private static Optional<ValueRange> readRange(
      InputFile file,
      ParquetFooter footer,
      FileMetaData stored,
      ParquetField field,
      boolean isNested) {
    List<RowGroup> groups = footer.getMetadata().getRow_groups();
    return IntStream.range(0, groups.size())
        .filter(
            index ->
                groups.get(index).getNum_rows() > 0
                    && file.selectsRowGroup(index, ParquetFooter.getOffset(groups.get(index))))
        .mapToObj(
            index -> {
              ValueRange range = ValueRange.of(field, groups.get(index));
              ColumnMetaData chunk =
                  stored
                      .getRow_groups()
                      .get(index)
                      .getColumns()
                      .get(field.firstLeafIndex())
                      .getMeta_data();
              Statistics statistics =
                  Objects.requireNonNullElseGet(chunk.getStatistics(), Statistics::new);
              LeafType leaf = Objects.requireNonNull(field.node().leaf());
              boolean hasDecimalBytes =
                  hasOrderedDecimalBytes(stored, leaf, field.firstLeafIndex());
              // Writers disagree on whether a missing parent or an empty list counts as a NULL.
              return new ValueRange(
                  hasDecimalBytes ? decodeDecimal(leaf, statistics.getMin_value()) : range.lower(),
                  hasDecimalBytes ? decodeDecimal(leaf, statistics.getMax_value()) : range.upper(),
                  isNested || range.mayHaveNull(),
                  isNested || range.mayHaveValue());
            })
        .reduce(ValueRange::mergeWith);
  }

  private static boolean hasOrderedDecimalBytes(FileMetaData stored, LeafType leaf, int leafIndex) {
    return leaf.getKind() == Kind.DECIMAL
        && leaf.annotations().getType() == Type.FIXED_LEN_BYTE_ARRAY
        && leafIndex < stored.getColumn_ordersSize()
        && stored.getColumn_orders().get(leafIndex).isSetTYPE_ORDER()
        && DECIMAL_WRITER_PATTERN.matcher(String.valueOf(stored.getCreated_by())).lookingAt();
  }

  private static @Nullable BigDecimal decodeDecimal(LeafType leaf, byte @Nullable [] bytes) {
    return bytes == null || bytes.length == 0 || bytes.length != leaf.annotations().getType_length()
        ? null
        : new BigDecimal(new BigInteger(bytes), leaf.annotations().getScale());
  }
}

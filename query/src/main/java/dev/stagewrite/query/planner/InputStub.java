package dev.stagewrite.query.planner;

import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.Sql;
import dev.stagewrite.query.input.ValueRange;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;

/**
 * A Parquet file that stands for an input while DuckDB plans. It has the input's types, row count
 * and integer bounds, from which DuckDB orders joins. Its rows are never read.
 */
final class InputStub {
  private static final Set<String> INTEGER_TYPES =
      Set.of("TINYINT", "SMALLINT", "INTEGER", "BIGINT");
  private static final int TRAILER_BYTES = 8;

  private InputStub() {}

  /**
   * Writes the stub of {@code input} to {@code path}, and returns a query with the input's columns.
   */
  static String writeStub(Engine engine, PlanningInput input, Path path) {
    StringJoiner storedItems = new StringJoiner(", ");
    StringJoiner viewItems = new StringJoiner(", ");
    List<Column> columns = input.allFiles().columns();
    for (int index = 0; index < columns.size(); index++) {
      Column column = columns.get(index);
      storedItems.add(
          "TRY_CAST(%s AS %s) AS c%d"
              .formatted(
                  formatBounds(column, input.estimate().getColumn(column.name()).range()),
                  column.type(),
                  index));
      viewItems.add(
          "CAST(c%d AS %s) AS %s"
              .formatted(index, column.type(), Sql.quoteIdentifier(column.name())));
    }
    engine.execute(
        "COPY (SELECT %s FROM range(3)) TO %s (COMPRESSION uncompressed, DICTIONARY_SIZE_LIMIT 0, USE_TMP_FILE false)"
            .formatted(storedItems, Sql.quoteLiteral(path)));
    try {
      rewriteFooter(path, Math.max(1, (long) input.estimate().rowCount()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return "SELECT %s FROM read_parquet(%s, hive_partitioning = false)"
        .formatted(viewItems, Sql.quoteLiteral(path));
  }

  /** Returns an expression of {@code range} whose values are NULL and the bounds, if known. */
  private static String formatBounds(Column column, ValueRange range) {
    if (range.lower() instanceof BigDecimal lower && range.upper() instanceof BigDecimal upper) {
      String bounds = "[%d, %d][range]".formatted(lower.longValue(), upper.longValue());
      if (INTEGER_TYPES.contains(column.type())) {
        return bounds;
      } else if (column.type().equals("DATE")) {
        return "TRY(epoch_ms(" + bounds + "::BIGINT * 1000))";
      }
    }
    return "NULL";
  }

  private static void rewriteFooter(Path path, long rowCount) throws IOException {
    byte[] content = Files.readAllBytes(path);
    int footerEnd = content.length - TRAILER_BYTES;
    ByteBuffer buffer = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
    int footerStart = footerEnd - buffer.getInt(footerEnd);
    FileMetaData metadata =
        Util.readFileMetaData(
            new ByteArrayInputStream(content, footerStart, footerEnd - footerStart));
    RowGroup rowGroup = metadata.setNum_rows(rowCount).getRow_groups().get(0).setNum_rows(rowCount);
    for (ColumnChunk chunk : rowGroup.getColumns()) {
      ColumnMetaData column = chunk.getMeta_data().setNum_values(rowCount);
      if (column.isSetStatistics()) {
        column.getStatistics().unsetNull_count();
        column.getStatistics().unsetDistinct_count();
      }
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(content, 0, footerStart);
    Util.writeFileMetaData(metadata, output);
    buffer.putInt(footerEnd, output.size() - footerStart);
    output.write(content, footerEnd, TRAILER_BYTES);
    Files.write(path, output.toByteArray());
  }
}

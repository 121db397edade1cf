package dev.stagewrite.planner;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.engine.type.SqlType.Kind;
import dev.stagewrite.parquet.predicate.ValueRange;
import dev.stagewrite.planner.estimate.Estimator;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;

/**
 * A Parquet file that stands for an input while DuckDB plans. It has the input's types, row count
 * and integer bounds, from which DuckDB orders joins. Its rows are never read.
 */
final class InputStub {
  private static final Set<Kind> BOUNDED_TYPES =
      Set.of(Kind.TINYINT, Kind.SMALLINT, Kind.INTEGER, Kind.BIGINT, Kind.DATE);

  /** Files of one row of NULLs, by their select list. Writing one takes DuckDB 3 ms. */
  private static final Cache<String, byte[]> TEMPLATES =
      Caffeine.newBuilder().maximumSize(256).executor(Runnable::run).build();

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
      storedItems.add("CAST(NULL AS %s) AS c%d".formatted(column.type(), index));
      viewItems.add(
          "CAST(c%d AS %s) AS %s"
              .formatted(index, column.type(), Sql.quoteIdentifier(column.name())));
    }
    try {
      byte[] template = TEMPLATES.getIfPresent(storedItems.toString());
      if (template == null) {
        engine.execute(
            "COPY (SELECT %s) TO %s (USE_TMP_FILE false)"
                .formatted(storedItems, Sql.quoteLiteral(path)));
        template = Files.readAllBytes(path);
        TEMPLATES.put(storedItems.toString(), template);
      }
      Files.write(path, rewriteFooter(template.clone(), input));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return "SELECT %s FROM read_parquet(%s, hive_partitioning = false)"
        .formatted(viewItems, Sql.quoteLiteral(path));
  }

  private static Statistics createStatistics(Column column, ValueRange range) {
    if (BOUNDED_TYPES.contains(column.type().getKind())
        && range.lower() instanceof BigDecimal lower
        && range.upper() instanceof BigDecimal upper) {
      return new Statistics()
          .setMin_value(encodeBound(column, lower))
          .setMax_value(encodeBound(column, upper));
    }
    return new Statistics();
  }

  private static byte[] encodeBound(Column column, BigDecimal bound) {
    long value =
        bound.longValue()
            / (column.type().equals(SqlType.DATE) ? (long) Estimator.SECONDS_PER_DAY : 1);
    return Arrays.copyOf(
        ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN).putLong(value).array(),
        column.type().equals(SqlType.BIGINT) ? Long.BYTES : Integer.BYTES);
  }

  private static byte[] rewriteFooter(byte[] content, PlanningInput input) throws IOException {
    long rowCount = Math.max(1, (long) input.estimate().rowCount());
    int footerEnd = content.length - TRAILER_BYTES;
    ByteBuffer buffer = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
    int footerStart = footerEnd - buffer.getInt(footerEnd);
    FileMetaData metadata =
        Util.readFileMetaData(
            new ByteArrayInputStream(content, footerStart, footerEnd - footerStart));
    RowGroup rowGroup = metadata.setNum_rows(rowCount).getRow_groups().get(0).setNum_rows(rowCount);
    for (ColumnChunk chunk : rowGroup.getColumns()) {
      ColumnMetaData leaf = chunk.getMeta_data().setNum_values(rowCount);
      Column column =
          input
              .allFiles()
              .columns()
              .get(Integer.parseInt(leaf.getPath_in_schema().get(0).substring(1)));
      leaf.setStatistics(
          createStatistics(column, input.estimate().getColumn(column.name()).range()));
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(content, 0, footerStart);
    Util.writeFileMetaData(metadata, output);
    buffer.putInt(footerEnd, output.size() - footerStart);
    output.write(content, footerEnd, TRAILER_BYTES);
    return output.toByteArray();
  }
}

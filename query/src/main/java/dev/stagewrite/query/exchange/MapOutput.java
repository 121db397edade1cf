package dev.stagewrite.query.exchange;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.ScratchDirectory;
import dev.stagewrite.query.engine.ScratchSpace;
import dev.stagewrite.query.engine.Sql;
import dev.stagewrite.query.input.InputFilter;
import dev.stagewrite.query.input.PinnedInput;
import dev.stagewrite.query.output.BucketEncoder;
import dev.stagewrite.query.output.ResultStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The rows of one map batch, grouped by bucket in one local file. */
public final class MapOutput implements AutoCloseable {
  // These encodings are a third of the plain size and take no longer to write; see
  // journal/exchange.md.
  // A row group is buffered whole and cannot spill, so its size is limited in bytes.
  private static final String COPY_OPTIONS =
      "FORMAT parquet, PARTITION_BY bucket, PARQUET_VERSION v2, COMPRESSION lz4, DICTIONARY_SIZE_LIMIT 512, ROW_GROUP_SIZE_BYTES '8MB', WRITE_BLOOM_FILTER false, RETURN_STATS";
  private static final Pattern SEGMENT_PATH_PATTERN =
      Pattern.compile("bucket=(\\d+)[/\\\\]data_(\\d+)\\.parquet$");

  /**
   * Beyond this many columns in all buckets, their page buffers would exceed a slot's share of the
   * heap.
   */
  private static final int MAXIMUM_OPEN_COLUMN_COUNT = 512;

  private final SegmentSpool spool;

  private record SegmentFile(Path path, int bucket, int sequenceNumber, long rowCount) {}

  private MapOutput(SegmentSpool spool) {
    this.spool = spool;
  }

  /**
   * Partitions the rows of the view of {@code input} that pass its filters. Rows of a bucket keep
   * their order.
   */
  public static MapOutput computeOutput(
      Engine engine, ScratchSpace scratchSpace, Exchange exchange, PinnedInput input) {
    String engineVersion = Exchange.readEngineVersion(engine);
    if (!engineVersion.equals(exchange.engineVersion())) {
      throw StagewriteException.of(
          ErrorCode.FAILURE,
          "The job was planned for DuckDB %s, but this worker has %s, which may hash keys differently",
          exchange.engineVersion(),
          engineVersion);
    }
    SegmentSpool spool;
    try {
      spool = new SegmentSpool(scratchSpace.createInputFile());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    try {
      String sql = formatQuery(exchange, input);
      if (BucketEncoder.canEncode(exchange.columns())) {
        try (ResultStream rows =
            new ResultStream(
                engine,
                exchange.bucketCount() * exchange.columns().size() > MAXIMUM_OPEN_COLUMN_COUNT
                    ? formatSort(sql)
                    : sql)) {
          BucketEncoder.encodeBuckets(
              rows,
              exchange.bucketCount(),
              (file, bucket) ->
                  spool.addSegment(bucket, file.payload(), file.metrics().rowCount()));
        }
      } else {
        copyBuckets(engine, sql, spool);
      }
      return new MapOutput(spool);
    } catch (RuntimeException e) {
      spool.close();
      throw e;
    }
  }

  /** Uses DuckDB's Parquet writer, which is slower but stores every type without loss. */
  private static void copyBuckets(Engine engine, String sql, SegmentSpool spool) {
    Path directory = engine.getDirectory().resolve("buckets");
    try {
      List<SegmentFile> files =
          engine.query(
              "COPY (%s) TO %s (%s)".formatted(sql, Sql.quoteLiteral(directory), COPY_OPTIONS),
              MapOutput::toSegmentFile);
      for (SegmentFile file :
          files.stream().sorted(Comparator.comparingInt(SegmentFile::sequenceNumber)).toList()) {
        spool.addSegment(file.bucket(), Payload.ofFile(file.path()), file.rowCount());
        SegmentSpool.deleteMappedFile(file.path());
      }
    } finally {
      ScratchDirectory.deleteRecursively(directory);
    }
  }

  private static String formatQuery(Exchange exchange, PinnedInput input) {
    StringJoiner columns = new StringJoiner(", ");
    for (Column column : exchange.columns()) {
      columns.add(Exchange.formatConversion(column, exchange.toStoredColumn(column)));
    }
    // DuckDB's hash tables use the low and high bits of the same hash, so the bucket comes from a
    // second hash.
    return "SELECT %s, (hash(hash(%s)) %% %d)::INTEGER AS bucket FROM %s WHERE %s"
        .formatted(
            columns,
            exchange.keyColumns().stream()
                .map(Sql::quoteIdentifier)
                .collect(Collectors.joining(", ")),
            exchange.bucketCount(),
            Sql.quoteIdentifier(input.name()),
            formatCondition(input));
  }

  /** Returns a stable sort by bucket, which DuckDB can spill. */
  private static String formatSort(String sql) {
    return "SELECT * EXCLUDE (sort_key) FROM (SELECT *, (bucket::BIGINT << 48) + row_number() OVER () AS sort_key FROM ("
        + sql
        + ")) ORDER BY sort_key";
  }

  private static String formatCondition(PinnedInput input) {
    StringJoiner condition = new StringJoiner(" AND ").setEmptyValue("true");
    for (Column column : input.columns()) {
      for (InputFilter filter :
          input.filters().stream()
              .filter(filter -> filter.column().equals(column.name()))
              .toList()) {
        String values =
            filter.values().stream()
                .map(value -> "CAST(" + Sql.quoteLiteral(value) + " AS " + column.type() + ")")
                .collect(Collectors.joining(", ", "(", ")"));
        condition.add(
            Sql.quoteIdentifier(column.name())
                + switch (filter.operator()) {
                  case EQ, IN -> " IN " + values;
                  case LT -> " < " + values;
                  case LE -> " <= " + values;
                  case GT -> " > " + values;
                  case GE -> " >= " + values;
                  case IS_NULL -> " IS NULL";
                  case IS_NOT_NULL -> " IS NOT NULL";
                });
      }
    }
    return condition.toString();
  }

  private static SegmentFile toSegmentFile(ResultSet row) throws SQLException {
    String fileName = row.getString("filename");
    Matcher matcher = SEGMENT_PATH_PATTERN.matcher(fileName);
    if (!matcher.find()) {
      throw new IllegalStateException("Unexpected name of a partition file: " + fileName);
    }
    return new SegmentFile(
        Path.of(fileName),
        Integer.parseInt(matcher.group(1)),
        Integer.parseInt(matcher.group(2)),
        row.getLong("count"));
  }

  public long getSizeBytes() {
    return spool.getSizeBytes();
  }

  /** Uploads the file unless it is empty. */
  public void uploadFile(Attempt attempt) {
    if (spool.getRowCount() > 0) {
      attempt.writeFile(spool.toPayload(), FileMetrics.ofRowCount(spool.getRowCount()));
    }
  }

  /** Returns what the batch's record must carry for the reducers. */
  public JsonNode describeSegments() {
    return Json.MAPPER.valueToTree(spool.describeSegments());
  }

  @Override
  public void close() {
    spool.close();
  }
}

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
import dev.stagewrite.query.engine.ScratchSpace;
import dev.stagewrite.query.engine.Sql;
import dev.stagewrite.query.input.InputFilter;
import dev.stagewrite.query.input.PinnedInput;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The rows of one map batch, grouped by bucket in one local file. */
public final class MapOutput implements AutoCloseable {
  // These encodings are a third of the plain size and take no longer to write; see
  // journal/exchange.md.
  // A row group is buffered whole and cannot spill, so its size is limited in bytes.
  private static final String COPY_OPTIONS =
      "FORMAT parquet, PARTITION_BY bucket, PARQUET_VERSION v2, COMPRESSION lz4, DICTIONARY_SIZE_LIMIT 512, ROW_GROUP_SIZE_BYTES '8MB', WRITE_BLOOM_FILTER false, RETURN_STATS";
  private static final Pattern SEGMENT_PATH_PATTERN =
      Pattern.compile("bucket=(\\d+)[/\\\\]data_(\\d+)\\.parquet$");
  private final Path path;
  private final Segments segments =
      new Segments(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
  private long rowCount;

  private record SegmentFile(Path path, int bucket, int sequenceNumber, long rowCount) {}

  private MapOutput(Path path) {
    this.path = path;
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
    String columns =
        IntStream.range(0, exchange.columns().size())
            .mapToObj(
                index ->
                    renderStoredValue(exchange.columns().get(index))
                        + " AS "
                        + Exchange.getStoredName(index))
            .collect(Collectors.joining(", "));
    String key =
        exchange.keyColumns().stream().map(Sql::quoteIdentifier).collect(Collectors.joining(", "));
    Path directory = engine.getDirectory().resolve("buckets");
    try {
      // DuckDB's hash tables use the low and high bits of the same hash, so the bucket comes from a
      // second hash.
      List<SegmentFile> files =
          engine.query(
              "COPY (SELECT %s, (hash(hash(%s)) %% %d)::SMALLINT AS bucket FROM %s WHERE %s) TO %s (%s)"
                  .formatted(
                      columns,
                      key,
                      exchange.bucketCount(),
                      Sql.quoteIdentifier(input.name()),
                      renderCondition(input),
                      Sql.quoteLiteral(directory),
                      COPY_OPTIONS),
              MapOutput::toSegmentFile);
      MapOutput output = new MapOutput(scratchSpace.createInputFile());
      output.concatenateFiles(files);
      return output;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      Engine.deleteRecursively(directory);
    }
  }

  private static String renderCondition(PinnedInput input) {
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

  /** Parquet has no 128-bit integer, and DuckDB would write one as a double. */
  private static String renderStoredValue(Column column) {
    return Sql.quoteIdentifier(column.name())
        + (column.type().contains("HUGEINT")
            ? "::" + column.type().replaceAll("\\bU?HUGEINT\\b(?=[\\[,)]|$)", "VARCHAR")
            : "");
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

  private void concatenateFiles(List<SegmentFile> files) throws IOException {
    try (OutputStream target = Files.newOutputStream(path, StandardOpenOption.WRITE)) {
      for (SegmentFile file :
          files.stream()
              .sorted(
                  Comparator.comparingInt(SegmentFile::bucket)
                      .thenComparingInt(SegmentFile::sequenceNumber))
              .toList()) {
        segments.buckets().add(file.bucket());
        segments.lengths().add(Files.size(file.path()));
        segments.crc32cs().add(Segments.copyFile(file.path(), target));
        rowCount += file.rowCount();
      }
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  public long getSizeBytes() {
    return segments.lengths().stream().mapToLong(Long::longValue).sum();
  }

  /** Uploads the file unless it is empty. */
  public void uploadFile(Attempt attempt) {
    if (rowCount > 0) {
      attempt.writeFile(Payload.ofFile(path), FileMetrics.ofRowCount(rowCount));
    }
  }

  /** Returns what the batch's record must carry for the reducers. */
  public JsonNode describeSegments() {
    return Json.MAPPER.valueToTree(segments);
  }

  @Override
  public void close() {
    Engine.deleteRecursively(path);
  }
}

package dev.stagewrite.query.exchange;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.exchange.ExchangeStorage;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.RangeSink;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.ScratchDirectory;
import dev.stagewrite.query.engine.Sql;
import dev.stagewrite.query.plan.ExchangeColumn;
import dev.stagewrite.query.plan.ExchangeSink;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The exchange of a job of format version 1, whose first stage may have been run in part by 0.1.0.
 * An object is a concatenation of Parquet files, each with rows of one partition. Thread-safe.
 */
public final class ParquetExchange {
  // A row group is buffered whole and cannot spill, so its size is limited in bytes.
  private static final String COPY_OPTIONS =
      "FORMAT parquet, PARTITION_BY bucket, PARQUET_VERSION v2, COMPRESSION lz4, DICTIONARY_SIZE_LIMIT 512, ROW_GROUP_SIZE_BYTES '8MB', WRITE_BLOOM_FILTER false, RETURN_STATS";
  private static final Pattern SEGMENT_PATH_PATTERN =
      Pattern.compile("bucket=(\\d+)[/\\\\]data_(\\d+)\\.parquet$");

  private final Job job;
  private @Nullable List<MapObject> objects;

  /** The {@code producer} of a record. The arrays have one element for each segment. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Segments(int[] buckets, long[] lengths, int[] crc32cs) {}

  private record MapObject(int batchIndex, Location location, Segments segments) {}

  private record SegmentFile(Path path, int partition, int sequenceNumber, long rowCount) {}

  /** Creates the reader of {@code job}'s exchange. */
  public ParquetExchange(Job job) {
    this.job = job;
  }

  /** Partitions the rows of {@code sql}. Rows of a partition keep their order. */
  public static ExchangeFile writeRows(Engine engine, ExchangeSink sink, String sql) {
    StringJoiner columns = new StringJoiner(", ");
    for (ExchangeColumn column : sink.columns()) {
      // Parquet has no 128-bit integer, and DuckDB would write one as a double.
      columns.add(
          "cast_to_type(%s, %s) AS c%s"
              .formatted(
                  Sql.quoteIdentifier(column.name()),
                  column.typedNull().replaceAll("\\bU?HUGEINT\\b(?=[\\[,)])", "VARCHAR"),
                  sink.columns().indexOf(column)));
    }
    Path directory = engine.getDirectory().resolve("buckets");
    try {
      List<SegmentFile> files =
          engine
              .query(
                  "COPY (SELECT %s, (%s %% %s)::INTEGER AS bucket FROM (%s)) TO %s (%s)"
                      .formatted(
                          columns,
                          ExchangeWriter.formatHash(sink),
                          sink.partitionCount(),
                          sql,
                          Sql.quoteLiteral(directory),
                          COPY_OPTIONS),
                  ParquetExchange::toSegmentFile)
              .stream()
              .sorted(
                  Comparator.comparingInt(SegmentFile::partition)
                      .thenComparingInt(SegmentFile::sequenceNumber))
              .toList();
      // A mapping outlives the deletion of its file.
      List<Payload> contents = files.stream().map(file -> Payload.ofFile(file.path())).toList();
      return new ExchangeFile(
          Payload.of(contents.stream().flatMap(content -> content.getBuffers().stream()).toList()),
          files.stream().mapToLong(SegmentFile::rowCount).sum(),
          new Segments(
              files.stream().mapToInt(SegmentFile::partition).toArray(),
              contents.stream().mapToLong(Payload::getSizeBytes).toArray(),
              contents.stream().mapToInt(Payload::getCrc32c).toArray()));
    } finally {
      ScratchDirectory.deleteRecursively(directory);
    }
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

  /**
   * Copies the segments of a partition to new files from {@code fileFactory}, and returns a query
   * of their rows.
   */
  public String fetchPartition(ExchangeSink sink, int partition, Supplier<Path> fileFactory) {
    List<ObjectRange> ranges = new ArrayList<>();
    for (MapObject object : readObjects()) {
      Segments segments = object.segments();
      long offset = 0;
      for (int index = 0; index < segments.buckets().length; index++) {
        Segment segment =
            new Segment(
                segments.buckets()[index],
                offset,
                segments.lengths()[index],
                0,
                segments.crc32cs()[index]);
        if (segment.index() == partition) {
          ranges.add(new ObjectRange(object.batchIndex(), object.location(), List.of(segment)));
        }
        offset += segment.length();
      }
    }
    List<Path> paths = Stream.generate(fileFactory).limit(ranges.size()).toList();
    job.getTable()
        .getEnvironment()
        .parallelism()
        .limitTo(ExchangeFetcher.REQUEST_CONCURRENCY)
        .forEachIndex(ranges.size(), index -> fetchSegment(ranges.get(index), paths.get(index)));
    return ExchangeWriter.formatConversion(
        sink,
        paths.isEmpty()
            ? "SELECT " + "NULL, ".repeat(sink.columns().size()) + " WHERE false"
            : "FROM read_parquet(" + Sql.quoteList(paths) + ", hive_partitioning = false)");
  }

  private void fetchSegment(ObjectRange range, Path path) {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
      ObjectRange.Verifier verifier = range.new Verifier();
      Optional<String> failure =
          verifier.findFailure(
              ExchangeStorage.STORE_ONLY.readRanges(
                  job.getTable().getStore(),
                  List.of(verifier.createRead(null, RangeSink.of(channel)))));
      if (failure.isPresent()) {
        throw new StagewriteException(ErrorCode.CORRUPT_DATA, failure.get(), null);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized List<MapObject> readObjects() {
    if (objects == null) {
      objects =
          ExchangeIndex.readFragments(job, 0, job.getPlan().stages().get(0).inputCount(), Map.of())
              .stream()
              .filter(fragment -> !fragment.files().isEmpty())
              .map(
                  fragment ->
                      new MapObject(
                          fragment.batchIndex(),
                          fragment.files().get(0).location(),
                          Json.decodeTree(
                              requireNonNull(fragment.producer()), Segments.class, job.getId())))
              .toList();
    }
    return objects;
  }
}

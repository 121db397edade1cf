package dev.stagewrite.query.exchange;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.RangeSink;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.ScratchSpace;
import dev.stagewrite.query.engine.Sql;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/** The rows of one bucket in local files, one for each segment. */
public final class FetchedBucket implements AutoCloseable {
  private static final int REQUEST_CONCURRENCY = 16;
  private final Exchange exchange;
  private final List<Path> paths = new ArrayList<>();

  private FetchedBucket(Exchange exchange) {
    this.exchange = exchange;
  }

  /**
   * Reads the bucket's range of each map batch's object. {@code checkCancellation} runs before each
   * request and may throw.
   */
  public static FetchedBucket fetchBucket(
      Environment environment,
      ScratchSpace scratchSpace,
      Exchange exchange,
      MapIndex mapIndex,
      int bucket,
      Runnable checkCancellation) {
    List<Segments.Range> ranges = mapIndex.findRanges(bucket);
    FetchedBucket fetched = new FetchedBucket(exchange);
    try {
      while (fetched.paths.size() < ranges.size()) {
        fetched.paths.add(scratchSpace.createInputFile());
      }
      environment
          .parallelism()
          .withLimit(Math.min(REQUEST_CONCURRENCY, environment.parallelism().limit()))
          .forEachIndex(
              ranges.size(),
              index -> {
                checkCancellation.run();
                fetchSegment(environment.store(), ranges.get(index), fetched.paths.get(index));
              });
      return fetched;
    } catch (IOException e) {
      fetched.close();
      throw new UncheckedIOException(e);
    } catch (RuntimeException e) {
      fetched.close();
      throw e;
    }
  }

  private static void fetchSegment(ObjectStore store, Segments.Range range, Path path) {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
      RangeSink sink = RangeSink.of(channel);
      store.readRange(
          range.location(),
          null,
          range.offset(),
          range.length(),
          (position, data) -> sink.write(position - range.offset(), data));
      if (Segments.copyFile(path, OutputStream.nullOutputStream()) != range.crc32c()) {
        throw StagewriteException.of(
            ErrorCode.FAILURE,
            "Exchange object %s is corrupt: the %d bytes at offset %d do not have the recorded CRC32C",
            range.location(),
            range.length(),
            range.offset());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns a query for the rows, with the names and types of the input. */
  public String renderSelect() {
    StringJoiner columns = new StringJoiner(", ");
    for (int index = 0; index < exchange.columns().size(); index++) {
      Column column = exchange.columns().get(index);
      columns.add(
          "CAST(%s AS %s) AS %s"
              .formatted(
                  paths.isEmpty() ? "NULL" : Exchange.getStoredName(index),
                  column.type(),
                  Sql.quoteIdentifier(column.name())));
    }
    return "SELECT "
        + columns
        + (paths.isEmpty()
            ? " WHERE false"
            : " FROM read_parquet(" + Sql.quoteList(paths) + ", hive_partitioning = false)");
  }

  @Override
  public void close() {
    paths.forEach(Engine::deleteRecursively);
  }
}

package dev.stagewrite.core.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.catalog.Catalogs;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.job.StagedFile;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * A table in memory with a manual clock and a replaceable fault. Each data file holds one row of
 * text, {@code partition:value}.
 */
public final class TestTable {
  /** Decides how one request reaches the store. */
  @FunctionalInterface
  public interface Fault {
    /** Returns the result of the request, usually from {@code request}. */
    Object sendRequest(
        InterceptingObjectStore.Operation operation, Location location, Supplier<Object> request);
  }

  public static final Fault NO_FAULT = (operation, location, request) -> request.get();
  public static final Schema SCHEMA =
      new Schema(
          Types.NestedField.optional(1, "region", Types.StringType.get()),
          Types.NestedField.optional(2, "amount", Types.IntegerType.get()));
  public static final Location LOCATION = Location.parse("s3://warehouse/invoices");
  public static final int RANGE_SIZE = 2;

  public final InMemoryObjectStore store = new InMemoryObjectStore();
  public final Table table;
  private final Location tableLocation;
  private final Catalogs catalogs;
  public Fault fault = NO_FAULT;
  private final AtomicLong nowMillis = new AtomicLong(1_800_000_000_000L);
  private final AtomicLong handleCount = new AtomicLong(1);

  public TestTable() {
    this(LOCATION, Catalogs.NONE);
  }

  /** Uses a table of one of {@code catalogs}, whose files are below {@link #LOCATION}. */
  public TestTable(Location tableLocation, Catalogs catalogs) {
    this.tableLocation = tableLocation;
    this.catalogs = catalogs;
    if (tableLocation.isCatalogTable()) {
      // A catalog refuses a snapshot that is more than a minute ahead of its own clock.
      nowMillis.set(System.currentTimeMillis());
    }
    this.table =
        createHandle(
            (operation, location, request) -> fault.sendRequest(operation, location, request), 1);
  }

  /** Returns the table as another process sees it, with its own fault. */
  public Table openHandle(Fault handleFault) {
    return createHandle(handleFault, handleCount.incrementAndGet());
  }

  private Table createHandle(Fault handleFault, long seed) {
    ObjectStore faultyStore =
        new InterceptingObjectStore() {
          @Override
          @SuppressWarnings("unchecked")
          protected <T> T intercept(
              Operation operation, Location location, Function<ObjectStore, T> request) {
            return (T) handleFault.sendRequest(operation, location, () -> request.apply(store));
          }
        };
    InstantSource time = () -> Instant.ofEpochMilli(nowMillis.get());
    return Table.at(
        new Environment(
                faultyStore,
                time.withZone(ZoneOffset.UTC),
                this::advanceClock,
                new Random(seed),
                Parallelism.SEQUENTIAL)
            .withCatalogs(catalogs),
        tableLocation);
  }

  public void advanceClock(Duration duration) {
    nowMillis.addAndGet(duration.toMillis());
  }

  /** Returns an unpartitioned append with {@link #SCHEMA} to the table at {@code head}. */
  public static JobDefinition defineAppend(Optional<TableHead> head, int batchCount) {
    return JobDefinition.of(
        WriteMode.APPEND,
        SchemaAssigner.assignDefinition(SCHEMA, List.of(), WriteMode.APPEND, head),
        batchCount);
  }

  public Job openJob(String jobId, WriteMode mode, int batchCount, String... partitionBy) {
    return openJob(jobId, mode, SCHEMA, batchCount, partitionBy);
  }

  public Job openJob(
      String jobId, WriteMode mode, Schema schema, int batchCount, String... partitionBy) {
    return requireNonNull(
        new JobOpener(table, RANGE_SIZE, Duration.ofDays(7))
            .openJob(
                jobId,
                Map.of(),
                head ->
                    JobDefinition.of(
                        mode,
                        SchemaAssigner.assignDefinition(schema, List.of(partitionBy), mode, head),
                        batchCount))
            .job());
  }

  /** Opens a job and stages one batch for each row. */
  public Job stageJob(String jobId, WriteMode mode, String... rows) {
    Job job =
        openJob(
            jobId,
            mode,
            rows.length,
            rows.length > 0 && rows[0].contains(":")
                ? new String[] {"region"}
                : mode == WriteMode.OVERWRITE
                    ? SchemaAssigner.UNPARTITIONED.toArray(String[]::new)
                    : new String[0]);
    for (int index = 0; index < rows.length; index++) {
      stageBatch(job, index, rows[index]);
    }
    return job;
  }

  public CommitResult commitJob(String jobId, WriteMode mode, String... rows) {
    return new Committer(stageJob(jobId, mode, rows)).commitJob();
  }

  /** Stages one file for each row, and returns the record that won. */
  public static Fragment stageBatch(Job job, int batchIndex, String... rows) {
    Attempt attempt = job.startAttempt(batchIndex);
    for (String row : rows) {
      writeRow(attempt, row);
    }
    return attempt.stageFragment().orElseThrow();
  }

  /** Writes a file; an empty partition is NULL. */
  public static StagedFile writeRow(Attempt attempt, String row) {
    int end = row.indexOf(':');
    List<@Nullable ByteBuffer> partition =
        end < 0
            ? List.of()
            : Collections.singletonList(
                end == 0 ? null : ByteBuffer.wrap(row.substring(0, end).getBytes(UTF_8)));
    return attempt.writeFile(
        Payload.of(row.getBytes(UTF_8)), new FileMetrics(1, partition, List.of(), List.of()));
  }

  /** Returns the table as Iceberg's own reader sees it. */
  public BaseTable loadIcebergTable() {
    Table reader = openHandle(NO_FAULT);
    return new BaseTable(
        new StaticTableOperations(reader.loadHead().metadata(), reader.getFileIo()), "invoices");
  }

  /** Returns the current rows; none if the table does not exist. */
  public List<String> readRows() {
    return table.isInCatalog() || store.getObjects().containsKey(table.getLayout().getPointer())
        ? readRows(loadIcebergTable().newScan())
        : List.of();
  }

  public List<String> readVersion(long version) {
    return readRows(
        loadIcebergTable()
            .newScan()
            .useSnapshot(table.loadHead().getSnapshot(version).snapshotId()));
  }

  public List<String> readRows(TableScan scan) {
    List<String> rows = new ArrayList<>();
    try (CloseableIterable<FileScanTask> tasks = scan.planFiles()) {
      tasks.forEach(
          task ->
              rows.add(
                  new String(store.readObject(Location.parse(task.file().location())), UTF_8)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Collections.sort(rows);
    return rows;
  }

  /** Returns the paths, relative to the table, that start with {@code prefix}. */
  public List<String> listPaths(String prefix) {
    return store.getObjects().keySet().stream()
        .map(location -> LOCATION.relativize(location).orElseThrow())
        .filter(path -> path.startsWith(prefix))
        .toList();
  }

  /**
   * Returns a fault that runs {@code action} before the request with index {@code step}, and sets
   * {@code wasReached}.
   */
  public static Fault runAtStep(int step, AtomicBoolean wasReached, Runnable action) {
    AtomicInteger requestCount = new AtomicInteger();
    wasReached.set(false);
    return (operation, location, request) -> {
      if (requestCount.getAndIncrement() == step) {
        wasReached.set(true);
        action.run();
      }
      return request.get();
    };
  }

  public static StagewriteException createOutage() {
    return StagewriteException.of(ErrorCode.STORE_UNAVAILABLE, "Injected outage");
  }

  public static void assertFailure(Runnable action, ErrorCode code, String... messageParts) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            StagewriteException.class,
            failure -> {
              assertThat(failure.getCode()).as(failure.getMessage()).isEqualTo(code);
              Stream.of(messageParts)
                  .forEach(part -> assertThat(failure.getMessage()).contains(part));
            });
  }
}

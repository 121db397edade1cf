package dev.stagewrite.executor;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.MemoryPool;
import dev.stagewrite.engine.RowOrdinals;
import dev.stagewrite.exchange.block.KeyFilter;
import dev.stagewrite.parquet.scan.OversizedValuesException;
import dev.stagewrite.parquet.scan.ValueRangeException;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.Reproducibility;
import dev.stagewrite.plan.StagePlan;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The compute phase of one attempt. DuckDB spills what it can. If it still runs out of memory, the
 * query runs again in several passes over its fetched input, and then with the memory of several
 * slots.
 */
final class BatchComputation implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BatchComputation.class);

  /** The input at which one more thread saves more time than starting another engine takes. */
  private static final long THREAD_ROW_COUNT = 500_000;

  private static final List<Strategy> DIVISIBLE_STRATEGIES =
      List.of(
          new Strategy(1, false),
          new Strategy(8, false),
          new Strategy(8, true),
          new Strategy(64, true));
  private static final List<Strategy> INDIVISIBLE_STRATEGIES =
      List.of(new Strategy(1, false), new Strategy(1, true));

  private final BatchTask task;
  private final EnginePool engines;
  private final MemoryPool memoryPool;
  private final DiskReservation diskReservation;
  private final Supplier<BatchSink> sinkFactory;
  private final Runnable checkCancellation;
  private final AtomicReference<@Nullable Engine> runningEngine = new AtomicReference<>();
  private final AtomicLong spilledBytes = new AtomicLong();
  private volatile BatchSink sink;
  private ScanReader scanReader = ScanReader.DUCKDB;

  private record Strategy(int passFactor, boolean needsMaximumMemory) {}

  BatchComputation(
      BatchTask task,
      EnginePool engines,
      MemoryPool memoryPool,
      DiskReservation diskReservation,
      Supplier<BatchSink> sinkFactory,
      Runnable checkCancellation) {
    this.task = task;
    this.engines = engines;
    this.memoryPool = memoryPool;
    this.diskReservation = diskReservation;
    this.sinkFactory = sinkFactory;
    this.checkCancellation = checkCancellation;
    this.sink = sinkFactory.get();
  }

  /** Returns the sink of the latest execution. Any thread may call it. */
  BatchSink getSink() {
    return sink;
  }

  long getSpilledBytes() {
    return spilledBytes.get();
  }

  ScanReader getScanReader() {
    return scanReader;
  }

  void computeResult(List<BatchSource> sources) {
    boolean isDivisible = task.isDivisible();
    Iterator<Strategy> strategies =
        (isDivisible && !task.readsSortRanges() ? DIVISIBLE_STRATEGIES : INDIVISIBLE_STRATEGIES)
            .iterator();
    int minimumPassCount =
        isDivisible ? PassSizer.choosePassCount(task, sources, getOperatorHeapBytes()) : 1;
    Strategy strategy = strategies.next();
    boolean hasReservedDisk = false;
    while (true) {
      try (MemoryPool.Reservation memory =
          strategy.needsMaximumMemory()
              ? memoryPool.reserveMaximum(checkCancellation)
              : memoryPool.reserveShare(checkCancellation)) {
        int threadCount =
            (int) Math.min(memory.getAvailableSlotCount(), countUsefulThreads(sources));
        runOnEngine(
            engines.acquireEngine(threadCount, memory.getShareCount(), hasReservedDisk),
            sources,
            minimumPassCount * strategy.passFactor());
        return;
      } catch (StagewriteException | UncheckedIOException e) {
        if (e.getCause() instanceof OversizedValuesException) {
          selectSources(sources, SplitScan.class).forEach(SplitScan::requireDuckDbReader);
        } else if (e.getCause() instanceof ValueRangeException) {
          selectSources(sources, SplitScan.class).forEach(SplitScan::requireSingleRows);
        } else if (!hasReservedDisk && diskReservation.reserveDiskAfter(e)) {
          LOGGER.info("Batch {} ran out of disk space; running it again", task.batchIndex());
          hasReservedDisk = true;
        } else if (strategies.hasNext() && isOutOfMemory(e)) {
          LOGGER.info(
              "Batch {} ran out of memory with {}; running it again", task.batchIndex(), strategy);
          strategy = strategies.next();
        } else {
          throw e instanceof StagewriteException failure ? explainFailure(sources, failure) : e;
        }
        sink.close();
        sink = sinkFactory.get();
      }
    }
  }

  private long getOperatorHeapBytes() {
    return memoryPool.getEncoderHeapBytes() / 3;
  }

  /** DuckDB reports the class of an error only as a prefix of its message. */
  private static boolean isOutOfMemory(RuntimeException failure) {
    return String.valueOf(failure.getMessage()).startsWith("Out of Memory Error");
  }

  private long countUsefulThreads(List<BatchSource> sources) {
    StagePlan stage = task.getStage();
    return task.isOnlyBatch()
            && !stage.isOrderSensitive()
            && stage.reproducibility() != Reproducibility.SAME_ORDER
        ? sources.stream().mapToLong(BatchSource::countRows).sum() / THREAD_ROW_COUNT
        : 1;
  }

  private void runOnEngine(BatchEngine engine, List<BatchSource> sources, int passCount) {
    boolean hasSucceeded = false;
    SpillMonitor monitor = new SpillMonitor(engine.getEngine(), spilledBytes);
    try (monitor) {
      runningEngine.set(engine.getEngine());
      checkCancellation.run();
      runPasses(engine, sources, passCount);
      hasSucceeded = true;
    } finally {
      // Whoever takes the engine out of the reference owns it, so cancel() never hits a later
      // batch.
      if (runningEngine.getAndSet(null) != null && hasSucceeded) {
        engines.releaseEngine(engine);
      } else {
        engine.close();
      }
    }
  }

  private void runPasses(BatchEngine engine, List<BatchSource> sources, int passCount) {
    StagePlan stage = task.getStage();
    sink.prepareSources(sources);
    List<BatchSource> orderedSources = new ArrayList<>(sources);
    // A stage of one batch does not recover the time that compiling the scan function takes.
    DirectRows directRows = passCount == 1 ? findDirectRows(sources) : null;
    scanReader = directRows == null ? ScanReader.DUCKDB : ScanReader.DIRECT;
    selectSources(sources, SplitScan.class)
        .filter(scan -> !task.isOnlyBatch() && directRows == null)
        .max(Comparator.comparingLong(SplitScan::getSizeBytes))
        .ifPresent(
            scan -> {
              scanReader =
                  scan.chooseReader(
                      () -> listLabels(sources, engine.getEngine()),
                      sink.acceptsAggregatedScan() ? stage.sql() : null);

              // Its view decides the ENUM type of the others.
              Collections.swap(orderedSources, 0, orderedSources.indexOf(scan));
            });
    engine.configureOptimizers(stage.hints().disabledOptimizers());
    KeyFilter keyFilter =
        selectSources(sources, KeyFilterSource.class)
            .findFirst()
            .map(source -> source.buildFilter(engine))
            .orElse(null);
    selectSources(sources, ExchangeScan.class)
        .filter(scan -> scan.source().mode() == ReadMode.PARTITIONED)
        .forEach(scan -> Pass.checkTiling(scan.range(), passCount));
    try (HeapSource heapSource =
        engine.getSettings().threadCount() == 1
            ? HeapSource.replaceSources(stage, orderedSources, getOperatorHeapBytes())
            : null) {
      for (int pass = 0; pass < passCount; pass++) {
        BatchQuery query = new BatchQuery(engine, pass, passCount);
        query.setDirectRows(directRows);
        if (!stage.kind().mayNameUnreadColumns()) {
          query.omitUnreadColumns();
        }
        RowOrdinals.findSetupStatement(stage.sql(), task.batchIndex(), pass)
            .ifPresent(
                statement -> {
                  engine.getEngine().execute(statement);
                  query.addSignature(statement);
                });
        query.runWithViews(orderedSources, () -> sink.addRows(query, keyFilter));
      }
      if (heapSource != null && heapSource.isUsed()) {
        scanReader = ScanReader.HEAP;
      }
    }
    sink.finishOutput(
        IntStream.range(0, stage.sources().size())
            .filter(index -> stage.sources().get(index).mode() != ReadMode.WHOLE)
            .mapToLong(index -> sources.get(index).countRows())
            .sum());
  }

  private @Nullable DirectRows findDirectRows(List<BatchSource> sources) {
    List<SplitScan> scans =
        selectSources(sources, SplitScan.class).filter(SplitScan::hasFiles).toList();
    return scans.size() == 1 && !task.isOnlyBatch()
        ? scans
            .get(0)
            .findDirectRows(task.getStage().sql())
            .filter(sink::acceptsDirectRows)
            .orElse(null)
        : null;
  }

  private static Set<String> listLabels(List<BatchSource> sources, Engine engine) {
    return selectSources(sources, WholeScan.class)
        .flatMap(scan -> scan.listLabels(engine).stream())
        .collect(Collectors.toSet());
  }

  private static <T> Stream<T> selectSources(List<BatchSource> sources, Class<T> type) {
    return sources.stream().filter(type::isInstance).map(type::cast);
  }

  private static StagewriteException explainFailure(
      List<BatchSource> sources, StagewriteException failure) {
    StagewriteException explained = failure;
    for (BatchSource source : sources) {
      explained = source.explainFailure(explained);
    }
    return explained;
  }

  /** Interrupts the query. Any thread may call it. */
  void cancel() {
    Engine engine = runningEngine.getAndSet(null);
    if (engine != null) {
      engine.cancel();
    }
  }

  @Override
  public void close() {
    sink.close();
  }
}

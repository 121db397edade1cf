package dev.stagewrite.core.job;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.RecordFormat;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * The data files of the base version that a {@link Rewrite} covers, each with its delete files.
 * They are stored with the plan, so that rule 18 needs no retained version but the head.
 */
public record BaseFiles(Map<String, List<String>> deleteFilesByDataFile) {
  static final String OBJECT_NAME = "base-files";
  static final RecordFormat<BaseFiles> FORMAT = RecordFormat.of(OBJECT_NAME, BaseFiles.class);

  /** Reads the list that was stored with a job's plan. */
  public static BaseFiles read(Job job) {
    Location location =
        job.getTable().getLayout().getPlanPrefix(job.getId(), job.getPlanId()).resolve(OBJECT_NAME);
    return FORMAT.decodeRecord(job.getTable().getStore().readObject(location), location);
  }

  static BaseFiles of(List<FileScanTask> files) {
    Map<String, List<String>> deleteFiles = new TreeMap<>();
    files.forEach(task -> deleteFiles.put(task.file().location(), listDeleteFiles(task)));
    return new BaseFiles(deleteFiles);
  }

  /** Returns whether the job read the file of {@code task}, with the same delete files. */
  public boolean containsFile(FileScanTask task) {
    return listDeleteFiles(task).equals(deleteFilesByDataFile.get(task.file().location()));
  }

  /**
   * Returns the current data files that can hold a row of {@code rewrite}, with the bounds of its
   * key.
   */
  public static List<FileScanTask> scanFiles(
      Table table, @Nullable TableHead head, Rewrite rewrite, Schema jobSchema) {
    if (head == null) {
      return List.of();
    }
    Schema schema = head.metadata().schema();
    Expression filter = rewrite.parseFilter(jobSchema);
    boolean canPrune =
        rewrite.findFilterFieldIds(jobSchema).stream()
            .allMatch(id -> schema.findField(id) != null && !wasDate(head.metadata(), id));
    List<FileScanTask> files = new ArrayList<>();
    try (CloseableIterable<FileScanTask> tasks =
        new BaseTable(
                new StaticTableOperations(head.metadata(), table.getFileIo()),
                table.getLocation().uri(),
                report -> {})
            .newScan()
            .filter(canPrune ? filter : Expressions.alwaysTrue())
            // Without residuals, a file's delete files do not depend on the filter.
            .ignoreResiduals()
            .includeColumnStats(
                rewrite.keyFieldIds().stream()
                    .map(schema::findColumnName)
                    .filter(Objects::nonNull)
                    .toList())
            .planWith(new ScanExecutor(table.getEnvironment().parallelism().executor()))
            .planFiles()) {
      tasks.forEach(files::add);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return files;
  }

  /**
   * Iceberg's scan takes the bounds of a date that was promoted to a timestamp for microseconds.
   */
  private static boolean wasDate(TableMetadata metadata, int fieldId) {
    return !(metadata.schema().findType(fieldId) instanceof Types.DateType)
        && metadata.schemas().stream()
            .anyMatch(schema -> schema.findType(fieldId) instanceof Types.DateType);
  }

  private static List<String> listDeleteFiles(FileScanTask task) {
    return task.deletes().stream()
        .map(
            file ->
                file.location() + (file.contentOffset() == null ? "" : "#" + file.contentOffset()))
        .sorted()
        .toList();
  }

  /** Lets Iceberg read manifests on the environment's executor, which it does not own. */
  private static final class ScanExecutor extends AbstractExecutorService {
    private final Executor executor;

    ScanExecutor(Executor executor) {
      this.executor = executor;
    }

    @Override
    public void execute(Runnable task) {
      executor.execute(task);
    }

    @Override
    public void shutdown() {}

    @Override
    public List<Runnable> shutdownNow() {
      return List.of();
    }

    @Override
    public boolean isShutdown() {
      return false;
    }

    @Override
    public boolean isTerminated() {
      return false;
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) {
      return false;
    }
  }
}

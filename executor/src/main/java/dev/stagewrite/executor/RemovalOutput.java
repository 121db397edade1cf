package dev.stagewrite.executor;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.exchange.block.KeyFilter;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.plan.BatchInput;
import dev.stagewrite.plan.RemovalSink;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Records the files of a {@link RemovalSink} in an attempt. */
final class RemovalOutput implements BatchSink {
  private final Attempt attempt;
  private final String sql;
  private final Map<String, Location> filesById = new HashMap<>();

  RemovalOutput(Attempt attempt, BatchTask task, RemovalSink sink) {
    this.attempt = attempt;
    this.sql = task.getStage().sql();
    for (BatchInput split : task.description().splits().values()) {
      for (InputFile file : split.files()) {
        if (sink.removesAllFiles()) {
          attempt.removeFile(file.location(), 0);
        } else {
          filesById.put(
              requireNonNull(file.partitionValues().get(RemovalSink.FILE_ID_COLUMN)),
              file.location());
        }
      }
    }
  }

  @Override
  public void addRows(BatchQuery query, @Nullable KeyFilter keyFilter) {
    // Preparing any query creates the views of the sources.
    query.prepareQuery("SELECT 1");
    query
        .getEngine()
        .getEngine()
        .query(
            sql,
            row ->
                new Fragment.RemovedFile(
                    requireNonNull(filesById.get(row.getString(1))), row.getLong(2), null))
        .forEach(file -> attempt.removeFile(file.location(), file.matchedRowCount()));
  }

  @Override
  public long getSizeBytes() {
    return 0;
  }

  @Override
  public void uploadFiles() {}

  @Override
  public Optional<Fragment> stageFragment() {
    return attempt.stageFragment();
  }

  @Override
  public void close() {}
}

package dev.stagewrite.executor;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.table.DeletionVector;
import dev.stagewrite.exchange.block.KeyFilter;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.fetch.DeletedRows;
import dev.stagewrite.input.fetch.InputFetcher;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.RemovalSink;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.jspecify.annotations.Nullable;

/** Records the files of a {@link RemovalSink} in an attempt, and writes their deletion vectors. */
final class RemovalOutput implements BatchSink {
  private final Attempt attempt;
  private final RemovalSink sink;
  private final List<InputFile> files;
  private final InputFetcher fetcher;
  private final QueryPlan plan;
  private final Map<String, PositionDeleteIndex> bitmapsByPath = new TreeMap<>();

  RemovalOutput(Attempt attempt, BatchTask task, QueryPlan plan, InputFetcher fetcher) {
    this.attempt = attempt;
    this.sink = (RemovalSink) task.getStage().sink();
    this.fetcher = fetcher;
    this.plan = plan;
    this.files =
        task.description().splits().values().stream()
            .flatMap(split -> split.files().stream())
            .toList();
  }

  @Override
  public void addRows(BatchQuery query, @Nullable KeyFilter keyFilter) {
    if (!sink.writesVectors()) {
      return;
    }
    List<BitSet> deletedRows =
        DeletedRows.readBitmaps(fetcher, plan.getInput(RemovalSink.INPUT_NAME).withFiles(files));
    for (int index = 0; index < files.size(); index++) {
      InputFile file = files.get(index);
      BitSet positions = deletedRows.get(index);
      long rowCount = requireNonNull(file.rowCount());
      if (positions.length() > rowCount) {
        throw StagewriteException.of(
            ErrorCode.CORRUPT_DATA,
            "%s has a row at position=%d, but its manifest states rowCount=%d",
            file.location(),
            positions.length() - 1,
            rowCount);
      }
      if (positions.cardinality() < rowCount) {
        PositionDeleteIndex bitmap = DeletionVector.createBitmap();
        positions.stream().forEach(bitmap::delete);
        bitmapsByPath.put(requireNonNull(file.deletes()).path(), bitmap);
      }
    }
  }

  @Override
  public long getSizeBytes() {
    return 0;
  }

  @Override
  public void uploadFiles() {
    Map<String, DeletionVector> vectorsByPath = attempt.writeVectors(bitmapsByPath);
    for (InputFile file : files) {
      InputFile.Deletes deletes = file.deletes();
      attempt.removeRows(
          deletes == null
              ? new Fragment.RemovedFile(file.location(), 0, null)
              : new Fragment.RemovedFile(
                  file.location(),
                  deletes.files().get(deletes.files().size() - 1).rowCount(),
                  vectorsByPath.get(deletes.path())));
    }
  }

  @Override
  public Optional<Fragment> stageFragment() {
    return attempt.stageFragment();
  }

  @Override
  public void close() {}
}

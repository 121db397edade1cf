package dev.stagewrite.planner.correction;

import dev.stagewrite.core.job.StagedFile;
import dev.stagewrite.core.table.ColumnBounds;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.ScanSource;
import dev.stagewrite.plan.StagePlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import org.apache.iceberg.types.Types;

/**
 * The measured keys or positions of a row change.
 *
 * @param isBroadcast whether they are few enough for one batch
 * @param resultFiles the staged files of an upsert's query
 * @param candidates the base files that can hold one of the keys
 */
record SearchInput(
    boolean isBroadcast, long rowCount, List<InputFile> resultFiles, List<BaseFile> candidates) {
  /** Limits the comparisons for each base file. */
  private static final int MAXIMUM_RANGE_COUNT = 256;

  /** A staged file of an upsert's query. */
  record ResultFile(InputFile file, long rowCount, List<ColumnBounds> keyBounds) {
    static ResultFile of(StagedFile file, List<Types.NestedField> keys) {
      return new ResultFile(
          new InputFile(file.location(), file.sizeBytes(), null),
          file.metrics().rowCount(),
          keys.stream()
              .map(
                  key ->
                      file.metrics().columns().stream()
                          .filter(column -> column.fieldId() == key.fieldId())
                          .findFirst()
                          .map(
                              column ->
                                  ColumnBounds.decode(
                                      key.type(), column.lowerBound(), column.upperBound()))
                          .orElseGet(() -> new ColumnBounds(key.type(), null, null)))
              .toList());
    }
  }

  /** Selects those of {@code baseFiles} whose key bounds overlap the bounds of {@code files}. */
  static SearchInput ofResult(
      List<ResultFile> files,
      List<Types.NestedField> keys,
      List<BaseFile> baseFiles,
      LongPredicate fitsBroadcast) {
    List<List<ColumnBounds>> ranges = mergeKeyBounds(files);
    long rowCount = files.stream().mapToLong(ResultFile::rowCount).sum();
    return new SearchInput(
        fitsBroadcast.test(rowCount),
        rowCount,
        files.stream().map(ResultFile::file).toList(),
        baseFiles.stream()
            .filter(
                base -> {
                  List<ColumnBounds> bounds = base.decodeBounds(keys);
                  return ranges.stream().anyMatch(range -> ColumnBounds.mayOverlap(range, bounds));
                })
            .toList());
  }

  /** Merges the bounds of adjacent files. */
  private static List<List<ColumnBounds>> mergeKeyBounds(List<ResultFile> files) {
    int groupSize = files.size() / MAXIMUM_RANGE_COUNT + 1;
    List<List<ColumnBounds>> ranges = new ArrayList<>();
    for (int index = 0; index < files.size(); index++) {
      List<ColumnBounds> bounds = files.get(index).keyBounds();
      if (index % groupSize == 0) {
        ranges.add(new ArrayList<>(bounds));
      }
      List<ColumnBounds> range = ranges.get(ranges.size() - 1);
      for (int keyIndex = 0; keyIndex < bounds.size(); keyIndex++) {
        range.set(keyIndex, range.get(keyIndex).mergeBounds(bounds.get(keyIndex)));
      }
    }
    return ranges;
  }

  /** Returns {@code stage} with {@link #resultFiles} in its WHOLE scan, if it has one. */
  StagePlan addResultFiles(StagePlan stage) {
    return stage.withSources(
        stage.sources().stream()
            .map(
                source ->
                    source instanceof ScanSource scan && scan.mode() == ReadMode.WHOLE
                        ? new ScanSource(
                            scan.viewName(),
                            scan.inputName(),
                            scan.mode(),
                            scan.columns(),
                            List.of(),
                            resultFiles,
                            Set.of())
                        : source)
            .toList());
  }
}

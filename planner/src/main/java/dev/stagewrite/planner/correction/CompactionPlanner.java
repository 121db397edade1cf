package dev.stagewrite.planner.correction;

import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.Rewrite;
import dev.stagewrite.core.job.StageDefinition;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.plan.TableSink;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.planner.source.TableFilters;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortField;

/** Defines the job that rewrites the files which a {@link CompactionSelector} chooses. */
record CompactionPlanner(
    Table table, TableHead head, QueryRequest request, CorrectionPlanner.SqlPlanner sqlPlanner) {
  /** Considers only the files that {@code filters} cannot skip. */
  JobDefinition defineJob(List<InputFilter> filters) {
    Schema schema = head.metadata().schema();
    Rewrite rewrite = Rewrite.ofFilter(TableFilters.toExpression(filters, head.metadata()), schema);
    List<Integer> sortFieldIds =
        FileStages.listSortFields(head.metadata().sortOrder(), head).stream()
            .limit(1)
            .map(SortField::sourceId)
            .toList();
    BaseVersion.Selection selection =
        new BaseVersion(table, head).selectFiles(filters, rewrite, sortFieldIds, schema);
    List<List<BaseFile>> groups =
        request.sortBy() != null
            ? List.of(selection.files())
            : selectGroups(selection, schema, sortFieldIds);
    // The query planner divides a sorted group that fills several files, and all files for a new
    // order.
    Predicate<List<BaseFile>> isDivided =
        group ->
            request.sortBy() != null
                || (!sortFieldIds.isEmpty()
                    && BaseFile.sumSizeBytes(group) > 2 * request.targetFileSizeBytes());
    List<BaseFile> dividedFiles = groups.stream().filter(isDivided).flatMap(List::stream).toList();
    JobDefinition query =
        sqlPlanner.planCopy(
            request, head, selection.input().withFiles(BaseFile.toInputFiles(dividedFiles)));
    JobBuilder builder = new JobBuilder(query);
    builder.putInput(selection.input());
    List<List<BaseFile>> copiedGroups = groups.stream().filter(isDivided.negate()).toList();
    StagePlan rewriteStage =
        FileStages.createRewriteStage(
            Optional.of(head),
            query.definition(),
            selection.input(),
            copiedGroups.stream().mapToLong(BaseFile::sumSizeBytes).sum());
    builder.addStage(
        // A file of an earlier partition spec can hold several of today's partitions.
        sortFieldIds.isEmpty() && head.metadata().specs().size() == 1
            ? rewriteStage.withSink(new TableSink(TableSink.Arrangement.COPIED_FILES, 0))
            : rewriteStage,
        StageDefinition.ofFixed(
            CompactionSelector.divideGroups(copiedGroups, builder.getSizing()), List.of(), true));
    builder.addStage(
        FileStages.createRemovalStage(false),
        StageDefinition.ofFixed(
            FileDivider.divideRemovals(
                groups.stream()
                    .flatMap(List::stream)
                    .map(base -> new InputFile(base.file().location(), 0, null))
                    .toList(),
                false),
            List.of(),
            false));
    return builder.buildDefinition(WriteMode.COMPACT, rewrite);
  }

  private List<List<BaseFile>> selectGroups(
      BaseVersion.Selection selection, Schema schema, List<Integer> sortFieldIds) {
    try (SortBoundsReader sortBounds =
        sortFieldIds.isEmpty()
            ? null
            : new SortBoundsReader(
                table.getEnvironment(), selection.input(), schema, sortFieldIds.get(0))) {
      return new CompactionSelector(request.targetFileSizeBytes(), sortBounds)
          .selectGroups(selection.files());
    }
  }
}

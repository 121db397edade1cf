package dev.stagewrite.planner.correction;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.Rewrite;
import dev.stagewrite.core.job.StageDefinition;
import dev.stagewrite.core.job.TableProperties;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.engine.Column;
import dev.stagewrite.input.IcebergTypes;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.ExchangeSource;
import dev.stagewrite.plan.RemovalSink;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.plan.TableSink;
import dev.stagewrite.planner.correction.SearchRecord.Step;
import dev.stagewrite.planner.source.TableFilters;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;

/**
 * Defines a row change: a job that adds the rows of a query, and removes the rows of its base
 * version that a {@link RowSelector} selects (rule 18). Each selector yields a bitmap of positions
 * for each file. The job publishes those as deletion vectors, or copies the files without them.
 */
public final class RowChangePlanner {
  /** A smaller input has too few search batches for a merge of their exchange to pay. */
  private static final long LARGE_INPUT_BYTES = 500_000_000_000L;

  private final Table table;
  private final Optional<TableHead> head;
  private final JobDefinition query;
  private final RowSelector selector;
  private final Schema schema;
  private final JobBuilder builder;

  private RowChangePlanner(
      Table table, Optional<TableHead> head, JobDefinition query, RowSelector selector) {
    this.table = table;
    this.head = head;
    this.query = query;
    this.selector = selector;
    this.schema = query.definition().parseSpec().schema();
    this.builder = new JobBuilder(query);
  }

  /**
   * Returns {@code query} with the stages that remove rows.
   *
   * @param mode decides the conflict rule, and the property that chooses deletion vectors
   * @param query planned by the schema rules of an append; it may have no stage
   */
  public static JobDefinition defineJob(
      Table table,
      Optional<TableHead> head,
      WriteMode mode,
      JobDefinition query,
      RowSelector selector) {
    return new RowChangePlanner(table, head, query, selector).defineJob(mode);
  }

  /** Returns whether a stage writes rows that its job adds, and does not only copy. */
  public static boolean isResultStage(StagePlan stage) {
    return stage.sink() instanceof TableSink
        && stage.listScans().stream()
            .noneMatch(scan -> scan.inputName().equals(BaseVersion.INPUT_NAME));
  }

  private JobDefinition defineJob(WriteMode mode) {
    List<Column> keys = findKeys();
    Rewrite rewrite =
        selector instanceof RowSelector.ResultKeys
            ? Rewrite.ofKeys(
                keys.stream().map(key -> schema.asStruct().field(key.name()).fieldId()).toList())
            : createFilterRewrite();
    if (selector instanceof RowSelector.None
        || (head.isEmpty() && selector instanceof RowSelector.Condition)) {
      if (builder.getPlans().isEmpty()) {
        builder.addStage(
            FileStages.createRemovalStage(false),
            StageDefinition.ofFixed(List.of(BatchDescription.EMPTY), List.of(), false));
      }
    } else {
      addStages(mode, keys, rewrite);
    }
    return builder.buildDefinition(mode, rewrite);
  }

  private void addStages(WriteMode mode, List<Column> keys, Rewrite rewrite) {
    BaseVersion.Selection selection =
        selector instanceof RowSelector.Positions positions
            ? positions.selection()
            : head.map(
                    found ->
                        new BaseVersion(table, found)
                            .selectFiles(
                                selector.filters(), rewrite, rewrite.keyFieldIds(), schema))
                .orElseGet(() -> BaseVersion.Selection.createEmpty(schema));
    builder.putInput(selection.input());
    int firstStage = builder.getPlans().size();
    long baseSizeBytes = BaseFile.sumSizeBytes(selection.files());
    long resultSizeBytes =
        builder.getPlans().stream().mapToLong(StagePlan::estimatedOutputBytes).max().orElse(0);
    SearchStages search =
        new SearchStages(
            firstStage,
            baseSizeBytes,
            builder.getSizing().scaleSize(Math.max(baseSizeBytes, resultSizeBytes))
                >= LARGE_INPUT_BYTES);
    Integer sourceStage = null;
    List<Integer> searchDependencies = new ArrayList<>();
    if (selector instanceof RowSelector.Condition condition) {
      search.planCondition(condition);
    } else if (selector instanceof RowSelector.StageKeys stageKeys) {
      search.planStageKeys(stageKeys, keys);
      sourceStage = stageKeys.stageIndex();
    } else if (selector instanceof RowSelector.Positions positions) {
      search.planPositions(positions.stageIndex(), positions.labelColumns());
      sourceStage = positions.stageIndex();
    } else {
      search.planResultKeys(keys);
      builder.putInput(PinnedInput.ofIceberg(SearchStages.RESULT_NAME, schema, List.of()));
      searchDependencies.addAll(builder.listPublishedStages());
    }
    if (sourceStage != null) {
      searchDependencies.add(builder.getLastStage(sourceStage));
      builder
          .getPlans()
          .set(sourceStage, builder.getPlans().get(sourceStage).prepareForSplitReads());
    }
    Map<Step, StagePlan> plans = search.getPlans();
    plans.values().forEach(plan -> addStage(plan, searchDependencies, selection));
    List<Step> steps = new ArrayList<>(plans.keySet());
    List<Integer> positionStage = List.of(builder.getPlans().size() - 1);
    boolean writesVectors =
        head.filter(
                found -> TableProperties.isMergeOnRead(found.metadata(), query.properties(), mode))
            .isPresent();
    steps.add(Step.REMOVE_ROWS);
    addStage(FileStages.createRemovalStage(writesVectors), positionStage, selection);
    if (!writesVectors) {
      steps.add(Step.REWRITE_FILES);
      addStage(
          FileStages.createRewriteStage(head, query.definition(), selection.input(), baseSizeBytes),
          positionStage,
          selection);
    }
    builder.putAttachments(
        new SearchRecord(
                firstStage,
                steps,
                search.getBroadcastPlans(),
                keys.size(),
                sourceStage,
                rewrite.keyFieldIds(),
                selection.files())
            .toAttachment());
  }

  private void addStage(
      StagePlan plan, List<Integer> otherDependencies, BaseVersion.Selection selection) {
    Set<Integer> dependencies = new TreeSet<>(otherDependencies);
    Stream.concat(
            plan.sources().stream(),
            plan.listScans().stream()
                .flatMap(scan -> scan.joinFilters().stream())
                .flatMap(filter -> filter.sources().stream()))
        .filter(ExchangeSource.class::isInstance)
        .forEach(
            source ->
                dependencies.add(builder.getLastStage(((ExchangeSource) source).producerStage())));
    builder.addStage(
        plan,
        StageDefinition.ofAdaptive(
            List.of(),
            FileDivider.RESERVED_BATCH_COUNT + selection.files().size(),
            List.copyOf(dependencies),
            plan.sink() instanceof TableSink || plan.sink().equals(new RemovalSink(true))));
  }

  /**
   * A filter for a column's old type could exclude a rival's rows of the type that the job sets. A
   * job that creates its table has a filter too, because a rival may create it first.
   */
  private Rewrite createFilterRewrite() {
    if (head.isEmpty()) {
      return Rewrite.ofFilter(
          TableFilters.toExpression(
              selector.filters(), schema, List.of(query.definition().parseSpec())),
          schema);
    }
    TableMetadata metadata = head.get().metadata();
    Rewrite rewrite =
        Rewrite.ofFilter(TableFilters.toExpression(selector.filters(), metadata), schema);
    return rewrite.findFilterFieldIds(schema).stream()
            .allMatch(id -> schema.findType(id).equals(metadata.schema().findType(id)))
        ? rewrite
        : Rewrite.ofFilter(Expressions.alwaysTrue(), schema);
  }

  /** Returns the selector's key columns, with their types after the job. */
  private List<Column> findKeys() {
    List<String> names =
        selector instanceof RowSelector.ResultKeys resultKeys
            ? resultKeys.tableColumns()
            : selector instanceof RowSelector.StageKeys stageKeys
                ? stageKeys.tableColumns()
                : List.of();
    List<String> baseNames =
        head.map(found -> found.metadata().schema()).orElse(schema).columns().stream()
            .map(Types.NestedField::name)
            .toList();
    List<Column> keys = new ArrayList<>();
    for (String name : names) {
      Column key =
          IcebergTypes.toColumns(schema).stream()
              .filter(
                  column ->
                      column.name().equalsIgnoreCase(name) && baseNames.contains(column.name()))
              .findFirst()
              .orElseThrow(
                  () ->
                      StagewriteException.ofInvalidInput(
                          "Key column '%s' is not in table %s; expected one of %s",
                          name, table.getLocation(), baseNames));
      if (keys.contains(key) || !key.type().getChildren().isEmpty()) {
        throw StagewriteException.ofInvalidInput(
            "Key column '%s' of type %s is repeated, or is a struct, list or map",
            name, key.type());
      }
      keys.add(key);
    }
    return keys;
  }
}

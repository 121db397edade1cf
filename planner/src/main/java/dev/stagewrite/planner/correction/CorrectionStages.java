package dev.stagewrite.planner.correction;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.job.StageDefinition;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.plan.ExchangeColumn;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.ExchangeSource;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.RemovalSink;
import dev.stagewrite.plan.Reproducibility;
import dev.stagewrite.plan.ScanSource;
import dev.stagewrite.plan.StageHints;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.plan.StageSink;
import dev.stagewrite.plan.StageSource;
import dev.stagewrite.plan.TableSink;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stages that find and rewrite the files with a matching row.
 *
 * <p>An upsert reads its keys back from the files that the job's query staged, so they are compared
 * as stored. If they are few, every batch sees all of them, and the three exchanges have no
 * batches.
 *
 * @param enumCandidates the text columns that a rewrite only copies or sorts
 */
record CorrectionStages(Correction correction, Set<String> enumCandidates) {
  /** The name of the input that consists of the staged files of an upsert's query. */
  static final String RESULT_NAME = "stagewrite_result";

  static final int MAXIMUM_BATCH_COUNT = 16_384;
  private static final String BASE = BaseVersion.INPUT_NAME;
  private static final String FILE_ID = RemovalSink.FILE_ID_COLUMN;

  /** The base version is the probe side, so that its rows keep their order. */
  private static final List<String> JOIN_OPTIMIZERS =
      List.of("join_order", "build_side_probe_side");

  /** The stages of an upsert, in order. A job with a condition has only the last two. */
  enum Step {
    HASH_RESULT_KEYS,
    HASH_BASE_KEYS,
    CHECK_KEYS,
    JOIN_KEYS,
    COUNT_MATCHES,
    REWRITE_FILES
  }

  List<Step> listSteps() {
    return correction.condition() == null
        ? List.of(Step.values())
        : List.of(Step.COUNT_MATCHES, Step.REWRITE_FILES);
  }

  int getStageIndex(Step step) {
    return correction.firstStage() + listSteps().indexOf(step);
  }

  /**
   * Adds the stages to a job's lists. Stage records decide their batches.
   *
   * @param conditionScan the columns and filters of the condition; null for an upsert
   */
  void defineStages(
      List<StagePlan> plans,
      List<StageDefinition> definitions,
      @Nullable ScanSource conditionScan) {
    List<Integer> resultStages =
        IntStream.range(0, definitions.size())
            .filter(index -> definitions.get(index).isPublished())
            .boxed()
            .toList();
    for (Step step : listSteps()) {
      StagePlan plan =
          conditionScan == null
              ? createUpsertStage(step, null)
              : createConditionStage(step, conditionScan);
      Set<Integer> dependencies = new TreeSet<>(conditionScan == null ? resultStages : List.of());
      plan.listExchanges().forEach(source -> dependencies.add(source.producerStage()));
      if (step == Step.REWRITE_FILES) {
        dependencies.add(getStageIndex(Step.COUNT_MATCHES));
      }
      plans.add(plan);
      definitions.add(
          StageDefinition.ofAdaptive(
              List.of(),
              2 * MAXIMUM_BATCH_COUNT + correction.files().size(),
              List.copyOf(dependencies),
              step == Step.REWRITE_FILES));
    }
  }

  private StagePlan createConditionStage(Step step, ScanSource scan) {
    RowCondition condition = requireNonNull(correction.condition());
    return step == Step.COUNT_MATCHES
        ? createCountStage(
            BASE + " t WHERE " + condition.sql(),
            List.of(scanBase(scan.columns(), scan.filters())),
            List.of())
        : createRewriteStage(
            // Like the search's WHERE, and unlike IS NOT TRUE, CASE short-circuits AND and OR.
            "t WHERE CASE WHEN " + condition.sql() + " THEN false ELSE true END",
            List.of(),
            List.of());
  }

  /** With {@code resultFiles}, the stage reads the keys from those files instead of an exchange. */
  StagePlan createUpsertStage(Step step, @Nullable List<InputFile> resultFiles) {
    List<String> keyNames = correction.keys().stream().map(Column::name).toList();
    String keys = formatKeys(key -> Sql.quoteIdentifier(key.name()), ", ");
    String join = " JOIN " + RESULT_NAME + " USING (" + keys + ")";
    List<ExchangeColumn> keyColumns = correction.keys().stream().map(ExchangeColumn::of).toList();
    List<ExchangeColumn> matchColumns =
        Stream.concat(
                keyColumns.stream(), Stream.of(ExchangeColumn.of(new Column(FILE_ID, "BIGINT"))))
            .toList();
    ScanSource baseKeys =
        scanBase(Stream.concat(keyNames.stream(), Stream.of(FILE_ID)).toList(), List.of());
    ScanSource resultKeys =
        new ScanSource(
            RESULT_NAME,
            RESULT_NAME,
            resultFiles == null ? ReadMode.SPLIT : ReadMode.WHOLE,
            new TreeSet<>(keyNames),
            List.of(),
            Objects.requireNonNullElse(resultFiles, List.of()),
            Set.of());
    return switch (step) {
      case HASH_RESULT_KEYS ->
          createStage(
              "SELECT " + keys + " FROM " + RESULT_NAME,
              "hash the result's keys, if they are many",
              List.of(resultKeys),
              new ExchangeSink(keyColumns, keyNames),
              List.of());
      case HASH_BASE_KEYS ->
          createStage(
              "SELECT " + keys + ", " + FILE_ID + " FROM " + BASE,
              "hash the table's keys, if the result's are many",
              List.of(baseKeys),
              new ExchangeSink(matchColumns, keyNames),
              List.of());
      case CHECK_KEYS ->
          createStage(
              formatKeyCheck(keys),
              "refuse NULL and repeated keys",
              List.of(
                  resultFiles == null
                      ? readExchange(RESULT_NAME, Step.HASH_RESULT_KEYS)
                      : resultKeys),
              new RemovalSink(false),
              List.of());
      case JOIN_KEYS ->
          createStage(
              "SELECT " + keys + ", " + FILE_ID + " FROM " + BASE + " SEMI" + join,
              "join the hashed keys",
              List.of(
                  readExchange(BASE, Step.HASH_BASE_KEYS),
                  readExchange(RESULT_NAME, Step.HASH_RESULT_KEYS)),
              new ExchangeSink(matchColumns, List.of(FILE_ID)),
              JOIN_OPTIMIZERS);
      case COUNT_MATCHES ->
          resultFiles == null
              ? createCountStage(
                  RESULT_NAME, List.of(readExchange(RESULT_NAME, Step.JOIN_KEYS)), List.of())
              : createCountStage(
                  BASE + " SEMI" + join, List.of(baseKeys, resultKeys), JOIN_OPTIMIZERS);
      case REWRITE_FILES ->
          createRewriteStage(
              "ANTI" + join,
              List.of(resultFiles == null ? readExchange(RESULT_NAME, Step.JOIN_KEYS) : resultKeys),
              JOIN_OPTIMIZERS);
    };
  }

  private String formatKeyCheck(String keys) {
    String isNull = formatKeys(key -> Sql.quoteIdentifier(key.name()) + " IS NULL", " OR ");
    String values =
        formatKeys(
            key ->
                Sql.quoteLiteral(key.name() + "=")
                    + " || coalesce("
                    + Sql.quoteIdentifier(key.name())
                    + "::VARCHAR, 'NULL')",
            " || ', ' || ");
    return "SELECT error('The result of an upsert has a ' || CASE WHEN %s THEN 'NULL' ELSE 'repeated' END || ' key: ' || %s), 0 FROM %s GROUP BY %s HAVING count(*) > 1 OR %s"
        .formatted(isNull, values, RESULT_NAME, keys, isNull);
  }

  private String formatKeys(Function<Column, String> formatKey, String separator) {
    return correction.keys().stream().map(formatKey).collect(Collectors.joining(separator));
  }

  private StagePlan createCountStage(
      String fromClause, List<StageSource> sources, List<String> disabledOptimizers) {
    return createStage(
        "SELECT " + FILE_ID + ", count(*) FROM " + fromClause + " GROUP BY 1",
        "find the table's files that hold a matching row",
        sources,
        new RemovalSink(false),
        disabledOptimizers);
  }

  /** Returns the stage that writes the rows of the base version that {@code clause} keeps. */
  StagePlan createRewriteStage(
      String clause, List<StageSource> otherSources, List<String> disabledOptimizers) {
    List<StageSource> sources =
        new ArrayList<>(List.of(scanBase(correction.rewrittenColumns(), List.of())));
    sources.addAll(otherSources);
    return createStage(
        "SELECT %s FROM %s %s %s"
            .formatted(correction.selectList(), BASE, clause, correction.orderByClause()),
        "rewrite the remaining rows of the replaced files",
        sources,
        new TableSink(),
        disabledOptimizers);
  }

  /** Returns the stage that removes the files of a compaction. */
  StagePlan createRemovalStage() {
    return createStage(
        "SELECT 0, 0 WHERE false",
        "list the replaced files",
        List.of(),
        new RemovalSink(true),
        List.of());
  }

  private StagePlan createStage(
      String sql,
      String description,
      List<StageSource> sources,
      StageSink sink,
      List<String> disabledOptimizers) {
    boolean isRewrite = sink instanceof TableSink;
    long sizeBytes =
        sources.stream()
                .anyMatch(source -> source instanceof ScanSource && source.viewName().equals(BASE))
            ? BaseFile.sumSizeBytes(correction.files())
            : 0;
    return new StagePlan(
        sql,
        description,
        sources,
        sink,
        sizeBytes,
        isRewrite ? sizeBytes : 0,
        Reproducibility.SAME_ROWS,
        isRewrite,
        StageHints.of(disabledOptimizers, List.of(), null));
  }

  private ScanSource scanBase(Collection<String> columns, List<InputFilter> filters) {
    return new ScanSource(
        BASE,
        BASE,
        ReadMode.SPLIT,
        new TreeSet<>(columns),
        filters,
        List.of(),
        columns.stream()
            .filter(enumCandidates::contains)
            .collect(Collectors.toCollection(TreeSet::new)));
  }

  private ExchangeSource readExchange(String viewName, Step producer) {
    return new ExchangeSource(viewName, getStageIndex(producer), ReadMode.PARTITIONED);
  }
}

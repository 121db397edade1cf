package dev.stagewrite.planner.refresh;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.Digests;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.engine.type.SqlType.Kind;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.parquet.encoder.OutputTypes;
import dev.stagewrite.plan.StateSink;
import dev.stagewrite.planner.estimate.Estimate;
import dev.stagewrite.sql.relation.Aggregate;
import dev.stagewrite.sql.relation.AggregateCall;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.ExpressionFactory;
import dev.stagewrite.sql.relation.Filter;
import dev.stagewrite.sql.relation.Join;
import dev.stagewrite.sql.relation.Lateral;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Project;
import dev.stagewrite.sql.relation.Scan;
import dev.stagewrite.sql.relation.SharedQuery;
import dev.stagewrite.sql.relation.SharedReference;
import dev.stagewrite.sql.relation.SqlPrinter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.jspecify.annotations.Nullable;

/**
 * The aggregate that reads most of a query's input, if its partial results for chunks of that input
 * can be stored. This serves keys that span all history, which no scan can skip.
 */
public final class StoredAggregate {
  /**
   * Scans supply a file's constant as text, so a column of another type would need a cast for each
   * row.
   */
  private static final String CHUNK_COLUMN = "stagewrite_chunk";

  /** A changed file costs its chunk, 3% of a full run. */
  private static final int MAXIMUM_CHUNK_COUNT = 32;

  /**
   * Every run reads, merges and writes all partial aggregates, so they must be a small part of it.
   */
  private static final double MAXIMUM_STATE_FRACTION = 0.05;

  /** Partial aggregates of this size cost less than the stages that handle them. */
  private static final double NEGLIGIBLE_STATE_BYTES = 1_000_000;

  private static final double MAXIMUM_STATE_BYTES = 64_000_000;

  /** The rest of the query always runs in full. */
  private static final double MINIMUM_COST_FRACTION = 0.6;

  /** These return plain values, which the same function, or a sum of counts, merges. */
  private static final Pattern MERGEABLE_PATTERN =
      Pattern.compile("count(_star)?|sum|min|max|bool_(and|or)|bit_(and|or|xor)");

  private static final Pattern NAME_PATTERN = Pattern.compile("'[^']*'|\"[^\"]*\"|\\b_c[0-9]+\\b");

  private final RefreshableQuery query;
  private final RefreshScans scans;
  private final Aggregate aggregate;
  private final Operator pipeline;
  private final int chunkCount;

  private StoredAggregate(
      RefreshableQuery query, RefreshScans scans, Aggregate aggregate, Operator pipeline) {
    this.query = query;
    this.scans = scans;
    this.aggregate = aggregate;
    this.pipeline = pipeline;
    Estimate estimate = scans.estimateRows(aggregate);
    double limitBytes =
        Math.max(
            NEGLIGIBLE_STATE_BYTES,
            Math.min(MAXIMUM_STATE_BYTES, MAXIMUM_STATE_FRACTION * scans.estimateCost(pipeline)));
    this.chunkCount =
        (int)
            Math.min(
                MAXIMUM_CHUNK_COUNT,
                limitBytes
                    / Math.max(
                        1,
                        estimate.unfilteredRowCount()
                            * Long.BYTES
                            * aggregate.listColumns().size()));
  }

  /** Returns the aggregate of {@code query} that qualifies. */
  public static Optional<StoredAggregate> find(
      RefreshableQuery query, ExpressionFactory factory, Map<String, RefreshInput> inputs) {
    RefreshScans scans = new RefreshScans(factory, query, inputs);
    Operator root = query.getRelation().operator();
    return root.streamOperators()
        .flatMap(
            operator ->
                operator instanceof Aggregate aggregate ? Stream.of(aggregate) : Stream.empty())
        .filter(aggregate -> !query.hasSharedChoice() && isMergeable(aggregate, scans.types))
        .flatMap(
            aggregate ->
                streamDivisiblePipelines(aggregate.input())
                    .max(Comparator.comparingDouble(scans::estimateCost))
                    .filter(
                        unused ->
                            scans.estimateCost(aggregate)
                                >= MINIMUM_COST_FRACTION * scans.estimateCost(root))
                    .map(pipeline -> new StoredAggregate(query, scans, aggregate, pipeline))
                    .stream())
        .filter(
            found ->
                found.chunkCount > 0
                    && found.listOtherScans().stream()
                        .noneMatch(scan -> scan.sourceName().equals(found.getInputName())))
        .findFirst();
  }

  private static boolean isMergeable(Aggregate aggregate, ColumnTypes types) {
    return !RowChoices.hasChoice(aggregate)
        && aggregate.calls().values().stream()
            .allMatch(
                call ->
                    MERGEABLE_PATTERN.matcher(call.name()).matches()
                        && !call.isDistinct()
                        && !call.exportsState())
        && aggregate.listColumns().stream()
            .map(types::getType)
            .allMatch(
                type ->
                    RefreshableQuery.isStoredExactly(type)
                        || type.isFloatingPoint()
                        || type.getKind() == Kind.HUGEINT);
  }

  /** Returns the pipelines of which each row gives its own rows of {@code operator}. */
  private static Stream<Operator> streamDivisiblePipelines(Operator operator) {
    if (Operators.isPipeline(operator)) {
      return Stream.of(operator);
    } else if (operator instanceof Join join) {
      return Stream.of(true, false)
          .filter(isLeft -> Operators.keepsRowsIndependent(join, isLeft))
          .flatMap(isLeft -> streamDivisiblePipelines(join.getInput(isLeft)));
    }
    return operator instanceof Filter || operator instanceof Project || operator instanceof Lateral
        ? streamDivisiblePipelines(Operators.getInput(operator))
        : Stream.empty();
  }

  /** Returns the input that is divided into chunks. */
  public String getInputName() {
    return Operators.getScan(pipeline).sourceName();
  }

  /** Returns the other scans on which the partial aggregates depend. */
  private List<Scan> listOtherScans() {
    List<Scan> others =
        aggregate
            .streamOperators()
            .filter(Scan.class::isInstance)
            .map(Scan.class::cast)
            .collect(Collectors.toCollection(ArrayList::new));
    others.remove(Operators.getScan(pipeline));
    return others;
  }

  /** Returns whether the base version's chunks still give the same partial aggregates. */
  public boolean canContinue(Chunks previous) {
    return previous.fingerprint().equals(computeFingerprint())
        && listOtherScans().stream().noneMatch(scan -> scans.getChanges(scan).hasChangedRows());
  }

  /**
   * Returns a digest of the aggregate's SQL, its constants included, that other operators do not
   * change.
   */
  private String computeFingerprint() {
    Map<String, String> names = new HashMap<>();
    String sql =
        NAME_PATTERN
            .matcher(
                SqlPrinter.formatRelation(Operators.toRelation(aggregate), aggregate.listColumns()))
            .replaceAll(
                match ->
                    match.group().startsWith("_")
                        ? names.computeIfAbsent(match.group(), unused -> "_c" + names.size())
                        : Matcher.quoteReplacement(match.group()));
    return Digests.computeSha256((getInputName() + "\n" + sql).getBytes(UTF_8));
  }

  /** Returns the plan that computes all partial aggregates. */
  public StatePlan planRebuild(Engine engine) {
    return createPlan(engine, new Chunks(computeFingerprint(), Map.of()), List.of());
  }

  /**
   * Returns the plan that keeps what it can of {@code state}, which has the rows of {@code
   * previous}.
   */
  public StatePlan planUpdate(Engine engine, Chunks previous, StateSink.StateFile state) {
    return createPlan(engine, previous, List.of(state.toInputFile()));
  }

  private StatePlan createPlan(Engine engine, Chunks previous, List<InputFile> stateFiles) {
    PinnedInput input = scans.pinFilteredFiles(pipeline);
    Chunks.Update update = previous.applyFiles(input.files(), chunkCount);
    String chunk = scans.factory.createColumn();
    List<String> keys = Operator.mergeColumns(List.of(chunk), aggregate.keys());
    List<String> columns = Operator.mergeColumns(keys, aggregate.calls().keySet());
    Map<String, DerivedScan> derivedScans = new LinkedHashMap<>();
    PinnedInput unread = addChunkIds(input, update.unreadFiles());
    Operator partial =
        new Aggregate(
            scanChunks(aggregate.input(), addScan(derivedScans, unread), chunk).orElseThrow(),
            keys,
            aggregate.calls(),
            List.of());
    Schema schema =
        OutputTypes.toSchema(
            engine,
            IntStream.range(0, columns.size())
                .mapToObj(
                    index -> "CAST(NULL AS %s) AS c%s".formatted(getType(columns, index), index))
                .collect(Collectors.joining(", ", "SELECT ", "")));
    if (!update.keptIds().isEmpty()) {
      String source =
          addScan(derivedScans, PinnedInput.ofIceberg("(partial aggregates)", schema, stateFiles));
      Operator kept =
          new Filter(
              scanState(source, columns),
              List.of(
                  Expression.of(
                      "list_contains(" + List.copyOf(update.keptIds()) + ", CAST(%s AS INTEGER))",
                      Expression.ofColumn(chunk))));
      partial =
          mergeRows(Operators.concatenateRows(List.of(kept, partial), columns).orElseThrow(), keys);
    }
    SharedQuery state = scans.shareRows(partial);
    Operator merged = mergeRows(SharedReference.of(state), aggregate.keys());
    return new StatePlan(
        query.getRelation().mapOperator(root -> replaceAggregate(root, merged)),
        state,
        schema,
        derivedScans,
        update.chunks(),
        unread.files().size());
  }

  private SqlType getType(List<String> stateColumns, int index) {
    return index == 0 ? SqlType.VARCHAR : scans.types.getType(stateColumns.get(index));
  }

  private String addScan(Map<String, DerivedScan> derivedScans, PinnedInput files) {
    String name = scans.factory.createName("derived");
    derivedScans.put(name, new DerivedScan(getInputName(), files, null, 1));
    return name;
  }

  private static PinnedInput addChunkIds(
      PinnedInput input, IdentityHashMap<InputFile, Integer> ids) {
    List<InputFile> files = new ArrayList<>();
    for (InputFile file : input.files()) {
      if (ids.containsKey(file)) {
        Map<String, @Nullable String> values = new TreeMap<>(file.partitionValues());
        values.put(CHUNK_COLUMN, String.valueOf(ids.get(file)));
        files.add(file.withPartitionValues(values));
      }
    }
    List<Column> columns = new ArrayList<>(input.columns());
    columns.add(new Column(CHUNK_COLUMN, SqlType.VARCHAR));
    return input
        .withName(input.name() + " (chunks)")
        .withColumns(columns)
        .withFilters(List.of())
        .withFiles(files);
  }

  /**
   * Returns {@code operator} over {@code source}, with the column {@code chunk}; empty without the
   * pipeline.
   */
  @SuppressWarnings("ReferenceEquality") // Two scans can be equal.
  private Optional<Operator> scanChunks(Operator operator, String source, String chunk) {
    if (operator instanceof Scan scan && scan == Operators.getScan(pipeline)) {
      Map<String, String> sourceColumns = new LinkedHashMap<>(scan.sourceColumns());
      sourceColumns.put(chunk, CHUNK_COLUMN);
      return Optional.of(new Scan(source, sourceColumns));
    }
    Operator mapped = operator.mapInputs(input -> scanChunks(input, source, chunk).orElse(input));
    return Optional.of(mapped)
        .filter(
            unused ->
                mapped.listInputs().stream().anyMatch(input -> input.listColumns().contains(chunk)))
        .map(
            unused ->
                mapped instanceof Project project
                    ? new Project(
                        project.input(),
                        Operator.mergeColumns(project.keptColumns(), List.of(chunk)),
                        project.items())
                    : mapped);
  }

  private Operator scanState(String source, List<String> columns) {
    Map<String, String> sourceColumns = new LinkedHashMap<>();
    Map<String, Expression> items = new LinkedHashMap<>();
    for (int index = 0; index < columns.size(); index++) {
      String stored = scans.factory.createColumn();
      sourceColumns.put(stored, "c" + index);
      items.put(
          columns.get(index),
          Expression.of(
              "CAST(%s AS " + getType(columns, index) + ")", Expression.ofColumn(stored)));
    }
    return new Project(new Scan(source, sourceColumns), List.of(), items);
  }

  /** Returns the results of the aggregate's calls for {@code keys}, from their partial results. */
  private Operator mergeRows(Operator partials, List<String> keys) {
    Map<String, AggregateCall> calls = new LinkedHashMap<>();
    Map<String, Expression> results = new LinkedHashMap<>();
    aggregate
        .calls()
        .forEach(
            (column, call) -> {
              boolean isCount = call.name().startsWith("count");
              String merged = scans.factory.createColumn();
              calls.put(merged, AggregateCall.of(isCount ? "sum" : call.name(), column));
              results.put(
                  column,
                  isCount
                      ? Expression.of(
                          "CAST(coalesce(%s, 0) AS BIGINT)", Expression.ofColumn(merged))
                      : Expression.ofColumn(merged));
            });
    return new Project(new Aggregate(partials, keys, calls, List.of()), keys, results);
  }

  @SuppressWarnings("ReferenceEquality") // Two aggregates can be equal.
  private Operator replaceAggregate(Operator operator, Operator replacement) {
    return operator == aggregate
        ? replacement
        : operator.mapInputs(input -> replaceAggregate(input, replacement));
  }
}

package dev.stagewrite.query.plan;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableDefinition;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.query.QueryRequest;
import dev.stagewrite.query.analysis.Analysis;
import dev.stagewrite.query.analysis.BoundQuery;
import dev.stagewrite.query.analysis.QueryClass;
import dev.stagewrite.query.analysis.SelectStatement;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.Sql;
import dev.stagewrite.query.input.CsvSource;
import dev.stagewrite.query.input.FetchedInput;
import dev.stagewrite.query.input.InputFetcher;
import dev.stagewrite.query.input.InputResolver;
import dev.stagewrite.query.input.InputSource;
import dev.stagewrite.query.input.PinnedInput;
import dev.stagewrite.query.output.OutputTypes;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Pins a query's inputs, classifies it and divides it into batches. Thread-safe. */
public final class QueryPlanner {
  /**
   * The most input bytes that one batch may have to read whole: all inputs of a global query, or
   * the small inputs of another.
   */
  public static final long UNSPLIT_INPUT_LIMIT_BYTES = 8_000_000_000L;

  private final Environment environment;
  private final PlanningEngineCache engineCache;
  private final int slotCount;
  private final long unsplitInputLimitBytes;

  /** Plans for as many slots as this machine has processors. */
  public QueryPlanner(Environment environment) {
    this(environment, Runtime.getRuntime().availableProcessors());
  }

  /** Plans for {@code slotCount} slots, which affects only the number of batches. */
  public QueryPlanner(Environment environment, int slotCount) {
    this(environment, slotCount, UNSPLIT_INPUT_LIMIT_BYTES);
  }

  /** Plans for {@code slotCount} slots with the engines of {@code engineCache}. */
  public QueryPlanner(Environment environment, int slotCount, PlanningEngineCache engineCache) {
    this(environment, slotCount, UNSPLIT_INPUT_LIMIT_BYTES, engineCache);
  }

  QueryPlanner(Environment environment, int slotCount, long unsplitInputLimitBytes) {
    this(environment, slotCount, unsplitInputLimitBytes, PlanningEngineCache.createDisabled());
  }

  private QueryPlanner(
      Environment environment,
      int slotCount,
      long unsplitInputLimitBytes,
      PlanningEngineCache engineCache) {
    this.engineCache = engineCache;
    this.environment = environment;
    this.slotCount = Math.max(1, slotCount);
    this.unsplitInputLimitBytes = unsplitInputLimitBytes;
  }

  /** Opens the request's job, or resumes it. */
  public JobOpener.OpenedJob openJob(QueryRequest request) {
    return new JobOpener(Table.at(environment, request.table()))
        .openDerivedJob(request.jobId(), request.toOptions(), head -> defineJob(request, head));
  }

  /** Plans a request and describes the plan. Writes nothing. */
  public QueryExplanation explainQuery(QueryRequest request) {
    return QueryExplanation.of(
        defineJob(request, Table.at(environment, request.table()).findHead()));
  }

  /** Plans a request without writing anything. */
  public JobDefinition defineJob(QueryRequest request, Optional<TableHead> head) {
    checkInputNames(request);
    Session session = new Session(request.timeZone(), environment.clock().millis());
    return engineCache.useEngine(
        session, request.inputs().keySet(), engine -> defineJob(request, head, session, engine));
  }

  private JobDefinition defineJob(
      QueryRequest request, Optional<TableHead> head, Session session, Engine engine) {
    SelectStatement statement = SelectStatement.parse(engine, request.sql());
    InputResolver resolver = new InputResolver(environment, engine);
    Map<String, InputSource> sources = resolver.openInputs(request.inputs());
    Map<String, List<Column>> schemas = new TreeMap<>();
    sources.forEach((name, source) -> schemas.put(name, source.getColumns()));
    BoundQuery query = new BoundQuery(engine, statement, schemas);
    sources.keySet().retainAll(query.getScannedInputs());
    String splitName = chooseSplitInput(request, sources);
    Analysis analysis = query.analyzeSplit(splitName);
    Schema resultSchema = OutputTypes.toSchema(engine, statement.sql());
    checkCsvHeaders(query, sources, resultSchema, head);
    TableDefinition table =
        SchemaAssigner.assignDefinition(resultSchema, request.partitionBy(), request.mode(), head);
    request
        .checks()
        .forEach(check -> bindCheck(session, request.table(), table.parseSpec().schema(), check));
    Map<String, PinnedInput> inputs = new TreeMap<>();
    sources.forEach(
        (name, source) ->
            inputs.put(name, source.pinInput(requireNonNull(analysis.filters().get(name)))));
    PinnedInput splitInput = splitName == null ? null : inputs.remove(splitName);
    List<PinnedInput> smallInputs = List.copyOf(inputs.values());
    checkUnsplitSize(analysis, splitInput, smallInputs);
    Division division =
        splitInput == null
            ? new Division("one batch", List.of(), List.of(BatchInput.of(List.of())), null)
            : new BatchPlanner(environment, engine, splitInput, request.batchSizeBytes(), slotCount)
                .divideInput(analysis, requireNonNull(sources.get(splitInput.name())));
    QueryPlanV1 plan =
        new QueryPlanV1(
            statement.sql(),
            session,
            analysis.queryClass(),
            analysis.reason(),
            division.method(),
            division.keyColumns(),
            splitInput == null ? null : splitInput.withFiles(List.of()),
            smallInputs,
            analysis.columnsRead(),
            division.exchange(),
            splitName != null && analysis.queryClass() == QueryClass.KEY_LOCAL
                ? query.findFirstRankWindow(splitName).orElse(null)
                : null,
            division.exchange() == null && division.batches().size() > 1
                ? query.findEnumCandidates(analysis.columnsRead())
                : null,
            request.targetFileSizeBytes(),
            request.checks());
    QueryPlan graph = plan.convertPlan(false);
    return new JobDefinition(
        request.mode(),
        table,
        sources.values().stream().anyMatch(source -> source.isTable(request.table())),
        true,
        division.defineStages(graph),
        Json.MAPPER.valueToTree(graph),
        resolver.getAttachments(),
        Map.of());
  }

  /**
   * Refuses an invalid check before any batch runs; it would prevent the job from ever committing.
   */
  private void bindCheck(Session session, Location table, Schema schema, String check) {
    Path scratchRoot = PlanningEngineCache.chooseScratchRoot();
    try (Engine engine = session.openEngine(scratchRoot, 1);
        FetchedInput result =
            new InputFetcher(environment, scratchRoot)
                .fetchInput(
                    PinnedInput.ofIceberg(PinnedInput.TABLE_NAME, schema, List.of()), Set.of())) {
      result.attachView(engine, table.getName());
      engine.describeQuery(Sql.formatSubquery(check));
    } catch (StagewriteException e) {
      throw new StagewriteException(
          e.getCode(), "Cannot run the check '" + check.strip() + "': " + e.getMessage(), e);
    }
  }

  private static void checkCsvHeaders(
      BoundQuery query,
      Map<String, InputSource> sources,
      Schema resultSchema,
      Optional<TableHead> head) {
    sources.forEach(
        (name, source) -> {
          if (source instanceof CsvSource csv) {
            csv.checkHeader(
                () -> query.usesColumnNames(name),
                listColumnNames(resultSchema),
                head.map(table -> listColumnNames(table.metadata().schema())).orElse(Set.of()));
          }
        });
  }

  private static Set<String> listColumnNames(Schema schema) {
    return schema.columns().stream().map(Types.NestedField::name).collect(Collectors.toSet());
  }

  private static void checkInputNames(QueryRequest request) {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (String name : request.inputs().keySet()) {
      if (name.isEmpty() || !names.add(name)) {
        throw StagewriteException.ofInvalidInput(
            "Input name '%s' is empty, or differs from another only in case", name);
      }
    }
  }

  private static @Nullable String chooseSplitInput(
      QueryRequest request, Map<String, InputSource> sources) {
    Map<String, Long> sizes = new TreeMap<>();
    sources.forEach((name, source) -> sizes.put(name, source.sumSizeBytes()));
    String requestedName = request.splitInput();
    if (requestedName != null && !sizes.containsKey(requestedName)) {
      throw StagewriteException.ofInvalidInput(
          "Cannot split input '%s': expected an input that the query reads, one of %s",
          requestedName, sizes.keySet());
    }
    return requestedName != null
        ? requestedName
        : sizes.entrySet().stream()
            .max(Map.Entry.comparingByValue())
            .map(Map.Entry::getKey)
            .orElse(null);
  }

  private void checkUnsplitSize(
      Analysis analysis, @Nullable PinnedInput splitInput, List<PinnedInput> smallInputs) {
    long smallBytes = smallInputs.stream().mapToLong(PinnedInput::sumSizeBytes).sum();
    long totalBytes = smallBytes + (splitInput == null ? 0 : splitInput.sumSizeBytes());
    if (analysis.queryClass() == QueryClass.GLOBAL && totalBytes > unsplitInputLimitBytes) {
      throw StagewriteException.ofInvalidInput(
          "The query cannot be divided into batches because %s. Its inputs have %d bytes, and the limit for one batch is %d. Rewrite it, or run it in Spark and write with the Stagewrite Spark connector",
          analysis.reason(), totalBytes, unsplitInputLimitBytes);
    }
    if (smallBytes > unsplitInputLimitBytes) {
      throw StagewriteException.ofInvalidInput(
          "Every batch would read the inputs %s whole. They have %d bytes, and the limit is %d. Run a join of two large inputs in Spark and write with the Stagewrite Spark connector",
          smallInputs.stream().map(PinnedInput::name).toList(), smallBytes, unsplitInputLimitBytes);
    }
  }
}

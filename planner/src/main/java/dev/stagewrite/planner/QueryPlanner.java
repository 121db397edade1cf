package dev.stagewrite.planner;

import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.job.SortOrderAssigner;
import dev.stagewrite.core.job.TableProperties;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableDefinition;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.table.TableIdentity;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.DeepQueries;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.EngineVersion;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.parquet.encoder.OutputTypes;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.Session;
import dev.stagewrite.plan.SizingSettings;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.planner.adaptive.StageGraph;
import dev.stagewrite.planner.correction.BaseVersion;
import dev.stagewrite.planner.correction.CorrectionPlanner;
import dev.stagewrite.planner.estimate.InputSampler;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.planner.source.BinaryTextSource;
import dev.stagewrite.planner.source.InputLocator;
import dev.stagewrite.planner.source.InputResolver;
import dev.stagewrite.planner.source.InputSource;
import dev.stagewrite.planner.source.PinnedDefinition;
import dev.stagewrite.planner.source.ReadOptions;
import dev.stagewrite.planner.source.TextSettings;
import dev.stagewrite.planner.source.TextSource;
import dev.stagewrite.planner.source.TruncatedSource;
import dev.stagewrite.planner.statement.SourceQuery;
import dev.stagewrite.planner.statement.StatementBinder;
import dev.stagewrite.sql.analysis.BoundQuery;
import dev.stagewrite.sql.analysis.SelectStatement;
import dev.stagewrite.sql.guard.TruncatingCasts;
import dev.stagewrite.sql.pipeline.RewritePipeline;
import dev.stagewrite.sql.relation.ExpressionFactory;
import dev.stagewrite.sql.statement.RowChange;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.types.Types;

/** Pins a query's inputs, and defines the job that runs its graph of query stages. Thread-safe. */
public final class QueryPlanner {
  /**
   * Every slot builds its own hash table of a broadcast, so this is a fraction of a slot's memory.
   */
  private static final long DEFAULT_BROADCAST_LIMIT_BYTES = 256_000_000;

  private final Environment environment;
  private final PlanningEngineCache engineCache;
  private final int slotCount;
  private final long singleBatchLimitBytes;

  /** Plans for as many slots as this machine has processors. */
  public QueryPlanner(Environment environment) {
    this(environment, Runtime.getRuntime().availableProcessors());
  }

  /** Plans for {@code slotCount} slots, which affects only the number of batches. */
  public QueryPlanner(Environment environment, int slotCount) {
    this(environment, slotCount, StagePlan.WHOLE_SOURCE_LIMIT_BYTES);
  }

  /** Plans for {@code slotCount} slots with the engines of {@code engineCache}. */
  public QueryPlanner(Environment environment, int slotCount, PlanningEngineCache engineCache) {
    this(environment, slotCount, StagePlan.WHOLE_SOURCE_LIMIT_BYTES, engineCache);
  }

  QueryPlanner(Environment environment, int slotCount, long singleBatchLimitBytes) {
    this(environment, slotCount, singleBatchLimitBytes, PlanningEngineCache.createDisabled());
  }

  private QueryPlanner(
      Environment environment,
      int slotCount,
      long singleBatchLimitBytes,
      PlanningEngineCache engineCache) {
    this.engineCache = engineCache;
    this.environment = environment.openScope();
    this.slotCount = Math.max(1, slotCount);
    this.singleBatchLimitBytes = singleBatchLimitBytes;
  }

  /** Opens the request's job, or resumes it. */
  public JobOpener.OpenedJob openJob(QueryRequest request) {
    return new JobOpener(Table.at(environment, request.table()))
        .openDerivedJob(request.jobId(), request.toOptions(), head -> defineJob(request, head));
  }

  /** Plans a request and describes the plan. Writes nothing. */
  public QueryExplanation explainQuery(QueryRequest request) {
    return QueryExplanation.of(
        request.table(), defineJob(request, Table.at(environment, request.table()).findHead()));
  }

  /** Starts to locate the request's inputs, so that this overlaps the reads that open its job. */
  public JobOpener.Planner startPlanning(QueryRequest request) {
    InputLocator locator = new InputLocator(environment);
    locator.startProbing(request.inputs());
    return head -> defineJob(request, head, locator);
  }

  /** Plans a request without writing anything. */
  public JobDefinition defineJob(QueryRequest request, Optional<TableHead> head) {
    return defineJob(request, head, new InputLocator(environment));
  }

  /** Returns the views and macros that a request expands, without opening its inputs. */
  public List<PinnedDefinition> listDefinitions(QueryRequest request, Optional<TableHead> head) {
    return DeepQueries.runTask(
        request.sql(),
        () ->
            engineCache.useEngine(
                new Session(request.timeZone(), environment.clock().millis()),
                Set.of(),
                engine ->
                    StatementBinder.listDefinitions(
                        environment, engine, ParameterBinder.bindParameters(request), head)));
  }

  private JobDefinition defineJob(
      QueryRequest request, Optional<TableHead> head, InputLocator locator) {
    return DeepQueries.runTask(request.sql(), () -> planRequest(request, head, locator));
  }

  private JobDefinition planRequest(
      QueryRequest request, Optional<TableHead> head, InputLocator locator) {

    checkInputNames(request);
    request.checkMode();
    Session session = new Session(request.timeZone(), environment.clock().millis());
    Set<String> viewNames = new HashSet<>(request.inputs().keySet());
    if (request.mode().isRewrite()) {
      viewNames.addAll(List.of(BaseVersion.INPUT_NAME, RowChange.TARGET_NAME));
    }
    return engineCache.useEngine(
        session,
        viewNames,
        engine -> {
          StatementBinder.Binding binding =
              StatementBinder.bindRequest(
                  environment, engine, ParameterBinder.bindParameters(request), head);
          QueryRequest bound = binding.request();
          viewNames.addAll(bound.inputs().keySet());
          // Views can make the text much longer.
          JobDefinition job =
              binding
                  .completion()
                  .apply(
                      DeepQueries.runTask(
                          bound.sql(), () -> planBinding(binding, session, locator, engine)));
          // An ALTER is planned without its table. A check that reads inputs is bound when it runs.
          if (job.definition().replacedDefinition() != null && bound.inputs().isEmpty()) {
            CheckBinder.bindChecks(
                bound, session, head, job.definition().parseSpec().schema(), Map.of(), Set.of());
          }
          return job;
        });
  }

  private JobDefinition planBinding(
      StatementBinder.Binding binding, Session session, InputLocator locator, Engine engine) {
    QueryRequest bound = binding.request();
    Optional<TableHead> head = binding.head();
    if (bound.incremental() != null) {
      RefreshPlanner refresh =
          new RefreshPlanner(Table.at(environment, bound.table()), head, bound, session);
      return refresh.defineJob(
          binding
              .completion()
              .apply(
                  defineJob(
                      bound, head, session, locator, engine, Map.of(), refresh::planFullRun)));
    }
    return bound.mode().isRewrite()
        ? new CorrectionPlanner(
                Table.at(environment, bound.table()),
                engine,
                bound,
                (query, queryHead, otherSources) ->
                    defineJob(query, queryHead, session, locator, engine, otherSources))
            .defineJob(head)
        : defineJob(bound, head, session, locator, engine, Map.of());
  }

  /** Plans the request's SQL over {@code sources}, as if its table did not exist. */
  public JobDefinition defineQuery(
      QueryRequest request, Session session, Map<String, InputSource> sources) {
    return engineCache.useEngine(
        session,
        sources.keySet(),
        engine ->
            defineJob(
                request,
                Optional.empty(),
                session,
                new InputLocator(environment),
                engine,
                sources));
  }

  private JobDefinition defineJob(
      QueryRequest request,
      Optional<TableHead> head,
      Session session,
      InputLocator locator,
      Engine engine,
      Map<String, InputSource> otherSources) {
    return defineJob(
        request, head, session, locator, engine, otherSources, GraphRequest::planGraph);
  }

  private JobDefinition defineJob(
      QueryRequest request,
      Optional<TableHead> head,
      Session session,
      InputLocator locator,
      Engine engine,
      Map<String, InputSource> otherSources,
      Function<GraphRequest, PlannedGraph> graphPlanner) {
    SourceQuery query = SourceQuery.parse(engine, request, head);
    boolean keepsNanoseconds = TableProperties.supportsNanoseconds(head, request.properties());
    TableIdentity identity = new TableIdentity(Table.at(environment, request.table()), head);
    InputResolver resolver =
        new InputResolver(
            environment,
            locator.withOutputTable(identity),
            engine,
            new TextSettings(request.csvOptions(), request.jsonOptions(), request.timeZone()),
            new ReadOptions(keepsNanoseconds, column -> false));
    return resolver.defineJob(
        request.inputs(),
        request.inputVersions(),
        query.outline(),
        inputs ->
            EmptyColumnTypes.planWithFallback(
                identity,
                inputs,
                otherSources,
                others ->
                    planSources(
                        request, identity, session, engine, query, inputs, others, graphPlanner)));
  }

  /** Plans the request over its opened inputs, {@code sources}, which it modifies. */
  private JobDefinition planSources(
      QueryRequest request,
      TableIdentity identity,
      Session session,
      Engine engine,
      SourceQuery sourceQuery,
      Map<String, InputSource> sources,
      Map<String, InputSource> otherSources,
      Function<GraphRequest, PlannedGraph> graphPlanner) {
    Optional<TableHead> head = identity.base();
    boolean keepsNanoseconds = TableProperties.supportsNanoseconds(head, request.properties());
    Map<String, InputSource> allSources = Map.copyOf(sources);
    sources.putAll(otherSources);
    sourceQuery.retyping().accept(sources);
    SelectStatement requested =
        TextSource.explainEmptyColumns(
            sources.values(), () -> sourceQuery.lowering().apply(sources));
    TruncatedSource.truncateColumns(
        sources, inputs -> TruncatingCasts.dropsAllNanoseconds(engine, requested.sql(), inputs));
    SelectStatement original = BinaryTextSource.readEncodedColumns(engine, requested, sources);
    Map<String, List<Column>> schemas = new TreeMap<>();
    sources.forEach((name, source) -> schemas.put(name, source.getColumns()));
    BoundQuery query =
        TextSource.explainEmptyColumns(
            sources.values(), () -> RewritePipeline.bindQuery(engine, original, schemas));
    SelectStatement statement = query.getStatement();
    sources.keySet().retainAll(query.getScannedInputs());
    checkSplitInput(request, sources.keySet());
    Set<String> tableNames =
        head.map(table -> listColumnNames(table.metadata().schema())).orElse(Set.of());
    Schema resultSchema =
        TextSource.assignTextTypes(
            sources.values(),
            OutputTypes.toSchema(engine, statement.sql(), keepsNanoseconds),
            tableNames);
    checkCsvHeaders(query, sources, resultSchema, tableNames);
    TableDefinition table =
        TextSource.explainEmptyColumns(
            sources.values(),
            () ->
                SchemaAssigner.assignDefinition(
                    resultSchema,
                    request.listPartitionFields(),
                    request.mode(),
                    head,
                    /* checksNulls= */ true));
    if (request.mode() == WriteMode.OVERWRITE_PARTITIONS) {
      SchemaAssigner.checkTimeZone(table, request.mode(), request.parseTimeZone());
    }
    CheckBinder.bindChecks(
        request, session, head, table.parseSpec().schema(), allSources, sources.keySet());
    PartitionSpec spec = table.parseSpec();
    String sortBy = request.sortBy();
    SortOrder sortOrder =
        sortBy == null
            ? SortOrderAssigner.inheritOrder(spec.schema(), head)
            : SortOrderAssigner.parseOrder(spec.schema(), sortBy);
    StageGraph graph =
        planStages(
            new FileLayout(spec, sortOrder, request.targetFileSizeBytes()),
            request,
            original.sql(),
            session,
            createContext(engine, statement, sources, request),
            query,
            graphPlanner);
    return new JobDefinition(
        request.mode(),
        sortBy == null ? table : table.withSortOrder(sortOrder),
        sources.values().stream().anyMatch(source -> source.isTable(identity)),
        true,
        graph.stages(),
        Json.MAPPER.valueToTree(graph.plan()),
        Map.of(),
        TableProperties.addCheckScopes(
            head, request.properties(), request.mode(), request.toCheckScope()));
  }

  private PlanningContext createContext(
      Engine engine,
      SelectStatement statement,
      Map<String, InputSource> sources,
      QueryRequest request) {
    Map<String, PlanningInput> inputs = new ConcurrentSkipListMap<>();
    environment
        .parallelism()
        .forEach(
            List.copyOf(sources.values()),
            source -> {
              PinnedInput input = source.pinInput(List.of());
              inputs.put(
                  input.name(),
                  new PlanningInput(source, input, InputSampler.estimateInput(environment, input)));
            });
    return new PlanningContext(
        engine,
        statement,
        inputs,
        new ExpressionFactory(engine),
        new ScanDivider(
            environment, createSizing(request), !Boolean.FALSE.equals(request.isAdaptive())));
  }

  private SizingSettings createSizing(QueryRequest request) {
    return new SizingSettings(
        slotCount,
        request.batchSizeBytes(),
        Objects.requireNonNullElse(request.broadcastLimitBytes(), DEFAULT_BROADCAST_LIMIT_BYTES),
        Long.getLong(SizingSettings.SIZE_SCALE_PROPERTY, 1));
  }

  private StageGraph planStages(
      FileLayout layout,
      QueryRequest request,
      String sql,
      Session session,
      PlanningContext context,
      BoundQuery query,
      Function<GraphRequest, PlannedGraph> graphPlanner) {
    boolean isAdaptive = Objects.requireNonNullElse(request.isAdaptive(), true);
    PlannerSettings settings =
        new PlannerSettings(
            createSizing(request), singleBatchLimitBytes, isAdaptive, request.splitInput(), null);
    PlannedGraph graph =
        request.mode() == WriteMode.MERGE
            ? new ChangeWriterPlanner(context, settings.sizing(), layout)
                .planWriter(
                    new GraphPlanner(context, settings, query).planGraph(FileLayout.createAbsent()))
            : graphPlanner.apply(new GraphRequest(context, settings, query, layout));

    QueryPlan plan =
        new QueryPlan(
            sql,
            session,
            graph.stages().size() > 1 ? EngineVersion.CURRENT : null,
            context.inputs().values().stream()
                .map(input -> input.allFiles().withFiles(List.of()))
                .toList(),
            graph.stages(),
            request.targetFileSizeBytes(),
            request.checks(),
            settings.sizing(),
            graph.checkInputs(context.inputs().values()));
    return StageGraph.of(plan, graph.batches(), isAdaptive);
  }

  private static void checkCsvHeaders(
      BoundQuery query,
      Map<String, InputSource> sources,
      Schema resultSchema,
      Set<String> tableNames) {
    sources.forEach(
        (name, source) -> {
          if (source instanceof TextSource text) {
            text.checkHeader(
                columnNames -> query.usesColumnNames(name, columnNames),
                listColumnNames(resultSchema),
                tableNames);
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

  private static void checkSplitInput(QueryRequest request, Set<String> inputNames) {
    if (request.splitInput() != null && !inputNames.contains(request.splitInput())) {
      throw StagewriteException.ofInvalidInput(
          "Cannot split input '%s': expected an input that the query reads, one of %s",
          request.splitInput(), inputNames);
    }
  }
}

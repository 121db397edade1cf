package dev.stagewrite.executor;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.Json;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableDefinition;
import dev.stagewrite.core.testing.InMemoryObjectStore;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.input.fetch.FetchedInput;
import dev.stagewrite.input.fetch.InputFetcher;
import dev.stagewrite.parquet.encoder.OutputTypes;
import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.BatchInput;
import dev.stagewrite.plan.ExchangeColumn;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.ExchangeSource;
import dev.stagewrite.plan.InputReport;
import dev.stagewrite.plan.MergeStage;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.Reproducibility;
import dev.stagewrite.plan.ScanSource;
import dev.stagewrite.plan.Session;
import dev.stagewrite.plan.SizingSettings;
import dev.stagewrite.plan.StageHints;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.plan.StageSink;
import dev.stagewrite.plan.StageSource;
import dev.stagewrite.plan.TableSink;
import dev.stagewrite.planner.adaptive.StageGraph;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;

/** Builds a job from hand-written query stages, on an in-memory store. */
public final class GraphFixture {
  private static final Session SESSION = new Session("UTC", 0);

  private final InMemoryObjectStore store = new InMemoryObjectStore();
  private final Table table =
      Table.at(Environment.of(store), Location.parse("s3://warehouse/table"));
  private final Path directory;
  private final List<StagePlan> stages = new ArrayList<>();
  private final List<List<BatchDescription>> scanBatches = new ArrayList<>();
  private final Map<String, PinnedInput> inputs = new TreeMap<>();

  /** The statements that define every view and stage over whole inputs. */
  private final List<String> referenceViews = new ArrayList<>();

  GraphFixture(Path directory) {
    this.directory = directory;
  }

  InMemoryObjectStore getStore() {
    return store;
  }

  /**
   * Stores the rows of {@code sql} as {@code fileCount} files, and returns a scan with a batch for
   * each.
   */
  ScanSource addInput(String name, String sql, int fileCount) {
    try (Engine engine = new Engine(directory, 1)) {
      engine.execute("CREATE TABLE t AS " + sql);
      List<InputFile> files = new ArrayList<>();
      for (int index = 0; index < fileCount; index++) {
        Path path = engine.getDirectory().resolve(index + ".parquet");
        engine.execute(
            "COPY (FROM t WHERE rowid * %s // (SELECT count(*) FROM t) = %s) TO %s"
                .formatted(fileCount, index, Sql.quoteLiteral(path)));
        Location location = Location.parse("s3://warehouse/" + name + "/" + index + ".parquet");
        Payload content = Payload.ofFile(path);
        store.putObject(location, content, WriteCondition.NONE);
        files.add(new InputFile(location, content.getSizeBytes(), null));
      }
      PinnedInput input = PinnedInput.ofParquet(name, engine.describeQuery("FROM t"), files);
      inputs.put(name, input);
      referenceViews.add(Sql.formatView(name, sql));
      return new ScanSource(
          name, name, ReadMode.SPLIT, input.listColumnNames(), List.of(), List.of(), Set.of());
    }
  }

  /** Adds a reproducible stage that writes to an exchange, and returns its index. */
  int addStage(String sql, List<String> keyColumns, StageSource... sources) {
    return addStage(sql, keyColumns, Reproducibility.SAME_ORDER, StageHints.NONE, sources);
  }

  int addStage(
      String sql,
      List<String> keyColumns,
      Reproducibility reproducibility,
      StageHints hints,
      StageSource... sources) {
    for (StageSource source : sources) {
      if (source instanceof ExchangeSource exchange) {
        referenceViews.add(
            Sql.formatView(source.viewName(), stages.get(exchange.producerStage()).sql()));
      }
    }
    try (Engine engine = openReference()) {
      StageSink sink =
          new ExchangeSink(
              engine.describeQuery(sql).stream().map(ExchangeColumn::of).toList(), keyColumns);
      stages.add(
          new StagePlan(
              sql,
              "",
              List.of(sources),
              sink,
              1000,
              1000,
              reproducibility,
              reproducibility == Reproducibility.SAME_ORDER,
              hints));
    }
    scanBatches.add(
        stages.get(stages.size() - 1).listScans().stream()
            .flatMap(
                scan ->
                    requireNonNull(inputs.get(scan.inputName())).files().stream()
                        .map(
                            file ->
                                BatchDescription.of(scan.viewName(), BatchInput.of(List.of(file)))))
            .toList());
    return stages.size() - 1;
  }

  /** Adds the merge stage that the planner gives the last stage if it has thousands of batches. */
  int addMergeStage() {
    int producerStage = stages.size() - 1;
    stages.add(MergeStage.createStage(stages.get(producerStage), producerStage));
    scanBatches.add(List.of());
    return producerStage + 1;
  }

  /** Opens a job that publishes the last stage. */
  Job openJob(SizingSettings sizing, boolean isAdaptive) {
    replaceSink(stages.size() - 1, new TableSink());
    QueryPlan plan =
        createPlan(
            inputs.values().stream().map(input -> input.withFiles(List.of())).toList(),
            stages,
            sizing);
    try (Engine engine = openReference()) {
      return openJob(
          table,
          OutputTypes.toSchema(engine, plan.sql()),
          StageGraph.of(plan, scanBatches, isAdaptive));
    }
  }

  /** Opens a job of {@code graph}, whose result has {@code schema}. */
  public static Job openJob(Table table, Schema schema, StageGraph graph) {
    TableDefinition definition =
        SchemaAssigner.assignDefinition(schema, List.of(), WriteMode.OVERWRITE, Optional.empty());
    return JobRunner.openJob(
        table,
        new JobDefinition(
            WriteMode.OVERWRITE,
            definition,
            false,
            true,
            graph.stages(),
            Json.MAPPER.valueToTree(graph.plan()),
            Map.of(),
            Map.of()));
  }

  /** Returns a plan of {@code stages}. */
  public static QueryPlan createPlan(
      List<PinnedInput> inputs, List<StagePlan> stages, SizingSettings sizing) {
    return new QueryPlan(
        stages.get(stages.size() - 1).sql(),
        SESSION,
        null,
        inputs,
        stages,
        1 << 20,
        List.of(),
        sizing,
        InputReport.EMPTY);
  }

  void replaceSink(int stageIndex, StageSink sink) {
    stages.set(stageIndex, stages.get(stageIndex).withSink(sink));
  }

  /**
   * Runs the batches that are left, commits, and compares the table with a run of each stage as one
   * batch.
   */
  void finishAndCompare(Job job) {
    JobRunner.runJob(job, directory, 1);
    assertExpectedRows();
  }

  /** As {@link #finishAndCompare}, for a job that has lost exchange data. */
  void recoverAndCompare(Job job) {
    JobRunner.runJobWithRecovery(job, directory, 1);
    assertExpectedRows();
  }

  void assertExpectedRows() {
    try (Engine engine = openReference()) {
      assertThat(queryTable("SELECT t::VARCHAR FROM t ORDER BY 1"))
          .isEqualTo(
              engine.query(
                  "SELECT t::VARCHAR FROM ("
                      + stages.get(stages.size() - 1).sql()
                      + ") t ORDER BY 1",
                  row -> row.getString(1)));
    }
  }

  /** Returns the first column of a query of the committed table {@code t}. */
  List<String> queryTable(String sql) {
    TableMetadata metadata = table.findHead().orElseThrow().metadata();
    PinnedInput input =
        PinnedInput.ofIceberg(
            "t",
            metadata.schema(),
            SnapshotFiles.mapDataFiles(
                table.getEnvironment(),
                metadata,
                metadata.currentSnapshot(),
                file ->
                    new InputFile(Location.parse(file.location()), file.fileSizeInBytes(), null)));
    try (Engine engine = new Engine(directory, 1);
        FetchedInput files =
            new InputFetcher(table.getEnvironment(), directory)
                .fetchInput(input, input.listColumnNames())) {
      files.attachView(engine);
      return engine.query(sql, row -> row.getString(1));
    }
  }

  private Engine openReference() {
    Engine engine = new Engine(directory, 1);
    referenceViews.forEach(engine::execute);
    return engine;
  }
}

package dev.stagewrite.query.inspect;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.UserRights;
import dev.stagewrite.core.table.CheckScope;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.StoredChecks;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.Session;
import dev.stagewrite.planner.CheckNames;
import dev.stagewrite.planner.QueryPlanner;
import dev.stagewrite.planner.request.Inspection;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.planner.source.IcebergSource;
import dev.stagewrite.planner.source.InputSource;
import dev.stagewrite.planner.source.TruncatedSource;
import dev.stagewrite.planner.source.UnprunedInputs;
import dev.stagewrite.sql.guard.TruncatingCasts;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** The snapshot of an {@link Inspection}, and the tables that its SQL can read. */
final class InspectedVersion {
  /** The base version of a job whose predecessor has expired. */
  static final long UNKNOWN_VERSION = -1;

  private final Table table;
  private final Inspection inspection;
  private final TableMetadata metadata;
  private final Snapshot snapshot;
  private final @Nullable Job job;
  private final Predicate<Location> resultFilter;

  InspectedVersion(Environment environment, Location location, Inspection inspection) {
    this.table = Table.at(environment, location);
    this.inspection = inspection;
    Location file = inspection.metadataFile();
    metadata =
        file == null
            ? CommitHistory.loadHead(table).metadata()
            : Table.parseMetadata(file, table.getStore().readObject(file));
    snapshot = selectSnapshot();
    job = inspection.jobId() == null ? null : Job.load(table, inspection.jobId());
    resultFilter = job == null ? dataFile -> false : ResultFiles.createFilter(job);
  }

  static InspectedVersion of(Environment environment, QueryRequest request) {
    return new InspectedVersion(
        environment, request.table(), Objects.requireNonNull(request.inspection()));
  }

  private Snapshot selectSnapshot() {
    Long snapshotId = inspection.snapshotId();
    if (snapshotId != null) {
      return selectSnapshot(
          candidate -> candidate.snapshotId() == snapshotId,
          "version %s with snapshotId=%d".formatted(inspection.version(), snapshotId));
    }
    return inspection.version() == null
        ? metadata.currentSnapshot()
        : findSnapshot(inspection.version());
  }

  private Snapshot selectSnapshot(Predicate<Snapshot> isSelected, String description) {
    List<Snapshot> snapshots = metadata.snapshots().stream().filter(isSelected).toList();
    if (snapshots.size() != 1) {
      throw StagewriteException.ofInvalidInput(
          "Table %s has %s %s",
          table.getLocation(), snapshots.isEmpty() ? "no" : "several snapshots of", description);
    }
    return snapshots.get(0);
  }

  private Snapshot findSnapshot(long version) {
    return selectSnapshot(candidate -> candidate.sequenceNumber() == version, "version " + version);
  }

  Table getTable() {
    return table;
  }

  TableMetadata getMetadata() {
    return metadata;
  }

  Snapshot getSnapshot() {
    return snapshot;
  }

  Schema getSchema() {
    return selectSchema(metadata, snapshot, /* isJobResult= */ job != null);
  }

  /**
   * A job's result has the columns that it published, whatever another engine has altered since.
   */
  static Schema selectSchema(TableMetadata metadata, Snapshot snapshot, boolean isJobResult) {
    return isJobResult
        ? metadata.schemasById().getOrDefault(snapshot.schemaId(), metadata.schema())
        : IcebergSource.getSchema(metadata, snapshot);
  }

  boolean isResultFile(Location file) {
    return resultFilter.test(file);
  }

  /** Returns the time zone and the clock of the job's query, if there is one. */
  Session getSession() {
    return job != null && job.getPlan().producer().has("sql")
        ? QueryPlan.of(job).session()
        : new Session(QueryRequest.DEFAULT_TIME_ZONE, table.getEnvironment().clock().millis());
  }

  /**
   * Opens the tables that {@code sql} names, which is the possibly normalized {@code requestSql}.
   */
  Map<String, InputSource> openSources(Engine engine, String sql, String requestSql) {
    Map<String, InputSource> sources = new TreeMap<>();
    if (job == null) {
      CheckNames.listTableNames(engine, sql).stream()
          .filter(
              name ->
                  name.equalsIgnoreCase(PinnedInput.TABLE_NAME)
                      || name.equalsIgnoreCase(table.getLocation().getName()))
          .forEach(name -> sources.put(name, openSnapshot(name, snapshot)));
    } else {
      CheckScope scope = findScope(job, metadata, requestSql);
      Map<String, CheckScope.Meaning> meanings =
          CheckNames.resolveNames(engine, sql, scope, job.getPlan().mode());
      Set<String> inputNames = new TreeSet<>();
      meanings.forEach(
          (name, meaning) -> {
            switch (meaning) {
              case RESULT ->
                  sources.put(name, new FilteredSource(openSnapshot(name, snapshot), resultFilter));
              case VERSION -> sources.put(name, openSnapshot(name, snapshot));
              case BASE -> sources.put(name, openBase(name));
              case INPUT -> inputNames.add(name);
            }
          });
      for (String name : inputNames) {
        scope.checkInputAccess(name, UserRights.findName(job.getPlan().rights()));
      }
      Map<String, InputSource> inputs =
          new UnprunedInputs(job)
              .openInputs(
                  inputNames,
                  engine,
                  sql,
                  opened -> {
                    opened.putAll(sources);
                    return new QueryPlanner(table.getEnvironment())
                        .defineQuery(inspection.toRequest(table, sql), getSession(), opened);
                  });
      inputNames.forEach(
          name ->
              sources.put(
                  name, CheckNames.requireInput(name, Optional.ofNullable(inputs.get(name)))));
    }
    TruncatedSource.truncateColumns(
        sources, inputs -> TruncatingCasts.dropsAllNanoseconds(engine, sql, inputs));
    return sources;
  }

  /**
   * Returns the scope of {@code sql} as a check of {@code job}, whose version has {@code metadata}.
   */
  static CheckScope findScope(Job job, TableMetadata metadata, String sql) {
    return StoredChecks.findScope(
        metadata,
        sql,
        CheckScope.of(job.getTable().getLocation().getName(), new UnprunedInputs(job).listNames()));
  }

  InputSource openVersion() {
    return openSnapshot(PinnedInput.TABLE_NAME, snapshot);
  }

  private InputSource openBase(String name) {
    if (inspection.baseVersion() == UNKNOWN_VERSION) {
      throw StagewriteException.ofInvalidInput(
          "Cannot read '%s': table %s no longer records which version job '%s' replaced",
          name, table.getLocation(), inspection.jobId());
    }
    // Another engine can change the schema without a snapshot, so only the head has that of the
    // base.
    return Optional.ofNullable(inspection.metadataFile())
        .flatMap(proposal -> table.findHead())
        .filter(head -> head.getCurrentVersion() == inspection.baseVersion())
        .<InputSource>map(
            head ->
                new IcebergSource(
                    table.getEnvironment(),
                    name,
                    table.getLocation(),
                    head.metadata(),
                    head.metadata().currentSnapshot()))
        .orElseGet(
            () ->
                openSnapshot(
                    name,
                    inspection.baseVersion() == 0 ? null : findSnapshot(inspection.baseVersion())));
  }

  private InputSource openSnapshot(String name, @Nullable Snapshot selected) {
    Schema schema =
        selected != null && selected.equals(snapshot)
            ? getSchema()
            : IcebergSource.getSchema(metadata, selected);
    return new IcebergSource(
        table.getEnvironment(), name, table.getLocation(), metadata, selected, schema);
  }
}

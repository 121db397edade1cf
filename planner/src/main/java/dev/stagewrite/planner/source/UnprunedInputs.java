package dev.stagewrite.planner.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.Digests;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.TableProperties;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.input.TextFormat;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.sql.analysis.SelectStatement;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/** Opens the inputs of a planned job again, with the files that its plan pruned. */
public final class UnprunedInputs {
  private final Job job;
  private final Map<String, InputInventory.Entry> entries;

  public UnprunedInputs(Job job) {
    this.job = job;
    entries = InputInventory.find(job).map(InputInventory::inputs).orElse(Map.of());
  }

  /** Returns the names of the job's inputs. */
  public Set<String> listNames() {
    return entries.keySet();
  }

  /**
   * Opens an input for a rerun, by its name in any letter case. The rerun also verifies the
   * pruning, so it gets the excluded directories too, provided that they can be read with the same
   * types. Returns empty if the inventory lacks the input.
   */
  public Optional<InputSource> openInput(String name) {
    InputInventory.Entry entry = entries.get(findStoredName(name));
    if (entry == null || entry.files().isEmpty()) {
      return Optional.ofNullable(entry).map(table -> openTable(name, table));
    }
    FileSources files = listFiles(name, entry);
    return Optional.of(
        entry.readDirectories() == null
            ? files.openAllDirectories()
            : openReadableFiles(files, entry.readDirectories()));
  }

  private static InputSource openReadableFiles(FileSources files, Set<String> readDirectories) {
    InputSource selected = files.openDirectories(readDirectories, /* readsOtherSchemas= */ false);
    try {
      InputSource all = files.openAllDirectories();
      all.checkColumns(all.getColumns().stream().map(Column::name).collect(Collectors.toSet()));
      return all instanceof ParquetSource && all.getColumns().containsAll(selected.getColumns())
          ? all
          : selected;
    } catch (StagewriteException e) {
      if (FileSources.isOutage(e)) {
        throw e;
      }
      return files.openDirectories(readDirectories, /* readsOtherSchemas= */ true);
    }
  }

  /**
   * Opens the inputs {@code names} for the check {@code sql}. If the job excluded directories, it
   * omits those that the check excludes as well.
   *
   * @param planner plans the check on a mutable map of those inputs
   */
  public Map<String, InputSource> openInputs(
      Set<String> names,
      Engine engine,
      String sql,
      Function<Map<String, InputSource>, JobDefinition> planner) {
    Map<String, InputSource> sources = new TreeMap<>();
    Map<String, FileSources> prunedInputs = new TreeMap<>();
    for (String name : names) {
      InputInventory.Entry entry = entries.get(findStoredName(name));
      if (entry != null && entry.readDirectories() != null) {
        prunedInputs.put(name, listFiles(name, entry));
      } else {
        openInput(name).ifPresent(source -> sources.put(name, source));
      }
    }
    if (!prunedInputs.isEmpty()) {
      sources.putAll(
          pruneInputs(
              prunedInputs,
              engine,
              sql,
              opened -> {
                opened.putAll(sources);
                opened.replaceAll(this::restoreEmptyTypes);
                return planner.apply(opened);
              }));
    }
    sources.replaceAll(this::restoreEmptyTypes);
    return sources;
  }

  /** Gives the columns of a text input that have no value the types that the job gave them. */
  private InputSource restoreEmptyTypes(String name, InputSource source) {
    return source instanceof TextSource text && text.hasUntypedColumn()
        ? text.withEmptyColumnTypes(
            findPlannedInput(() -> job, findStoredName(name))
                .map(PinnedInput::columns)
                .orElse(List.of()))
        : source;
  }

  /** Returns the input {@code name} of the job that {@code loader} returns, without its files. */
  public static Optional<PinnedInput> findPlannedInput(Supplier<Job> loader, String name) {
    try {
      return QueryPlan.of(loader.get()).inputs().stream()
          .filter(input -> input.name().equals(name))
          .findAny();
    } catch (StagewriteException e) {
      if (!e.getCode().isConclusive()) {
        throw e;
      }
      // The job has no query, or its plan no longer exists.
      return Optional.empty();
    }
  }

  private Map<String, InputSource> pruneInputs(
      Map<String, FileSources> inputs,
      Engine engine,
      String sql,
      Function<Map<String, InputSource>, JobDefinition> planner) {
    try {
      return new DirectoryPruner(job.getTable().getEnvironment(), inputs, planner)
          .planQuery(engine, SelectStatement.parse(engine, sql).sql())
          .sources();
    } catch (StagewriteException e) {
      if (e.getCode() != ErrorCode.INVALID_INPUT) {
        throw e;
      }
      // The query may be valid on one engine, but not as a job. Nothing then proves an exclusion.
      return inputs.entrySet().stream()
          .collect(
              Collectors.toMap(Map.Entry::getKey, input -> input.getValue().openAllDirectories()));
    }
  }

  private String findStoredName(String name) {
    return entries.keySet().stream().filter(name::equalsIgnoreCase).findAny().orElse(name);
  }

  private List<Location> listLocations(String name) {
    return Json.decodeValue(
            job.getPlan().options().getOrDefault("inputs", "{}").getBytes(UTF_8), JsonNode.class)
        .path(findStoredName(name))
        .valueStream()
        .map(location -> Json.MAPPER.convertValue(location, Location.class).removeTrailingSlash())
        .toList();
  }

  private FileSources listFiles(String name, InputInventory.Entry entry) {
    Environment environment = job.getTable().getEnvironment();
    String storedName = findStoredName(name);
    FileListing listing = new FileListing(entry.files(), entry.problems());
    // Releases before 0.4.0 stored the parsed rows of a CSV input with the plan.
    Optional<ObjectInfo> rows =
        TextFormat.Kind.findKind(entry.files().get(0).location())
            .flatMap(
                kind ->
                    environment
                        .store()
                        .headObject(
                            job.getAttachment(
                                "csv-"
                                    + Digests.computeSha256(storedName.getBytes(UTF_8))
                                    + ".parquet")));
    return rows.isPresent()
        ? new FileSources(
            environment,
            listing,
            (directories, files, schemaFiles) ->
                new ParquetSource(
                    environment, name, List.of(), List.of(rows.get()), ReadOptions.DEFAULT))
        : FileSources.of(
            environment,
            name,
            listLocations(name),
            listing,
            TextSettings.readSettings(job, storedName, name),
            new ReadOptions(TableProperties.supportsNanoseconds(job.getPlan()), column -> false));
  }

  private InputSource openTable(String name, InputInventory.Entry entry) {
    Environment environment = job.getTable().getEnvironment();
    List<Location> locations = entry.listLocations(listLocations(name));
    TableMetadata metadata = new InputLocator(environment).locateInput(name, locations).metadata();
    Snapshot snapshot =
        metadata == null || entry.snapshotId() == null
            ? null
            : metadata.snapshot(entry.snapshotId());
    if (metadata == null || (snapshot == null && entry.snapshotId() != null)) {
      throw StagewriteException.ofInvalidInput(
          "Job '%s' read snapshot %d of input '%s', which %s no longer has",
          job.getId(), entry.snapshotId(), name, locations);
    }
    return new IcebergSource(
        environment,
        name,
        locations.get(0),
        metadata,
        snapshot,
        SnapshotSelector.selectSchema(metadata, snapshot, entry.version()));
  }
}

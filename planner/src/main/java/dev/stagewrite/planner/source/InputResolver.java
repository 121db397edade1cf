package dev.stagewrite.planner.source;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.TableLayout;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.sql.analysis.SelectStatement;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** Fixes the content of inputs, and reads their schemas. */
public final class InputResolver {
  /** Each input has concurrent requests of its own. */
  static final int CONCURRENT_INPUT_COUNT = 8;

  private final Environment environment;
  private final Engine engine;
  private final ReadOptions parquetOptions;
  private final TextSettings textSettings;
  private final InputLocator locator;

  /**
   * Creates a resolver at the time of the submit, from which the staleness bound of listings
   * counts.
   */
  public InputResolver(Environment environment, Engine engine) {
    this(engine, environment.openScope());
  }

  private InputResolver(Engine engine, Environment scoped) {
    this(scoped, new InputLocator(scoped), engine, TextSettings.DEFAULT, ReadOptions.DEFAULT);
  }

  /** Takes a locator from the time of the submit, and the options of text and Parquet inputs. */
  public InputResolver(
      Environment environment,
      InputLocator locator,
      Engine engine,
      TextSettings textSettings,
      ReadOptions parquetOptions) {
    this.parquetOptions = parquetOptions;
    this.textSettings = textSettings;
    this.environment = environment;
    this.engine = engine;
    this.locator = locator;
  }

  /**
   * Opens the inputs, and returns the job of {@code planner} with their inventory. The planner gets
   * a mutable map of the sources by name, and may be called several times.
   *
   * @param versions selects snapshots, by input name
   */
  public JobDefinition defineJob(
      Map<String, List<Location>> locationsByName,
      Map<String, String> versions,
      SelectStatement statement,
      Function<Map<String, InputSource>, JobDefinition> planner) {
    LocatedInputs inputs = locateInputs(locationsByName, versions);
    DirectoryPruner.Pass pass = planInputs(inputs, statement.sql(), planner);
    Map<String, InputInventory.Entry> inventory = new TreeMap<>();
    inputs
        .files()
        .forEach(
            (name, input) ->
                inventory.put(
                    name, input.toInventoryEntry(requireNonNull(pass.directories().get(name)))));
    inputs
        .tables()
        .forEach(
            (name, table) ->
                inventory.put(
                    name,
                    InputInventory.Entry.ofTable(
                        table,
                        requireNonNull(locationsByName.get(name)).get(0).removeTrailingSlash(),
                        versions.get(name),
                        pass.scans().getOrDefault(name, List.of()))));
    return pass.job()
        .withAttachments(
            Map.of(
                TableLayout.INVENTORY_NAME, new InputInventory(inventory, List.of()).toPayload()));
  }

  /**
   * Opens the inputs of a query that need not run as a job. It calls {@code planner}, as {@link
   * #defineJob} does, only if an input consists of files.
   */
  public Map<String, InputSource> openInputs(
      Map<String, List<Location>> locationsByName,
      Map<String, String> versions,
      String sql,
      Function<Map<String, InputSource>, JobDefinition> planner) {
    LocatedInputs inputs = locateInputs(locationsByName, versions);
    Map<String, InputSource> sources = new TreeMap<>(inputs.tables());
    if (!inputs.files().isEmpty()) {
      sources.putAll(
          planInputs(inputs, SelectStatement.parse(engine, sql).sql(), planner).sources());
    }
    return sources;
  }

  private record LocatedInputs(Map<String, IcebergSource> tables, Map<String, FileSources> files) {}

  private LocatedInputs locateInputs(
      Map<String, List<Location>> locationsByName, Map<String, String> versions) {
    Map<String, IcebergSource> tables = new ConcurrentHashMap<>();
    Map<String, FileSources> fileInputs = new ConcurrentHashMap<>();
    environment
        .parallelism()
        .limitTo(CONCURRENT_INPUT_COUNT)
        .forEach(
            List.copyOf(locationsByName.entrySet()),
            input -> {
              String name = input.getKey();
              InputLocator.Content content =
                  locateInput(name, input.getValue(), versions.get(name));
              if (content.metadata() == null) {
                fileInputs.put(name, createFileSources(name, input.getValue(), content.listing()));
              } else {
                tables.put(
                    name,
                    openTable(name, input.getValue(), content.metadata(), versions.get(name)));
              }
            });

    return new LocatedInputs(tables, fileInputs);
  }

  private DirectoryPruner.Pass planInputs(
      LocatedInputs inputs, String sql, Function<Map<String, InputSource>, JobDefinition> planner) {
    return new DirectoryPruner(
            environment,
            inputs.files(),
            sources -> {
              sources.putAll(inputs.tables());
              return planner.apply(sources);
            })
        .planQuery(engine, sql);
  }

  /** Opens one Iceberg table, or any number of files and prefixes that are all of one format. */
  public InputSource openInput(String name, List<Location> givenLocations) {
    return openInput(name, givenLocations, null);
  }

  /** As above, with the {@code version} of a table. */
  public InputSource openInput(
      String name, List<Location> givenLocations, @Nullable String version) {
    InputLocator.Content content = locateInput(name, givenLocations, version);
    return content.metadata() == null
        ? createFileSources(name, givenLocations, content.listing()).openAllDirectories()
        : openTable(name, givenLocations, content.metadata(), version);
  }

  private InputLocator.Content locateInput(
      String name, List<Location> givenLocations, @Nullable String version) {
    InputLocator.Content content = locator.locateInput(name, givenLocations);

    if (version != null && content.metadata() == null) {
      throw StagewriteException.ofInvalidInput(
          "Input '%s' has the version '%s', but is not an Iceberg table", name, version);
    }
    return content;
  }

  private IcebergSource openTable(
      String name,
      List<Location> givenLocations,
      TableMetadata metadata,
      @Nullable String version) {
    // Refuses the options of a text format.
    textSettings.findOptions(name, List.of());
    Snapshot snapshot = SnapshotSelector.findSnapshot(name, metadata, version);
    return new IcebergSource(
        environment,
        name,
        givenLocations.get(0).removeTrailingSlash(),
        metadata,
        snapshot,
        SnapshotSelector.selectSchema(metadata, snapshot, version));
  }

  private FileSources createFileSources(
      String name, List<Location> givenLocations, FileListing listing) {
    return FileSources.of(
        environment,
        name,
        givenLocations.stream().map(Location::removeTrailingSlash).toList(),
        listing,
        textSettings,
        parquetOptions);
  }
}

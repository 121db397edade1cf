package dev.stagewrite.query.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.Digests;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.source.csv.CsvOptions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Fixes the content of inputs, and reads their schemas. Its threads share the engine under its
 * monitor.
 */
public final class InputResolver {
  private static final int CONCURRENT_INPUT_COUNT = 8;

  private final Environment environment;
  private final Engine engine;
  private final ReadOptions parquetOptions;
  private final Map<String, List<String>> csvOptions;
  private final InputLocator locator;
  private final Map<String, InputInventory.Entry> inventory = new ConcurrentSkipListMap<>();
  private final Map<String, Payload> attachments = new TreeMap<>();

  /**
   * Creates a resolver at the time of the submit, from which the staleness bound of listings
   * counts.
   */
  public InputResolver(Environment environment, Engine engine) {
    this(environment, new InputLocator(environment), engine, Map.of(), ReadOptions.DEFAULT);
  }

  /**
   * Takes a locator from the time of the submit, the {@code KEY=VALUE} options of CSV inputs, by
   * input name, and those of Parquet inputs.
   */
  public InputResolver(
      Environment environment,
      InputLocator locator,
      Engine engine,
      Map<String, List<String>> csvOptions,
      ReadOptions parquetOptions) {
    this.parquetOptions = parquetOptions;
    this.csvOptions = csvOptions;
    this.environment = environment;
    this.engine = engine;
    this.locator = locator;
  }

  static String formatCsvAttachmentName(String inputName) {
    return "csv-" + Digests.computeSha256(inputName.getBytes(UTF_8)) + ".parquet";
  }

  /** Returns the files that must be stored with the plan. */
  public Map<String, Payload> getAttachments() {
    Map<String, Payload> files = new TreeMap<>(attachments);
    files.put(InputInventory.ATTACHMENT_NAME, new InputInventory(inventory).toPayload());
    return files;
  }

  /** Opens inputs concurrently, and returns them by name. {@code versions} selects snapshots. */
  public Map<String, InputSource> openInputs(
      Map<String, List<Location>> locationsByName, Map<String, String> versions) {
    Map<String, InputSource> sources = new ConcurrentSkipListMap<>();
    environment
        .parallelism()
        .limitTo(CONCURRENT_INPUT_COUNT)
        .forEach(
            List.copyOf(locationsByName.entrySet()),
            input ->
                sources.put(
                    input.getKey(),
                    openInput(input.getKey(), input.getValue(), versions.get(input.getKey()))));
    return sources;
  }

  /**
   * Opens one Iceberg table, or any number of files and prefixes that are all Parquet or all CSV.
   */
  public InputSource openInput(String name, List<Location> givenLocations) {
    return openInput(name, givenLocations, null);
  }

  private InputSource openInput(
      String name, List<Location> givenLocations, @Nullable String version) {
    List<Location> locations = givenLocations.stream().map(Location::removeTrailingSlash).toList();
    InputLocator.Content content = locator.locateInput(name, givenLocations);
    inventory.put(name, content.toInventoryEntry());
    CsvOptions options = new CsvOptions(name, csvOptions.getOrDefault(name, List.of()));
    TableMetadata metadata = content.metadata();
    boolean isCsv =
        metadata == null
            && content.files().stream().allMatch(file -> CsvSource.isCsv(file.location()));
    if (!isCsv && !options.options().isEmpty()) {
      throw StagewriteException.ofInvalidInput("Input '%s' has CSV options, but is not CSV", name);
    }
    if (metadata != null) {
      Snapshot snapshot = metadata.currentSnapshot();
      if (version != null) {
        snapshot = SnapshotSelector.selectSnapshot(name, metadata, version);
        inventory.put(name, new InputInventory.Entry(List.of(), snapshot.snapshotId(), version));
      }
      return new IcebergSource(
          environment,
          name,
          locations.get(0),
          metadata,
          snapshot,
          SnapshotSelector.selectSchema(metadata, snapshot, version));
    }
    if (version != null) {
      throw StagewriteException.ofInvalidInput(
          "Input '%s' has the version '%s', but is not an Iceberg table", name, version);
    }
    List<ObjectInfo> files = content.files();
    if (isCsv) {
      synchronized (engine) {
        String attachmentName = formatCsvAttachmentName(name);
        CsvSource source =
            new CsvSource(
                environment.store(), engine, options, Set.copyOf(locations), files, attachmentName);
        attachments.put(attachmentName, source.getContent());
        return source;
      }
    }
    return new ParquetSource(environment, name, locations, files, parquetOptions);
  }
}

package dev.stagewrite.query.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.Digests;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.text.TextOptions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** Fixes the content of inputs, and reads their schemas. */
public final class InputResolver {
  private static final int CONCURRENT_INPUT_COUNT = 8;

  private final Environment environment;
  private final ReadOptions parquetOptions;
  private final TextSettings textSettings;
  private final InputLocator locator;
  private final Map<String, InputInventory.Entry> inventory = new ConcurrentSkipListMap<>();

  /**
   * Creates a resolver at the time of the submit, from which the staleness bound of listings
   * counts.
   */
  public InputResolver(Environment environment, Engine engine) {
    this(
        environment,
        new InputLocator(environment),
        engine,
        TextSettings.DEFAULT,
        ReadOptions.DEFAULT);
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
    this.locator = locator;
  }

  /** Takes only the options of CSV inputs, which get the time zone of {@code engine}. */
  public InputResolver(
      Environment environment,
      InputLocator locator,
      Engine engine,
      Map<String, List<String>> csvOptions,
      ReadOptions parquetOptions) {
    this(
        environment,
        locator,
        engine,
        new TextSettings(
            csvOptions,
            Map.of(),
            engine.query("SELECT current_setting('TimeZone')", row -> row.getString(1)).get(0)),
        parquetOptions);
  }

  static String formatCsvAttachmentName(String inputName) {
    return "csv-" + Digests.computeSha256(inputName.getBytes(UTF_8)) + ".parquet";
  }

  /** Returns the files that must be stored with the plan. */
  public Map<String, Payload> getAttachments() {
    return Map.of(InputInventory.ATTACHMENT_NAME, new InputInventory(inventory).toPayload());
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

  /** Opens one Iceberg table, or any number of files and prefixes that are all of one format. */
  public InputSource openInput(String name, List<Location> givenLocations) {
    return openInput(name, givenLocations, null);
  }

  private InputSource openInput(
      String name, List<Location> givenLocations, @Nullable String version) {
    List<Location> locations = givenLocations.stream().map(Location::removeTrailingSlash).toList();
    InputLocator.Content content = locator.locateInput(name, givenLocations);
    inventory.put(name, content.toInventoryEntry());
    Optional<TextOptions> textOptions = textSettings.findOptions(name, content.files());
    TableMetadata metadata = content.metadata();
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
    if (textOptions.isPresent()) {
      return new CsvSource(
          environment,
          textOptions.get(),
          locations,
          new DirectoryColumns(files.stream().map(ObjectInfo::location).toList()),
          files,
          textSettings.timeZone());
    }
    return new ParquetSource(environment, name, locations, files, parquetOptions);
  }
}

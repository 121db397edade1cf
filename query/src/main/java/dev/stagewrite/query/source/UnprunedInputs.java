package dev.stagewrite.query.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.TableProperties;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.query.text.TextOptions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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

  /** Opens an input by its name in any letter case. Returns empty if the inventory lacks it. */
  public Optional<InputSource> openInput(String name) {
    String storedName =
        entries.keySet().stream().filter(name::equalsIgnoreCase).findAny().orElse(name);
    InputInventory.Entry entry = entries.get(storedName);
    if (entry == null) {
      return Optional.empty();
    }
    Environment environment = job.getTable().getEnvironment();
    List<Location> locations =
        Json.decodeValue(
                job.getPlan().options().getOrDefault("inputs", "{}").getBytes(UTF_8),
                JsonNode.class)
            .path(storedName)
            .valueStream()
            .map(
                location ->
                    Json.MAPPER.convertValue(location, Location.class).removeTrailingSlash())
            .toList();
    TextSettings settings = TextSettings.readSettings(job, storedName);
    Optional<TextOptions> textOptions = settings.findOptions(storedName, entry.files());
    if (textOptions.isPresent()) {
      // Releases before 0.4.0 stored the parsed rows of a CSV input with the plan.
      Optional<ObjectInfo> rows =
          environment
              .store()
              .headObject(job.getAttachment(InputResolver.formatCsvAttachmentName(storedName)));
      return Optional.of(
          rows.isPresent()
              ? new ParquetSource(
                  environment, name, List.of(), List.of(rows.get()), ReadOptions.DEFAULT)
              : new CsvSource(
                  environment,
                  new TextOptions(textOptions.get().kind(), name, textOptions.get().options()),
                  locations,
                  new DirectoryColumns(entry.files().stream().map(ObjectInfo::location).toList()),
                  entry.files(),
                  settings.timeZone()));
    }
    boolean keepsNanoseconds = TableProperties.supportsNanoseconds(job.getPlan());
    if (!entry.files().isEmpty()) {
      return Optional.of(
          new ParquetSource(
              environment,
              name,
              locations,
              entry.files(),
              new ReadOptions(keepsNanoseconds, column -> false)));
    }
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
    return Optional.of(
        new IcebergSource(
            environment,
            name,
            locations.get(0),
            metadata,
            snapshot,
            SnapshotSelector.selectSchema(metadata, snapshot, entry.version())));
  }
}

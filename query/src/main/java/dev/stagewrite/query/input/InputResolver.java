package dev.stagewrite.query.input;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.Sql;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.TableMetadata;

/** Resolves locations to an Iceberg snapshot's files or to Parquet objects with ETags. */
public final class InputResolver {
  private final Environment environment;
  private final Engine engine;
  private final long startNanos = System.nanoTime();

  public InputResolver(Environment environment, Engine engine) {
    this.environment = environment;
    this.engine = engine;
  }

  /** Pins one input and reads its columns. */
  public PinnedInput pinInput(String name, List<Location> locations) {
    List<InputFile> files =
        locations.stream().flatMap(location -> findFiles(location).stream()).toList();
    if (files.isEmpty()) {
      throw StagewriteException.ofInvalidInput("Input '%s' has no files at %s", name, locations);
    }
    Path path = engine.getDirectory().resolve("schema.parquet");
    ParquetFetcher.fetchColumns(environment, files.get(0), Set.of(), path);
    List<Column> columns =
        engine.describeQuery("FROM read_parquet(" + Sql.quoteLiteral(path) + ")");
    Engine.deleteRecursively(path);
    return new PinnedInput(name, columns, files);
  }

  private List<InputFile> findFiles(Location location) {
    ObjectStore store = environment.store();
    Optional<ObjectInfo> object = store.headObject(location);
    if (object.isPresent()) {
      return List.of(toInputFile(object.get()));
    }
    Optional<TableHead> head = Table.at(environment, location).findHead();
    if (head.isPresent()) {
      TableMetadata metadata = head.get().metadata();
      return SnapshotFiles.mapDataFiles(
          environment,
          metadata,
          metadata.currentSnapshot(),
          file -> new InputFile(Location.parse(file.location()), file.fileSizeInBytes(), null));
    }
    // A listing before the staleness bound has passed could silently omit input.
    environment
        .sleeper()
        .sleep(store.getListingStaleness(location).minusNanos(System.nanoTime() - startNanos));
    List<InputFile> files = new ArrayList<>();
    store.forEachPage(
        location,
        ObjectStore.Depth.DESCENDANTS,
        page ->
            page.objects().stream()
                .filter(
                    info ->
                        info.sizeBytes() > 0
                            && !location
                                .relativize(info.location())
                                .orElseThrow()
                                .matches("(.*/)?[._].*"))
                .map(InputResolver::toInputFile)
                .forEach(files::add));
    return files;
  }

  private static InputFile toInputFile(ObjectInfo info) {
    return new InputFile(info.location(), info.sizeBytes(), info.etag());
  }
}

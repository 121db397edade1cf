package dev.stagewrite.systemtests.promises;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.core.Digests;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.jspecify.annotations.Nullable;

/**
 * Reads whole versions of one table with Iceberg's Java library, and records what it got.
 * Thread-safe.
 */
final class RecordingReader {
  private static final Duration CATALOG_TIMEOUT = Duration.ofSeconds(5);
  private static final Comparator<Record> SORT_ORDER =
      Comparator.comparing((Record row) -> (String) row.getField("note"))
          .thenComparing(row -> (Long) row.getField("amount"), Comparator.reverseOrder());
  private final Table table;
  private final History history;
  private final String readToken;
  private final HttpClient client;

  /**
   * Every read fetches every file, but equal bytes are decoded once. The key is the schema id,
   * their SHA-256, and their deletion vectors.
   */
  private final Map<String, Map<RowGroup, RowDigest>> decodedFiles = new ConcurrentHashMap<>();

  private final AtomicReference<HttpResponse<String>> cachedResponse = new AtomicReference<>();

  /** The version numbers in a table's metadata. Both are 0 if the table does not exist. */
  record Versions(long currentVersion, long lastVersion, List<Long> retainedVersions) {
    static Versions of(TableMetadata metadata) {
      return new Versions(
          metadata.currentSnapshot().sequenceNumber(),
          metadata.lastSequenceNumber(),
          metadata.snapshots().stream().map(Snapshot::sequenceNumber).toList());
    }
  }

  RecordingReader(Table table, History history, HttpClient client, String readToken) {
    this.client = client;
    this.table = table;
    this.history = history;
    this.readToken = readToken;
  }

  /**
   * Reads the current version, or with {@code travelRandom} any retained one, through {@code
   * catalog} or else the pointer.
   */
  void readTable(@Nullable URI catalog, @Nullable Random travelRandom) {
    long startNanos = history.getNanos();
    try {
      Optional<TableMetadata> metadata =
          catalog == null ? loadFromPointer() : loadFromCatalog(catalog);
      Event.Source source = catalog == null ? Event.Source.POINTER : Event.Source.CATALOG;
      if (metadata.isEmpty()) {
        history.addEvent(
            new Event.Read(
                getName(),
                source,
                startNanos,
                history.getNanos(),
                0,
                Map.of(),
                0,
                Map.of(),
                null,
                false));
      } else {
        List<Snapshot> snapshots = metadata.get().snapshots();
        readSnapshot(
            source,
            startNanos,
            metadata.get(),
            travelRandom == null
                ? metadata.get().currentSnapshot()
                : snapshots.get(travelRandom.nextInt(snapshots.size())));
      }
    } catch (RuntimeException e) {
      history.addEvent(
          new Event.Call(
              getName(),
              Event.Operation.READ,
              null,
              null,
              startNanos,
              history.getNanos(),
              null,
              null,
              Failure.of(e)));
    }
  }

  /** Reads every retained version, and returns the data and delete files that they reference. */
  Set<Location> readRetainedVersions() {
    Set<Location> files = new HashSet<>();
    long startNanos = history.getNanos();
    TableMetadata metadata = loadFromPointer().orElseThrow();
    metadata
        .snapshots()
        .forEach(
            snapshot ->
                files.addAll(readSnapshot(Event.Source.POINTER, startNanos, metadata, snapshot)));
    return files;
  }

  /** Returns the rows of the current version, and records nothing. */
  Map<RowGroup, RowDigest> digestCurrentRows() {
    TableMetadata metadata = loadFromPointer().orElseThrow();
    return digestFiles(planFiles(metadata, metadata.currentSnapshot()), metadata.schema());
  }

  /** Returns the table's versions, or empty if the store did not answer. */
  Optional<Versions> findVersions() {
    Event.Call call =
        history.recordCall(
            table,
            Event.Operation.READ,
            null,
            null,
            () -> loadFromPointer().map(Versions::of).orElse(new Versions(0, 0, List.of())));
    return Optional.ofNullable(call.report())
        .map(report -> Json.MAPPER.convertValue(report, Versions.class));
  }

  private List<Location> readSnapshot(
      Event.Source source, long startNanos, TableMetadata metadata, Snapshot snapshot) {
    long endNanos = history.getNanos();
    Map<RowGroup, RowDigest> rows = Map.of();
    List<Location> files = new ArrayList<>();
    String missingFile = null;
    try {
      List<FileScanTask> tasks = planFiles(metadata, snapshot);
      for (FileScanTask task : tasks) {
        files.add(Location.parse(task.file().location()));
        task.deletes().forEach(vector -> files.add(Location.parse(vector.location())));
      }
      rows = digestFiles(tasks, metadata.schemasById().get(snapshot.schemaId()));
    } catch (StagewriteException e) {
      if (e.getCode() != ErrorCode.OBJECT_CHANGED) {
        throw e;
      }
      missingFile = e.getMessage();
    }
    history.addEvent(
        new Event.Read(
            getName(),
            source,
            startNanos,
            endNanos,
            metadata.currentSnapshot().sequenceNumber(),
            metadata.snapshots().stream()
                .collect(
                    Collectors.toMap(
                        Snapshot::sequenceNumber,
                        retained -> retained.summary().get("stagewrite.job-id"))),
            snapshot.sequenceNumber(),
            rows,
            missingFile,
            missingFile != null
                && loadFromPointer()
                    .filter(latest -> latest.snapshot(snapshot.snapshotId()) != null)
                    .isPresent()));
    return files;
  }

  private Map<RowGroup, RowDigest> digestFiles(List<FileScanTask> tasks, Schema schema) {
    Map<RowGroup, RowDigest> rows = new HashMap<>();
    table
        .getEnvironment()
        .parallelism()
        .limitTo(4)
        .map(tasks, task -> readFile(task, schema))
        .forEach(
            groups ->
                groups.forEach((group, digest) -> rows.merge(group, digest, RowDigest::addRows)));
    return rows;
  }

  private List<FileScanTask> planFiles(TableMetadata metadata, Snapshot snapshot) {
    List<FileScanTask> tasks = new ArrayList<>();
    try (CloseableIterable<FileScanTask> planned =
        new BaseTable(new StaticTableOperations(metadata, table.getFileIo()), getName())
            .newScan()
            .useSnapshot(snapshot.snapshotId())
            .planFiles()) {
      planned.forEach(tasks::add);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return tasks;
  }

  private Map<RowGroup, RowDigest> readFile(FileScanTask task, Schema schema) {
    Location file = Location.parse(task.file().location());
    byte[] content = table.getStore().readObject(file);
    Set<Long> deletedPositions = new TreeSet<>();
    for (DeleteFile vector : task.deletes()) {
      int offset = Math.toIntExact(vector.contentOffset());
      PositionDeleteIndex.deserialize(
              Arrays.copyOfRange(
                  table.getStore().readObject(Location.parse(vector.location())),
                  offset,
                  offset + Math.toIntExact(vector.contentSizeInBytes())),
              vector)
          .forEach(deletedPositions::add);
    }
    return decodedFiles.computeIfAbsent(
        schema.schemaId()
            + Digests.computeSha256(content)
            + Digests.computeSha256(deletedPositions.toString().getBytes(UTF_8)),
        key -> {
          Map<RowGroup, RowDigest> groups = new HashMap<>();
          try (CloseableIterable<Record> records =
              Parquet.read(new InMemoryInputFile(content))
                  .project(schema)
                  .createReaderFunc(
                      fileSchema -> GenericParquetReaders.buildReader(schema, fileSchema))
                  .build()) {
            boolean isSorted = getName().contains(LoadDriver.SORTED_TABLE_NAME);
            Record previous = null;
            long position = 0;
            for (Record row : records) {
              if (isSorted && previous != null && SORT_ORDER.compare(previous, row) > 0) {
                throw StagewriteException.of(
                    ErrorCode.FAILURE, "File %s is not sorted by note, amount DESC", file);
              }
              previous = row;
              if (deletedPositions.contains(position++)) {
                continue;
              }
              Map.Entry<RowGroup, RowDigest> digest = digestRecord(row);
              groups.merge(digest.getKey(), digest.getValue(), RowDigest::addRows);
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          return groups;
        });
  }

  private Map.Entry<RowGroup, RowDigest> digestRecord(Record row) {
    if (getName().startsWith(LedgerClients.NAME_PREFIX)) {
      return LedgerModel.digestRecord(row);
    }
    return Map.entry(
        RowGroup.of(
            (String) row.getField("job"),
            (Long) row.getField("region"),
            (Long) row.getField("item")),
        RowDigest.ofRow(IntStream.range(0, row.size()).mapToObj(row::get).toArray()));
  }

  private Optional<TableMetadata> loadFromPointer() {
    if (table.isInCatalog()) {
      return table
          .getEnvironment()
          .catalogs()
          .getClient(table.getLocation())
          .findTable(table.getLocation())
          .map(LoadTableResponse::tableMetadata)
          .filter(metadata -> metadata.currentSnapshot() != null);
    }
    Location prefix = table.getLocation().resolve("metadata");
    return table
        .getStore()
        .getObject(prefix.resolve("version-hint.text"))
        .map(pointer -> prefix.resolve(new String(pointer.content(), UTF_8) + ".metadata.json"))
        .map(
            file ->
                TableMetadataParser.fromJson(new String(table.getStore().readObject(file), UTF_8)));
  }

  /** Revalidates the previous response with its ETag, so that a wrong 304 shows as a stale read. */
  private Optional<TableMetadata> loadFromCatalog(URI catalog) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(catalog.resolve("/v1/namespaces/default/tables/" + getName()))
            .timeout(CATALOG_TIMEOUT)
            .header("Authorization", "Bearer " + readToken);
    HttpResponse<String> cached = cachedResponse.get();
    if (cached != null) {
      request.header("If-None-Match", cached.headers().firstValue("ETag").orElseThrow());
    }
    try {
      HttpResponse<String> received =
          client.send(request.build(), HttpResponse.BodyHandlers.ofString());
      HttpResponse<String> response = received.statusCode() == 304 ? cached : received;
      if (response.statusCode() == 404) {
        return Optional.empty();
      }
      if (response.statusCode() != 200) {
        throw StagewriteException.of(
            response.statusCode() == 503 ? ErrorCode.STORE_UNAVAILABLE : ErrorCode.FAILURE,
            "Catalog %s answered %d: %s",
            catalog,
            response.statusCode(),
            response.body());
      }
      cachedResponse.set(response);
      return Optional.of(
          TableMetadataParser.fromJson(
              Json.MAPPER.readTree(response.body()).get("metadata").toString()));
    } catch (IOException | InterruptedException e) {
      throw new StagewriteException(
          ErrorCode.STORE_UNAVAILABLE, "Catalog " + catalog + " did not answer: " + e, e);
    }
  }

  private String getName() {
    return table.getLocation().getName();
  }
}

package dev.stagewrite.cluster.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.stagewrite.cluster.concurrent.ThreadPools;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.status.JobInspector;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.StoredObject;
import dev.stagewrite.core.storage.UserRights;
import dev.stagewrite.core.table.CatalogPointer;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.MetadataChecksum;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.table.TableLayout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Names the tables below a warehouse location. The table {@code a.b.t} is {@code WAREHOUSE/a/b/t},
 * and the namespace {@code default} is the warehouse itself. Every load reads the version pointer;
 * only the immutable metadata is cached. Thread-safe.
 */
public final class TableCatalog {
  private static final Logger LOGGER = LoggerFactory.getLogger(TableCatalog.class);
  private static final String ROOT_NAMESPACE = "default";
  private static final int READER_LIMIT = 10_000;
  private static final long CACHE_LIMIT_BYTES = 64_000_000;
  private static final int THREAD_COUNT = 128;
  private final Environment environment;
  private final Location warehouse;
  private final @Nullable UserRights rights;
  private final Executor executor;
  private final LoadingCache<Location, CoalescingReader<Optional<LoadedTable>>> readers;

  /** By the location of the metadata file. */
  private final Cache<Location, LoadedTable> loadedTables;

  /**
   * One version of a table.
   *
   * @param response the LoadTableResult of the REST specification; its position must not be changed
   */
  public record LoadedTable(String pointerValue, ByteBuffer response) {}

  /** The direct children of a namespace. They come from a listing, which can be stale. */
  public record Children(List<String> namespaces, List<String> tables) {}

  /** One retained version, for the status page. */
  public record Version(
      long version,
      boolean isCurrent,
      @Nullable String jobId,
      @Nullable String user,
      long timeMillis,
      String operation,
      @Nullable String rowCount,
      @Nullable String fileCount,
      String tableUuid) {}

  private enum PrefixKind {
    TABLE,
    DROPPED_TABLE,
    UNREADABLE,
    NAMESPACE
  }

  public TableCatalog(Environment environment, Location warehouse) {
    this.environment = environment;
    this.warehouse = warehouse;
    this.rights = null;
    this.executor = ThreadPools.createBoundedExecutor("stagewrite-catalog", THREAD_COUNT);
    this.readers =
        Caffeine.newBuilder()
            .maximumSize(READER_LIMIT)
            .build(location -> new CoalescingReader<>(() -> readTable(location), executor));
    this.loadedTables =
        Caffeine.newBuilder()
            .maximumWeight(CACHE_LIMIT_BYTES)
            .weigher((Location location, LoadedTable table) -> table.response().remaining())
            .build();
  }

  private TableCatalog(TableCatalog original, UserRights rights) {
    this.environment = original.environment;
    this.warehouse = original.warehouse;
    this.rights = rights;
    this.executor = original.executor;
    this.readers = original.readers;
    this.loadedTables = original.loadedTables;
  }

  /** Returns a view that has only the tables that a user may read; null is for an administrator. */
  public TableCatalog withRights(@Nullable UserRights userRights) {
    return userRights == null ? this : new TableCatalog(this, userRights);
  }

  /**
   * Returns the version that is current at some time after this call, or empty if there is no such
   * table.
   */
  public CompletableFuture<Optional<LoadedTable>> loadTable(List<String> namespace, String name) {
    return findLocation(namespace)
        .filter(location -> isValidName(name) && isReadable(location.resolve(name)))
        .map(location -> readers.get(location.resolve(name)).readValue())
        .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()));
  }

  /**
   * Lists a namespace; returns empty if it does not exist. The empty namespace is the parent of the
   * top-level ones.
   */
  public CompletableFuture<Optional<Children>> listChildren(List<String> namespace) {
    return CompletableFuture.supplyAsync(
        () -> findLocation(namespace).flatMap(location -> readChildren(namespace, location)),
        executor);
  }

  /**
   * Returns the tables of the warehouse and of its top-level namespaces. Deeper ones would cost a
   * listing of every input.
   */
  public List<Location> listTableLocations() {
    List<Location> tables = new ArrayList<>();
    for (String namespace : readChildren(List.of(), warehouse).orElseThrow().namespaces()) {
      findLocation(List.of(namespace))
          .ifPresent(
              parent ->
                  readChildren(List.of(namespace), parent)
                      .ifPresent(
                          children ->
                              children.tables().forEach(name -> tables.add(parent.resolve(name)))));
    }
    return tables;
  }

  /** Returns the retained versions of the table at any location, newest first. */
  public CompletableFuture<List<Version>> readHistory(Location table) {
    return CompletableFuture.supplyAsync(
        () ->
            Table.at(environment.withRights(rights), table).findHead().stream()
                .flatMap(
                    head ->
                        head.metadata().snapshots().stream()
                            .map(
                                snapshot ->
                                    new Version(
                                        snapshot.sequenceNumber(),
                                        snapshot.equals(head.metadata().currentSnapshot()),
                                        snapshot.summary().get(TableHead.JOB_ID_PROPERTY),
                                        snapshot.summary().get(TableHead.USER_PROPERTY),
                                        snapshot.timestampMillis(),
                                        snapshot.operation(),
                                        Objects.toString(
                                            SnapshotFiles.findLiveRowCount(snapshot), null),
                                        snapshot.summary().get("total-data-files"),
                                        head.metadata().uuid())))
                .sorted(Comparator.comparingLong(Version::version).reversed())
                .toList(),
        executor);
  }

  /** Returns the ids that start with {@code jobIdPrefix} of all jobs opened before this call. */
  public List<String> listJobIds(Location location, String jobIdPrefix) {
    Table table = Table.at(environment.withRights(rights), location);
    // A listing can omit a state that is rewritten during the wait. Its job has a plan or a
    // snapshot, and the head is read first because expiry can remove that snapshot.
    Set<String> candidateIds = new TreeSet<>();
    Optional<TableHead> currentHead = table.findHead();
    currentHead.stream()
        .flatMap(head -> head.metadata().snapshots().stream())
        .flatMap(snapshot -> Stream.ofNullable(snapshot.summary()))
        .flatMap(summary -> Stream.ofNullable(summary.get(TableHead.JOB_ID_PROPERTY)))
        .forEach(candidateIds::add);
    environment.sleeper().sleep(table.getStore().getListingStaleness(table.getLayout().root()));
    addChildNames(table, table.getLayout().getJobsPrefix(), candidateIds);
    Set<String> jobIds = new JobInspector(table).listJobIds();
    candidateIds.removeAll(jobIds);
    jobIds.addAll(JobStateMachine.findStates(table, candidateIds).keySet());
    if (currentHead.isPresent() && table.getPointer() instanceof CatalogPointer catalog) {
      // A job's state stays below the name that the table had when the job was opened.
      TableHead head = currentHead.get();
      for (TableLayout layout : catalog.listOtherLayouts(head)) {
        addChildNames(table, layout.getStatesPrefix(), candidateIds);
      }
      candidateIds.stream()
          .filter(jobId -> jobId.startsWith(jobIdPrefix) && TableLayout.isJobId(jobId))
          .filter(
              jobId ->
                  new JobStateMachine(table, jobId).findOutcomeUnderOtherName(head).isPresent())
          .forEach(jobIds::add);
    }
    return jobIds.stream().filter(jobId -> jobId.startsWith(jobIdPrefix)).toList();
  }

  private static void addChildNames(Table table, Location parent, Set<String> names) {
    table
        .getStore()
        .forEachPage(
            parent,
            ObjectStore.Depth.CHILDREN,
            page -> page.prefixes().forEach(prefix -> names.add(prefix.getName())));
  }

  private Optional<Location> findLocation(List<String> namespace) {
    List<String> levels =
        namespace.subList(namespace.indexOf(ROOT_NAMESPACE) == 0 ? 1 : 0, namespace.size());
    if (!levels.stream().allMatch(TableCatalog::isValidName)) {
      return Optional.empty();
    }
    return Optional.of(levels.isEmpty() ? warehouse : warehouse.resolve(String.join("/", levels)));
  }

  /** A name is one key segment, so that it cannot leave the warehouse. */
  private static boolean isValidName(String name) {
    return !name.isEmpty()
        && !name.equals(".")
        && !name.equals("..")
        && name.chars()
            .noneMatch(character -> character == '/' || character == '\\' || character < ' ');
  }

  private Optional<Children> readChildren(List<String> namespace, Location location) {
    Set<Location> prefixes = listPrefixes(location);
    if (!location.equals(warehouse) && (prefixes.isEmpty() || isTable(location))) {
      return Optional.empty();
    }
    List<Location> children = List.copyOf(prefixes);
    List<PrefixKind> kinds = environment.parallelism().map(children, this::classifyPrefix);
    List<String> namespaces =
        new ArrayList<>(namespace.isEmpty() ? List.of(ROOT_NAMESPACE) : List.of());
    List<String> tables = new ArrayList<>();
    for (int index = 0; index < children.size(); index++) {
      String name = children.get(index).getName();
      // Each prefix is listed under one name only: the warehouse's are top-level namespaces, except
      // "default".
      boolean isListedHere =
          !location.equals(warehouse) || namespace.isEmpty() != name.equals(ROOT_NAMESPACE);
      if (kinds.get(index) == PrefixKind.TABLE) {
        if (isReadable(children.get(index))) {
          tables.add(name);
        }
      } else if (kinds.get(index) == PrefixKind.NAMESPACE
          && isListedHere
          && !name.startsWith("_")
          && !name.startsWith(".")) {
        namespaces.add(name);
      }
    }
    return Optional.of(new Children(namespaces, tables));
  }

  private Set<Location> listPrefixes(Location location) {
    Set<Location> prefixes = new TreeSet<>();
    environment
        .store()
        .forEachPage(
            location, ObjectStore.Depth.CHILDREN, page -> prefixes.addAll(page.prefixes()));
    prefixes.removeIf(prefix -> rights != null && !rights.canSee(prefix));
    return prefixes;
  }

  private boolean isReadable(Location location) {
    return rights == null || rights.canRead(location);
  }

  private PrefixKind classifyPrefix(Location location) {
    try {
      if (isTable(location)) {
        return PrefixKind.TABLE;
      }
    } catch (StagewriteException e) {
      // A catalog's table may admit only vended credentials.
      if (e.getCode() != ErrorCode.ACCESS_DENIED) {
        throw e;
      }
      LOGGER.warn("prefix={} is not listed: {}", location, e.getMessage());
      return PrefixKind.UNREADABLE;
    }
    boolean hasTombstone =
        environment.store().headObject(new TableLayout(location).getTombstone()).isPresent();
    return hasTombstone && listPrefixes(location).isEmpty()
        ? PrefixKind.DROPPED_TABLE
        : PrefixKind.NAMESPACE;
  }

  private boolean isTable(Location location) {
    return environment.store().headObject(new TableLayout(location).getPointer()).isPresent();
  }

  private Optional<LoadedTable> readTable(Location location) {
    Table table = Table.at(environment, location);
    return table.followPointer(
        (pointer, metadataFile) ->
            Optional.ofNullable(
                loadedTables
                    .asMap()
                    .computeIfAbsent(metadataFile, file -> readVersion(table, pointer, file))));
  }

  private @Nullable LoadedTable readVersion(
      Table table, StoredObject pointer, Location metadataFile) {
    return environment
        .store()
        .getObject(metadataFile)
        .map(
            file ->
                new LoadedTable(
                    new String(pointer.content(), UTF_8),
                    encodeResponse(table, metadataFile, file.content())))
        .orElse(null);
  }

  /**
   * Embeds the stored JSON without building Iceberg's model of it, because after a commit all
   * requests for the table wait for this.
   */
  private static ByteBuffer encodeResponse(Table table, Location metadataFile, byte[] metadata) {
    MetadataChecksum.verifyChecksum(metadataFile, metadata);
    ObjectNode response =
        Json.MAPPER.createObjectNode().put("metadata-location", metadataFile.uri());
    try {
      response.set("metadata", Json.decodeValue(metadata, ObjectNode.class));
    } catch (StagewriteException e) {
      throw new StagewriteException(
          ErrorCode.FAILURE, "Metadata file " + metadataFile + " is corrupt: " + e.getMessage(), e);
    }
    table.checkLocation(response.at("/metadata/location").asText());
    response.putObject("config");
    return ByteBuffer.wrap(Json.encodeValue(response));
  }
}

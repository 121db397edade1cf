package dev.stagewrite.core.table;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.catalog.CatalogClient;
import dev.stagewrite.core.storage.Location;
import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequestParser;
import org.jspecify.annotations.Nullable;

/**
 * A table's entry in an Iceberg REST catalog as the version pointer (rules 19 to 22). It stays with
 * the table that it first loaded, and refuses a later one of the same name.
 */
public final class CatalogPointer implements VersionPointer {
  private static final String STATE_LOCATION_PROPERTY = "state-location";
  private static final String AGE_LIMIT_PROPERTY = "job-age-limit";
  private static final int FENCE_LIMIT = 3;
  private static final Duration FENCE_RETRY_DELAY = Duration.ofMillis(200);

  private record Identity(String uuid, Location location) {}

  private final Environment environment;
  private final Location name;
  private final CatalogClient client;
  private final AtomicReference<@Nullable Identity> identity = new AtomicReference<>();

  /** The consecutive commits that the catalog did not apply, although no rival had committed. */
  private final AtomicInteger fencedCommitCount = new AtomicInteger();

  private final AtomicInteger failedFenceCount = new AtomicInteger();
  private volatile String lastRefusal = "";
  private volatile @Nullable TableHead knownHead;
  private @Nullable List<String> foundStatePaths;

  CatalogPointer(Environment environment, Location name) {
    this.environment = environment;
    this.name = name;
    this.client = environment.catalogs().getClient(name);
  }

  /** Returns the table's keys. The first use of a data or manifest key loads the table. */
  TableLayout createLayout() {
    Location stateLocation = getStateLocation();
    List<String> path = name.getCatalogPath();
    if (path.contains(".") || path.contains("..")) {
      throw StagewriteException.ofInvalidInput("Table %s has the name . or .. in its path", name);
    }
    // A renamed table and its successor can share a location, and then must not share a prefix.
    TableLayout layout =
        new TableLayout(
            stateLocation.resolve(formatStatePath(name)),
            directory ->
                loadIdentity()
                    .location()
                    .resolve(directory + "/stagewrite-" + loadIdentity().uuid()));
    // States hold no rows, and an abort must not depend on the catalog's key.
    environment
        .catalogs()
        .addOutputTable(
            name, layout.root(), List.of(layout.getJobsPrefix(), layout.getExchangePrefix()));
    return layout;
  }

  /** Makes this new pointer stay with the table that {@code other} has loaded. */
  void copyIdentity(CatalogPointer other) {
    identity.set(other.identity.get());
    knownHead = other.knownHead;
  }

  private Location getStateLocation() {
    return client
        .findProperty(STATE_LOCATION_PROPERTY)
        .map(Location::parse)
        .orElseThrow(
            () ->
                StagewriteException.ofInvalidInput(
                    "Table %s needs the property %s.%s: a location for job states, outside every table, that all writers share",
                    name, client.getName(), STATE_LOCATION_PROPERTY));
  }

  /** Returns the path of a table's job states below its catalog's state location. */
  static String formatStatePath(Location table) {
    List<String> path = table.getCatalogPath();
    return String.join("/", path.subList(1, path.size()));
  }

  /** Returns the keys that a job's state has under the other names that the table has had. */
  public List<Location> listOtherStates(TableHead head, String jobId) {
    return listOtherLayouts(head).stream().map(layout -> layout.getJobState(jobId)).toList();
  }

  /** Returns the keys of the states under each other name that the table has had. */
  public List<TableLayout> listOtherLayouts(TableHead head) {
    List<TableLayout> layouts =
        listStatePaths(head).stream()
            .filter(path -> !path.equals(formatStatePath(name)))
            .map(path -> new TableLayout(getStateLocation().resolve(path)))
            .toList();
    for (TableLayout layout : layouts) {
      // The plans and exchange data below a former name may be those of another table by now.
      Stream.of(layout.getStatesPrefix(), layout.getExpiredStatesPrefix())
          .forEach(prefix -> environment.catalogs().addOutputTable(name, prefix, List.of()));
    }
    return layouts;
  }

  /** Returns the paths below the state location that can hold the states of the table's jobs. */
  List<String> listStatePaths(TableHead head) {
    List<String> recordedPaths = new JobProperties(head).listStatePaths();
    // Release 0.2.0 recorded no path. The first commit of this release records those that it finds.
    boolean mayLackPaths =
        WriterVersion.admitsEarlierReleases(head)
            && head.metadata().properties().keySet().stream()
                .anyMatch(key -> key.startsWith(TableHead.JOB_PROPERTY_PREFIX));
    return mayLackPaths
        ? Stream.concat(recordedPaths.stream(), searchStatePaths(head).stream()).distinct().toList()
        : recordedPaths;
  }

  private synchronized List<String> searchStatePaths(TableHead head) {
    if (foundStatePaths == null) {
      foundStatePaths =
          new StatePathFinder(environment, getStateLocation()).findPaths(head.metadata().uuid());
    }
    return foundStatePaths;
  }

  /** Returns the head that this pointer loaded last, and loads one only if there is none. */
  public Optional<TableHead> findKnownHead() {
    return Optional.ofNullable(knownHead).or(() -> readHead(true));
  }

  /**
   * Creates the table if {@code head} is empty, refuses one that jobs cannot write safely, and
   * returns its UUID.
   */
  public String prepareTable(Optional<TableHead> head, PartitionSpec spec, int formatVersion) {
    environment.checkWrite(name);
    if (head.isEmpty()) {
      client.createTable(
          name,
          spec,
          Map.of(
              "format-version",
              String.valueOf(formatVersion),
              JobProperties.CREATION_PROPERTY,
              "true"));
    }
    TableMetadata metadata = head.orElseGet(this::loadHead).metadata();
    FieldIdChecker.checkFieldIds(environment.store(), name, metadata);
    Optional<String> reason = findRefusalReason(metadata);
    if (reason.isPresent()) {
      throw StagewriteException.ofInvalidInput(
          "Table %s cannot be written: %s", name, reason.get());
    }
    return metadata.uuid();
  }

  /** Returns {@code head}, or a successor in which the rows of format version 1 have a version. */
  public TableHead ensureVersion(Table table, TableHead head) {
    if (!UpgradeSnapshot.isNeeded(head)) {
      return head;
    }
    prepareTable(Optional.of(head), head.metadata().spec(), head.metadata().formatVersion());
    // The probe may have used a sequence number.
    TableHead base = loadHead();
    Optional<StagewriteException> failure =
        UpgradeSnapshot.isNeeded(base)
            ? sendRequest(UpgradeSnapshot.prepareRequest(table, base))
            : Optional.empty();
    TableHead current = loadHead();
    if (UpgradeSnapshot.isNeeded(current)) {
      throw failure.orElseGet(
          () -> table.describeContradiction("its current snapshot has no sequence number"));
    }
    return current;
  }

  @Override
  public Optional<TableHead> readHead(boolean isWriter) {
    Optional<TableMetadata> metadata =
        environment.findCatalogTable(name).map(response -> response.tableMetadata());
    metadata.ifPresent(
        found ->
            identity.compareAndSet(
                null, new Identity(found.uuid(), Location.parse(found.location()))));
    Identity known = identity.get();
    if (known != null && metadata.filter(found -> found.uuid().equals(known.uuid())).isEmpty()) {
      throw describeReplacement(known.uuid());
    }
    Optional<TableHead> head = metadata.map(TableHead::ofCatalog);
    head.ifPresent(found -> knownHead = found);
    return head;
  }

  @Override
  public PreparedUpdate prepareCommit(
      @Nullable TableHead base, MetadataEditor editor, long openedAtMillis) {
    long deadlineMillis = openedAtMillis + parseAgeLimit().toMillis();
    if (environment.clock().millis() >= deadlineMillis) {
      throw StagewriteException.of(
          ErrorCode.CONFLICT,
          "The commit to %s is refused: its job is older than %s.%s=%s, so an orphan cleaner may be deleting its files. Repeat the command that opened it with --restart",
          name,
          client.getName(),
          AGE_LIMIT_PROPERTY,
          parseAgeLimit());
    }
    if (base != null && UpgradeSnapshot.isNeeded(base)) {
      throw StagewriteException.of(
          ErrorCode.CONFLICT,
          "The commit to %s is refused: another engine has made a snapshot of format version 1 current. Repeat the command that opened the job with --restart",
          name);
    }
    if (fencedCommitCount.get() >= FENCE_LIMIT) {
      throw StagewriteException.of(
          ErrorCode.FAILURE,
          "Nothing was published in %d tries. %s",
          fencedCommitCount.getAndSet(0),
          lastRefusal);
    }
    TableMetadata next = Table.parseMetadata(name, editor.encodeMetadata(name));
    String request =
        UpdateTableRequestParser.toJson(
            CatalogRequests.buildCommit(
                requireNonNull(base).metadata(),
                next,
                () -> supportsSchemaRemoval(next),
                // A catalog that refuses the guard itself must accept the next try.
                /* guardsReusedIds= */ fencedCommitCount.get() == 0));
    return new PreparedUpdate(
        new PointerUpdate(
            null,
            "",
            new PointerUpdate.CatalogCommit(
                next.uuid(), next.lastSequenceNumber(), deadlineMillis, request)),
        Map.of());
  }

  /**
   * Assumes that the catalog knows {@code remove-schemas} until it has refused a commit. Catalogs
   * answer an unknown update with various status codes, so every failure of the probe counts.
   */
  private boolean supportsSchemaRemoval(TableMetadata metadata) {
    return fencedCommitCount.get() == 0
        || sendRequest(CatalogRequests.buildSchemaRemovalProbe(metadata)).isEmpty();
  }

  @Override
  public PointerUpdate renewTimestamp(PointerUpdate update) {
    return CatalogRequests.renewTimestamp(update, environment.clock().millis());
  }

  @Override
  public boolean applyUpdate(PointerUpdate update) {
    PointerUpdate.CatalogCommit commit = requireNonNull(update.catalogCommit());
    long remainingMillis = commit.deadlineMillis() - environment.clock().millis();
    if (remainingMillis <= 0) {
      return false;
    }
    Optional<StagewriteException> failure =
        catchFailure(
            () ->
                client.updateTable(
                    name,
                    UpdateTableRequestParser.fromJson(commit.requestJson()),
                    Duration.ofMillis(remainingMillis)));
    failure.ifPresentOrElse(
        found -> lastRefusal = StagewriteException.describeFailure(found),
        () -> fencedCommitCount.set(0));
    return failure.isEmpty();
  }

  @Override
  public boolean canApply(PointerUpdate update, @Nullable TableHead head) {
    PointerUpdate.CatalogCommit commit = requireNonNull(update.catalogCommit());
    if (head == null || !head.metadata().uuid().equals(commit.tableUuid())) {
      throw describeReplacement(commit.tableUuid());
    }
    if (head.metadata().lastSequenceNumber() < commit.sequenceNumber()) {
      return true;
    }
    failedFenceCount.set(0);
    return false;
  }

  @Override
  public void resolveUpdate(PointerUpdate update) {
    if (applyUpdate(renewTimestamp(update))) {
      return;
    }
    TableHead head = loadHead();
    if (!canApply(update, head)) {
      return;
    }
    long sequenceNumber = requireNonNull(update.catalogCommit()).sequenceNumber();
    Optional<StagewriteException> failure =
        sendRequest(CatalogRequests.buildFence(head.metadata(), sequenceNumber, environment));
    if (failure.isEmpty()) {
      fencedCommitCount.incrementAndGet();
    } else if (failure.get().getCode() == ErrorCode.CONFLICT
        && AnchorSnapshot.findParent(head.metadata()).isEmpty()
        && createProbe().findRefusalReason(loadHead().metadata()).isEmpty()
        && !canApply(update, loadHead())) {
      // The table was replaced by an empty one since the job's probe, and the anchor has used the
      // number.
      failedFenceCount.set(0);
    } else if (failedFenceCount.incrementAndGet() % FENCE_LIMIT == 0) {
      throw new StagewriteException(
          ErrorCode.STORE_UNAVAILABLE,
          StagewriteException.describeFailure(failure.get()),
          failure.get());
    } else {
      environment.sleeper().sleep(FENCE_RETRY_DELAY);
    }
  }

  /** Returns the error for a name that no longer resolves to the table with {@code uuid}. */
  private StagewriteException describeReplacement(String uuid) {
    return StagewriteException.of(
        ErrorCode.OBJECT_CHANGED, "Table %s with tableUuid=%s was dropped or renamed", name, uuid);
  }

  private Optional<String> findRefusalReason(TableMetadata metadata) {
    if (parseAgeLimit().toMillis() <= 0) {
      return Optional.of(AGE_LIMIT_PROPERTY + " is not positive");
    }
    if (metadata.formatVersion() < 2 || metadata.formatVersion() > 3) {
      return Optional.of("it must have Iceberg format version 2 or 3");
    }
    if (metadata.properties().containsKey("encryption.key-id")) {
      return Optional.of("it is encrypted");
    }
    if (Location.parse(metadata.location())
        .relativize(createLayout().getStatesPrefix())
        .isPresent()) {
      return Optional.of(
          STATE_LOCATION_PROPERTY
              + " puts its job states inside "
              + metadata.location()
              + ", where an orphan cleaner would delete them");
    }
    if (metadata.properties().containsKey("nessie.commit.id")
        || metadata.snapshotLog().stream()
            .anyMatch(entry -> metadata.snapshot(entry.snapshotId()) == null)) {
      return Optional.of("its catalog does not return all snapshots");
    }
    return createProbe().findRefusalReason(metadata);
  }

  private CatalogProbe createProbe() {
    return new CatalogProbe(environment, this::sendRequest, () -> loadHead().metadata());
  }

  private Optional<StagewriteException> sendRequest(UpdateTableRequest request) {
    return catchFailure(() -> client.updateTable(name, request));
  }

  private static Optional<StagewriteException> catchFailure(Runnable request) {
    try {
      request.run();
      return Optional.empty();
    } catch (StagewriteException e) {
      return Optional.of(e);
    }
  }

  private Duration parseAgeLimit() {
    String text = client.findProperty(AGE_LIMIT_PROPERTY).orElse("PT24H");
    try {
      return Duration.parse(text);
    } catch (DateTimeParseException e) {
      throw StagewriteException.ofInvalidInput(
          "Property %s.%s=%s is invalid: expected an ISO 8601 duration such as PT24H",
          client.getName(), AGE_LIMIT_PROPERTY, text);
    }
  }

  private TableHead loadHead() {
    return readHead(true).orElseThrow(this::describeAbsence);
  }

  StagewriteException describeAbsence() {
    return StagewriteException.ofInvalidInput(
        "No table at %s: catalog '%s' does not have it", name, client.getName());
  }

  private Identity loadIdentity() {
    if (identity.get() == null) {
      loadHead();
    }
    return requireNonNull(identity.get());
  }
}

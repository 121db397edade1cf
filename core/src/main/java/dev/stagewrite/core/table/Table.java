package dev.stagewrite.core.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.StoredObject;
import dev.stagewrite.core.storage.UserRights;
import dev.stagewrite.core.storage.WriteCondition;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;

/**
 * An Iceberg table whose version pointer is {@code metadata/version-hint.text} or an entry of a
 * REST catalog. Thread-safe; it caches no head.
 */
public final class Table {
  private final Environment environment;

  /** The keys below the location as the caller spelled it. */
  private final TableLayout layout;

  private @Nullable TableLayout recordedLayout;

  /** Read whenever the pointer is missing, which saves a first commit one round trip. */
  private volatile Tombstone tombstone = Tombstone.NONE;

  private final boolean ignoresDropMarker;
  private final boolean isMoved;

  private final Location location;
  private final VersionPointer pointer;

  private Table(
      Environment environment, Location location, boolean ignoresDropMarker, boolean isMoved) {
    this.isMoved = isMoved;
    this.ignoresDropMarker = ignoresDropMarker;
    this.environment = environment;
    this.location = location;
    this.pointer =
        location.isCatalogTable()
            ? new CatalogPointer(environment, location)
            : new ObjectPointer(this);
    this.layout =
        pointer instanceof CatalogPointer catalog
            ? catalog.createLayout()
            : new TableLayout(location);
    if (!location.isCatalogTable()) {
      environment.catalogs().addPathTable(location);
    }
  }

  /**
   * Returns a handle for a table, which need not exist yet. It sends no request. The credentials
   * that a catalog vends belong to the handle, unless {@code environment} is that of a job.
   */
  public static Table at(Environment environment, Location location) {
    return new Table(environment.openScope(), location, false, false);
  }

  /** Returns a handle whose store is limited to {@code rights}. */
  public Table withRights(UserRights rights) {
    Table limited = new Table(environment.withRights(rights), location, ignoresDropMarker, isMoved);
    if (pointer instanceof CatalogPointer catalog
        && limited.pointer instanceof CatalogPointer copy) {
      copy.copyIdentity(catalog);
    }
    return limited;
  }

  /** Returns a handle that does not refuse a table that is being dropped. Only a drop uses it. */
  public Table ignoreDropMarker() {
    return new Table(environment, location, true, isMoved);
  }

  /** Returns a handle for a table that another tool has copied or moved. Only a repair uses it. */
  public Table acceptMove() {
    return new Table(environment, location, ignoresDropMarker, true);
  }

  /**
   * Returns the location of the data file, manifest or list that the metadata names as {@code uri}.
   */
  public Location locateFile(String uri) {
    return isMoved ? location.resolve(TableLayout.getRelativePath(uri)) : Location.parse(uri);
  }

  /**
   * Refuses the table if {@code marker}, the result of reading its drop marker, is active (rule
   * 27).
   */
  public void checkNotDropping(Optional<StoredObject> marker) {
    if (!ignoresDropMarker && DropMarker.isActive(this, marker)) {
      throw StagewriteException.ofInvalidInput(
          "Table %s is being dropped. If that was interrupted, run: stagewrite drop --table %s",
          getLocation(), getLocation());
    }
  }

  public Environment getEnvironment() {
    return environment;
  }

  public ObjectStore getStore() {
    return environment.store();
  }

  public Location getLocation() {
    return location;
  }

  public VersionPointer getPointer() {
    return pointer;
  }

  public boolean isInCatalog() {
    return location.isCatalogTable();
  }

  /**
   * Refuses {@code operations} on a catalog table, where they would race with other engines (rule
   * 23).
   */
  public void checkNotInCatalog(String operations) {
    if (isInCatalog()) {
      throw StagewriteException.ofInvalidInput(
          "Table %s is in a catalog; use one of the catalog's engines for %s",
          location, operations);
    }
  }

  /**
   * Returns the table's keys. Those of a local table are below the location in its metadata, so
   * that no manifest depends on a symbolic link or mount point through which one writer reached it.
   */
  public TableLayout getLayout() {
    return location.isLocal() ? getRecordedLayout() : layout;
  }

  private synchronized TableLayout getRecordedLayout() {
    if (recordedLayout == null) {
      recordedLayout =
          findRecordedLocation().filter(layout::isRoot).map(TableLayout::new).orElse(layout);
    }
    return recordedLayout;
  }

  /** Returns the location in the current metadata, or empty if that is missing or damaged. */
  public Optional<Location> findRecordedLocation() {
    try {
      return followPointer(
          (pointerObject, file) ->
              getStore()
                  .getObject(file)
                  .map(object -> Location.parse(parseMetadata(file, object.content()).location())));
    } catch (StagewriteException e) {
      if (e.getCode() != ErrorCode.CORRUPT_DATA && e.getCode() != ErrorCode.INVALID_INPUT) {
        throw e;
      }
      // A damaged table accepts no commit, and repair and drop need its keys.
      return Optional.empty();
    }
  }

  /** Returns a read-only Iceberg {@code FileIO} on the table's store. */
  public FileIO getFileIo() {
    return new StoreFileIo(getStore());
  }

  /**
   * Reads the pointer and its metadata; returns empty if no version was ever committed.
   *
   * @throws StagewriteException CORRUPT_DATA if the pointer was lost or restored (rule 25);
   *     INVALID_INPUT if the table was copied or moved to this location; UNSUPPORTED_FORMAT if a
   *     later release wrote it (rule 28)
   */
  public Optional<TableHead> findHead() {
    Optional<TableHead> head = pointer.readHead(/* isWriter= */ true).map(this::checkLocation);
    head.ifPresent(found -> WriterVersion.checkHead(location, found));
    return head;
  }

  /**
   * Reads the head as {@link #findHead} does, for a caller that changes nothing and may therefore
   * lack access to the pointer records. A table without a version is invalid input.
   */
  public TableHead loadHead() {
    return checkLocation(
        pointer.readHead(/* isWriter= */ false).orElseThrow(this::describeAbsence));
  }

  /** Reads the head, also that of a copied or moved table. Needs access to the pointer records. */
  public TableHead loadHeadOfAnyLocation() {
    return pointer.readHead(/* isWriter= */ true).orElseThrow(this::describeAbsence);
  }

  private TableHead checkLocation(TableHead head) {
    checkLocation(head.metadata().location());
    return head;
  }

  /**
   * Refuses a table whose metadata has another location, and so references another table's files.
   */
  public void checkLocation(String recordedLocation) {
    if (!isInCatalog() && !isMoved && !layout.isRoot(Location.parse(recordedLocation))) {
      throw StagewriteException.ofInvalidInput(
          "Table %s was copied or moved from %s, and its metadata still references the files there. Move it back, or create an independent table from it: stagewrite copy --table %s --to LOCATION",
          getLocation(), recordedLocation, getLocation());
    }
  }

  /** Returns the error for a table without a version. */
  public StagewriteException describeAbsence() {
    if (pointer instanceof CatalogPointer catalog) {
      return catalog.describeAbsence();
    }
    return StagewriteException.ofInvalidInput(
        "No table at %s: %s does not exist", getLocation(), layout.getPointer());
  }

  /** Returns the error of a command whose evidence is of an earlier table at this location. */
  public StagewriteException describeReplacement() {
    return StagewriteException.of(
        ErrorCode.CONFLICT,
        "Table %s was dropped, restored or replaced by a copy while this command ran. Run it again",
        location);
  }

  /** Returns the error for stored objects that contradict each other (rule 26). */
  public StagewriteException describeContradiction(String description) {
    if (isInCatalog()) {
      return StagewriteException.of(
          ErrorCode.FAILURE,
          "The catalog returned an outdated or restored version of table %s: %s",
          location,
          description);
    }
    return StagewriteException.of(
        ErrorCode.CORRUPT_DATA,
        "Table %s is damaged: %s. To recover, run: stagewrite repair --table %s",
        getLocation(),
        description,
        getLocation());
  }

  /**
   * Reads the pointer, and applies {@code metadataReader} to it and the location of its metadata
   * file; returns empty if no version was ever committed.
   *
   * @param metadataReader returns empty if the file does not exist
   */
  public <T> Optional<T> followPointer(
      BiFunction<StoredObject, Location, Optional<T>> metadataReader) {
    String previousValue = "";
    while (true) {
      StoredObject pointer = getStore().getObject(layout.getPointer()).orElse(null);
      if (pointer == null) {
        return Optional.empty();
      }
      String value = new String(pointer.content(), UTF_8);
      if (TableHead.parseNumber(value).isEmpty()) {
        throw StagewriteException.ofInvalidInput(
            "%s is not a Stagewrite version pointer: expected a value such as 00007-<uuid>. If Stagewrite wrote this table, run: stagewrite repair --table %s",
            layout.getPointer(), getLocation());
      }
      Location location = layout.getMetadataFile(value);
      Optional<T> result = metadataReader.apply(pointer, location);
      if (result.isPresent()) {
        return result;
      }
      // Cleanup may have deleted the file after the pointer moved on; an unchanged pointer means
      // damage.
      if (value.equals(previousValue)) {
        if (Tombstone.coversPointer(getStore(), layout, pointer)) {
          return Optional.empty();
        }
        throw describeContradiction(
            "the version pointer names " + location + ", which does not exist");
      }
      previousValue = value;
    }
  }

  /**
   * Applies {@code function} to the head, and again to the new head if it found a file missing
   * after the pointer moved. Expiry and cleanup can delete the manifests of a head while it is
   * being read.
   */
  public <T> T callWithHead(Function<Optional<TableHead>, T> function) {
    return callWithHead(findHead(), function);
  }

  /** Does what {@link #callWithHead(Function)} does, starting from a head that was already read. */
  public <T> T callWithHead(
      Optional<TableHead> firstHead, Function<Optional<TableHead>, T> function) {
    Optional<TableHead> head = firstHead;
    while (true) {
      try {
        return function.apply(head);
      } catch (StagewriteException e) {
        Optional<TableHead> newHead = e.getCode() == ErrorCode.OBJECT_CHANGED ? findHead() : head;
        if (newHead
            .map(found -> found.metadata().metadataFileLocation())
            .equals(head.map(found -> found.metadata().metadataFileLocation()))) {
          throw e;
        }
        head = newHead;
      }
    }
  }

  /** Parses an Iceberg metadata file; the error names its location. */
  public static TableMetadata parseMetadata(Location location, byte[] content) {
    MetadataChecksum.verifyChecksum(location, content);
    try {
      return TableMetadataParser.fromJson(location.uri(), new String(content, UTF_8));
    } catch (RuntimeException e) {
      throw new StagewriteException(
          ErrorCode.CORRUPT_DATA,
          "Metadata file " + location + " is corrupt: " + e.getMessage(),
          e);
    }
  }

  /**
   * Names the metadata that follows {@code base}, which is null for a new table. Writes nothing.
   */
  public PointerUpdate prepareUpdate(@Nullable TableHead base) {
    return prepareUpdate(base == null ? null : base.pointerEtag(), getLastNumber(base) + 1);
  }

  /**
   * Returns the last used pointer number. {@code head} is null if this handle has found no pointer;
   * the numbers then continue after those of a dropped table (rule 27).
   */
  public long getLastNumber(@Nullable TableHead head) {
    return head == null ? tombstone.lastPointerNumber() : head.getNumber();
  }

  void setTombstone(Tombstone newTombstone) {
    tombstone = newTombstone;
  }

  /** Names new metadata with {@code number}. Only a repair skips numbers. */
  public PointerUpdate prepareUpdate(@Nullable String baseEtag, long number) {
    return new PointerUpdate(
        baseEtag, TableHead.formatPointerValue(number, environment.generateUuid()));
  }

  /**
   * Sends a pointer update. False means that the pointer is not at the base, possibly because of
   * this same update.
   */
  public boolean applyUpdate(PointerUpdate update) {
    return pointer.applyUpdate(update);
  }

  /**
   * Records that the pointer had {@code pointerValue}. It precedes every confirmation of the
   * update.
   */
  public void createPointerRecord(String pointerValue) {
    createPointerRecord(
        TableHead.parseNumber(pointerValue).orElseThrow(),
        new PointerRecord(pointerValue, environment.clock().millis()));
  }

  /** Stores {@code record} unless {@code number} has one. */
  public void createPointerRecord(long number, PointerRecord record) {
    getStore()
        .putObject(
            layout.getPointerRecord(number),
            Payload.of(PointerRecord.FORMAT.encodeRecord(record)).withReserveAccess(),
            WriteCondition.IF_ABSENT);
  }

  /**
   * Creates the record of {@code head} if its writer has not, so that the records have no gap.
   * Before it come those of release 0.1.0's updates, and of the numbers that a repair skipped.
   */
  public void ensurePointerRecord(TableHead head) {
    if (head.hasPointerRecord()) {
      return;
    }
    List<String> loggedValues =
        head.metadata().previousFiles().stream()
            .map(
                entry ->
                    getLayout().getMetadataPrefix().resolve(Location.parse(entry.file()).getName()))
            .flatMap(file -> getLayout().findPointerValue(file).stream())
            .toList();
    if (!head.hasChecksum()) {
      environment
          .parallelism()
          .forEach(
              loggedValues,
              value ->
                  createPointerRecord(
                      TableHead.parseNumber(value).orElseThrow(), new PointerRecord(value, null)));
    }
    long firstNumber =
        loggedValues.isEmpty()
            ? head.getNumber()
            : TableHead.parseNumber(loggedValues.get(loggedValues.size() - 1)).orElseThrow() + 1;
    for (long number = firstNumber; number <= head.getNumber(); number++) {
      createPointerRecord(
          number,
          new PointerRecord(
              head.pointerValue(), head.hasChecksum() ? environment.clock().millis() : null));
    }
  }

  /** Writes the metadata file of an update that adds no snapshot, even to a full store. */
  public void writeMetadata(PointerUpdate update, MetadataEditor editor) {
    Location file = getLayout().getMetadataFile(update.pointerValue());
    getStore()
        .putObject(
            file, Payload.of(editor.encodeMetadata(file)).withReserveAccess(), WriteCondition.NONE);
  }

  /** Writes an immutable file whose name no other writer uses. */
  public void writeFile(Location location, byte[] content) {
    getStore().putObject(location, Payload.of(content), WriteCondition.NONE);
  }
}

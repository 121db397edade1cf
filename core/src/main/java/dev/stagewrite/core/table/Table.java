package dev.stagewrite.core.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.StoredObject;
import dev.stagewrite.core.storage.WriteCondition;
import java.util.Locale;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;

/**
 * An Iceberg table whose version pointer is {@code metadata/version-hint.text}. Thread-safe; it
 * caches nothing.
 */
public final class Table {
  private final Environment environment;
  private final TableLayout layout;

  private Table(Environment environment, TableLayout layout) {
    this.environment = environment;
    this.layout = layout;
  }

  /** Returns a handle for a table, which need not exist yet. */
  public static Table at(Environment environment, Location location) {
    return new Table(environment, new TableLayout(location));
  }

  public Environment getEnvironment() {
    return environment;
  }

  public ObjectStore getStore() {
    return environment.store();
  }

  public Location getLocation() {
    return layout.root();
  }

  public TableLayout getLayout() {
    return layout;
  }

  /** Returns a read-only Iceberg {@code FileIO} on the table's store. */
  public FileIO getFileIo() {
    return new StoreFileIo(getStore());
  }

  /** Reads the pointer and its metadata; returns empty if no version was ever committed. */
  public Optional<TableHead> findHead() {
    return followPointer(
        (pointer, location) ->
            getStore()
                .getObject(location)
                .map(
                    file ->
                        new TableHead(
                            new String(pointer.content(), UTF_8),
                            pointer.etag(),
                            parseMetadata(location, file.content()))));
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
            "%s is not a Stagewrite version pointer: expected a value such as 00007-<uuid>",
            layout.getPointer());
      }
      Location location = layout.getMetadataFile(value);
      Optional<T> result = metadataReader.apply(pointer, location);
      if (result.isPresent()) {
        return result;
      }
      // Cleanup may have deleted the file after the pointer moved on; an unchanged pointer means
      // damage.
      if (value.equals(previousValue)) {
        throw StagewriteException.of(
            ErrorCode.FAILURE, "The version pointer names %s, which does not exist", location);
      }
      previousValue = value;
    }
  }

  /** Reads the pointer and its metadata; a table without a version is invalid input. */
  public TableHead loadHead() {
    return findHead()
        .orElseThrow(
            () ->
                StagewriteException.ofInvalidInput(
                    "No table at %s: %s does not exist", getLocation(), layout.getPointer()));
  }

  /**
   * Applies {@code function} to the head, and again to the new head if it found a file missing
   * after the pointer moved. Expiry and cleanup can delete the manifests of a head while it is
   * being read.
   */
  public <T> T callWithHead(Function<Optional<TableHead>, T> function) {
    Optional<TableHead> head = findHead();
    while (true) {
      try {
        return function.apply(head);
      } catch (StagewriteException e) {
        Optional<TableHead> newHead = e.getCode() == ErrorCode.OBJECT_CHANGED ? findHead() : head;
        if (newHead.map(TableHead::pointerValue).equals(head.map(TableHead::pointerValue))) {
          throw e;
        }
        head = newHead;
      }
    }
  }

  /** Parses an Iceberg metadata file; the error names its location. */
  public static TableMetadata parseMetadata(Location location, byte[] content) {
    try {
      return TableMetadataParser.fromJson(location.uri(), new String(content, UTF_8));
    } catch (RuntimeException e) {
      throw new StagewriteException(
          ErrorCode.FAILURE, "Metadata file " + location + " is corrupt: " + e.getMessage(), e);
    }
  }

  /**
   * Names the metadata that follows {@code base}, which is null for a new table. Writes nothing.
   */
  public PointerUpdate prepareUpdate(@Nullable TableHead base) {
    return new PointerUpdate(
        base == null ? null : base.pointerEtag(),
        String.format(
            Locale.ROOT,
            "%05d-%s",
            base == null ? 1 : base.getNumber() + 1,
            environment.generateUuid()));
  }

  /**
   * Sends a pointer update. False means that the pointer is not at the base, possibly because of
   * this same update.
   */
  public boolean applyUpdate(PointerUpdate update) {
    return getStore()
        .putObject(
            layout.getPointer(),
            Payload.of(update.pointerValue().getBytes(UTF_8)),
            WriteCondition.ifUnchanged(update.baseEtag()))
        .isPresent();
  }

  /** Writes an immutable file whose name no other writer uses. */
  public void writeFile(Location location, byte[] content) {
    getStore().putObject(location, Payload.of(content), WriteCondition.NONE);
  }
}

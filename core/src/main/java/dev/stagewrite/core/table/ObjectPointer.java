package dev.stagewrite.core.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.StoredObject;
import dev.stagewrite.core.storage.WriteCondition;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.Snapshot;
import org.jspecify.annotations.Nullable;

/** The object {@code metadata/version-hint.text} as the version pointer (rules 4 to 6). */
record ObjectPointer(Table table) implements VersionPointer {
  /** A younger intent keeps its time. */
  private static final long INTENT_AGE_LIMIT_MILLIS = 1000;

  @Override
  public Optional<TableHead> readHead(boolean isWriter) {
    return new HeadReader(table, isWriter).readHead();
  }

  @Override
  public PreparedUpdate prepareCommit(
      @Nullable TableHead base, MetadataEditor editor, long openedAtMillis) {
    PointerUpdate update = table.prepareUpdate(base);
    Location metadataFile = table.getLayout().getMetadataFile(update.pointerValue());
    return new PreparedUpdate(
        update, Map.of(metadataFile, () -> editor.encodeMetadata(metadataFile)));
  }

  /** A first update also replaces a pointer that a delayed request of a dropped table has left. */
  @Override
  public boolean applyUpdate(PointerUpdate update) {
    ObjectStore store = table.getStore();
    TableLayout layout = table.getLayout();
    return putPointer(update.pointerValue(), update.baseEtag())
        || (update.baseEtag() == null
            && store
                .getObject(layout.getPointer())
                .filter(pointer -> Tombstone.coversPointer(store, layout, pointer))
                .filter(pointer -> putPointer(update.pointerValue(), pointer.etag()))
                .isPresent());
  }

  private boolean putPointer(String value, @Nullable String baseEtag) {
    return table
        .getStore()
        .putObject(
            table.getLayout().getPointer(),
            Payload.of(value.getBytes(UTF_8)).withReserveAccess(),
            WriteCondition.ifUnchanged(baseEtag))
        .isPresent();
  }

  @Override
  public boolean canApply(PointerUpdate update, @Nullable TableHead head) {
    if (head == null && update.baseEtag() != null) {
      throw table.describeContradiction(
          "the version pointer is missing, although a committing job read it");
    }
    return head == null || head.pointerEtag().equals(update.baseEtag());
  }

  /**
   * Once the last request is answered the pointer has left the base, so no delayed copy applies. A
   * restored intent can lack its files; it is excluded by an update that changes nothing.
   */
  @Override
  public void resolveUpdate(PointerUpdate update) {
    Optional<String> damage = findDamage(update);
    if (damage.isEmpty()) {
      applyUpdate(renewTimestamp(update));
      return;
    }
    TableHead head = table.findHead().orElse(null);
    if (!canApply(update, head)) {
      return;
    }
    if (head == null) {
      throw StagewriteException.of(
          ErrorCode.CORRUPT_DATA,
          "The first version of table %s is incomplete, and was not published: %s. Restore that file, or run: stagewrite drop --table %1$s",
          table.getLocation(),
          damage.get());
    }
    MetadataEditor editor = new MetadataEditor(table, head);
    PointerUpdate fence = table.prepareUpdate(head);
    table.writeMetadata(fence, editor);
    table.ensurePointerRecord(head);
    if (applyUpdate(fence)) {
      table.createPointerRecord(fence.pointerValue());
    }
  }

  /** Both updates have one base, and one pointer number, so rule 11 retains both files. */
  @Override
  public PointerUpdate renewTimestamp(PointerUpdate update) {
    // Rule 27 ignores a first update that follows a drop only if its metadata is gone.
    if (update.baseEtag() == null) {
      return update;
    }
    TableLayout layout = table.getLayout();
    Location location = layout.getMetadataFile(update.pointerValue());
    byte[] content = table.getStore().getObject(location).map(StoredObject::content).orElse(null);
    long nowMillis = table.getEnvironment().clock().millis();
    // Cleanup deletes the file only after the pointer has left the base.
    if (content == null
        || nowMillis - Table.parseMetadata(location, content).lastUpdatedMillis()
            < INTENT_AGE_LIMIT_MILLIS) {
      return update;
    }
    PointerUpdate renewed =
        table.prepareUpdate(
            update.baseEtag(), TableHead.parseNumber(update.pointerValue()).orElseThrow());
    table
        .getStore()
        .putObject(
            layout.getMetadataFile(renewed.pointerValue()),
            Payload.of(MetadataEditor.encodeWithTimestamp(content, nowMillis)).withReserveAccess(),
            WriteCondition.NONE);
    return renewed;
  }

  /** Describes a missing or corrupt file among those that {@code update} adds to the table. */
  private Optional<String> findDamage(PointerUpdate update) {
    Location location = table.getLayout().getMetadataFile(update.pointerValue());
    Snapshot snapshot;
    try {
      snapshot =
          Table.parseMetadata(location, table.getStore().readObject(location)).currentSnapshot();
    } catch (StagewriteException e) {
      if (e.getCode() != ErrorCode.OBJECT_CHANGED && e.getCode() != ErrorCode.CORRUPT_DATA) {
        throw e;
      }
      return Optional.of(String.valueOf(e.getMessage()));
    }
    return new SnapshotChecker(table).findAddedDamage(snapshot);
  }
}

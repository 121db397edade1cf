package dev.stagewrite.core.maintenance;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.StoredObject;
import dev.stagewrite.core.table.PointerRecord;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the time at which an update became visible. Its metadata has the time at which it was
 * built, which precedes its checks and any delay of its commit. Thread-safe.
 */
final class PublicationTimes {
  private final Table table;
  private final TableHead head;

  /** The updates that the head shows, by timestamp. Only those in its metadata log have a file. */
  private final NavigableMap<Long, @Nullable String> metadataFiles = new TreeMap<>();

  PublicationTimes(Table table, TableHead head) {
    this.table = table;
    this.head = head;
    head.metadata()
        .snapshotLog()
        .forEach(entry -> metadataFiles.put(entry.timestampMillis(), null));
    head.metadata()
        .previousFiles()
        .forEach(entry -> metadataFiles.put(entry.timestampMillis(), entry.file()));
    metadataFiles.put(head.metadata().lastUpdatedMillis(), head.metadata().metadataFileLocation());
  }

  /** Returns whether the update with {@code timestampMillis} was visible at {@code limitMillis}. */
  boolean wasPublishedBy(long timestampMillis, long limitMillis) {
    // An update is built after its predecessor was read.
    Long nextMillis = metadataFiles.higherKey(timestampMillis);
    if (nextMillis != null && nextMillis <= limitMillis) {
      return true;
    }
    String file = metadataFiles.get(timestampMillis);
    if (file == null || timestampMillis > limitMillis) {
      return false;
    }
    Location location =
        table
            .getLayout()
            .getPointerRecord(Long.parseLong(Location.parse(file).getName().split("-", 2)[0]));
    Optional<StoredObject> record = table.getStore().getObject(location);
    if (record.isEmpty()) {
      // The record of the head may be pending. Release 0.1.0 creates none.
      return nextMillis != null || !head.hasChecksum();
    }
    return PointerRecord.decodeRecord(location, record.get())
            .map(PointerRecord::publishedAtMillis)
            .orElse(timestampMillis)
        <= limitMillis;
  }
}

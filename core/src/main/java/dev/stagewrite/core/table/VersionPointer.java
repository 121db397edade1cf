package dev.stagewrite.core.table;

import dev.stagewrite.core.storage.Location;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What names a table's current metadata, and changes by one conditional update. Thread-safe. */
public interface VersionPointer {
  /** An update, and the encoders of the files that must be written before it is sent. */
  record PreparedUpdate(PointerUpdate update, Map<Location, Supplier<byte[]>> files) {}

  /**
   * Reads the head, or returns empty if the table does not exist.
   *
   * @param isWriter false if the caller may lack access to what only writers need
   */
  Optional<TableHead> readHead(boolean isWriter);

  /**
   * Returns the update from {@code base} to the metadata of {@code editor}, which has added one
   * snapshot for a job that was planned at {@code openedAtMillis}. It writes nothing.
   */
  PreparedUpdate prepareCommit(
      @Nullable TableHead base, MetadataEditor editor, long openedAtMillis);

  /**
   * Returns an update that publishes the snapshot of {@code update} with about the present time, if
   * it can. At most one of the two applies.
   */
  PointerUpdate renewTimestamp(PointerUpdate update);

  /** Sends an update. False is no evidence: this request or a copy of it may have been applied. */
  boolean applyUpdate(PointerUpdate update);

  /**
   * Returns false only if {@code head} proves that no copy of {@code update} can apply any more.
   */
  boolean canApply(PointerUpdate update, @Nullable TableHead head);

  /** Applies or excludes a pending update, so that {@link #canApply} is false for later heads. */
  void resolveUpdate(PointerUpdate update);
}

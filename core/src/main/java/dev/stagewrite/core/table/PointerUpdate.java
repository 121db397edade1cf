package dev.stagewrite.core.table;

import org.jspecify.annotations.Nullable;

/**
 * One conditional update of the version pointer. Repeating it is harmless, because ETags never
 * recur.
 *
 * @param baseEtag the ETag that the pointer must have; null if the table must not exist
 * @param catalogCommit the whole update of a catalog table; otherwise null
 */
public record PointerUpdate(
    @Nullable String baseEtag, String pointerValue, @Nullable CatalogCommit catalogCommit) {
  /**
   * A request to a REST catalog that adds a snapshot with {@code sequenceNumber}.
   *
   * @param deadlineMillis the time from which it must not be sent (rule 22)
   */
  public record CatalogCommit(
      String tableUuid, long sequenceNumber, long deadlineMillis, String requestJson) {}

  /** Creates an update of a pointer object. */
  public PointerUpdate(@Nullable String baseEtag, String pointerValue) {
    this(baseEtag, pointerValue, null);
  }
}

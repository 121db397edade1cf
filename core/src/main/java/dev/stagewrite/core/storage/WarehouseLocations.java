package dev.stagewrite.core.storage;

import dev.stagewrite.core.StagewriteException;

/** Checks the location that a user passes as the warehouse. */
public final class WarehouseLocations {
  private WarehouseLocations() {}

  /**
   * Refuses the warehouse {@code s3://bucket/} if the bucket has keys that start with a slash.
   * Releases up to 0.4.0 kept that warehouse's tables there, and they would appear to be missing.
   */
  public static void checkBucketRoot(ObjectStore store, String warehouse) {
    if (!warehouse.matches("s3[an]?://[^/]+/+")) {
      return;
    }
    Location bucket = Location.parse(warehouse);
    if (!store
        .listPage(bucket.resolve(""), ObjectStore.Depth.DESCENDANTS, null)
        .objects()
        .isEmpty()) {
      throw StagewriteException.ofInvalidInput(
          "Warehouse %1$s is ambiguous: it means %2$s, but releases up to 0.4.0 kept its tables below %2$s//, which has objects. Copy each table with 'copy --table %2$s//NAMESPACE/TABLE --to %2$s/NAMESPACE/TABLE', then pass the warehouse %2$s without a slash, and create its views again",
          warehouse, bucket);
    }
  }
}

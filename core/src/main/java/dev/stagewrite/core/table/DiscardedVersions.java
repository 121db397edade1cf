package dev.stagewrite.core.table;

import java.util.BitSet;
import java.util.Map;

/** The table property that lists the versions that {@code repair --accept-pointer} discarded. */
public final class DiscardedVersions {
  private static final String PROPERTY = "stagewrite.discarded-versions";

  private DiscardedVersions() {}

  /** Returns whether {@code version} was discarded in the history of {@code head}. */
  public static boolean isDiscarded(TableHead head, long version) {
    return !head.isInCatalog() && readVersions(head).get(Math.toIntExact(version));
  }

  /** Discards the versions after those of {@code base} up to {@code lastVersion}, for good. */
  public static void discardVersions(MetadataEditor editor, TableHead base, long lastVersion) {
    long firstVersion = base.metadata().lastSequenceNumber() + 1;
    if (lastVersion >= firstVersion) {
      BitSet versions = readVersions(base);
      versions.set(Math.toIntExact(firstVersion), Math.toIntExact(lastVersion + 1));
      editor.setProperties(Map.of(PROPERTY, Intervals.formatIndexes(versions, Integer.MAX_VALUE)));
      editor.reserveSequenceNumber(lastVersion);
    }
  }

  private static BitSet readVersions(TableHead head) {
    return Intervals.parseIndexes(head.metadata().property(PROPERTY, ""));
  }
}

package dev.stagewrite.core.table;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.RecordFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The minimum writer version of a table, by which it refuses earlier releases (rule 28). */
public final class WriterVersion {
  /** Ends every pointer value. Releases before 0.4.0 cannot parse such a value. */
  public static final String POINTER_SUFFIX = "-w" + RecordFormat.VERSION;

  /**
   * With the version, the key of a catalog table's property. It has the form of a stored check that
   * always fails, because releases before 0.4.0 ignore every other unknown property.
   */
  public static final String PROPERTY_PREFIX =
      StoredChecks.PROPERTY_PREFIX + "minimum-writer-version-";

  static final String PROPERTY_KEY = PROPERTY_PREFIX + RecordFormat.VERSION;
  static final String PROPERTY_VALUE =
      "SELECT 'This table needs Stagewrite 0.5.0 or later' AS reason";

  private static final Pattern POINTER_PATTERN = Pattern.compile(".*-w([0-9]{1,9})");
  private static final Pattern PROPERTY_PATTERN =
      Pattern.compile(Pattern.quote(PROPERTY_PREFIX) + "([0-9]{1,9})");

  private WriterVersion() {}

  /** Returns whether a release before 0.4.0 can still write on {@code head}. */
  public static boolean admitsEarlierReleases(TableHead head) {
    return getMinimumVersion(head) == 0;
  }

  /** Returns whether release 0.4.0 or a later one wrote {@code pointerValue}. */
  public static boolean hasVersion(String pointerValue) {
    return parseVersion(POINTER_PATTERN, pointerValue) > 0;
  }

  /** Refuses to change a table whose {@code head} a later release has written. */
  static void checkHead(Location table, TableHead head) {
    checkVersion(table, getMinimumVersion(head));
  }

  /** Refuses to change a table of which a later release has written {@code pointerValue}. */
  public static void checkPointerValue(Location table, String pointerValue) {
    checkVersion(table, parseVersion(POINTER_PATTERN, pointerValue));
  }

  private static int getMinimumVersion(TableHead head) {
    return head.isInCatalog()
        ? head.metadata().properties().keySet().stream()
            .mapToInt(key -> parseVersion(PROPERTY_PATTERN, key))
            .max()
            .orElse(0)
        : parseVersion(POINTER_PATTERN, head.pointerValue());
  }

  private static int parseVersion(Pattern pattern, String text) {
    Matcher matcher = pattern.matcher(text);
    return matcher.matches() ? Integer.parseInt(matcher.group(1)) : 0;
  }

  private static void checkVersion(Location table, int minimumVersion) {
    if (minimumVersion > RecordFormat.VERSION) {
      throw StagewriteException.of(
          ErrorCode.UNSUPPORTED_FORMAT,
          "Table %s has minimumWriterVersion=%d, but this release has writer version %d. Use the release that last wrote it",
          table,
          minimumVersion,
          RecordFormat.VERSION);
    }
  }
}

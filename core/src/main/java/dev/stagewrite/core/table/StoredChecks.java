package dev.stagewrite.core.table;

import dev.stagewrite.core.Json;
import dev.stagewrite.core.storage.Location;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** What keeps a table's stored checks in force for earlier releases and in its copies. */
public final class StoredChecks {
  /** With a name, the table property that holds the SQL of a check. */
  public static final String PROPERTY_PREFIX = "stagewrite.check.";

  /** Ends a pointer value that earlier releases refuse. Release 0.1.0 would not run the checks. */
  public static final String POINTER_SUFFIX = "-c";

  private static final String FORMER_NAMES_PROPERTY = "stagewrite.former-names";

  /** What can follow a table's name in its location: Trino appends a UUID. */
  private static final Pattern DIRECTORY_SUFFIX = Pattern.compile("(-[0-9a-f]{32})?/*$");

  private StoredChecks() {}

  /**
   * Returns the suffix of the pointer value that follows {@code base}. It starts when a check is
   * added or changed, so that a table stays open to release 0.2.0 during an upgrade.
   */
  static String choosePointerSuffix(@Nullable TableHead base, Map<String, String> newProperties) {
    Map<String, String> checks = selectChecks(newProperties);
    boolean hasSuffix =
        !checks.isEmpty()
            && (base == null
                || base.pointerValue().endsWith(POINTER_SUFFIX)
                || !base.metadata().properties().entrySet().containsAll(checks.entrySet()));
    return hasSuffix ? POINTER_SUFFIX : "";
  }

  /** Returns the property changes with which the checks of a copy at {@code target} find it. */
  public static Map<String, String> recordFormerName(TableMetadata source, Location target) {
    String name = Location.parse(source.location()).getName();
    if (name.equalsIgnoreCase(target.getName())
        || selectChecks(source.properties()).values().stream()
            .noneMatch(sql -> containsName(sql, name))) {
      return Map.of();
    }
    Set<String> names = readFormerNames(source);
    names.add(name);
    return Map.of(
        FORMER_NAMES_PROPERTY, new String(Json.encodeValue(names), StandardCharsets.UTF_8));
  }

  /**
   * Returns the names of the tables that this one was copied from, and those under which jobs were
   * committed to it in a catalog, which can include its present name. The set ignores case.
   */
  public static Set<String> readFormerNames(TableMetadata metadata) {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    Collections.addAll(
        names,
        Json.decodeValue(
            metadata.property(FORMER_NAMES_PROPERTY, "[]").getBytes(StandardCharsets.UTF_8),
            String[].class));
    JobProperties.listStatePaths(metadata).forEach(path -> names.add(getLastSegment(path)));
    return names;
  }

  /**
   * Returns whether a stored check may use {@code name} for its table without a record of that: it
   * is the name of the table's directory, which a rename in a catalog keeps, or of a table whose
   * properties another engine copied. That ends with the first commit that records a name.
   */
  public static boolean isPossibleFormerName(TableMetadata metadata, String name) {
    return JobProperties.listStatePaths(metadata).isEmpty()
        && Stream.concat(
                Stream.of(DIRECTORY_SUFFIX.matcher(metadata.location()).replaceFirst("")),
                JobProperties.decodeStatePaths(metadata).stream())
            .map(StoredChecks::getLastSegment)
            .anyMatch(name::equalsIgnoreCase);
  }

  private static String getLastSegment(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }

  /** Returns whether {@code sql} is a stored check of the table. */
  public static boolean isStoredCheck(TableMetadata metadata, String sql) {
    return selectChecks(metadata.properties()).containsValue(sql);
  }

  /**
   * Returns whether {@code sql} has {@code name} in any letter case, other than as part of a longer
   * identifier. A match need not be a table reference.
   */
  public static boolean containsName(String sql, String name) {
    return Stream.of(name, name.replace("\"", "\"\""), name.replace("'", "''"))
        .map(
            spelling ->
                Pattern.compile(
                    "(?<![A-Za-z0-9_])" + Pattern.quote(spelling) + "(?![A-Za-z0-9_])",
                    Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE))
        .anyMatch(pattern -> pattern.matcher(sql).find());
  }

  private static Map<String, String> selectChecks(Map<String, String> properties) {
    Map<String, String> checks = new TreeMap<>(properties);
    checks.keySet().removeIf(key -> !key.startsWith(PROPERTY_PREFIX));
    return checks;
  }
}

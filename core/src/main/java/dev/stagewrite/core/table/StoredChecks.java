package dev.stagewrite.core.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.Digests;
import dev.stagewrite.core.Json;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The checks in a table's properties. Each keeps the {@link CheckScope} of the job that stored it.
 */
public final class StoredChecks {
  /** With a name, the table property that holds the SQL of a check. */
  public static final String PROPERTY_PREFIX = "stagewrite.check.";

  /** With a digest of a check's SQL, the table property that holds the check's scope. */
  public static final String SCOPE_PROPERTY_PREFIX = "stagewrite.check-scope.";

  private static final String FORMER_NAMES_PROPERTY = "stagewrite.former-names";

  /** What can follow a table's name in its location: Trino appends a UUID. */
  private static final Pattern DIRECTORY_SUFFIX = Pattern.compile("(-[0-9a-f]{32})?/*$");

  private StoredChecks() {}

  /** Returns whether the table property {@code key} holds a check that commits must run. */
  public static boolean isCheckKey(String key) {
    return key.startsWith(PROPERTY_PREFIX) && !key.startsWith(WriterVersion.PROPERTY_PREFIX);
  }

  /**
   * Returns the scope of {@code sql} in a job with {@code jobScope}, on a table with {@code
   * metadata}.
   */
  public static CheckScope findScope(
      @Nullable TableMetadata metadata, String sql, CheckScope jobScope) {
    if (metadata == null || !selectChecks(metadata.properties()).containsValue(sql)) {
      return jobScope;
    }
    String storedScope = metadata.properties().get(formatScopeKey(sql));
    if (storedScope != null) {
      return Json.decodeValue(storedScope.getBytes(UTF_8), CheckScope.class);
    }
    // An earlier release or another engine stored the check, under any name that the table has had.
    Set<String> tableNames = listFormerNames(metadata);
    tableNames.addAll(jobScope.tableNames());
    return new CheckScope(List.copyOf(tableNames), jobScope.inputNames(), null);
  }

  /**
   * Returns a job's property {@code changes}, and those with which exactly the checks that remain
   * stored have a scope. A scope in {@code changes} is kept.
   */
  public static Map<String, String> recordScopes(
      @Nullable TableMetadata metadata, Map<String, String> changes, CheckScope jobScope) {
    Map<String, String> properties = metadata == null ? Map.of() : metadata.properties();
    Map<String, String> checks = selectChecks(properties);
    checks.putAll(selectChecks(changes));
    checks.values().removeIf(String::isEmpty);
    Map<String, String> allChanges = new TreeMap<>();
    properties.keySet().stream()
        .filter(key -> key.startsWith(SCOPE_PROPERTY_PREFIX))
        .forEach(key -> allChanges.put(key, ""));
    for (String sql : checks.values()) {
      String key = formatScopeKey(sql);
      allChanges.put(key, new String(Json.encodeValue(findScope(metadata, sql, jobScope)), UTF_8));
      allChanges.remove(key, properties.get(key));
    }
    allChanges.putAll(changes);
    return allChanges;
  }

  /**
   * Returns the result of {@link #recordScopes}, with {@code user} in the scope of each new check.
   */
  public static Map<String, String> recordUser(
      @Nullable TableMetadata metadata, Map<String, String> changes, @Nullable String user) {
    Map<String, String> storedChecks =
        selectChecks(metadata == null ? Map.of() : metadata.properties());
    Map<String, String> allChanges = new TreeMap<>(changes);
    for (String sql : selectChecks(changes).values()) {
      if (!storedChecks.containsValue(sql)) {
        allChanges.computeIfPresent(
            formatScopeKey(sql),
            (key, text) -> {
              CheckScope scope = Json.decodeValue(text.getBytes(UTF_8), CheckScope.class);
              return new String(
                  Json.encodeValue(new CheckScope(scope.tableNames(), scope.inputNames(), user)),
                  UTF_8);
            });
      }
    }
    return allChanges;
  }

  private static String formatScopeKey(String sql) {
    return SCOPE_PROPERTY_PREFIX + Digests.computeSha256(sql.getBytes(UTF_8));
  }

  /**
   * Returns the property changes with which the checks without a scope find a copy of the table.
   */
  public static Map<String, String> recordFormerNames(TableMetadata source) {
    return selectChecks(source.properties()).values().stream()
            .map(StoredChecks::formatScopeKey)
            .allMatch(source.properties()::containsKey)
        ? Map.of()
        : Map.of(
            FORMER_NAMES_PROPERTY, new String(Json.encodeValue(listFormerNames(source)), UTF_8));
  }

  /**
   * Returns the names of the tables that this one was copied from, those under which release 0.3.0
   * committed to it in a catalog, and that of its directory, which a rename in a catalog keeps.
   */
  private static Set<String> listFormerNames(TableMetadata metadata) {
    return Stream.concat(
            Stream.of(DIRECTORY_SUFFIX.matcher(metadata.location()).replaceFirst("")),
            Stream.of(FORMER_NAMES_PROPERTY, "stagewrite.state-paths")
                .map(key -> metadata.property(key, "[]").getBytes(UTF_8))
                .flatMap(json -> Stream.of(Json.decodeValue(json, String[].class))))
        .map(path -> path.substring(path.lastIndexOf('/') + 1))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static Map<String, String> selectChecks(Map<String, String> properties) {
    Map<String, String> checks = new TreeMap<>(properties);
    checks.keySet().removeIf(key -> !isCheckKey(key));
    return checks;
  }
}

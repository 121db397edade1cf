package dev.stagewrite.query.source;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.Environment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Detects the files of unfinished, failed or replaced Spark, Hadoop and Databricks writes. */
final class UncommittedWrites {
  private static final Pattern STAGING_PATTERN =
      Pattern.compile(
          "(?<output>(?:[^/]*/)*?)(?:_temporary|\\.spark-staging-[^/]*|\\.hive-staging[^/]*|_impala_insert_staging|__magic[^/]*)/(?<task>[^/]+/task_)?(?:.*/)?[^._/][^/]*");

  /** The temporary names of Hadoop's and rsync's copies. The two groups form the final path. */
  private static final List<Pattern> TRANSFER_PATTERNS =
      List.of(
          Pattern.compile("((?:[^/]*/)*)([^._/][^/]*)\\._COPYING_"),
          Pattern.compile(
              "((?:[^/]*/)*)\\.([^._/][^/]*\\.(?:parquet|csv|tsv)(?:\\.gz)?)\\.[A-Za-z0-9]{6}"));

  private static final Pattern TRANSACTION_FILE_PATTERN =
      Pattern.compile("(?<directory>(?:.*/)?)[^/]*-tid-(?<id>[0-9]+)-[^/]*");
  private static final Pattern COMMIT_MARKER_PATTERN = Pattern.compile("(?:.*/)?_committed_[0-9]+");

  private final String name;
  private final Location prefix;
  private final Map<String, ObjectInfo> objectsByPath;
  private final List<String> commitMarkerPaths = new ArrayList<>();

  /**
   * {@code objectsByPath} has all objects of the input {@code name} by their path below {@code
   * prefix}.
   */
  UncommittedWrites(String name, Location prefix, Map<String, ObjectInfo> objectsByPath) {
    this.name = name;
    this.prefix = prefix;
    this.objectsByPath = objectsByPath;
  }

  /**
   * A write deletes its committed tasks' directories before it creates {@code _SUCCESS}. Only a
   * task attempt that outlived the write can leave a file beside that marker.
   */
  void checkHiddenFile(String path) {
    Matcher staging = STAGING_PATTERN.matcher(path);
    if (staging.matches()
        && (staging.group("task") != null
            || !objectsByPath.containsKey(staging.group("output") + "_SUCCESS"))) {
      throw createUnfinishedException(name, prefix.resolve(path));
    }
    for (Pattern pattern : TRANSFER_PATTERNS) {
      Matcher transfer = pattern.matcher(path);
      String finalPath = transfer.matches() ? transfer.group(1) + transfer.group(2) : path;
      if (!objectsByPath.containsKey(finalPath)
          && !InputListing.HIDDEN_PATTERN.matcher(finalPath).find()) {
        throw createUnfinishedException(name, prefix.resolve(path));
      }
    }
    if (COMMIT_MARKER_PATTERN.matcher(path).matches()) {
      commitMarkerPaths.add(path);
    }
  }

  static StagewriteException createUnfinishedException(String name, Location stagedFile) {
    return StagewriteException.ofInvalidInput(
        "Input '%s' is the output of a write that is running or has failed, so it may lack rows: %s is not committed. Let the write finish, or run it again. If the other files are complete, delete the temporary files or name the files to read",
        name, stagedFile);
  }

  void checkDataFile(String path) {
    if (!path.contains("-tid-")) {
      return;
    }
    Matcher file = TRANSACTION_FILE_PATTERN.matcher(path);
    if (file.matches()
        && objectsByPath.containsKey(file.group("directory") + "_started_" + file.group("id"))
        && !objectsByPath.containsKey(file.group("directory") + "_committed_" + file.group("id"))) {
      throw createDeadFileException(path, "never committed");
    }
  }

  /**
   * Reads the Databricks commit markers that {@link #checkHiddenFile} saw. The files that a commit
   * removed, and those of its transaction that it did not add, remain until a VACUUM.
   */
  void checkRemovedFiles(Environment environment) {
    if (commitMarkerPaths.isEmpty()) {
      return;
    }
    Set<String> addedPaths = ConcurrentHashMap.newKeySet();
    environment
        .parallelism()
        .forEach(
            commitMarkerPaths, path -> readCommitMarker(environment.store(), path, addedPaths));
    for (String path : objectsByPath.keySet()) {
      Matcher file = TRANSACTION_FILE_PATTERN.matcher(path);
      if (file.matches()
          && !path.endsWith(".crc")
          && !addedPaths.contains(path)
          && objectsByPath.containsKey(
              file.group("directory") + "_committed_" + file.group("id"))) {
        throw createDeadFileException(path, "never committed");
      }
    }
  }

  private void readCommitMarker(ObjectStore store, String path, Set<String> addedPaths) {
    JsonNode marker;
    try {
      marker = Json.MAPPER.readTree(store.readObject(prefix.resolve(path)));
    } catch (IOException e) {
      throw StagewriteException.ofInvalidInput(
          "Input '%s' has the commit marker %s, which is not JSON", name, prefix.resolve(path));
    }
    String directory = path.substring(0, path.lastIndexOf('/') + 1);
    marker.path("added").forEach(file -> addedPaths.add(directory + file.asText()));
    for (JsonNode file : marker.path("removed")) {
      if (objectsByPath.containsKey(directory + file.asText())) {
        throw createDeadFileException(directory + file.asText(), "replaced");
      }
    }
  }

  private StagewriteException createDeadFileException(String path, String state) {
    return StagewriteException.ofInvalidInput(
        "Input '%s' has the file %s, which Databricks %s. Run VACUUM on the directory, or name the files that its _committed_ markers list",
        name, prefix.resolve(path), state);
  }
}

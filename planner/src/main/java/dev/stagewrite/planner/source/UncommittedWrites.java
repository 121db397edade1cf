package dev.stagewrite.planner.source;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.Environment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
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
              "((?:[^/]*/)*)\\.([^._/][^/]*\\.(?:parquet|csv|tsv|jsonl|ndjson)(?:\\.gz|\\.zst)?)\\.[A-Za-z0-9]{6}"));

  private static final Pattern TRANSACTION_FILE_PATTERN =
      Pattern.compile("(?<directory>(?:.*/)?)[^/]*-tid-(?<id>[0-9]+)-[^/]*");
  private static final Pattern COMMIT_MARKER_PATTERN = Pattern.compile("(?:.*/)?_committed_[0-9]+");

  private final String name;
  private final Location prefix;
  private final Map<String, ObjectInfo> objectsByPath;
  private final Set<String> unfinishedPaths = new HashSet<>();
  private final List<String> commitMarkerPaths = new ArrayList<>();
  private final Queue<FileListing.Problem> problems = new ConcurrentLinkedQueue<>();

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
      // The write can add rows to any directory below its output, not only to that of this file.
      addUnfinishedWrite(staging.group("output") + "_SUCCESS", path);
    }
    for (Pattern pattern : TRANSFER_PATTERNS) {
      Matcher transfer = pattern.matcher(path);
      String finalPath = transfer.matches() ? transfer.group(1) + transfer.group(2) : path;
      if (!objectsByPath.containsKey(finalPath)
          && !InputListing.HIDDEN_PATTERN.matcher(finalPath).find()) {
        addUnfinishedWrite(path, path);
      }
    }
    if (COMMIT_MARKER_PATTERN.matcher(path).matches()) {
      commitMarkerPaths.add(path);
    }
  }

  /** Returns what the checks have found, ordered by location. */
  List<FileListing.Problem> listProblems() {
    return problems.stream().sorted(Comparator.comparing(FileListing.Problem::location)).toList();
  }

  private void addUnfinishedWrite(String problemPath, String stagedPath) {
    if (unfinishedPaths.add(problemPath)) {
      problems.add(
          new FileListing.Problem(
              prefix.resolve(problemPath),
              describeUnfinishedWrite(name, prefix.resolve(stagedPath))));
    }
  }

  static String describeUnfinishedWrite(String name, Location stagedFile) {
    return String.format(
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
      addDeadFile(path, "never committed");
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
        addDeadFile(path, "never committed");
      }
    }
  }

  private void readCommitMarker(ObjectStore store, String path, Set<String> addedPaths) {
    JsonNode marker;
    try {
      marker = Json.MAPPER.readTree(store.readObject(prefix.resolve(path)));
    } catch (IOException e) {
      problems.add(
          new FileListing.Problem(
              prefix.resolve(path),
              "Input '%s' has the commit marker %s, which is not JSON"
                  .formatted(name, prefix.resolve(path))));
      return;
    } catch (StagewriteException e) {
      if (FileSources.isOutage(e)) {
        throw e;
      }
      problems.add(
          new FileListing.Problem(prefix.resolve(path), StagewriteException.describeFailure(e)));
      return;
    }
    String directory = path.substring(0, path.lastIndexOf('/') + 1);
    marker.path("added").forEach(file -> addedPaths.add(directory + file.asText()));
    for (JsonNode file : marker.path("removed")) {
      if (objectsByPath.containsKey(directory + file.asText())) {
        addDeadFile(directory + file.asText(), "replaced");
      }
    }
  }

  private void addDeadFile(String path, String state) {
    problems.add(
        new FileListing.Problem(
            prefix.resolve(path),
            String.format(
                "Input '%s' has the file %s, which Databricks %s. Run VACUUM on the directory, or name the files that its _committed_ markers list",
                name, prefix.resolve(path), state)));
  }
}

package dev.stagewrite.planner.source;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.ListPage;
import dev.stagewrite.core.storage.LocalFiles;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.LocationNotAllowedException;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.TableLayout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses a prefix that contains a table or lies inside one. A table's directory also holds
 * uncommitted and deleted files, which only its metadata tells apart.
 */
final class TableDirectories {
  private static final Logger LOGGER = LoggerFactory.getLogger(TableDirectories.class);

  private static final Pattern MARKER_PATTERN =
      Pattern.compile(
          "(?:^|/)(?:_delta_log/|\\.hoodie/|_spark_metadata/|_jobs/[^/]+/plans/|_states/"
              + TableLayout.COPY_MARKER_JOB_ID
              + "/|metadata/[^/]+\\.metadata\\.json(?:\\.gz)?$)");

  /** The paths below its root at which a table may have data files. */
  private static final Pattern ICEBERG_DATA_PATTERN =
      Pattern.compile("(?s)(data|_exchange|[^/]+=[^/]*)(/.*)?");

  private static final Pattern DELTA_DATA_PATTERN =
      Pattern.compile("(?s)(_change_data|[^/]+=[^/]*)(/.*)?|[A-Za-z0-9]{2}(/[^/]+[.=].*)?");
  private static final Pattern PARTITION_PATTERN = Pattern.compile("(?s)[^/]+=.*");

  /** The paths that Iceberg's libraries, Stagewrite and Hudi give to data files. */
  private static final Pattern TABLE_FILE_PATTERN =
      Pattern.compile(
          "(?s).*/(data/(.*/)?[0-9]+-([0-9]+-)?UUID(-[0-9]+)*|UUID(-[0-9]+)?_[-0-9]+_[0-9]{14,17})\\.parquet"
              .replace("UUID", "[0-9a-f]{8}(-?[0-9a-f]{4}){3}-?[0-9a-f]{12}"));

  private volatile boolean isAccessDenied;

  /** The denied ancestors at which a table would have data files below the prefix. */
  private final NavigableSet<Location> deniedRoots = new ConcurrentSkipListSet<>();

  private final ObjectStore store;
  private final String name;
  private final Location prefix;

  private TableDirectories(ObjectStore store, String name, Location prefix) {
    this.store = store;
    this.name = name;
    this.prefix = prefix;
  }

  /** Checks the {@code path} of an object below {@code prefix}. */
  static void checkDescendant(String name, Location prefix, String path) {
    if (MARKER_PATTERN.matcher(path).find()) {
      throw StagewriteException.ofInvalidInput(
          "Input '%s' at %s holds a table (%s), whose directory may include uncommitted or deleted files. For an Iceberg table, give its location or its current metadata file; it must have a committed version. For another table, name its current data files, or export it",
          name, prefix, path);
    }
  }

  /**
   * Looks for a table's metadata, and for an unfinished write, in the directories above {@code
   * prefix}. Returns false if access to any of them was denied. The files of a table cannot be told
   * from plain ones, so a prefix that is named like a data directory of a denied ancestor is
   * refused, unless it is at or below one of {@link Environment#plainPrefixes}.
   */
  static boolean checkAncestors(Environment environment, String name, Location prefix) {
    // A user who may read the prefix learns only whether it lies inside a table.
    environment.checkRead(prefix);
    TableDirectories checker =
        new TableDirectories(environment.withRights(null).store(), name, prefix);
    Location resolved = InputListing.resolveLinks(prefix);
    List<Runnable> probes = new ArrayList<>();
    for (Location ancestor : resolved.listAncestors()) {
      checker.addProbes(ancestor, resolved.uri().substring(ancestor.uri().length() + 1), probes);
    }
    environment.parallelism().forEach(probes, Runnable::run);
    if (!checker.deniedRoots.isEmpty()
        && environment.plainPrefixes().stream()
            .map(InputListing::resolveLinks)
            .noneMatch(plain -> plain.equals(resolved) || plain.relativize(resolved).isPresent())) {
      throw StagewriteException.ofInvalidInput(
          "Input '%s' at %s may be a directory of a table at %s, with uncommitted or deleted files, because access to the metadata there is denied. Allow reading and listing it, or name the files to read. If the input belongs to no table, add %s to %s where the job is planned (on a cluster, on the coordinators)",
          name,
          prefix,
          checker.deniedRoots.first(),
          InputGlob.parseGlob(name, resolved).map(InputGlob::getPrefix).orElse(resolved),
          Environment.PLAIN_PREFIXES_VARIABLE);
    }
    return !checker.isAccessDenied;
  }

  /**
   * Refuses a {@code file} that is named like a table's, for a prefix with unreadable ancestors.
   */
  static void checkFileName(String name, Location file) {
    if (TABLE_FILE_PATTERN.matcher(file.uri()).matches()) {
      throw StagewriteException.ofInvalidInput(
          "Input '%s' has the file %s, which is named like a data file of a table, and access to the directories above the input is denied. It may include uncommitted or deleted files. Allow reading and listing those directories and give the table's location, or name the files to read",
          name, file);
    }
  }

  /** Returns false if access was denied. */
  private boolean runProbe(Runnable probe) {
    try {
      probe.run();
      return true;
    } catch (LocationNotAllowedException e) {
      isAccessDenied = true;
      LOGGER.debug("The node may not look for a table above an input", e);
    } catch (StagewriteException e) {
      // The credentials may cover only the input. Every local ancestor is searchable,
      // so there a failure shows a marker that exists and cannot be read.
      if (e.getCode() != ErrorCode.ACCESS_DENIED || prefix.isLocal()) {
        throw e;
      }
      isAccessDenied = true;
      LOGGER.debug("Cannot look for a table above an input", e);
    }
    return false;
  }

  private static boolean isRegularFile(Location location) {
    try {
      return LocalFiles.isRegularFile(location.toPath());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void addProbes(Location root, String path, List<Runnable> probes) {
    // Any path can be a partition of Hudi, but its format prescribes names for checkFileName.
    probes.add(
        () ->
            runProbe(
                () ->
                    checkOtherTable(
                        root,
                        "Hudi",
                        store.headObject(root.resolve(".hoodie/hoodie.properties")).isPresent())));
    Consumer<Runnable> addRequiredProbe =
        probe ->
            probes.add(
                () -> {
                  if (!runProbe(probe)) {
                    deniedRoots.add(root);
                  }
                });
    if (ICEBERG_DATA_PATTERN.matcher(path).matches()) {
      addRequiredProbe.accept(() -> checkIcebergTable(root));
    }
    boolean isLinkedFile = prefix.isLocal() && !path.contains("/") && isRegularFile(prefix);
    if (isLinkedFile || DELTA_DATA_PATTERN.matcher(path).matches()) {
      addRequiredProbe.accept(() -> checkLog(root, "Delta", "_delta_log"));
    }
    if (isLinkedFile || PARTITION_PATTERN.matcher(path).matches()) {
      addRequiredProbe.accept(() -> checkLog(root, "Hudi", ".hoodie"));
      addRequiredProbe.accept(() -> checkLog(root, "Spark streaming", "_spark_metadata"));
      addRequiredProbe.accept(() -> checkUnfinishedWrite(root, path));
    }
  }

  private void checkIcebergTable(Location root) {
    if (store.headObject(root.resolve("metadata/version-hint.text")).isPresent()
        || findObject(store, root.resolve("metadata"), path -> path.contains(".metadata.json"))
            .isPresent()
        || findObject(store, root.resolve("_jobs"), path -> path.contains("/plans/")).isPresent()
        || store
            .headObject(new TableLayout(root).getJobState(TableLayout.COPY_MARKER_JOB_ID))
            .isPresent()) {
      throw StagewriteException.ofInvalidInput(
          "Input '%s' at %s lies inside the Iceberg table %s, and may include uncommitted or deleted files. Give the table's location or its current metadata file, and filter in the query",
          name, prefix, root);
    }
  }

  private void checkLog(Location root, String format, String logName) {
    checkOtherTable(root, format, hasObjects(root.resolve(logName)));
  }

  private void checkOtherTable(Location root, String format, boolean isTable) {
    if (isTable) {
      throw StagewriteException.ofInvalidInput(
          "Input '%s' at %s lies inside the %s table %s, and may include uncommitted or deleted files. Name the table's current data files, or export it as Parquet or Iceberg",
          name, prefix, format, root);
    }
  }

  private void checkUnfinishedWrite(Location root, String partitionPath) {
    Optional<Location> stagedFile =
        findObject(
            store,
            root.resolve("_temporary"),
            path -> path.contains("/task_") && path.contains("/" + partitionPath + "/"));
    if (stagedFile.isPresent()) {
      throw StagewriteException.ofInvalidInput(
          "%s", UncommittedWrites.describeUnfinishedWrite(name, stagedFile.get()));
    }
  }

  private boolean hasObjects(Location directory) {
    return findObject(store, directory, path -> true).isPresent();
  }

  /** Returns the first object whose path below {@code directory} satisfies {@code condition}. */
  static Optional<Location> findObject(
      ObjectStore store, Location directory, Predicate<String> condition) {
    String token = null;
    do {
      ListPage page = store.listPage(directory, ObjectStore.Depth.DESCENDANTS, token);
      for (ObjectInfo object : page.objects()) {
        if (directory.relativize(object.location()).filter(condition).isPresent()) {
          return Optional.of(object.location());
        }
      }
      token = page.nextToken();
    } while (token != null);
    return Optional.empty();
  }
}

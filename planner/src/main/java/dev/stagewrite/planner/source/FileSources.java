package dev.stagewrite.planner.source;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.Column;
import dev.stagewrite.input.TextFormat;
import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.parquet.predicate.RowPredicate;
import dev.stagewrite.parquet.predicate.ValueRange;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Opens some directories of a listed input. The files of the others are not read. */
final class FileSources {
  private final FileListing listing;
  private final DirectoryColumns directoryColumns;
  private final Opener opener;

  /** One location in each directory, by the directory's URI, in input order. */
  private final Map<String, Location> locationsByDirectory = new LinkedHashMap<>();

  /** Creates the source of a file format. */
  @FunctionalInterface
  interface Opener {
    /** {@code schemaFiles} supply columns and types if they can be read, but no rows. */
    InputSource openFiles(
        DirectoryColumns directories, List<ObjectInfo> files, List<ObjectInfo> schemaFiles);
  }

  FileSources(Environment environment, FileListing listing, Opener opener) {
    this.listing = listing;
    this.opener = opener;
    List<Location> locations = listing.listLocations();
    directoryColumns =
        isText()
            ? new DirectoryColumns(locations)
            : ParquetSource.inferDirectoryColumns(environment, locations, listing.files());
    locations.forEach(
        file -> locationsByDirectory.putIfAbsent(DirectoryColumns.getDirectory(file), file));
  }

  /** Returns the input at {@code locations}, whose format follows from the names of its files. */
  static FileSources of(
      Environment environment,
      String name,
      List<Location> locations,
      FileListing listing,
      TextSettings textSettings,
      ReadOptions parquetOptions) {
    return new FileSources(
        environment,
        listing,
        (directories, files, schemaFiles) ->
            textSettings
                .findOptions(name, files)
                .<InputSource>map(
                    options ->
                        new TextSource(
                            environment,
                            options,
                            locations,
                            directories,
                            files,
                            textSettings.timeZone()))
                .orElseGet(
                    () ->
                        new ParquetSource(
                            environment,
                            name,
                            locations,
                            directories,
                            files,
                            schemaFiles,
                            parquetOptions)));
  }

  Set<String> listDirectories() {
    return locationsByDirectory.keySet();
  }

  boolean isText() {
    return listing.files().stream()
        .anyMatch(file -> TextFormat.Kind.findKind(file.location()).isPresent());
  }

  /** Returns whether a filter could exclude some directories by their names. */
  boolean isPartitioned() {
    return locationsByDirectory.size() > 1 && !getDirectoryColumns().isEmpty();
  }

  List<Column> getDirectoryColumns() {
    return directoryColumns.getColumns();
  }

  Map<String, @Nullable String> getValues(String directory) {
    return directoryColumns.getValues(requireNonNull(locationsByDirectory.get(directory)));
  }

  InputSource openAllDirectories() {
    return openDirectories(listDirectories(), /* readsOtherSchemas= */ false);
  }

  /**
   * Opens the files of {@code directories}. A source needs a schema, so an empty set stands for the
   * last file that can be read.
   *
   * @param readsOtherSchemas whether the readable Parquet files of the other directories add their
   *     columns
   */
  InputSource openDirectories(Set<String> directories, boolean readsOtherSchemas) {
    Predicate<Location> isSelected =
        file -> directories.contains(DirectoryColumns.getDirectory(file));
    for (FileListing.Problem problem : listing.problems()) {
      if (listing.files().isEmpty() || isSelected.test(problem.location())) {
        throw StagewriteException.ofInvalidInput("%s", problem.message());
      }
    }
    List<ObjectInfo> schemaFiles =
        readsOtherSchemas
            ? listing.files().stream().filter(file -> !isSelected.test(file.location())).toList()
            : List.of();
    if (!directories.isEmpty()) {
      return opener.openFiles(
          directoryColumns,
          listing.files().stream().filter(file -> isSelected.test(file.location())).toList(),
          schemaFiles);
    }
    List<ObjectInfo> firstFiles =
        listing.files().stream()
            .filter(
                file ->
                    file.location()
                        .equals(
                            locationsByDirectory.get(
                                DirectoryColumns.getDirectory(file.location()))))
            .toList();
    for (int index = firstFiles.size() - 1; ; index--) {
      try {
        return opener.openFiles(directoryColumns, List.of(firstFiles.get(index)), schemaFiles);
      } catch (StagewriteException e) {
        if (index == 0 || isOutage(e)) {
          throw e;
        }
      }
    }
  }

  /** Returns whether {@code failure} may be temporary, and so says nothing about one file. */
  static boolean isOutage(StagewriteException failure) {
    return !failure.getCode().isConclusive();
  }

  /**
   * Returns the directories in which a row can satisfy all filters of one of {@code scans}. Only
   * the partition columns of {@code source} count: a stored column may contradict its directory.
   */
  Set<String> selectDirectories(InputSource source, List<List<InputFilter>> scans) {
    List<String> partitionNames = source.getPartitionColumns();
    List<Column> listedColumns = getDirectoryColumns();
    RowPredicate predicate =
        RowPredicate.ofAny(
            scans.stream()
                .map(filters -> RowPredicate.parseFilters(filters, source.getColumns()))
                .toList());
    return listDirectories().stream()
        .filter(
            directory -> {
              Map<String, @Nullable String> values = getValues(directory);
              return predicate.mayMatch(
                  column ->
                      partitionNames.contains(column.name())
                              && listedColumns.contains(column)
                              && values.containsKey(column.name())
                          ? ValueRange.ofConstant(column.type(), values.get(column.name()))
                          : ValueRange.UNKNOWN);
            })
        .collect(Collectors.toSet());
  }

  InputInventory.Entry toInventoryEntry(Set<String> readDirectories) {
    return new InputInventory.Entry(
        listing.files(),
        listing.problems(),
        readDirectories.containsAll(listDirectories()) ? null : new TreeSet<>(readDirectories),
        null,
        null,
        null,
        null);
  }
}

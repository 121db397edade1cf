package dev.stagewrite.planner.source;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.LocalFiles;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.table.Environment;
import java.io.IOException;
import java.nio.file.FileSystemLoopException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Selects the data files below a prefix, and refuses a prefix whose files would give missing or
 * repeated rows.
 */
public final class InputListing {
  static final Pattern HIDDEN_PATTERN =
      Pattern.compile("(?:^|/)(?:\\.|_(?![^/]*=[^/]*/))|\\._COPYING_$");
  private static final List<String> EXTENSIONS =
      List.of(".parquet", ".csv", ".tsv", ".jsonl", ".ndjson");

  private InputListing() {}

  static FileListing listFiles(Environment environment, String name, Location prefix) {
    return listFiles(environment, name, prefix, null);
  }

  /**
   * Lists the files that {@code glob}, whose directory is {@code prefix}, selects; null selects
   * all.
   */
  static FileListing listFiles(
      Environment environment, String name, Location prefix, @Nullable InputGlob glob) {
    Supplier<List<ObjectInfo>> listing =
        environment.parallelism().startTask(() -> ParallelListing.listObjects(environment, prefix));
    boolean areAncestorsReadable = TableDirectories.checkAncestors(environment, name, prefix);
    if (prefix.isLocal()) {
      listLinks(name, prefix.toPath(), glob)
          .forEach(link -> TableDirectories.checkAncestors(environment, name, link));
    }
    Map<String, ObjectInfo> objectsByPath = new LinkedHashMap<>();
    for (ObjectInfo object : listing.get()) {
      String path = prefix.getListedPath(object.location());
      if (glob == null || glob.mayAffectFiles(path)) {
        objectsByPath.put(path, object);
      }
    }
    UncommittedWrites writes = new UncommittedWrites(name, prefix, objectsByPath);
    Map<String, ObjectInfo> selectedObjects = new HashMap<>(objectsByPath);
    selectedObjects.keySet().removeIf(path -> glob != null && !glob.matchesPath(path));
    List<ObjectInfo> files = new ArrayList<>();
    List<FileListing.Problem> problems = new ArrayList<>();
    Set<String> markerPaths = findDirectoryMarkers(objectsByPath);
    objectsByPath.forEach(
        (path, object) -> {
          TableDirectories.checkDescendant(name, prefix, path);
          if (HIDDEN_PATTERN.matcher(path).find()) {
            writes.checkHiddenFile(path);
          } else if (!markerPaths.contains(path) && selectedObjects.containsKey(path)) {
            findCopy(name, object, path, selectedObjects).ifPresent(problems::add);
            writes.checkDataFile(path);
            if (!areAncestorsReadable) {
              TableDirectories.checkFileName(name, object.location());
            }
            files.add(object);
          }
        });
    writes.checkRemovedFiles(environment);
    problems.addAll(writes.listProblems());
    return new FileListing(files, problems);
  }

  /** Returns the paths of the empty objects by which consoles, Hadoop and EMR mark a directory. */
  private static Set<String> findDirectoryMarkers(Map<String, ObjectInfo> objectsByPath) {
    List<String> emptyPaths =
        objectsByPath.entrySet().stream()
            .filter(entry -> entry.getValue().sizeBytes() == 0)
            .map(Map.Entry::getKey)
            .toList();
    NavigableSet<String> paths =
        new TreeSet<>(emptyPaths.isEmpty() ? Set.of() : objectsByPath.keySet());
    return emptyPaths.stream()
        .filter(
            path ->
                path.isEmpty()
                    || path.endsWith("/")
                    || path.endsWith("_$folder$")
                    || Objects.toString(paths.ceiling(path + "/"), "").startsWith(path + "/"))
        .collect(Collectors.toSet());
  }

  /** Transfer programs and editors append a suffix to the name of the file that they copy. */
  private static Optional<FileListing.Problem> findCopy(
      String name, ObjectInfo object, String path, Map<String, ObjectInfo> objectsByPath) {
    for (String extension : EXTENSIONS) {
      int start = findLastExtension(path, extension);
      int end = start + extension.length();
      ObjectInfo original =
          start >= 0 && end < path.length() ? objectsByPath.get(path.substring(0, end)) : null;
      if (original == null && start >= 0 && path.substring(end).equalsIgnoreCase(".zst")) {
        String stem = path.substring(0, end);
        original = objectsByPath.getOrDefault(stem + ".gz", objectsByPath.get(stem + ".GZ"));
      }
      if (original != null && object.sizeBytes() > 0) {
        return Optional.of(
            new FileListing.Problem(
                object.location(),
                String.format(
                    "Input '%s' has %s beside %s, of which it may be a temporary or backup copy. Delete or rename it, or name the files to read",
                    name, object.location(), original.location().getName())));
      }
    }
    return Optional.empty();
  }

  /** Returns the last index of {@code extension} in the name at the end of {@code path}, or -1. */
  private static int findLastExtension(String path, String extension) {
    int nameStart = path.lastIndexOf('/') + 1;
    int index = path.lastIndexOf('.');
    while (index >= nameStart
        && !path.regionMatches(/* ignoreCase= */ true, index, extension, 0, extension.length())) {
      index = path.lastIndexOf('.', index - 1);
    }
    return index >= nameStart ? index : -1;
  }

  /**
   * Returns the links to directories below {@code root}, and one link to a file for each directory
   * of such targets. Refuses a link to a missing target, such as a volume that is not mounted,
   * which a listing omits.
   */
  private static List<Location> listLinks(String name, Path root, @Nullable InputGlob glob) {
    List<Location> links = new ArrayList<>();
    Set<Path> targetDirectories = new HashSet<>();
    try {
      Files.walkFileTree(
          root,
          Set.of(FileVisitOption.FOLLOW_LINKS),
          Integer.MAX_VALUE,
          new SimpleFileVisitor<>() {
            /** The target of a missing link may be a file or a directory. */
            private boolean mayAffectFiles(Path path) {
              String relativePath = root.relativize(path).toString();
              return glob == null
                  || glob.matchesPath(relativePath)
                  || glob.mayAffectFiles(relativePath + "/");
            }

            @Override
            public FileVisitResult preVisitDirectory(Path path, BasicFileAttributes attributes)
                throws IOException {
              if (!path.equals(root)
                  && mayAffectFiles(path)
                  && LocalFiles.isSymbolicLink(path)
                  && !HIDDEN_PATTERN.matcher(root.relativize(path) + "/").find()) {
                links.add(Location.of(path));
              }
              return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFile(Path path, BasicFileAttributes attributes)
                throws IOException {
              if (!mayAffectFiles(path)) {
                return FileVisitResult.CONTINUE;
              }
              if (attributes.isSymbolicLink()
                  && !HIDDEN_PATTERN.matcher(root.relativize(path) + "/").find()) {
                throw StagewriteException.ofInvalidInput(
                    "Input '%s' has the symbolic link %s, whose target %s does not exist. Restore the target, or delete the link",
                    name, path, Files.readSymbolicLink(path));
              }
              if (LocalFiles.isSymbolicLink(path)
                  && !HIDDEN_PATTERN.matcher(root.relativize(path).toString()).find()
                  && targetDirectories.add(path.toRealPath().getParent())) {
                links.add(Location.of(path));
              }
              return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path path, IOException failure)
                throws IOException {
              return failure instanceof NoSuchFileException
                  ? FileVisitResult.CONTINUE
                  : super.visitFileFailed(path, failure);
            }
          });
      return links;
    } catch (FileSystemLoopException e) {
      throw StagewriteException.ofInvalidInput(
          "Input '%s' has the symbolic link %s to a directory that contains it", name, e.getFile());
    } catch (IOException e) {
      throw new StagewriteException(ErrorCode.FAILURE, "Cannot list " + root + ": " + e, e);
    }
  }

  /** Refuses a file that is named twice, directly or through a symbolic link. */
  public static void checkDistinct(String name, List<ObjectInfo> files) {
    Map<Location, Location> locationsByTarget = new HashMap<>();
    for (ObjectInfo file : files) {
      Location location = file.location();
      Location previous = locationsByTarget.put(resolveLinks(location), location);
      if (previous != null) {
        throw StagewriteException.ofInvalidInput(
            "Input '%s' includes %s twice%s, which would double its rows",
            name,
            previous,
            previous.equals(location) ? "" : " (through a symbolic link, as " + location + ")");
      }
    }
  }

  static Location resolveLinks(Location location) {
    try {
      return location.isLocal() ? Location.of(location.toPath().toRealPath()) : location;
    } catch (NoSuchFileException e) {
      return location;
    } catch (IOException e) {
      throw new StagewriteException(ErrorCode.FAILURE, "Cannot read " + location + ": " + e, e);
    }
  }
}

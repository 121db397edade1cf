package dev.stagewrite.core.table;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.StagewriteException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Refuses to change a local table on an NFS mount that caches names or does not share locks. */
public final class MountChecker {
  private static final Path MOUNTS_FILE = Path.of("/proc/self/mounts");

  private MountChecker() {}

  /** Checks the mount of a local table. Only Linux shows mount options. */
  public static void checkTable(Table table) {
    if (table.getLocation().isLocal() && !Files.notExists(MOUNTS_FILE)) {
      try {
        checkMounts(
            table.getLocation().toPath().toFile().getCanonicalPath(),
            Files.readAllLines(MOUNTS_FILE, ISO_8859_1));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /**
   * {@code mounts} are the lines of {@code /proc/self/mounts}, with one character for each byte.
   */
  static void checkMounts(String realPath, List<String> mounts) {
    String escapedPath =
        new String(realPath.getBytes(UTF_8), ISO_8859_1)
                .replace("\\", "\\134")
                .replace(" ", "\\040")
                .replace("\t", "\\011")
                .replace("\n", "\\012")
            + "/";
    mounts.stream()
        .map(line -> line.split(" ", -1))
        .filter(fields -> escapedPath.startsWith(fields[1].equals("/") ? "/" : fields[1] + "/"))
        .reduce((first, second) -> second[1].length() >= first[1].length() ? second : first)
        .filter(fields -> fields[2].matches("nfs4?"))
        .map(fields -> listMissingOptions(List.of(fields[3].split(",", -1))))
        .filter(missingOptions -> !missingOptions.isEmpty())
        .ifPresent(
            missingOptions -> {
              throw StagewriteException.ofInvalidInput(
                  "Table %s is on NFS, where a commit can be lost unless it is mounted with: %s",
                  realPath, String.join(",", missingOptions));
            });
  }

  private static List<String> listMissingOptions(List<String> options) {
    List<String> missingOptions =
        new ArrayList<>(List.of("hard", "lookupcache=none", "local_lock=none"));
    missingOptions.removeAll(options);
    if (options.stream().noneMatch(option -> option.matches("vers=4\\.[1-9]"))) {
      missingOptions.add("vers=4.1");
    }
    if (!options.containsAll(List.of("acregmax=0", "acdirmax=0"))) {
      missingOptions.add("actimeo=0");
    }
    return missingOptions;
  }
}

package dev.stagewrite.planner.refresh;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.input.FieldMapping;
import dev.stagewrite.input.InputDelete;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.input.TextFormat;
import dev.stagewrite.input.text.TextFile;
import dev.stagewrite.input.text.TextOptions;
import dev.stagewrite.input.text.csv.CsvRowReader;
import dev.stagewrite.planner.source.Compaction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * How the files of an input differ from those that the base version's job pinned. A file with other
 * delete files is both removed and added.
 *
 * @param sizeBytes that of the current files
 * @param newFiles the current files that have the rows of {@code added}
 * @param compacted the old files with the other rows of {@code newFiles}, which a compaction copied
 * @param isIdentical whether the same files come in the same order
 */
public record FileChanges(
    long sizeBytes,
    PinnedInput added,
    PinnedInput removed,
    List<InputFile> newFiles,
    List<InputFile> compacted,
    boolean isIdentical) {
  /** The CSV heads that are read at once, each with a few megabytes of heap. */
  private static final int CONCURRENT_HEAD_COUNT = 16;

  /** The planner reads and verifies the files that an input has lost, if they are this small. */
  private static final long MAXIMUM_VERIFIED_BYTES = 64_000_000;

  /**
   * Compares two states of an input.
   *
   * @param compactions the rewrites between them, whose files are known to have equal rows
   * @throws FullRunException if equal files would give other rows
   */
  public static FileChanges of(
      Environment environment,
      PinnedInput previous,
      PinnedInput current,
      List<Compaction> compactions) {
    if (!describeSchema(previous).equals(describeSchema(current))) {
      throw new FullRunException(
          "The columns of input '" + current.name() + "' or their types have changed");
    }
    List<PinnedInput> states = new ArrayList<>(List.of(previous));
    compactions.forEach(
        compaction -> states.addAll(List.of(compaction.before(), compaction.after())));
    states.add(current);
    Map<InputFile, Integer> pinnedCounts = countChanges(List.of(previous, current));
    List<InputFile> unpinned = listFiles(pinnedCounts, 1);
    List<InputFile> replaced = listFiles(pinnedCounts, -1);
    Map<InputFile, Integer> counts = compactions.isEmpty() ? pinnedCounts : countChanges(states);
    List<InputFile> compacted = List.of();
    if (!subtractFiles(listFiles(counts, 1), unpinned).isEmpty()) {
      if (subtractFiles(listFiles(counts, -1), replaced).isEmpty()) {
        compacted = subtractFiles(replaced, listFiles(counts, -1));
      } else {
        // A row can be in an added and in a removed file that neither job pinned.
        counts = pinnedCounts;
      }
    }
    List<InputFile> added = listFiles(counts, 1);
    checkDialects(environment, previous, current, counts);
    return new FileChanges(
        current.sumSizeBytes(),
        deriveInput(current, "added", added, states),
        deriveInput(previous, "removed", listFiles(counts, -1), states),
        subtractFiles(added, unpinned).isEmpty() ? added : unpinned,
        compacted,
        previous.files().size() == current.files().size()
            && countEqualFiles(previous.files(), current.files()) == current.files().size());
  }

  /** Returns how often each file is added, less removed, within each pair of {@code states}. */
  private static Map<InputFile, Integer> countChanges(List<PinnedInput> states) {
    Map<InputFile, Integer> counts = new LinkedHashMap<>();
    for (int index = 0; index < states.size(); index += 2) {
      List<InputFile> oldFiles = states.get(index).files();
      List<InputFile> newFiles = states.get(index + 1).files();
      int equalCount = countEqualFiles(oldFiles, newFiles);
      oldFiles
          .subList(equalCount, oldFiles.size())
          .forEach(file -> counts.merge(removeOffsets(file), -1, Integer::sum));
      newFiles
          .subList(equalCount, newFiles.size())
          .forEach(file -> counts.merge(removeOffsets(file), 1, Integer::sum));
    }
    return counts;
  }

  /** Returns the files whose count has {@code sign}, each as often as its count says. */
  private static List<InputFile> listFiles(Map<InputFile, Integer> counts, int sign) {
    List<InputFile> files = new ArrayList<>();
    counts.forEach(
        (file, count) -> files.addAll(Collections.nCopies(Math.max(0, sign * count), file)));
    return files;
  }

  /** Returns {@code files} without one occurrence for each of {@code storedFiles}. */
  private static List<InputFile> subtractFiles(List<InputFile> files, List<InputFile> storedFiles) {
    Map<InputFile, Integer> counts = new HashMap<>();
    storedFiles.forEach(file -> counts.merge(file, 1, Integer::sum));
    List<InputFile> remainingFiles = new ArrayList<>();
    for (InputFile file : files) {
      if (counts.merge(removeOffsets(file), -1, Integer::sum) < 0) {
        remainingFiles.add(file);
      }
    }
    return remainingFiles;
  }

  /**
   * Returns files with exactly those rows of {@code currentFiles} that are not in {@code added},
   * and possibly with other rows that both jobs pinned.
   */
  List<InputFile> listCommonFiles(List<InputFile> currentFiles) {
    return Stream.concat(subtractFiles(currentFiles, newFiles).stream(), compacted.stream())
        .toList();
  }

  /** Returns the length of the common prefix, which after an append is every old file. */
  private static int countEqualFiles(List<InputFile> first, List<InputFile> second) {
    int count = 0;
    while (count < Math.min(first.size(), second.size())
        && removeOffsets(first.get(count)).equals(removeOffsets(second.get(count)))) {
      count++;
    }
    return count;
  }

  /** Returns the changes of an input that has none. */
  public static FileChanges ofNone(PinnedInput current) {
    PinnedInput empty = current.withFiles(List.of());
    return new FileChanges(current.sumSizeBytes(), empty, empty, List.of(), List.of(), true);
  }

  /** Returns changes that add one byte of the last file, for estimates. */
  public static FileChanges ofTinyAddition(PinnedInput current) {
    return new FileChanges(
        current.sumSizeBytes(),
        current.withFiles(
            current.files().stream()
                .skip(Math.max(0, current.files().size() - 1))
                .map(file -> file.withByteRange(0, 1))
                .toList()),
        current.withFiles(List.of()),
        List.of(),
        List.of(),
        false);
  }

  /** A stored file has no offsets. */
  static InputFile removeOffsets(InputFile file) {
    return new InputFile(
        file.location(),
        file.sizeBytes(),
        file.etag(),
        file.partitionValues(),
        null,
        null,
        List.of(),
        null,
        file.deletes(),
        file.crc32c(),
        null);
  }

  /**
   * Returns everything but the files that decides the rows of {@code input}, as a batch sees it.
   */
  private static JsonNode describeSchema(PinnedInput input) {
    ObjectNode schema = Json.MAPPER.valueToTree(input.withFiles(List.of()));
    schema.remove("credentialSource");
    schema
        .properties()
        .forEach(
            property -> {
              if (property.getValue() instanceof ObjectNode format) {
                format.remove(List.of("equalitySchemas", "dialects"));
              }
            });
    return schema;
  }

  /** Only sampled files have a stated dialect, and a new file moves the sample of a large input. */
  private static void checkDialects(
      Environment environment,
      PinnedInput previous,
      PinnedInput current,
      Map<InputFile, Integer> counts) {
    TextFormat oldFormat = previous.textFormat();
    TextFormat format = current.textFormat();
    if (oldFormat == null || format == null) {
      return;
    }
    TextOptions options = new TextOptions(format.kind(), current.name(), format.options());
    Predicate<InputFile> hasSameDialect =
        file -> {
          try {
            return CsvRowReader.hasSameDialect(
                new TextFile(environment.store(), file, options), oldFormat, format);
          } catch (StagewriteException e) {
            // The full run reports a failure if it needs this file's head.
            return false;
          }
        };
    List<InputFile> files =
        current.files().stream()
            .filter(file -> counts.getOrDefault(removeOffsets(file), 0) == 0)
            .filter(
                file -> {
                  String uri = file.location().uri();
                  return !Objects.equals(oldFormat.dialects().get(uri), format.dialects().get(uri));
                })
            .toList();
    int index =
        environment
            .parallelism()
            .limitTo(CONCURRENT_HEAD_COUNT)
            .map(files, hasSameDialect::test)
            .indexOf(false);
    if (index >= 0) {
      throw new FullRunException(
          "The unchanged file "
              + files.get(index).location().uri()
              + " is now read with other value formats");
    }
  }

  private static PinnedInput deriveInput(
      PinnedInput input, String kind, List<InputFile> files, List<PinnedInput> states) {
    PinnedInput derived = input.withName(input.name() + " (" + kind + " files)").withFiles(files);
    FieldMapping mapping = input.fieldMapping();
    if (mapping == null) {
      return derived;
    }
    Map<String, String> equalitySchemas = new TreeMap<>();
    states.forEach(
        state -> equalitySchemas.putAll(requireNonNull(state.fieldMapping()).equalitySchemas()));
    return derived.withFieldMapping(
        new FieldMapping(
            mapping.namesById(),
            mapping.idsByName(),
            mapping.nestedPartitionIds(),
            mapping.defaults(),
            equalitySchemas));
  }

  /** Returns false if the input is known to have the same rows, in any order. */
  public boolean hasChangedRows() {
    return !added.files().isEmpty() || !removed.files().isEmpty();
  }

  /** Returns whether files were both added and removed, so that rows may have been copied. */
  public boolean hasBothKinds() {
    return !added.files().isEmpty() && !removed.files().isEmpty();
  }

  /**
   * Refuses changes of which a file can no longer be read as it was pinned.
   *
   * @param current has the files that need no test
   */
  public void checkReadable(Environment environment, PinnedInput current) {
    Set<Location> changedLocations =
        Stream.concat(removed.files().stream(), added.files().stream())
            .map(InputFile::location)
            .collect(Collectors.toSet());
    Set<InputFile> currentFiles =
        current.files().stream()
            .filter(file -> changedLocations.contains(file.location()))
            .map(FileChanges::removeOffsets)
            .collect(Collectors.toSet());
    List<InputFile> files =
        Stream.of(removed.files(), added.files(), compacted)
            .flatMap(List::stream)
            .filter(file -> !currentFiles.contains(file))
            .flatMap(
                file ->
                    Stream.concat(
                        Stream.of(file), file.listDeletes().stream().map(InputDelete::toInputFile)))
            .distinct()
            .toList();
    boolean verifiesContent =
        files.stream().mapToLong(InputFile::sizeBytes).sum() <= MAXIMUM_VERIFIED_BYTES;
    environment
        .parallelism()
        .map(
            files,
            file ->
                Optional.of(file)
                    .filter(
                        unused ->
                            !isReadable(environment, file)
                                || (verifiesContent && isDamaged(environment, file))))
        .stream()
        .flatMap(Optional::stream)
        .findFirst()
        .ifPresent(
            file -> {
              throw new FullRunException(
                  "The rows that input '%s' has lost are unknown, because %s was deleted or overwritten, or is damaged"
                      .formatted(current.name(), file.location()));
            });
  }

  private static boolean isDamaged(Environment environment, InputFile file) {
    Integer crc32c = file.crc32c();
    if (crc32c == null) {
      return false;
    }
    CRC32C checksum = new CRC32C();
    checksum.update(environment.store().readObject(file.location()));
    return (int) checksum.getValue() != crc32c;
  }

  private static boolean isReadable(Environment environment, InputFile file) {
    return environment
        .store()
        .headObject(file.location())
        .filter(object -> file.etag() == null || file.etag().equals(object.etag()))
        .isPresent();
  }
}

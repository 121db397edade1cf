package dev.stagewrite.planner.refresh;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.input.FieldMapping;
import dev.stagewrite.input.InputDelete;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.input.TextFormat;
import dev.stagewrite.planner.source.Compaction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How the files of an input differ from those that the base version's job pinned. A file with other
 * delete files is both removed and added.
 *
 * @param sizeBytes that of the current files
 * @param isIdentical whether the same files come in the same order
 * @param keys null unless all changed rows are known to have one of these keys
 */
public record FileChanges(
    long sizeBytes,
    PinnedInput added,
    PinnedInput removed,
    boolean isIdentical,
    @Nullable ChangedKeys keys) {
  /**
   * Compares two states of an input.
   *
   * @param compactions the rewrites between them, whose files are known to have equal rows
   * @throws FullRunException if equal files would give other rows
   */
  public static FileChanges of(
      PinnedInput previous, PinnedInput current, List<Compaction> compactions) {
    if (!describeSchema(previous).equals(describeSchema(current))) {
      throw new FullRunException(
          "The columns of input '" + current.name() + "' or their types have changed");
    }
    Map<InputFile, Integer> counts = new LinkedHashMap<>(2 * current.files().size());
    List<PinnedInput> states = new ArrayList<>(List.of(previous));
    compactions.forEach(
        compaction -> states.addAll(List.of(compaction.before(), compaction.after())));
    states.add(current);
    for (int index = 0; index < states.size(); index++) {
      int sign = index % 2 == 0 ? -1 : 1;
      states
          .get(index)
          .files()
          .forEach(file -> counts.merge(removeOffsets(file), sign, Integer::sum));
    }
    List<InputFile> added = new ArrayList<>();
    List<InputFile> removed = new ArrayList<>();
    counts.forEach(
        (file, count) ->
            (count > 0 ? added : removed).addAll(Collections.nCopies(Math.abs(count), file)));
    checkDialects(previous, current, counts);
    return new FileChanges(
        current.sumSizeBytes(),
        deriveInput(current, "added", added, states),
        deriveInput(previous, "removed", removed, states),
        previous.files().size() == current.files().size()
            && IntStream.range(0, current.files().size())
                .allMatch(
                    index ->
                        removeOffsets(previous.files().get(index))
                            .equals(removeOffsets(current.files().get(index)))),
        null);
  }

  /** Returns the changes of an input that has none. */
  public static FileChanges ofNone(PinnedInput current) {
    PinnedInput empty = current.withFiles(List.of());
    return new FileChanges(current.sumSizeBytes(), empty, empty, true, null);
  }

  /** Returns changes that add one byte, for estimates. */
  public static FileChanges ofTinyAddition(PinnedInput current) {
    return new FileChanges(
        current.sumSizeBytes(),
        current.withFiles(
            current.files().stream().limit(1).map(file -> file.withByteRange(0, 1)).toList()),
        current.withFiles(List.of()),
        false,
        null);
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

  private static void checkDialects(
      PinnedInput previous, PinnedInput current, Map<InputFile, Integer> counts) {
    TextFormat oldFormat = previous.textFormat();
    TextFormat format = current.textFormat();
    if (oldFormat == null || format == null) {
      return;
    }
    counts.forEach(
        (file, count) -> {
          String uri = file.location().uri();
          if (count == 0
              && !Objects.equals(oldFormat.dialects().get(uri), format.dialects().get(uri))) {
            throw new FullRunException(
                "The unchanged file " + uri + " is now read with other value formats");
          }
        });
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

  /** Returns a copy with other {@code keys}. */
  public FileChanges withKeys(@Nullable ChangedKeys otherKeys) {
    return new FileChanges(sizeBytes, added, removed, isIdentical, otherKeys);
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
    Set<InputFile> currentFiles =
        current.files().stream().map(FileChanges::removeOffsets).collect(Collectors.toSet());
    List<InputFile> files =
        Stream.concat(removed.files().stream(), added.files().stream())
            .filter(file -> !currentFiles.contains(file))
            .flatMap(
                file ->
                    Stream.concat(
                        Stream.of(file), file.listDeletes().stream().map(InputDelete::toInputFile)))
            .distinct()
            .toList();
    environment
        .parallelism()
        .map(files, file -> Optional.of(file).filter(unused -> !isReadable(environment, file)))
        .stream()
        .flatMap(Optional::stream)
        .findFirst()
        .ifPresent(
            file -> {
              throw new FullRunException(
                  "The rows that input '%s' has lost are unknown, because %s was deleted or overwritten"
                      .formatted(current.name(), file.location()));
            });
  }

  private static boolean isReadable(Environment environment, InputFile file) {
    return environment
        .store()
        .headObject(file.location())
        .filter(object -> file.etag() == null || file.etag().equals(object.etag()))
        .isPresent();
  }
}

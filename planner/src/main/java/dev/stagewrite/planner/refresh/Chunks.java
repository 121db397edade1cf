package dev.stagewrite.planner.refresh;

import dev.stagewrite.input.InputFile;
import dev.stagewrite.plan.BatchInput;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The groups of input files by which partial aggregates are stored. A chunk that has lost a file is
 * computed again from its other files, so no removed file is ever read.
 *
 * @param fingerprint identifies the operators that compute the partial aggregates
 * @param files the files of each chunk, by its id
 */
public record Chunks(String fingerprint, Map<Integer, List<InputFile>> files) {
  /**
   * The chunks after a change.
   *
   * @param keptIds the chunks whose stored rows remain valid
   * @param unreadFiles the chunk id of each file that those rows do not cover
   */
  record Update(
      Chunks chunks, Set<Integer> keptIds, IdentityHashMap<InputFile, Integer> unreadFiles) {}

  /**
   * Returns the chunks of {@code currentFiles}. New files fill chunks of a {@code chunkCount}th of
   * them.
   */
  Update applyFiles(List<InputFile> currentFiles, int chunkCount) {
    Map<InputFile, Integer> unassignedCounts = new HashMap<>();
    currentFiles.forEach(
        file -> unassignedCounts.merge(FileChanges.removeOffsets(file), 1, Integer::sum));
    NavigableMap<Integer, List<InputFile>> chunks = new TreeMap<>();
    files.forEach(
        (id, members) -> {
          Map<InputFile, Long> counts =
              members.stream().collect(Collectors.groupingBy(file -> file, Collectors.counting()));
          if (counts.entrySet().stream()
              .allMatch(
                  entry -> unassignedCounts.getOrDefault(entry.getKey(), 0) >= entry.getValue())) {
            members.forEach(file -> unassignedCounts.merge(file, -1, Integer::sum));
            chunks.put(id, new ArrayList<>(members));
          }
        });
    Set<Integer> keptIds = new TreeSet<>(chunks.keySet());
    long chunkBytes = BatchInput.of(currentFiles).sumSizeBytes() / chunkCount + 1;
    int id = chunks.isEmpty() ? 0 : chunks.lastKey();
    long sizeBytes = BatchInput.of(chunks.getOrDefault(id, List.of())).sumSizeBytes();
    IdentityHashMap<InputFile, Integer> unreadFiles = new IdentityHashMap<>();
    for (InputFile file : currentFiles) {
      InputFile stored = FileChanges.removeOffsets(file);
      if (unassignedCounts.merge(stored, -1, Integer::sum) >= 0) {
        if (sizeBytes >= chunkBytes) {
          id++;
          sizeBytes = 0;
        }
        sizeBytes += file.sizeBytes();
        chunks.computeIfAbsent(id, unused -> new ArrayList<>()).add(stored);
        unreadFiles.put(file, id);
      }
    }
    return new Update(new Chunks(fingerprint, chunks), keptIds, unreadFiles);
  }
}

package dev.stagewrite.query.inspect;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.DataFileChecksums;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.query.inspect.FileVerifier.RecordedFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;

/** Divides the files of a version into slices of its manifests, and verifies them. Thread-safe. */
final class ManifestVerifier {
  static final int REPORTED_PROBLEM_COUNT = 100;
  private static final int SLICES_PER_SLOT = 4;
  private static final long MAXIMUM_SLICE_BYTES = 512 << 20;

  /** The bytes that take as long as opening a file does. */
  private static final long FILE_COST_BYTES = 1 << 20;

  private final InspectedVersion version;
  private final Environment environment;

  /** The live entries of a manifest from {@code firstIndex} to before {@code endIndex}. */
  record Slice(ManifestDescriptor manifest, int firstIndex, int endIndex, long sizeBytes) {}

  /** What some slices hold. {@code problems} are the first of {@code problemCount}. */
  record VerificationSummary(
      RowChecksum allRows, RowChecksum resultRows, int problemCount, List<String> problems) {
    static VerificationSummary ofProblems(Collection<String> problems) {
      return new VerificationSummary(
          RowChecksum.EMPTY, RowChecksum.EMPTY, problems.size(), List.copyOf(problems));
    }

    VerificationSummary mergeSummary(VerificationSummary other) {
      return new VerificationSummary(
          allRows.addRows(other.allRows),
          resultRows.addRows(other.resultRows),
          problemCount + other.problemCount,
          Stream.concat(problems.stream(), other.problems.stream())
              .sorted()
              .limit(REPORTED_PROBLEM_COUNT)
              .toList());
    }
  }

  ManifestVerifier(InspectedVersion version) {
    this.version = version;
    this.environment = version.getTable().getEnvironment();
  }

  /** Reads all manifests, and reports those that are damaged and files that are listed twice. */
  List<Slice> listSlices(int slotCount, Consumer<String> problems) {
    List<ManifestDescriptor> manifests =
        readMetadata(
                () -> SnapshotFiles.readManifestList(environment.store(), version.getSnapshot()),
                problems)
            .orElse(List.of());
    Set<Location> locations = ConcurrentHashMap.newKeySet();
    List<List<Long>> fileSizes =
        environment
            .parallelism()
            .limitTo(Runtime.getRuntime().availableProcessors())
            .map(
                manifests,
                manifest -> {
                  List<RecordedFile> files =
                      readMetadata(() -> readEntries(manifest), problems).orElse(List.of());
                  files.stream()
                      .filter(file -> !locations.add(file.location()))
                      .forEach(file -> problems.accept(file.location() + " is listed twice"));
                  return files.stream().map(RecordedFile::sizeBytes).toList();
                });
    long totalCost =
        fileSizes.stream().flatMap(List::stream).mapToLong(size -> size + FILE_COST_BYTES).sum();
    long sliceCost =
        Math.min(MAXIMUM_SLICE_BYTES, totalCost / SLICES_PER_SLOT / Math.max(1, slotCount));
    List<Slice> slices = new ArrayList<>();
    for (int index = 0; index < manifests.size(); index++) {
      List<Long> sizes = fileSizes.get(index);
      long sizeBytes = 0;
      for (int firstIndex = 0, endIndex = 1; endIndex <= sizes.size(); endIndex++) {
        sizeBytes += sizes.get(endIndex - 1);
        if (endIndex == sizes.size()
            || sizeBytes + (endIndex - firstIndex) * FILE_COST_BYTES >= sliceCost) {
          slices.add(new Slice(manifests.get(index), firstIndex, endIndex, sizeBytes));
          firstIndex = endIndex;
          sizeBytes = 0;
        }
      }
    }
    return slices;
  }

  VerificationSummary verifySlice(Engine engine, Path scratchRoot, Slice slice) {
    List<String> problems = new ArrayList<>();
    FileVerifier verifier =
        new FileVerifier(
            environment,
            scratchRoot,
            version.getSchema(),
            version.getMetadata().schemas(),
            problems::add);
    VerificationSummary summary = VerificationSummary.ofProblems(List.of());
    for (RecordedFile file :
        readEntries(slice.manifest()).subList(slice.firstIndex(), slice.endIndex())) {
      RowChecksum rows = verifier.verifyFile(engine, file);
      summary =
          summary.mergeSummary(
              new VerificationSummary(
                  rows,
                  version.isResultFile(file.location()) ? rows : RowChecksum.EMPTY,
                  0,
                  List.of()));
    }
    return summary.mergeSummary(VerificationSummary.ofProblems(problems));
  }

  private List<RecordedFile> readEntries(ManifestDescriptor manifest) {
    byte[] content = environment.store().readObject(manifest.location());
    DataFileChecksums checksums =
        DataFileChecksums.read(environment.store(), manifest.location(), content);
    PartitionSpec spec =
        version.getMetadata().spec(manifest.specId()).toUnbound().bind(version.getSchema(), true);
    List<RecordedFile> files = new ArrayList<>();
    SnapshotFiles.forEachLiveFile(
        manifest,
        content,
        spec,
        file ->
            files.add(
                new RecordedFile(
                    Location.parse(file.location()),
                    file.fileSizeInBytes(),
                    checksums.getCrc32c(file),
                    spec,
                    FileMetrics.ofDataFile(file, spec))));
    return files;
  }

  /** Reports damage as a problem, but throws an outage. */
  static <T> Optional<T> readMetadata(Supplier<T> reader, Consumer<String> problems) {
    try {
      return Optional.of(reader.get());
    } catch (RuntimeException e) {
      if (StagewriteException.getCodeOf(e) == ErrorCode.STORE_UNAVAILABLE) {
        throw e;
      }
      problems.accept(StagewriteException.describeFailure(e));
      return Optional.empty();
    }
  }
}

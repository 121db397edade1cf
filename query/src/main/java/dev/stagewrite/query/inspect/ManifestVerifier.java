package dev.stagewrite.query.inspect;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.EarlierSpecs;
import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.DataFileChecksums;
import dev.stagewrite.core.table.DeletionVector;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.query.inspect.FileVerifier.RecordedFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.util.ContentFileUtil;
import org.jspecify.annotations.Nullable;

/** Divides the files of a version into slices of its manifests, and verifies them. Thread-safe. */
final class ManifestVerifier {
  static final int REPORTED_PROBLEM_COUNT = 100;
  private static final int SLICES_PER_SLOT = 4;
  private static final long MAXIMUM_SLICE_BYTES = 512 << 20;

  /** The bytes that take as long as opening a file does. */
  private static final long FILE_COST_BYTES = 1 << 20;

  private final InspectedVersion version;
  private final Environment environment;

  /**
   * The live entries of a manifest from {@code firstIndex} to before {@code endIndex}.
   *
   * @param filesWithDeletes those of them that have delete files; null if the version has none
   */
  record Slice(
      ManifestDescriptor manifest,
      int firstIndex,
      int endIndex,
      long sizeBytes,
      @Nullable PinnedInput filesWithDeletes) {}

  /**
   * What some slices hold. {@code problems} are the first of {@code problemCount}.
   *
   * @param deletedRows those of {@code allRows} that delete files remove
   */
  record VerificationSummary(
      RowChecksum allRows,
      RowChecksum deletedRows,
      RowChecksum resultRows,
      int problemCount,
      List<String> problems) {
    static VerificationSummary ofProblems(Collection<String> problems) {
      return new VerificationSummary(
          RowChecksum.EMPTY,
          RowChecksum.EMPTY,
          RowChecksum.EMPTY,
          problems.size(),
          List.copyOf(problems));
    }

    VerificationSummary mergeSummary(VerificationSummary other) {
      return new VerificationSummary(
          allRows.addRows(other.allRows),
          deletedRows.addRows(other.deletedRows),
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
    List<List<InputFile>> filesByManifest =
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
                  return files.stream()
                      .map(file -> new InputFile(file.location(), file.sizeBytes(), null))
                      .toList();
                });
    long totalCost =
        filesByManifest.stream()
            .flatMap(List::stream)
            .mapToLong(file -> file.sizeBytes() + FILE_COST_BYTES)
            .sum();
    long sliceCost =
        Math.min(MAXIMUM_SLICE_BYTES, totalCost / SLICES_PER_SLOT / Math.max(1, slotCount));
    Function<List<InputFile>, @Nullable PinnedInput> selectDeletes = readDeletes(problems);
    List<Slice> slices = new ArrayList<>();
    for (int index = 0; index < manifests.size(); index++) {
      List<InputFile> files = filesByManifest.get(index);
      long sizeBytes = 0;
      for (int firstIndex = 0, endIndex = 1; endIndex <= files.size(); endIndex++) {
        sizeBytes += files.get(endIndex - 1).sizeBytes();
        if (endIndex == files.size()
            || sizeBytes + (endIndex - firstIndex) * FILE_COST_BYTES >= sliceCost) {
          slices.add(
              new Slice(
                  manifests.get(index),
                  firstIndex,
                  endIndex,
                  sizeBytes,
                  selectDeletes.apply(files.subList(firstIndex, endIndex))));
          firstIndex = endIndex;
          sizeBytes = 0;
        }
      }
    }
    return slices;
  }

  /** Returns a function that selects the files which have delete files, together with those. */
  private Function<List<InputFile>, @Nullable PinnedInput> readDeletes(Consumer<String> problems) {
    String deleteFileCount =
        version.getSnapshot().summary().getOrDefault(SnapshotSummary.TOTAL_DELETE_FILES_PROP, "0");
    PinnedInput input =
        deleteFileCount.equals("0")
            ? null
            : readMetadata(() -> version.openVersion().pinInput(List.of()), problems).orElse(null);
    if (input == null) {
      return files -> null;
    }
    readMetadata(this::listVectors, problems).ifPresent(vectors -> checkFooters(vectors, problems));
    Map<Location, InputFile> filesByLocation = new HashMap<>();
    input.files().stream()
        .filter(file -> file.deletes() != null)
        .forEach(file -> filesByLocation.put(file.location(), file));
    return files ->
        input.withFiles(
            files.stream()
                .flatMap(file -> Stream.ofNullable(filesByLocation.get(file.location())))
                .toList());
  }

  private List<DeleteFile> listVectors() {
    return SnapshotFiles.readAllManifests(environment.store(), version.getSnapshot()).stream()
        .filter(ManifestDescriptor::listsDeleteFiles)
        .flatMap(
            manifest ->
                SnapshotFiles.readDeleteFiles(
                    manifest,
                    environment.store().readObject(manifest.location()),
                    bindSpec(manifest))
                    .stream())
        .filter(ContentFileUtil::isDV)
        .toList();
  }

  private void checkFooters(List<DeleteFile> vectors, Consumer<String> problems) {
    environment
        .parallelism()
        .limitTo(Runtime.getRuntime().availableProcessors())
        .forEach(
            List.copyOf(
                vectors.stream().collect(Collectors.groupingBy(DeleteFile::location)).values()),
            entries -> {
              Location location = Location.parse(entries.get(0).location());
              try {
                DeletionVector.checkFooter(
                    location, environment.store().readObject(location), entries);
              } catch (StagewriteException e) {
                FileVerifier.reportDamage(e, problems);
              }
            });
  }

  private PartitionSpec bindSpec(ManifestDescriptor manifest) {
    return EarlierSpecs.bindSpec(
        version.getMetadata().spec(manifest.specId()), version.getSchema());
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
                  RowChecksum.EMPTY,
                  version.isResultFile(file.location()) ? rows : RowChecksum.EMPTY,
                  0,
                  List.of()));
    }
    PinnedInput filesWithDeletes = slice.filesWithDeletes();
    RowChecksum deletedRows =
        filesWithDeletes == null || !problems.isEmpty()
            ? RowChecksum.EMPTY
            : verifier.sumDeletedRows(engine, filesWithDeletes);
    return summary.mergeSummary(
        new VerificationSummary(
            RowChecksum.EMPTY, deletedRows, RowChecksum.EMPTY, problems.size(), problems));
  }

  private List<RecordedFile> readEntries(ManifestDescriptor manifest) {
    byte[] content = environment.store().readObject(manifest.location());
    DataFileChecksums checksums =
        DataFileChecksums.read(environment.store(), manifest.location(), content);
    PartitionSpec spec = bindSpec(manifest);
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

  /** Reports damage as a problem, but throws a failure to read, which Iceberg may wrap. */
  static <T> Optional<T> readMetadata(Supplier<T> reader, Consumer<String> problems) {
    try {
      return Optional.of(reader.get());
    } catch (RuntimeException e) {
      for (Throwable cause = e; cause != null; cause = cause.getCause()) {
        if (cause instanceof StagewriteException known) {
          if (!known.getCode().isConclusive() || known.getCode() == ErrorCode.ACCESS_DENIED) {
            throw known;
          }
          break;
        }
      }
      problems.accept(StagewriteException.describeFailure(e));
      return Optional.empty();
    }
  }
}

package dev.stagewrite.planner.source;

import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.parquet.FieldNode;
import dev.stagewrite.parquet.FooterCache;
import dev.stagewrite.parquet.ParquetField;
import dev.stagewrite.parquet.ParquetFooter;
import dev.stagewrite.parquet.WriterMetadata;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.parquet.format.FileMetaData;
import org.jspecify.annotations.Nullable;

/** Reads the footers of one input, and keeps only what planning needs of each. */
final class FooterSummarizer {
  /** Footer reads are small and wait for the store, so more of them run at once. */
  private static final int CONCURRENCY_FACTOR = 16;

  /** Each read beyond the usual concurrency needs a new thread and connection. */
  private static final int FILES_PER_EXTRA_READ = 32;

  private static final int FIRST_TAIL_BYTES = 64 << 10;

  /** The bytes that a footer read requests: somewhat more than the recent footers had. */
  private final AtomicInteger tailBytes = new AtomicInteger(FIRST_TAIL_BYTES);

  /** The folded names of the columns with a bound that is not a whole microsecond. */
  private final Set<String> submicrosecondNames = ConcurrentHashMap.newKeySet();

  /** By folded column name, why a file's encoding of that column cannot be read. */
  private final Map<String, String> encodingProblems = new ConcurrentHashMap<>();

  private final ConcurrentMap<List<FieldNode>, FileSchema> schemas = new ConcurrentHashMap<>();
  private final Environment environment;

  /**
   * One distinct schema.
   *
   * @param fields the stored columns, followed by a pandas range index
   * @param fieldIndexes the index in {@code fields} by folded name
   */
  record FileSchema(List<FieldNode> fields, Map<String, Integer> fieldIndexes) {}

  record DescribedFile(InputFile file, FileSchema schema, FileBounds bounds, long rowCount) {}

  FooterSummarizer(Environment environment) {
    this.environment = environment;
  }

  List<DescribedFile> describeFiles(List<ObjectInfo> files) {
    return chooseParallelism(files).map(files, this::describeFile);
  }

  /** Omits the files that cannot be read. */
  List<DescribedFile> describeReadableFiles(List<ObjectInfo> files) {
    return chooseParallelism(files).map(files, this::tryDescribeFile).stream()
        .flatMap(Optional::stream)
        .toList();
  }

  Set<String> getSubmicrosecondNames() {
    return submicrosecondNames;
  }

  @Nullable String findEncodingProblem(String columnName) {
    return encodingProblems.get(SqlTypes.foldName(columnName));
  }

  private Parallelism chooseParallelism(List<ObjectInfo> files) {
    int usualLimit = environment.parallelism().limit();
    return environment
        .parallelism()
        .withLimit(
            Math.min(
                CONCURRENCY_FACTOR * usualLimit, usualLimit + files.size() / FILES_PER_EXTRA_READ));
  }

  private Optional<DescribedFile> tryDescribeFile(ObjectInfo file) {
    try {
      return Optional.of(describeFile(file));
    } catch (StagewriteException e) {
      if (FileSources.isOutage(e)) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private DescribedFile describeFile(ObjectInfo file) {
    ObjectStore store = environment.store();
    try (FooterBudget.Reservation reservation = FooterBudget.SHARED.createReservation()) {
      ParquetFooter footer =
          FooterCache.getFooter(
              store,
              file.location(),
              file.etag(),
              file.sizeBytes(),
              () ->
                  ParquetFooter.read(
                      store,
                      file.location(),
                      file.etag(),
                      file.sizeBytes(),
                      tailBytes.get(),
                      reservation::reserveBytes));
      tailBytes.updateAndGet(bytes -> Math.max(bytes - bytes / 64, footer.getSizeBytes() / 8 * 9));
      footer.getFields().stream()
          .filter(field -> field.hasSubmicrosecondBound(footer.getMetadata().getRow_groups()))
          .forEach(field -> submicrosecondNames.add(SqlTypes.foldName(field.getName())));
      for (ParquetField field : footer.getFields()) {
        field
            .findEncodingProblem(footer.getMetadata().getRow_groups())
            .ifPresent(
                problem ->
                    encodingProblems.putIfAbsent(
                        SqlTypes.foldName(field.getName()),
                        "in " + file.location() + " " + problem));
      }
      return summarizeFooter(file, footer);
    }
  }

  private DescribedFile summarizeFooter(ObjectInfo file, ParquetFooter footer) {
    FileMetaData metadata = footer.getMetadata();
    List<FieldNode> fields = new ArrayList<>();
    footer.getFields().forEach(field -> fields.add(field.node()));
    footer
        .getWriterMetadata()
        .findRangeIndex()
        .filter(
            index ->
                !index.name().equals(WriterMetadata.UNNAMED_INDEX_NAME)
                    && fields.stream()
                        .noneMatch(field -> field.name().equalsIgnoreCase(index.name())))
        .ifPresent(index -> fields.add(index.toNode()));
    FileSchema schema = schemas.computeIfAbsent(fields, unused -> indexFields(file, fields));
    List<Long> offsets =
        metadata.getRow_groups().stream()
            .filter(rowGroup -> rowGroup.getNum_rows() > 0)
            .map(ParquetFooter::getOffset)
            .toList();
    return new DescribedFile(
        new InputFile(
            file.location(), file.sizeBytes(), file.etag(), Map.of(), null, null, offsets, null),
        schema,
        new FileBounds(footer),
        metadata.getNum_rows());
  }

  private static FileSchema indexFields(ObjectInfo file, List<FieldNode> fields) {
    Map<String, Integer> indexes = new HashMap<>();
    for (FieldNode field : fields) {
      if (indexes.put(SqlTypes.foldName(field.name()), indexes.size()) != null) {
        throw StagewriteException.ofInvalidInput(
            "%s has two columns named '%s', ignoring case", file.location(), field.name());
      }
    }
    return new FileSchema(fields, indexes);
  }
}

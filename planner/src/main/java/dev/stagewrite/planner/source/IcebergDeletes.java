package dev.stagewrite.planner.source;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.input.InputDelete;
import dev.stagewrite.input.InputFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.util.PartitionMap;
import org.jspecify.annotations.Nullable;

/** The delete files of each data file of a snapshot, as Iceberg's scan planning assigns them. */
final class IcebergDeletes {
  private final TableMetadata metadata;
  private final Map<String, InputFile.Deletes> deletesByPath = new HashMap<>();
  private final Map<String, InputDelete> deletesById = new HashMap<>();
  private final Map<String, String> equalitySchemas = new TreeMap<>();
  private final PartitionMap<String> scopes;

  IcebergDeletes(TableMetadata metadata, Snapshot snapshot, FileIO fileIo) {
    this.metadata = metadata;
    scopes = PartitionMap.create(metadata.specsById());
    TableScan scan =
        new BaseTable(new StaticTableOperations(metadata, fileIo, null), metadata.location())
            .newScan();
    try (CloseableIterable<FileScanTask> tasks =
        (snapshot.equals(metadata.currentSnapshot())
                ? scan
                : scan.useSnapshot(snapshot.snapshotId()))
            .planFiles()) {
      for (FileScanTask task : tasks) {
        if (!task.deletes().isEmpty()) {
          String path = task.file().location();
          deletesByPath.put(
              path,
              new InputFile.Deletes(
                  path,
                  task.deletes().stream()
                      .map(
                          file ->
                              deletesById.computeIfAbsent(
                                  file.location() + "#" + file.contentOffset(),
                                  id -> describeFile(file)))
                      .sorted(Comparator.comparing(InputDelete::location))
                      .toList()));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  InputFile.@Nullable Deletes findDeletes(String dataFilePath) {
    return deletesByPath.get(dataFilePath);
  }

  Map<String, String> getEqualitySchemas() {
    return equalitySchemas;
  }

  private InputDelete describeFile(DeleteFile file) {
    boolean isVector = file.format() == FileFormat.PUFFIN;
    if ((!isVector && file.format() != FileFormat.PARQUET) || file.keyMetadata() != null) {
      throw StagewriteException.ofInvalidInput(
          "Delete file %s of table %s is not unencrypted Parquet or a deletion vector, the supported formats",
          file.location(), metadata.location());
    }
    return new InputDelete(
        Location.parse(file.location()),
        file.fileSizeInBytes(),
        file.recordCount(),
        isVector ? new InputFile.Range(file.contentOffset(), file.contentSizeInBytes()) : null,
        file.content() == FileContent.EQUALITY_DELETES ? describeEquality(file) : null);
  }

  private InputDelete.Equality describeEquality(DeleteFile file) {
    Set<Integer> fieldIds = new TreeSet<>(file.equalityFieldIds());
    equalitySchemas.computeIfAbsent(
        fieldIds.toString(), key -> SchemaParser.toJson(selectFields(file, fieldIds)));
    String newScope = String.valueOf(deletesById.size());
    return new InputDelete.Equality(
        fieldIds.toString(),
        scopes.computeIfAbsent(file.specId(), file.partition(), () -> newScope),
        file.dataSequenceNumber());
  }

  /** Deletes also apply by a field that was dropped later, so an older schema may be needed. */
  private Schema selectFields(DeleteFile file, Set<Integer> fieldIds) {
    return metadata.schemas().stream()
        .filter(schema -> fieldIds.stream().allMatch(id -> schema.findField(id) != null))
        .max(Comparator.comparingInt(Schema::schemaId))
        .map(schema -> TypeUtil.select(schema, fieldIds))
        .orElseThrow(
            () ->
                StagewriteException.ofInvalidInput(
                    "Delete file %s compares the fields %s, which no schema of its table has",
                    file.location(), fieldIds));
  }
}

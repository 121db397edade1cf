package dev.stagewrite.benchmarks.suite;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.job.StagedFile;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.LocalObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.parquet.ParquetAssembler;
import dev.stagewrite.parquet.ParquetFooter;
import dev.stagewrite.query.ParquetImporter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;

/**
 * An Iceberg table that has manifests and footers, but no rows. Each row group is the first one of
 * a template file, with other bounds: ids rise through the table, and times rise through one year.
 */
public final class SyntheticTable {
  private static final long FILE_SIZE_BYTES = 160_000_000;
  private static final int DAY_COUNT = 365;
  private static final long LAST_EPOCH_DAY = LocalDate.of(2027, 1, 14).toEpochDay();
  private static final long MICROS_PER_DAY = 86_400_000_000L;
  private static final Set<String> ID_NAMES = Set.of("event_id", "shipment_id");

  private final FileMetaData template;
  private final Schema schema;
  private final int fileCount;
  private final long rowGroupBytes;
  private final int rowGroupCount;
  private final boolean hasOrderedIds;

  /**
   * Describes {@code fileCount} files of 160 MB with the columns of {@code templateFile}. Unless
   * {@code hasOrderedIds}, every row group has the whole range of ids.
   */
  public SyntheticTable(Engine engine, Path templateFile, int fileCount, boolean hasOrderedIds)
      throws IOException {
    this.hasOrderedIds = hasOrderedIds;
    this.fileCount = fileCount;
    schema = ParquetImporter.readSchema(engine, templateFile);
    template =
        ParquetFooter.read(
                new LocalObjectStore(), Location.of(templateFile), null, Files.size(templateFile))
            .getMetadata();
    IntStream.range(1, template.getSchemaSize())
        .forEach(id -> template.getSchema().get(id).setField_id(id));
    rowGroupBytes =
        getRowGroup().getColumns().stream()
            .mapToLong(chunk -> chunk.getMeta_data().getTotal_compressed_size())
            .sum();
    rowGroupCount = (int) ((FILE_SIZE_BYTES - 1_000_000) / rowGroupBytes);
  }

  public int getFileCount() {
    return fileCount;
  }

  /** Returns the index of the first file of the table's last day. */
  public int getLastDayIndex() {
    return fileCount - fileCount / DAY_COUNT;
  }

  private RowGroup getRowGroup() {
    return template.getRow_groups().get(0);
  }

  /**
   * Appends the files from {@code firstIndex} to before {@code endIndex}. The store must report
   * each as {@link #describeFile} does.
   */
  public void appendFiles(
      Environment environment, Location location, int firstIndex, int endIndex) {
    Job job =
        requireNonNull(
            new JobOpener(Table.at(environment, location))
                .openJob(
                    "load-" + firstIndex,
                    Map.of(),
                    head ->
                        JobDefinition.of(
                            WriteMode.APPEND,
                            SchemaAssigner.assignDefinition(
                                schema, List.of(), WriteMode.APPEND, head),
                            endIndex))
                .job());
    Committer committer = new Committer(job);
    environment
        .parallelism()
        .withLimit(8)
        .forEachIndex(
            endIndex,
            index -> {
              String attemptId = environment.generateUuid();
              StagedFile file =
                  new StagedFile(
                      job.getStageLayout(0).getFile(index, attemptId, 0),
                      FILE_SIZE_BYTES,
                      0,
                      createMetrics(index));
              committer.addFragment(
                  new Fragment(
                      index,
                      job.getGeneration(0),
                      null,
                      attemptId,
                      index < firstIndex ? List.of() : List.of(file),
                      null));
            });
    committer.commitJob();
  }

  /** Returns the answer to a HEAD request for a data file. */
  public static ObjectInfo describeFile(Location file) {
    return new ObjectInfo(file, FILE_SIZE_BYTES, "");
  }

  private FileMetrics createMetrics(int fileIndex) {
    long rowCount = getRowGroup().getNum_rows() * rowGroupCount;
    List<FileMetrics.Column> columns = new ArrayList<>();
    for (Types.NestedField field : schema.columns()) {
      Statistics first = createStatistics(columns.size(), fileIndex, 0);
      Statistics last = createStatistics(columns.size(), fileIndex, rowGroupCount - 1);
      columns.add(
          new FileMetrics.Column(
              field.fieldId(),
              rowGroupBytes,
              rowCount,
              first.getNull_count(),
              null,
              first.bufferForMin_value(),
              last.bufferForMax_value()));
    }
    return new FileMetrics(
        rowCount,
        List.of(),
        columns,
        LongStream.range(0, rowGroupCount).mapToObj(index -> 4 + index * rowGroupBytes).toList());
  }

  private Statistics createStatistics(int columnIndex, int fileIndex, int rowGroupIndex) {
    ColumnMetaData chunk = getRowGroup().getColumns().get(columnIndex).getMeta_data();
    Statistics statistics = chunk.getStatistics().deepCopy();
    Types.NestedField field = schema.columns().get(columnIndex);
    if (!ID_NAMES.contains(field.name())
        && !(field.type() instanceof Types.DateType)
        && !(field.type() instanceof Types.TimestampType)) {
      return statistics;
    }
    long minimum =
        Conversions.<Number>fromByteBuffer(field.type(), statistics.bufferForMin_value())
            .longValue();
    long span =
        Conversions.<Number>fromByteBuffer(field.type(), statistics.bufferForMax_value())
                .longValue()
            - minimum;
    long day = LAST_EPOCH_DAY - (fileCount - 1L - fileIndex) * DAY_COUNT / fileCount;
    if (chunk.getType() == Type.INT32) {
      ByteBuffer date = Conversions.toByteBuffer(field.type(), (int) day);
      return statistics.setMin_value(date).setMax_value(date);
    }
    if (!hasOrderedIds && ID_NAMES.contains(field.name())) {
      return statistics
          .setMin_value(Conversions.toByteBuffer(field.type(), 0L))
          .setMax_value(
              Conversions.toByteBuffer(field.type(), (long) fileCount * rowGroupCount * span));
    }
    // Adjacent row groups overlap by a tenth of their ids.
    long lower =
        ID_NAMES.contains(field.name())
            ? ((long) fileIndex * rowGroupCount + rowGroupIndex) * (span - span / 10)
            : day * MICROS_PER_DAY;
    return statistics
        .setMin_value(Conversions.toByteBuffer(field.type(), lower))
        .setMax_value(Conversions.toByteBuffer(field.type(), lower + span));
  }

  /** Returns the last {@code length} bytes of a data file, which include its footer. */
  public ByteBuffer readTail(Location file, int length) throws IOException {
    int fileIndex = Integer.parseInt(file.getName().substring(0, file.getName().indexOf('-')));
    FileMetaData footer =
        new FileMetaData(
                1,
                template.getSchema(),
                getRowGroup().getNum_rows() * rowGroupCount,
                new ArrayList<>())
            .setColumn_orders(template.getColumn_orders());
    for (int index = 0; index < rowGroupCount; index++) {
      RowGroup rowGroup = getRowGroup().deepCopy();
      for (int columnIndex = 0; columnIndex < rowGroup.getColumnsSize(); columnIndex++) {
        ColumnMetaData chunk = rowGroup.getColumns().get(columnIndex).getMeta_data();
        chunk.setStatistics(createStatistics(columnIndex, fileIndex, index));
        chunk.setData_page_offset(chunk.getData_page_offset() + index * rowGroupBytes);
        if (chunk.isSetDictionary_page_offset()) {
          chunk.setDictionary_page_offset(
              chunk.getDictionary_page_offset() + index * rowGroupBytes);
        }
      }
      footer.addToRow_groups(rowGroup);
    }
    byte[] content = ParquetAssembler.encodeFooter(footer);
    return ByteBuffer.allocate(length).put(length - content.length, content);
  }
}

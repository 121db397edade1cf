package dev.stagewrite.parquet.encoder;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.TableProperties;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.TypeUtil;

/**
 * How the data files of a job are written.
 *
 * @param spec the partition spec, whose schema has the files' columns
 * @param hasDeltaEncodings see {@link TableProperties#DELTA_ENCODINGS}
 * @param isSorted whether the table has a sort order
 */
public record FileOptions(
    PartitionSpec spec, long targetFileSizeBytes, boolean hasDeltaEncodings, boolean isSorted) {
  private static final Schema LINEAGE_SCHEMA =
      new Schema(MetadataColumns.ROW_ID, MetadataColumns.LAST_UPDATED_SEQUENCE_NUMBER);

  /** Refuses a target size that is not positive. */
  public FileOptions {
    if (targetFileSizeBytes <= 0) {
      throw StagewriteException.ofInvalidInput(
          "The target file size is %d bytes; expected a positive size", targetFileSizeBytes);
    }
  }

  /** Returns options with the default encodings. */
  public static FileOptions of(PartitionSpec spec, long targetFileSizeBytes) {
    return new FileOptions(spec, targetFileSizeBytes, false, false);
  }

  /** Returns the options that follow from the job's plan. */
  public static FileOptions of(Job job, long targetFileSizeBytes) {
    return new FileOptions(
        job.getSpec(),
        targetFileSizeBytes,
        Boolean.parseBoolean(
            TableProperties.getWriterProperties(job.getPlan())
                .get(TableProperties.DELTA_ENCODINGS)),
        Boolean.TRUE.equals(job.getPlan().definition().hasSortOrder()));
  }

  /** Returns whether rows have a lineage. A column with one of its reserved names excludes that. */
  public static boolean hasRowLineage(int formatVersion, Schema schema) {
    return formatVersion >= 3
        && LINEAGE_SCHEMA.columns().stream()
            .allMatch(column -> schema.caseInsensitiveFindField(column.name()) == null);
  }

  /** Returns the options of files that also store each row's id and last sequence number. */
  public FileOptions withRowLineage() {
    return new FileOptions(
        spec.toUnbound().bind(TypeUtil.join(spec.schema(), LINEAGE_SCHEMA)),
        targetFileSizeBytes,
        hasDeltaEncodings,
        isSorted);
  }
}

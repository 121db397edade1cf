package dev.stagewrite.query.encoder;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.TableProperties;
import org.apache.iceberg.PartitionSpec;

/**
 * How the data files of a job are written.
 *
 * @param spec the partition spec, whose schema has the files' columns
 * @param hasDeltaEncodings see {@link TableProperties#DELTA_ENCODINGS}
 * @param isSorted whether the table has a sort order
 */
public record FileOptions(
    PartitionSpec spec, long targetFileSizeBytes, boolean hasDeltaEncodings, boolean isSorted) {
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
}

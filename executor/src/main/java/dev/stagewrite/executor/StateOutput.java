package dev.stagewrite.executor;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.engine.ChunkSource;
import dev.stagewrite.exchange.block.KeyFilter;
import dev.stagewrite.parquet.encoder.FileOptions;
import dev.stagewrite.parquet.encoder.ResultWriter;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.plan.StateSink;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the rows of a {@link StateSink}. They are only a cache, so rows that do not fit are not
 * stored.
 */
final class StateOutput implements BatchSink {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateOutput.class);

  private final Job job;
  private final Attempt attempt;
  private final StagePlan stage;
  private int fileCount;
  private @Nullable Payload file;

  StateOutput(Job job, Attempt attempt, StagePlan stage) {
    this.job = job;
    this.attempt = attempt;
    this.stage = stage;
  }

  @Override
  public void addRows(BatchQuery query, @Nullable KeyFilter keyFilter) {
    Schema schema = SchemaParser.fromJson(((StateSink) stage.sink()).schemaJson());
    FileOptions options =
        FileOptions.of(PartitionSpec.builderFor(schema).build(), StateSink.LIMIT_BYTES);
    ChunkSource rows = query.prepareQuery(stage.sql());
    try (ResultWriter writer =
        new ResultWriter(
            rows, options, encoded -> file = ++fileCount == 1 ? encoded.payload() : null)) {
      writer.writeRows(rows);
      writer.finishFiles();
    } catch (StagewriteException e) {
      if (e.getCode() != ErrorCode.INVALID_INPUT) {
        throw e;
      }
      LOGGER.info("Job '{}' stores no rows for later refreshes: {}", job.getId(), e.getMessage());
      file = null;
    }
  }

  @Override
  public long getSizeBytes() {
    return file == null ? 0 : file.getSizeBytes();
  }

  @Override
  public void uploadFiles() {
    if (file != null) {
      ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(file.getSizeBytes()));
      file.getBuffers().forEach(buffer -> content.put(buffer.duplicate()));
      StateSink.writeFile(job, content.array());
    }
  }

  @Override
  public Optional<Fragment> stageFragment() {
    return attempt.stageFragment();
  }

  @Override
  public void close() {}
}

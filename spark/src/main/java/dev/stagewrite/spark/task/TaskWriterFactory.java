package dev.stagewrite.spark.task;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Table;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.write.DataWriter;
import org.apache.spark.sql.connector.write.DataWriterFactory;
import org.apache.spark.sql.types.StructType;

/**
 * What the driver sends to each task.
 *
 * @param stateJson the job's state when this driver opened it; a later driver may replace the
 *     stored state's plan
 * @param writeId unique to one execution of the query
 */
public record TaskWriterFactory(
    StoreSettings store,
    String tableUri,
    String jobId,
    String stateJson,
    String writeId,
    StructType schema,
    long targetFileSizeBytes)
    implements DataWriterFactory {
  private static final Cache<String, Job> JOB_BY_WRITE_ID =
      Caffeine.newBuilder().maximumSize(32).build();

  @Override
  public DataWriter<InternalRow> createWriter(int partitionId, long taskId) {
    Job job = requireNonNull(JOB_BY_WRITE_ID.get(writeId, key -> loadJob()));

    Attempt attempt = job.startAttempt(partitionId, TaskResult.formatGeneration(writeId, taskId));
    return new TaskWriter(
        attempt, job.getSpec(), schema, job.getPlan()::isJsonColumn, targetFileSizeBytes);
  }

  private Job loadJob() {
    Table table = Table.at(store.getEnvironment(), new Location(tableUri));
    try {
      return Job.load(table, jobId, Json.decodeValue(stateJson.getBytes(UTF_8), JobState.class));
    } catch (StagewriteException e) {
      if (e.getCode() == ErrorCode.OBJECT_CHANGED) {
        throw new StagewriteException(
            e.getCode(),
            "The plan of job '"
                + jobId
                + "' is missing: the job has ended, or "
                + tableUri
                + " is not shared by the driver and the executors",
            e);
      }
      throw e;
    }
  }
}

package dev.stagewrite.systemtests.promises;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.core.job.CommitResult;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One line of a history. All times come from the monotonic clock of the one driver process. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(Event.Submission.class),
  @JsonSubTypes.Type(Event.StatementSubmission.class),
  @JsonSubTypes.Type(Event.ReportSubmission.class),
  @JsonSubTypes.Type(Event.Planning.class),
  @JsonSubTypes.Type(Event.Call.class),
  @JsonSubTypes.Type(Event.Read.class),
  @JsonSubTypes.Type(Event.Inventory.class)
})
sealed interface Event {
  String table();

  static <T> List<T> selectEvents(List<Event> events, Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  /** What a {@link Call} asked for. */
  enum Operation {
    RUN,
    STAGE,
    RESTART,
    COMMIT,
    ABORT,
    TAG,
    ROLLBACK,
    UPLOAD_INPUT,
    REPLACE_INPUT,
    DELETE_INPUT,
    EXPIRE,
    GC,
    READ
  }

  /** How a reader found the current version. */
  enum Source {
    POINTER,
    CATALOG
  }

  /** A job, recorded before it is first sent. */
  record Submission(String table, JobSpecification job) implements Event {}

  /** A write of a ledger, recorded before it is first sent. */
  record StatementSubmission(String table, LedgerStatement statement) implements Event {}

  /** A job that computes a report of a ledger, recorded before it is first sent. */
  record ReportSubmission(String table, String jobId, LedgerReport report) implements Event {}

  /**
   * The table's last version at a moment after a job was planned, which bounds the job's base
   * version until it is restarted.
   */
  record Planning(String table, String jobId, long version, long nanos) implements Event {}

  /**
   * A request and its response.
   *
   * @param version the explicit base version of COMMIT or of Spark's RUN, or the version of TAG or
   *     ROLLBACK
   * @param result present if the response said that the job is committed
   * @param report the response of a maintenance operation
   */
  record Call(
      String table,
      Operation operation,
      @Nullable String jobId,
      @Nullable Long version,
      long startNanos,
      long endNanos,
      @Nullable CommitResult result,
      @Nullable JsonNode report,
      @Nullable Failure failure)
      implements Event {}

  /**
   * A read of all rows of one version.
   *
   * @param endNanos when the metadata had arrived
   * @param currentVersion 0 if the table did not exist
   * @param retainedJobs the job of each version in the metadata
   * @param version the version whose rows were read
   * @param missingFile a file of that version that did not exist; {@code rows} is then empty
   * @param isStillRetained whether that version was in the metadata after {@code missingFile} was
   *     found
   */
  record Read(
      String table,
      Source source,
      long startNanos,
      long endNanos,
      long currentVersion,
      Map<Long, String> retainedJobs,
      long version,
      Map<RowGroup, RowDigest> rows,
      @Nullable String missingFile,
      boolean isStillRetained)
      implements Event {
    /** Differs from {@code currentVersion} between a rollback and the next commit. */
    long computeLastVersion() {
      return retainedJobs.keySet().stream().reduce(currentVersion, Math::max);
    }
  }

  /** The data files and fragment records that no version references, after the last cleanup. */
  record Inventory(String table, List<String> unreferencedObjects) implements Event {}
}

package dev.stagewrite.spark;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import java.util.List;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.DAGScheduler;
import org.apache.spark.scheduler.ShuffleMapStage;
import org.apache.spark.scheduler.Stage;
import org.apache.spark.sql.internal.SQLConf;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps two layouts of a shuffle out of one version.
 *
 * <p>After a fetch failure Spark recomputes the lost map outputs and only the unfinished
 * partitions. If the map is not deterministic, rows are then lost or duplicated. Spark 4.1 detects
 * this only with shuffle checksums, which are off by default. See journal/spark-connector.md.
 */
final class StageAttemptGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(StageAttemptGuard.class);
  private static final List<String> CHECKSUM_SETTINGS =
      List.of(
          "spark.sql.shuffle.orderIndependentChecksum.enabled",
          "spark.sql.shuffle.orderIndependentChecksum.enableFullRetryOnMismatch");
  private final DAGScheduler scheduler = SparkContext.getOrCreate().dagScheduler();
  private boolean areShufflesChecked;
  private @Nullable Integer firstStageAttempt;

  private StageAttemptGuard() {}

  /**
   * Turns on each checksum setting that the user has not set. It stays on, because concurrent
   * writes share the session.
   */
  static StageAttemptGuard protectSession(SQLConf configuration) {
    for (String setting : CHECKSUM_SETTINGS) {
      if (!configuration.contains(setting)) {
        LOGGER.info(
            "Setting {}=true in this session, so that a recomputed shuffle cannot lose or duplicate rows",
            setting);
        configuration.setConfString(setting, "true");
      }
    }
    return new StageAttemptGuard();
  }

  /**
   * Refuses the results of a second stage attempt, unless Spark verifies that both had the same
   * input. Must run on the scheduler's thread.
   */
  synchronized void checkStageAttempt(String jobId, int stageId, int stageAttempt) {
    if (firstStageAttempt == null) {
      firstStageAttempt = stageAttempt;
      // The scheduler drops a stage before it reports the stage's last result.
      areShufflesChecked =
          scheduler.stageIdToStage().get(stageId).exists(StageAttemptGuard::hasCheckedInputs);
    } else if (firstStageAttempt != stageAttempt && !areShufflesChecked) {
      throw StagewriteException.of(
          ErrorCode.FAILURE,
          "Job '%s' has results of stage attempts %d and %d, which may overlap or omit rows. Nothing was published. Run the write again, or let Spark verify recomputed shuffles by setting %s to true when the session starts. Spark never verifies a shuffle of the RDD API; call repartition(...) on the DataFrame after it",
          jobId,
          firstStageAttempt,
          stageAttempt,
          CHECKSUM_SETTINGS);
    }
  }

  /** A shuffle keeps the settings with which it was planned, possibly long before the write. */
  private static boolean hasCheckedInputs(Stage stage) {
    return stage
        .parents()
        .forall(
            parent -> ((ShuffleMapStage) parent).shuffleDep().checksumMismatchFullRetryEnabled());
  }
}

package dev.stagewrite.spark;

import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.spark.task.TaskResult;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.spark.sql.connector.write.WriterCommitMessage;

/**
 * Identifies the multiset of a write's rows, whatever their order and partitioning.
 *
 * @param hashSum the sum of the rows' hashes, modulo 2^64
 * @param queryTime the value of the query's clock functions
 */
record ContentDigest(long rowCount, long hashSum, Instant queryTime) {
  private static final String ALGORITHM = "spark-xxh64";
  private static final Pattern STORED_FORM = Pattern.compile(ALGORITHM + " ([0-9a-f]{16}) (\\S+)");

  /** Sums the results of the tasks that Spark accepted. */
  static ContentDigest ofTasks(WriterCommitMessage[] messages, Instant queryTime) {
    long rowCount = 0;
    long hashSum = 0;
    for (WriterCommitMessage message : messages) {
      rowCount += ((TaskResult) message).getRowCount();
      hashSum += ((TaskResult) message).getHashSum();
    }
    return new ContentDigest(rowCount, hashSum, queryTime);
  }

  /** Returns empty for a commit of another producer, or of a release before 0.4.0. */
  static Optional<ContentDigest> ofCommit(CommitResult result) {
    return Optional.ofNullable(result.contentDigest())
        .map(STORED_FORM::matcher)
        .filter(Matcher::matches)
        .map(
            match ->
                new ContentDigest(
                    result.rowCount(),
                    HexFormat.fromHexDigitsToLong(match.group(1)),
                    Instant.parse(match.group(2))));
  }

  /** Returns the value of {@link CommitResult#contentDigest}. That record has the row count. */
  String formatDigest() {
    return ALGORITHM + " " + HexFormat.of().toHexDigits(hashSum) + " " + queryTime;
  }
}

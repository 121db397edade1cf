package dev.stagewrite.spark;

import dev.stagewrite.core.table.TableHead;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.apache.spark.SparkContext;
import org.jspecify.annotations.Nullable;

/** Records which thread and stream published the application's latest versions. Thread-safe. */
final class OwnCommits {
  private static final int MAXIMUM_COMMIT_COUNT = 10_000;
  private static final Map<Commit, Writer> WRITER_BY_COMMIT = new LinkedHashMap<>();

  private record Commit(String tableUuid, long version) {}

  private record Writer(long threadId, @Nullable String streamId) {}

  private OwnCommits() {}

  static synchronized void recordCommit(TableHead head, long version) {
    WRITER_BY_COMMIT.put(
        new Commit(head.metadata().uuid(), version),
        new Writer(
            Thread.currentThread().getId(),
            SparkContext.getOrCreate().getLocalProperty(MicroBatchWrites.QUERY_ID_PROPERTY)));
    if (WRITER_BY_COMMIT.size() > MAXIMUM_COMMIT_COUNT) {
      WRITER_BY_COMMIT.remove(WRITER_BY_COMMIT.keySet().iterator().next());
    }
  }

  /**
   * Returns true if the table was changed after {@code version}, other than by this thread or by a
   * stream whose id {@code isOwnStream}.
   */
  static synchronized boolean hasOtherChange(
      TableHead head, long version, Predicate<String> isOwnStream) {
    return version > head.getCurrentVersion()
        || !LongStream.rangeClosed(version + 1, head.getCurrentVersion())
            .mapToObj(later -> WRITER_BY_COMMIT.get(new Commit(head.metadata().uuid(), later)))
            .allMatch(
                writer ->
                    writer != null
                        && (writer.threadId() == Thread.currentThread().getId()
                            || (writer.streamId() != null && isOwnStream.test(writer.streamId()))));
  }
}

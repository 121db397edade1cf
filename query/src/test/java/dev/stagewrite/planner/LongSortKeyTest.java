package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.JobStages;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bounds of a sort must be long enough to tell its keys apart. */
class LongSortKeyTest extends QueryTestBase {
  @ParameterizedTest
  @ValueSource(ints = {200, 1000})
  void dividesKeysWithACommonPrefixAmongBatches(int prefixLength) {
    fixture.addInput(
        "links",
        "SELECT repeat('a', %d) || md5(i::VARCHAR) AS url FROM range(16000) r(i)"
            .formatted(prefixLength),
        8);
    Job job =
        fixture.openJob(
            fixture.createRequest("FROM links").withSortBy("url").withTargetFileSizeBytes(50_000));
    fixture.runJob(job, 1);
    fixture.assertSameRows(job.getTable(), "FROM links");
    JobStages stages = new JobStages(job);
    LongSummaryStatistics sizes =
        stages.readDecision(stages.getPlan().stages().size() - 1).listExchangeBatches().stream()
            .mapToLong(BatchDescription::sumSizeBytes)
            .summaryStatistics();
    assertThat(sizes.getMax()).isLessThan(sizes.getSum() * 3 / 4);
  }
}

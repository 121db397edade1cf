package dev.stagewrite.planner.adaptive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.plan.ExchangeColumn;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.Reproducibility;
import dev.stagewrite.plan.SizingSettings;
import dev.stagewrite.plan.StageHints;
import dev.stagewrite.plan.StagePlan;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MergePolicyTest {
  private static final long GIGABYTE = 1_000_000_000L;

  @ParameterizedTest
  @CsvSource({"200, 2400", "990, 4800"})
  void unreadColumnsDoNotEnlargeTheIndex(long readGigabytes, int expectedCount) {
    ExchangeSink sink =
        new ExchangeSink(List.of(new ExchangeColumn("k", "NULL::BIGINT")), List.of("k"));
    StagePlan stage =
        new StagePlan(
            "",
            "",
            List.of(),
            sink,
            readGigabytes * GIGABYTE,
            190 * GIGABYTE,
            Reproducibility.NONE,
            false,
            StageHints.NONE);
    MergePolicy policy = new MergePolicy(new ExchangeSizer(new SizingSettings(600, null, 0)));

    StagePlan sized =
        policy.assignDirectCount(
            stage, new MergePolicy.ProducerSizes(990 * GIGABYTE, 190 * GIGABYTE, 5200));

    assertThat(((ExchangeSink) sized.sink()).partitionCount()).isEqualTo(expectedCount);
  }
}

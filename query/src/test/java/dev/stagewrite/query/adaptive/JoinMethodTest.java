package dev.stagewrite.query.adaptive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.query.exchange.ExchangeSizes;
import dev.stagewrite.query.execution.GraphFixture;
import dev.stagewrite.query.plan.ExchangeSink;
import dev.stagewrite.query.plan.JoinOption;
import dev.stagewrite.query.plan.QueryPlan;
import dev.stagewrite.query.plan.Reproducibility;
import dev.stagewrite.query.plan.SizingSettings;
import dev.stagewrite.query.plan.StageHints;
import dev.stagewrite.query.plan.StagePlan;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JoinMethodTest {
  @ParameterizedTest
  @CsvSource({"true, 20, false", "true, 200, true", "true, , true", "false, 20, true"})
  void broadcastsUnlessAFilterLeavesLittleToExchange(
      boolean canFilterProbe, Long probeBytesPerKey, boolean expectsBroadcast) {
    StagePlan stage =
        new StagePlan(
            "",
            "",
            List.of(),
            new ExchangeSink(List.of(), List.of()),
            0,
            0,
            Reproducibility.NONE,
            false,
            StageHints.NONE);
    QueryPlan plan =
        GraphFixture.createPlan(
            List.of(), List.of(stage, stage, stage), new SizingSettings(8, null, 256_000_000));
    AdaptiveJoin join =
        new AdaptiveJoin(
            2,
            1,
            0,
            new JoinOption("probe", "build", true, canFilterProbe, probeBytesPerKey),
            true);
    long[] storedBytes = {1_000_000};
    ExchangeSizes build =
        new ExchangeSizes(storedBytes, storedBytes, 500_000, 8_000_000, range -> storedBytes);

    assertThat(join.shouldBroadcast(plan, stage, build, 400_000_000, 8))
        .isEqualTo(expectsBroadcast);
  }
}

package dev.stagewrite.cluster.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StageProfileTest {
  @Test
  void shareOfLongestPhaseCountsTheQueueAsTheTableDoes() {
    BatchProfile batch =
        new BatchProfile(0, 0, "worker", BatchProfile.Phase.STAGED, 0, 40, 0, 0, null);
    StageProfile stage =
        new StageProfile(
            0,
            "scan",
            List.of(),
            StageProgress.Status.FINISHED,
            1,
            1,
            1,
            0,
            100,
            0,
            0,
            0,
            0,
            0,
            Map.of(),
            0,
            0,
            Map.of(),
            new StageProfile.BatchTimes(10, 50, 10, 30),
            List.of(batch));

    assertThat(stage.describeLimit(true))
        .isEqualTo("its one batch spent 30% of the time uploading");
  }
}

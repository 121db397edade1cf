package dev.stagewrite.core.commit;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.testing.TestTable;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommitBackoffTest {
  private static final int RIVAL_COUNT = 16;

  @Test
  void loserWaitsLongerAfterEachRaceUpToLimit() {
    TestTable fixture = new TestTable();
    fixture.commitJob("base", APPEND, "base");
    fixture.stageJob("loser", APPEND, "loser");
    Clock clock = fixture.table.getEnvironment().clock();
    List<Long> attemptMillis = new ArrayList<>();
    Table handle =
        fixture.openHandle(
            (operation, location, request) -> {
              if (operation == Operation.PUT
                  && location.equals(fixture.table.getLayout().getPointer())
                  && attemptMillis.size() < RIVAL_COUNT) {
                attemptMillis.add(clock.millis());
                fixture.commitJob("rival-" + attemptMillis.size(), APPEND, "rival");
              }
              return request.get();
            });

    assertThat(new Committer(Job.load(handle, "loser")).commitJob().version())
        .isEqualTo(RIVAL_COUNT + 2);

    assertThat(attemptMillis.get(1)).isEqualTo(attemptMillis.get(0));
    assertThat(attemptMillis.get(4) - attemptMillis.get(0)).isLessThan(140);
    assertThat(clock.millis() - attemptMillis.get(RIVAL_COUNT - 5)).isBetween(4000L, 40_000L);
  }
}

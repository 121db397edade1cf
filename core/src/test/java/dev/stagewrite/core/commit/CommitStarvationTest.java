package dev.stagewrite.core.commit;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.testing.TestTable;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class CommitStarvationTest {
  private static final int RIVAL_COMMIT_LIMIT = 20;

  @Test
  void knownIssueSlowCommitterWinsWhileAnotherProcessKeepsCommitting() {
    TestTable fixture = new TestTable();
    fixture.commitJob("first", APPEND, "a");
    fixture.stageJob("slow", APPEND, "b");
    AtomicInteger rivalCount = new AtomicInteger();
    Table slow =
        fixture.openHandle(
            (operation, location, request) -> {
              if (operation == Operation.PUT
                  && location.getName().endsWith(".metadata.json")
                  && rivalCount.get() < RIVAL_COMMIT_LIMIT) {
                fixture.commitJob("rival-" + rivalCount.incrementAndGet(), APPEND, "c");
              }
              return request.get();
            });

    new Committer(Job.load(slow, "slow")).commitJob();

    assertThatThrownBy(() -> assertThat(rivalCount).hasValueLessThan(RIVAL_COMMIT_LIMIT))
        .isInstanceOf(AssertionError.class);
  }
}

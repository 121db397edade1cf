package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.job.Job;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A partition key depends on the text of a column, also where a batch reads it as an ENUM. */
class PartitionKeyTest extends QueryTestBase {
  @Test
  void truncatesTextOfLargeBatches() {
    fixture.addInput(
        "e",
        "SELECT range AS id, ['HAM', 'RTM', 'HAJ'][range % 3 + 1] AS port FROM range(120000)",
        2);
    for (String sql :
        List.of("FROM e", "SELECT id, port::ENUM('RTM', 'HAM', 'HAJ') AS port FROM e")) {
      Job job =
          fixture.openJob(fixture.createRequest(sql).withPartitionBy(List.of("truncate(2,port)")));
      fixture.runJob(job, 1);
      fixture.assertSameRows(job.getTable(), "FROM e");
      assertThat(job.getTable().loadHead().metadata().currentSnapshot().summary())
          .containsEntry("total-records", "120000");
    }
  }
}

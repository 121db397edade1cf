package dev.stagewrite.core.commit;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.testing.TestTable;
import org.junit.jupiter.api.Test;

class RangeBuilderTest {
  @Test
  void repeatsEncodingFailureForRedeliveredFragment() {
    TestTable fixture = new TestTable();
    Job job = fixture.openJob("job", WriteMode.APPEND, 1, TestTable.SCHEMA.columns().get(0).name());
    Fragment fragment = TestTable.stageBatch(job, 0, "north:a");
    Environment base = fixture.table.getEnvironment();
    Environment failing =
        new Environment(
            base.store(),
            base.clock(),
            base.sleeper(),
            () -> {
              throw new IllegalStateException("no manifest name");
            },
            base.parallelism());
    Committer committer = new Committer(Job.load(Table.at(failing, TestTable.LOCATION), "job"));

    for (int delivery = 0; delivery < 2; delivery++) {
      assertThatThrownBy(() -> committer.registerFragment(fragment))
          .hasMessageContaining("no manifest name");
    }
  }
}

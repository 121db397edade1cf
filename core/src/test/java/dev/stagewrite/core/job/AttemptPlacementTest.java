package dev.stagewrite.core.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.testing.TestTable;
import java.time.Clock;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class AttemptPlacementTest {
  private static final int GROUP_COUNT = 16;

  private final TestTable fixture = new TestTable();
  private final ObjectStore groupedStore =
      new InterceptingObjectStore() {
        @Override
        protected <T> T intercept(
            Operation operation, Location location, Function<ObjectStore, T> request) {
          return request.apply(fixture.store);
        }

        @Override
        public boolean isBalancedLocation(Location location, long ordinal) {
          return getGroup(location) == Math.floorMod(ordinal, GROUP_COUNT);
        }
      };

  @Test
  void repetitionsDoNotAllWriteToGroupOfFirstAttempt() {
    fixture.openJob("job", WriteMode.APPEND, 1);
    Environment environment =
        new Environment(
            groupedStore, Clock.systemUTC(), duration -> {}, new Random(1), Parallelism.SEQUENTIAL);
    Job job = Job.load(Table.at(environment, TestTable.LOCATION), "job");
    Set<Integer> firstGroups = new HashSet<>();
    Set<Integer> repeatedGroups = new HashSet<>();

    for (int index = 0; index < 20; index++) {
      firstGroups.add(getGroup(TestTable.writeRow(job.startAttempt(0), "a").location()));
      Attempt repetition = job.startAttempt(0);
      repetition.markAsRepetition();
      repeatedGroups.add(getGroup(TestTable.writeRow(repetition, "a").location()));
    }

    assertThat(firstGroups).hasSize(1);
    assertThat(repeatedGroups).hasSizeGreaterThan(GROUP_COUNT / 2);
  }

  private static int getGroup(Location location) {
    return Math.floorMod(location.uri().hashCode(), GROUP_COUNT);
  }
}

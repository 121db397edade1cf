package dev.stagewrite.core.simulation;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.maintenance.GarbageCollector;
import dev.stagewrite.core.maintenance.TableDropper;
import dev.stagewrite.core.maintenance.VersionManager;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.testing.TestTable;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Cleanups and expiries pause at random requests, while their table is dropped and loaded again.
 */
class DropSimulationTest {
  private static final int LONG_PAUSE_MILLIS = 500;

  private final TestTable fixture = new TestTable();
  private final Scheduler scheduler = new Scheduler();

  static IntStream listSeeds() {
    return IntStream.range(0, 60);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void newTableKeepsRowsOfReusedJobIds(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    fixture.commitJob("first", APPEND, "old");
    fixture.commitJob("second", APPEND, "old");
    fixture.stageJob("third", APPEND, "old");
    new JobStateMachine(fixture.table, "third").abortJob("test");
    fixture.commitJob("last", APPEND, "old");
    for (Consumer<Table> command :
        List.<Consumer<Table>>of(
            table -> new GarbageCollector(table).collectTable(false),
            table -> new GarbageCollector(table).collectJob("first", false),
            table -> new GarbageCollector(table).collectJob("third", false),
            table -> new VersionManager(table).expireVersions(Duration.ZERO, 1, false))) {
      Table table =
          fixture.openHandle(
              (operation, location, request) -> {
                scheduler.pause(random.nextInt(20) == 0 ? LONG_PAUSE_MILLIS : 1);
                return request.get();
              });
      scheduler.startActor(random.nextInt(100), () -> runCommand(command, table));
    }
    scheduler.startActor(
        random.nextInt(LONG_PAUSE_MILLIS),
        () -> {
          new TableDropper(fixture.table).dropTable(false);
          fixture.commitJob("first", APPEND, "a");
          List<Job> jobs =
              List.of(
                  fixture.stageJob("second", APPEND, "b"), fixture.stageJob("third", APPEND, "c"));
          for (Job job : jobs) {
            scheduler.pause(random.nextInt(LONG_PAUSE_MILLIS));
            new Committer(job).commitJob();
          }
        });

    scheduler.runUntilIdle();

    assertThat(fixture.readRows()).containsExactly("a", "b", "c");
  }

  private static void runCommand(Consumer<Table> command, Table table) {
    try {
      command.accept(table);
    } catch (StagewriteException e) {
      assertThat(e.getCode().isRetryable()).as(e.getMessage()).isFalse();
    }
  }
}

package dev.stagewrite.core.simulation;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One seeded run of the production protocol code. Jobs and maintenance race on one table under
 * faults. Then the faults stop, every unfinished job must commit, and cleanup must leave nothing
 * behind.
 */
final class Simulation {
  private static final int TRACE_TAIL_LENGTH = 120;
  private static final int HISTORY_STEP_MILLIS = 100_000;
  private final long seed;
  private final World world;
  private final FaultProfile faults;
  private final int startWindowMillis;
  private int actorCount;

  Simulation(long seed) {
    this.seed = seed;
    this.world = World.create(seed);
    this.faults = FaultProfile.generateProfile(world.random());
    this.startWindowMillis = 100 << world.random().nextInt(7);
  }

  /**
   * Runs the seed and returns its world. A failure names the replay command and the last requests.
   */
  World runSeed() {
    try {
      List<JobActors> jobs =
          switch (Math.floorMod(seed, 4)) {
            case 0 -> startStageScenario();
            case 1 -> startHistoryScenario();
            default -> startRaceScenario();
          };
      world.scheduler().runUntilIdle();
      world.scheduler().startActor(0, () -> finishWithoutFaults(jobs));
      world.scheduler().runUntilIdle();
      world.model().checkNothingLeaked();
      return world;
    } catch (AssertionError e) {
      List<String> trace = world.trace();
      throw new AssertionError(
          String.format(
              "Seed %d failed: %s%nReplay: ./mvnw test -pl core -Dtest=SimulationTest -Dsimulation.first-seed=%d -Dsimulation.seed-count=1%n%s",
              seed,
              e.getMessage(),
              seed,
              String.join(
                  "\n",
                  trace.subList(Math.max(0, trace.size() - TRACE_TAIL_LENGTH), trace.size()))),
          e);
    }
  }

  /** Several processes race on each of a few jobs. */
  private List<JobActors> startRaceScenario() {
    List<JobActors> jobs = drawJobs(2 + world.random().nextInt(3));
    startFaultyActors(jobs);
    return jobs;
  }

  /** Coordinators race on one graph of stages, whose exchange data gets lost. */
  private List<JobActors> startStageScenario() {
    JobActors job = new JobActors(world, "job-0", WriteMode.APPEND, true);
    world.model().getStageModel().allowLosses(world.random().nextInt(4));
    startFaultyActors(List.of(job));
    startActors("coordinator", 2, 0, startWindowMillis, job::runCoordinator);
    return List.of(job);
  }

  /** Jobs run one at a time, and some commit only after later jobs, rollbacks and expiries. */
  private List<JobActors> startHistoryScenario() {
    List<JobActors> jobs = drawJobs(10);
    TableActors maintenance = new TableActors(world);
    List<Consumer<Table>> steps = new ArrayList<>();
    for (JobActors job : jobs) {
      switch (world.random().nextInt(3)) {
        case 0 -> steps.add(0, maintenance::runRollback);
        case 1 -> steps.add(0, maintenance::runExpiry);
        default -> {}
      }
      steps.add(
          world.random().nextBoolean() ? 0 : Math.min(steps.size(), world.random().nextInt(10)),
          job::runCommitter);
      steps.add(0, job::runWorker);
    }
    for (int index = 0; index < steps.size(); index++) {
      startActors("step", 1, index * HISTORY_STEP_MILLIS, 1, steps.get(index));
    }
    return jobs;
  }

  private List<JobActors> drawJobs(int jobCount) {
    return IntStream.range(0, jobCount)
        .mapToObj(
            index -> {
              boolean isRewrite = world.random().nextInt(3) == 0;
              List<WriteMode> modes =
                  Stream.of(WriteMode.values())
                      .filter(candidate -> candidate.isRewrite() == isRewrite)
                      .toList();
              WriteMode mode =
                  world.random().nextInt(8) == 0
                      ? WriteMode.COMPACT
                      : modes.get(world.random().nextInt(modes.size()));
              return new JobActors(world, "job-" + index, mode, false);
            })
        .toList();
  }

  private void startFaultyActors(List<JobActors> jobs) {
    TableActors maintenance = new TableActors(world);
    for (JobActors job : jobs) {
      int startMillis = world.random().nextInt(startWindowMillis);
      startActors(
          "coordinator", 1 + world.random().nextInt(2), startMillis, 100, job::runCoordinator);
      startActors("worker", world.random().nextInt(3), startMillis, 100, job::runWorker);
      startActors(
          "committer",
          world.random().nextInt(3),
          startMillis,
          startWindowMillis,
          job::runCommitter);
      startActors(
          "aborter",
          world.random().nextInt(4) == 0 ? 1 : 0,
          startMillis,
          startWindowMillis,
          job::runAborter);
      startActors(
          "restarter",
          world.random().nextInt(4) == 0 ? 1 : 0,
          startMillis,
          startWindowMillis,
          job::runRestarter);
      startActors(
          "job-cleaner",
          world.random().nextInt(2),
          startMillis,
          startWindowMillis,
          table -> maintenance.runJobCleaner(table, job.jobId()));
    }
    int windowMillis = 2 * startWindowMillis + 500;
    startActors("cleaner", world.random().nextInt(5), 0, windowMillis, maintenance::runCleaner);
    startActors("expiry", world.random().nextInt(4), 0, windowMillis, maintenance::runExpiry);
    startActors("rollback", world.random().nextInt(3), 0, windowMillis, maintenance::runRollback);
    startActors("tagger", world.random().nextInt(3), 0, windowMillis, maintenance::runTagger);
    startActors("reader", 1 + world.random().nextInt(3), 0, windowMillis, maintenance::runReader);
  }

  private void startActors(
      String role, int count, int earliestMillis, int windowMillis, Consumer<Table> actor) {
    for (int index = 0; index < count; index++) {
      String name = role + "-" + actorCount++;
      world
          .scheduler()
          .startActor(
              earliestMillis + world.random().nextInt(windowMillis),
              () -> {
                try {
                  actor.accept(world.connectTable(name, faults));
                } catch (StagewriteException e) {
                  // Any operation may be refused or cut off. The model checks what it did to the
                  // store.
                  world.recordEvent(name + " ended with " + e.getCode() + ": " + e.getMessage());
                  TableModel.checkInvariant(
                      e.getCode() != ErrorCode.CORRUPT_DATA
                          && !e.getMessage().contains("stagewrite repair"),
                      "Rule 25: an intact table was reported as damaged: %s",
                      e.getMessage());
                }
              });
    }
  }

  private void finishWithoutFaults(List<JobActors> jobs) {
    Table table = world.connectTable("finisher", FaultProfile.NONE);
    jobs.forEach(job -> job.finishJob(table));
    new TableActors(world).runCleaner(table);
    new TableActors(world).runReader(table);
  }
}

package dev.stagewrite.core.simulation;

import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.RetryPolicy;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.testing.InMemoryObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The shared parts of one simulated run. Only the running actor touches them. */
record World(
    Scheduler scheduler,
    RandomGenerator random,
    CheckedStore store,
    TableModel model,
    List<String> trace) {
  static final Location TABLE = Location.parse("s3://bucket/table");
  private static final long EPOCH_MILLIS = 1_800_000_000_000L;

  static World create(long seed) {
    InMemoryObjectStore objects = new InMemoryObjectStore();
    TableModel model = new TableModel(objects);
    return new World(
        new Scheduler(),
        new SplittableRandom(seed),
        new CheckedStore(objects, model),
        model,
        new ArrayList<>());
  }

  void recordEvent(String description) {
    trace.add(scheduler.getNowMillis() + " " + description);
  }

  /**
   * Returns the table as one new process sees it, with its own retry timeout and a clock that may
   * be hours off.
   */
  Table connectTable(String actorName, FaultProfile faults) {
    Sleeper sleeper = duration -> scheduler.pause(Math.max(0, duration.toMillis()));
    RetryPolicy retries =
        new RetryPolicy(
            Duration.ofMillis(10),
            Duration.ofMillis(100),
            Duration.ofMillis(random.nextInt(4) == 0 ? 0 : 10_000),
            () -> scheduler.getNowMillis() * 1_000_000,
            sleeper,
            random);
    long skewMillis =
        !faults.equals(FaultProfile.NONE) && random.nextInt(8) == 0
            ? random.nextLong(-10_000_000, 10_000_000)
            : 0;
    java.time.InstantSource time =
        () -> Instant.ofEpochMilli(EPOCH_MILLIS + skewMillis + scheduler.getNowMillis());
    return Table.at(
        new Environment(
            new RetryingObjectStore(new SimulatedConnection(actorName, this, faults), retries),
            time.withZone(ZoneOffset.UTC),
            sleeper,
            random,
            Parallelism.SEQUENTIAL),
        TABLE);
  }
}

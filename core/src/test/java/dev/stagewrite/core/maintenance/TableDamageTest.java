package dev.stagewrite.core.maintenance;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.job.WriteMode.OVERWRITE_PARTITIONS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.testing.TestTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Damages each object of a table in turn, and then runs a night's commands in a seeded order. Each
 * must succeed or refuse, no intact file may be deleted, and no job may be published twice.
 */
class TableDamageTest {
  private static final int SEED_COUNT = Integer.getInteger("damage.seed-count", 3);

  enum Damage {
    TRUNCATE,
    FLIP_BIT,
    DELETE,
    RESTORE
  }

  private TestTable fixture = new TestTable();
  private final Map<Location, List<byte[]>> writtenContents = new HashMap<>();

  @ParameterizedTest
  @EnumSource
  void endsInRightRowsOrRefusal(Damage damage) {
    createTable();
    List<String> paths = fixture.listPaths("");
    assertThat(paths)
        .anyMatch(path -> path.startsWith("_pointers/"))
        .anyMatch(path -> path.contains("/ranges/"));
    for (String path : paths) {
      // Only the pointer and the states have earlier contents, each of them several.
      boolean isMutable = path.endsWith("/state") || path.endsWith(".text");
      for (int seed = 0;
          seed < SEED_COUNT * (isMutable ? 5 : damage == Damage.RESTORE ? 0 : 1);
          seed++) {
        try {
          runCase(damage, path, new SplittableRandom(31L * seed + path.hashCode()));
        } catch (AssertionError | RuntimeException e) {
          throw new AssertionError(
              "damage=" + damage + " path=" + path + " seed=" + seed + ": " + e, e);
        }
      }
    }
  }

  private void createTable() {
    fixture = new TestTable();
    writtenContents.clear();
    fixture.fault =
        (operation, location, request) -> {
          Object result = request.get();
          if (operation == InterceptingObjectStore.Operation.PUT) {
            writtenContents
                .computeIfAbsent(location, key -> new ArrayList<>())
                .add(fixture.store.readObject(location));
          }
          return result;
        };
    fixture.commitJob("expired", APPEND, "eu:expired", "us:replaced");
    fixture.commitJob("tagged", OVERWRITE_PARTITIONS, "us:tagged");
    new VersionManager(fixture.table).createTag("audit", null, false);
    new VersionManager(fixture.table).expireVersions(Duration.ZERO, 1, false);
    fixture.commitJob("current", APPEND, "eu:current");
    new Committer(fixture.stageJob("staged", APPEND, "a:staged", "b:staged", "c:staged"))
        .recoverProgress();
    fixture.fault = TestTable.NO_FAULT;
  }

  private void runCase(Damage damage, String path, SplittableRandom random) {
    createTable();
    Location location = TestTable.LOCATION.resolve(path);
    byte[] intactContent = fixture.store.readObject(location);
    applyDamage(damage, location, random);
    List<Runnable> commands =
        new ArrayList<>(
            List.of(
                () -> runJob("expired", "eu:expired"),
                () -> runJob("current", "eu:current"),
                () -> runJob("new", "eu:new"),
                () -> new Committer(Job.load(fixture.table, "staged")).commitJob(),
                () -> new JobStateMachine(fixture.table, "expired").abortJob("test"),
                () -> new JobStateMachine(fixture.table, "current").abortJob("test"),
                () -> new VersionManager(fixture.table).expireVersions(Duration.ZERO, 1, false),
                () -> new GarbageCollector(fixture.table).collectJob("expired", false),
                () -> new GarbageCollector(fixture.table).collectJob("current", false),
                () -> new GarbageCollector(fixture.table).collectTable(false)));
    Collections.shuffle(commands, new Random(random.nextLong()));
    commands.add(() -> new GarbageCollector(fixture.table).collectTable(false));
    commands.add(() -> new TableRepairer(fixture.table).restorePointer(false));
    commands.forEach(TableDamageTest::runUnlessRefused);

    // Repair rebuilds the pointer and the states of retained jobs. Other objects need a backup.
    if (path.startsWith("data/") || path.endsWith(".avro") || path.endsWith(".json")) {
      fixture.table.writeFile(location, intactContent);
    }
    runJob("new", "eu:new");
    runJob("current", "eu:current");
    List<String> rows = fixture.readRows();
    assertThat(rows)
        .filteredOn(row -> !row.endsWith(":staged"))
        .containsExactly("eu:current", "eu:expired", "eu:new", "us:tagged");
    assertThat(rows.stream().filter(row -> row.endsWith(":staged")).toList())
        .isIn(List.of(), List.of("a:staged", "b:staged", "c:staged"));
    assertThat(fixture.readVersion(2)).containsExactly("eu:expired", "us:tagged");
  }

  private void applyDamage(Damage damage, Location location, SplittableRandom random) {
    byte[] content = fixture.store.readObject(location).clone();
    List<byte[]> contents = requireNonNull(writtenContents.get(location));
    switch (damage) {
      case TRUNCATE ->
          fixture.table.writeFile(location, Arrays.copyOf(content, random.nextInt(content.length)));
      case FLIP_BIT -> {
        content[random.nextInt(content.length)] ^= (byte) (1 << random.nextInt(8));
        fixture.table.writeFile(location, content);
      }
      case DELETE -> fixture.store.getObjects().remove(location);
      case RESTORE ->
          fixture.table.writeFile(
              location, contents.get(random.nextInt(Math.max(1, contents.size() - 1))));
    }
  }

  private void runJob(String jobId, String row) {
    Job job =
        new JobOpener(fixture.table)
            .restartJob(
                jobId,
                Map.of(),
                head ->
                    JobDefinition.of(
                        APPEND,
                        SchemaAssigner.assignDefinition(
                            TestTable.SCHEMA, List.of("region"), APPEND, head),
                        1))
            .job();
    if (job != null) {
      TestTable.stageBatch(job, 0, row);
      new Committer(job).commitJob();
    }
  }

  private static void runUnlessRefused(Runnable command) {
    try {
      command.run();
    } catch (StagewriteException e) {
      assertThat(e.getMessage()).containsAnyOf(TestTable.LOCATION.uri(), "ob '");
    }
  }
}

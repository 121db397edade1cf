package dev.stagewrite.core.maintenance;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.job.WriteMode.OVERWRITE_PARTITIONS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.StageLayout;
import dev.stagewrite.core.job.StagedFile;
import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.testing.TestTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The requests and the memory that cleanup needs in a large table. */
class CleanupScaleTest {
  private final TestTable fixture = new TestTable();
  private final List<Location> listedPrefixes = new ArrayList<>();

  @BeforeEach
  void recordListings() {
    fixture.fault =
        (operation, location, request) -> {
          if (operation == InterceptingObjectStore.Operation.LIST) {
            listedPrefixes.add(location);
          }
          return request.get();
        };
  }

  @Test
  void listsEveryObjectOnceWithOneRequestForEachHashPrefix() {
    Location prefix = fixture.table.getLayout().getJobPrefix("job");
    for (int index = 0; index < 20_000; index++) {
      fixture.table.writeFile(
          new StageLayout(fixture.table.getLayout(), "job", index % 2, 1, true)
              .getFragmentRecord(index, null),
          new byte[0]);
    }
    fixture.table.writeFile(prefix.resolve("ranges/0"), new byte[0]);
    List<Location> listedObjects = new ArrayList<>();
    new PrefixLister(fixture.table)
        .forEachPage(
            prefix, objects -> objects.forEach(object -> listedObjects.add(object.location())));
    assertThat(listedObjects).isEqualTo(List.copyOf(fixture.store.getObjects().keySet()));
    assertThat(listedPrefixes).hasSizeLessThan(2 * 256);
  }

  @Test
  void skipsCleanJobUntilItsReferencesChange() {
    GarbageCollector collector = new GarbageCollector(fixture.table);
    fixture.commitJob("old", APPEND, "eu:1", "us:2");
    fixture.advanceClock(Duration.ofDays(8));
    collector.collectTable(true);
    assertThat(collector.collectTable(false).deletedObjectCount()).isPositive();
    listedPrefixes.clear();
    assertThat(collector.collectTable(false).deletedObjectCount()).isZero();
    assertThat(listedPrefixes).isNotEmpty().noneMatch(prefix -> prefix.getName().equals("old"));
    for (String row : List.of("eu:3", "us:4")) {
      fixture.commitJob(row.replace(':', '-'), OVERWRITE_PARTITIONS, row);
      new VersionManager(fixture.table).expireVersions(Duration.ZERO, 1, false);
      collector.collectTable(false);
      assertThat(fixture.listPaths("data/")).hasSize(2);
    }
    assertThat(fixture.listPaths("_jobs/old/")).isEmpty();
    assertThat(fixture.readRows()).containsExactly("eu:3", "us:4");
  }

  @Test
  void findsReferencesThatExceedTheMemoryLimit() {
    Job job = fixture.openJob("job", APPEND, 1);
    Fragment winner =
        TestTable.stageBatch(job, 0, Collections.nCopies(100, "row").toArray(String[]::new));
    Location loser = TestTable.writeRow(job.startAttempt(0), "replay").location();
    new Committer(job).commitJob();
    Predicate<Location> isReferenced =
        new ReferencedFiles(fixture.table, 0)
            .readSnapshots(fixture.table.loadHead().metadata().snapshots(), manifest -> true)
            .loadReferences("job");
    assertThat(isReferenced)
        .acceptsAll(winner.files().stream().map(StagedFile::location).toList())
        .rejects(loser);
  }
}

package dev.stagewrite.core.maintenance;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.job.WriteMode.OVERWRITE;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.testing.TestTable;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class VersionManagerTest {
  private static final Duration WEEK = Duration.ofDays(7);
  private final TestTable fixture = new TestTable();
  private final VersionManager manager = new VersionManager(fixture.table);

  @BeforeEach
  void commitThreeVersions() {
    fixture.commitJob("first", OVERWRITE, "eu:1");
    fixture.commitJob("second", OVERWRITE, "b");
    fixture.advanceClock(Duration.ofDays(30));
    fixture.commitJob("third", OVERWRITE, "c");
  }

  @Test
  void expiresByTimeSinceVersionWasSuperseded() {
    assertThat(manager.expireVersions(WEEK, 1, true).expiredVersions()).containsExactly(1L);
    assertThat(fixture.readVersion(1)).containsExactly("eu:1");
    assertThat(manager.expireVersions(WEEK, 1, false).retainedVersions()).containsExactly(2L, 3L);
    fixture.advanceClock(WEEK);
    assertThat(manager.expireVersions(WEEK, 2, false).expiredVersions()).isEmpty();
    assertThat(manager.expireVersions(WEEK, 1, false).expiredVersions()).containsExactly(2L);
    assertFailure(
        () -> manager.expireVersions(WEEK, 0, false), ErrorCode.INVALID_INPUT, "retainLast=0");
  }

  @Test
  void keepsTaggedVersionUntilItsTagIsDeleted() {
    manager.createTag("audit", 1L, false);
    assertFailure(
        () -> manager.createTag("audit", null, false),
        ErrorCode.INVALID_INPUT,
        "already names version 1");
    assertFailure(() -> manager.createTag("main", 1L, false), ErrorCode.INVALID_INPUT);
    assertFailure(() -> manager.deleteTag("main", false), ErrorCode.INVALID_INPUT);
    assertThat(manager.expireVersions(Duration.ZERO, 1, false).retainedVersions())
        .containsExactly(1L, 3L);
    new GarbageCollector(fixture.table).collectTable(false);
    assertThat(fixture.readRows(fixture.loadIcebergTable().newScan().useRef("audit")))
        .containsExactly("eu:1");
    manager.deleteTag("audit", false);
    assertThat(manager.expireVersions(Duration.ZERO, 1, false).retainedVersions())
        .containsExactly(3L);
  }

  @Test
  void rollbackRestoresPartitioningAndMarksUndoneVersions() {
    Job overwrite = fixture.stageJob("overwrite", OVERWRITE, "x");
    manager.rollBack(1, false);
    assertFailure(new Committer(overwrite)::commitJob, ErrorCode.CONFLICT);
    assertThat(fixture.commitJob("fourth", APPEND, "us:4").version()).isEqualTo(4);
    assertThat(fixture.readRows()).containsExactly("eu:1", "us:4");
    assertThat(LongStream.rangeClosed(1, 4).filter(fixture.table.loadHead()::isRolledBack))
        .containsExactly(2L, 3L);
    manager.rollBack(3, false);
    assertThat(LongStream.rangeClosed(1, 4).filter(fixture.table.loadHead()::isRolledBack))
        .containsExactly(4L);
    assertThat(manager.expireVersions(Duration.ZERO, 2, false).retainedVersions())
        .containsExactly(3L, 4L);
  }

  @Test
  void refusesRollbackIfDataMovesBeforeItsUpdate() {
    assertFailure(
        () -> raceWith(() -> fixture.commitJob("rival", APPEND, "d")).rollBack(1, false),
        ErrorCode.CONFLICT);
    assertThat(fixture.readRows()).containsExactly("c", "d");
  }

  @Test
  void checksTargetAgainAfterRacingMaintenance() {
    assertFailure(
        () -> raceWith(() -> manager.expireVersions(Duration.ZERO, 2, false)).rollBack(1, false),
        ErrorCode.INVALID_INPUT,
        "no version 1");
    assertThat(
            raceWith(() -> manager.createTag("audit", 2L, false))
                .expireVersions(Duration.ZERO, 1, false)
                .expiredVersions())
        .isEmpty();
    manager.deleteTag("audit", false);
    assertFailure(
        () ->
            raceWith(() -> manager.expireVersions(Duration.ZERO, 1, false))
                .createTag("late", 2L, false),
        ErrorCode.INVALID_INPUT,
        "no version 2");
  }

  @Test
  void recognizesItsOwnResentUpdateBelowLaterCommit() {
    VersionManager resending =
        interceptPointerWrite(
            request -> {
              request.get();
              fixture.commitJob("later", APPEND, "d");
            });
    assertThat(resending.rollBack(2, false).previousVersion()).isEqualTo(3);
    assertThat(fixture.readRows()).containsExactly("b", "d");
    assertFailure(
        () ->
            raceWith(
                    () -> {
                      throw TestTable.createOutage();
                    })
                .rollBack(1, false),
        ErrorCode.OUTCOME_UNKNOWN,
        "history");
  }

  private VersionManager raceWith(Runnable rival) {
    return interceptPointerWrite(request -> rival.run());
  }

  private VersionManager interceptPointerWrite(Consumer<Supplier<Object>> beforeFirstWrite) {
    AtomicBoolean isFirst = new AtomicBoolean(true);
    return new VersionManager(
        fixture.openHandle(
            (operation, location, request) -> {
              if (operation == InterceptingObjectStore.Operation.PUT
                  && location.equals(fixture.table.getLayout().getPointer())
                  && isFirst.getAndSet(false)) {
                beforeFirstWrite.accept(request);
              }
              return request.get();
            }));
  }
}

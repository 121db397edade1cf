package dev.stagewrite.core.maintenance;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.job.WriteMode.OVERWRITE;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.testing.ReleasedFormat;
import dev.stagewrite.core.testing.TestTable;
import java.time.Duration;
import java.util.List;
import java.util.function.BiPredicate;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** Open bugs of recovery. Each test states the right result, and expects that to fail. */
class RecoveryKnownIssuesTest {
  private final TestTable fixture = new TestTable();
  private final Table table = fixture.table;

  @Test
  void pointerRestoredToBeforeFinalTagOfFirstReleaseIsRefused() {
    fixture.commitJob("first", APPEND, "a");
    byte[] backup = fixture.store.readObject(table.getLayout().getPointer());
    new VersionManager(table).createTag("audit", null, false);
    ReleasedFormat.downgradeTable(fixture);
    table.writeFile(table.getLayout().getPointer(), ReleasedFormat.downgradePointer(backup));

    Throwable refusal = catchThrowable(() -> fixture.commitJob("second", APPEND, "b"));

    expectFailure(() -> assertThat(refusal).isNotNull());
  }

  @Test
  void deleteThatIsDelayedAcrossRestoreKeepsFile() {
    fixture.commitJob("first", APPEND, "a");
    List<String> files = fixture.listPaths("data/");
    Table backup = Table.at(table.getEnvironment(), Location.parse("s3://backup/invoices"));
    TableCopier.copyTable(table, backup);
    fixture.commitJob("second", OVERWRITE, "b");
    new VersionManager(table).expireVersions(Duration.ZERO, 1, false);
    Table delayed =
        delayAcrossDrop(
            (operation, location) ->
                operation == Operation.DELETE && location.uri().contains("/data/first/"),
            () -> TableCopier.copyTable(backup, table));

    assertFailure(
        () -> new GarbageCollector(delayed).collectJob("first", false), ErrorCode.CONFLICT);

    expectFailure(
        () ->
            assertThat(fixture.store.getObjects())
                .containsKey(TestTable.LOCATION.resolve(files.get(0))));
  }

  @Test
  void pointerRecordThatIsDelayedAcrossDropIsIgnored() {
    fixture.commitJob("first", APPEND, "a");
    Table delayed =
        delayAcrossDrop(
            (operation, location) ->
                operation == Operation.PUT && location.uri().endsWith("/_pointers/2"),
            () -> fixture.commitJob("first", APPEND, "b"));
    new VersionManager(delayed).createTag("audit", null, false);

    Throwable refusal = catchThrowable(table::loadHead);

    expectFailure(() -> assertThat(refusal).isNull());
  }

  private Table delayAcrossDrop(BiPredicate<Operation, Location> isDelayed, Runnable createAgain) {
    return fixture.openHandle(
        (operation, location, request) -> {
          if (isDelayed.test(operation, location)) {
            new TableDropper(table).dropTable(false);
            createAgain.run();
          }
          return request.get();
        });
  }

  private static void expectFailure(ThrowingCallable assertion) {
    assertThatThrownBy(assertion).isInstanceOf(AssertionError.class);
  }
}

package dev.stagewrite.core.maintenance;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.testing.ReleasedFormat;
import dev.stagewrite.core.testing.TestTable;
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

  private static void expectFailure(ThrowingCallable assertion) {
    assertThatThrownBy(assertion).isInstanceOf(AssertionError.class);
  }
}

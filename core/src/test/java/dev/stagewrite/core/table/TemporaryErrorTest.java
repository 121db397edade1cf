package dev.stagewrite.core.table;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.maintenance.TableDropper;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.testing.TestTable;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A check is skipped if access is denied, but never because of another error. */
class TemporaryErrorTest {
  private final TestTable fixture = new TestTable();

  private void failRequests(Location failing, ErrorCode code) {
    fixture.fault =
        (operation, location, request) -> {
          if (location.equals(failing)) {
            throw StagewriteException.of(code, "injected");
          }
          return request.get();
        };
  }

  @ParameterizedTest
  @EnumSource(names = {"FAILURE", "STORE_UNAVAILABLE"})
  void createsNoTableBelowUnreadablePointer(ErrorCode code) {
    fixture.commitJob("first", APPEND, "a");
    Table nested = Table.at(fixture.table.getEnvironment(), TestTable.LOCATION.resolve("a/b"));

    failRequests(fixture.table.getLayout().getPointer(), code);
    assertFailure(() -> NewTableChecker.checkLocation(nested), code, "injected");

    failRequests(fixture.table.getLayout().getPointer(), ErrorCode.ACCESS_DENIED);
    NewTableChecker.checkLocation(nested);
  }

  @ParameterizedTest
  @EnumSource(names = {"FAILURE", "STORE_UNAVAILABLE"})
  void readerDoesNotTakeUnreadableRecordForAbsent(ErrorCode code) {
    fixture.commitJob("first", APPEND, "a");
    HeadReader reader = new HeadReader(fixture.table, false);

    failRequests(fixture.table.getLayout().getDropMarker(), code);
    assertFailure(reader::readHead, code, "injected");

    failRequests(fixture.table.getLayout().getDropMarker(), ErrorCode.ACCESS_DENIED);
    assertThat(reader.readHead()).isNotNull();
  }

  @Test
  void copyNeedsRecordsThatReaderMayLack() {
    fixture.commitJob("first", APPEND, "a");
    failRequests(fixture.table.getLayout().getPointerRecord(2), ErrorCode.ACCESS_DENIED);

    assertThat(fixture.table.loadHead()).isNotNull();
    assertFailure(fixture.table::loadHeadOfAnyLocation, ErrorCode.ACCESS_DENIED, "injected");
  }

  @Test
  void dropDoesNotTrustHeadRequestForItsMarker() {
    fixture.commitJob("first", APPEND, "a");
    Location marker = fixture.table.getLayout().getDropMarker();
    fixture.fault =
        (operation, location, request) ->
            operation == Operation.HEAD && location.equals(marker)
                ? Optional.empty()
                : request.get();

    new TableDropper(fixture.table).dropTableWithUuid(fixture.table.loadHead().metadata().uuid());

    assertThat(fixture.listPaths("data")).isEmpty();
  }
}

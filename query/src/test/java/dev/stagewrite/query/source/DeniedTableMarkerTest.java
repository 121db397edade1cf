package dev.stagewrite.query.source;

import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.testing.TestTable;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;

/** A prefix is refused unless its listing is known to be complete and free of dead files. */
class DeniedTableMarkerTest {
  private static final Location INPUT = TestTable.LOCATION.resolve("day=1");

  private final TestTable fixture = new TestTable();

  @Test
  void refusesPartitionWhoseDeltaLogCannotBeListed() {
    assertThat(locateInput((operation, location) -> false).listing().files()).hasSize(1);
    assertFailure(
        () -> locateInput((operation, location) -> isOutsideInput(location)),
        ErrorCode.INVALID_INPUT,
        "may be a partition of a Delta table");
  }

  @Test
  void readsOnlyNamedFilesOfStoreWithoutStalenessBound() {
    Location file = INPUT.resolve("part-0");
    fixture.table.writeFile(file, new byte[1]);
    InputLocator locator =
        new InputLocator(
            fixture
                .openHandle(
                    (operation, location, request) ->
                        operation == Operation.GET_STALENESS ? Optional.empty() : request.get())
                .getEnvironment());

    assertThat(locator.locateInput("t", List.of(file)).listing().files()).hasSize(1);
    assertFailure(
        () -> locator.locateInput("t", List.of(INPUT)),
        ErrorCode.INVALID_INPUT,
        "STAGEWRITE_S3_LISTING_STALENESS_MS");
  }

  private static boolean isOutsideInput(Location location) {
    return !location.uri().startsWith(INPUT.uri());
  }

  private InputLocator.Content locateInput(BiPredicate<Operation, Location> isDenied) {
    fixture.table.writeFile(INPUT.resolve("part-0.parquet"), new byte[1]);
    Environment environment =
        fixture
            .openHandle(
                (operation, location, request) -> {
                  if (isDenied.test(operation, location)) {
                    throw StagewriteException.of(ErrorCode.FAILURE, "HTTP 403");
                  }
                  return request.get();
                })
            .getEnvironment();
    return new InputLocator(environment).locateInput("t", List.of(INPUT));
  }
}

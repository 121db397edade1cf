package dev.stagewrite.query.source;

import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.testing.TestTable;
import java.util.List;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A table above a prefix input is found by any request that the credentials permit. */
class DeniedTableMarkerTest {
  private static final Location INPUT = TestTable.LOCATION.resolve("day=1");

  private final TestTable fixture = new TestTable();

  @ParameterizedTest
  @CsvSource({"_delta_log, Delta", ".hoodie, Hudi", "_spark_metadata, Spark streaming"})
  void refusesDeniedLogThatItsParentLists(String log, String format) {
    assertMarkerCausesRefusal(
        log + "/0", format, (operation, location) -> location.uri().contains(log));
  }

  @ParameterizedTest
  @ValueSource(strings = {"00000000000000000000.json", "_last_checkpoint"})
  void refusesDeltaLogThatCanBeReadButNotListed(String name) {
    assertMarkerCausesRefusal(
        "_delta_log/" + name,
        "Delta",
        (operation, location) -> operation == Operation.LIST && isOutsideInput(location));
  }

  @Test
  void readsPrefixIfEverythingElseIsDenied() {
    assertThat(locateInput((operation, location) -> isOutsideInput(location)).listing().files())
        .hasSize(1);
  }

  /** An open bug: the test states the right result, and expects that to fail. */
  @Test
  void knownIssueRefusesDeltaTableIfEverythingElseIsDenied() {
    fixture.table.writeFile(TestTable.LOCATION.resolve("_delta_log/_last_checkpoint"), new byte[1]);

    Throwable refusal =
        catchThrowable(() -> locateInput((operation, location) -> isOutsideInput(location)));

    assertThatThrownBy(() -> assertThat(refusal).isNotNull()).isInstanceOf(AssertionError.class);
  }

  private void assertMarkerCausesRefusal(
      String marker, String format, BiPredicate<Operation, Location> isDenied) {
    assertThat(locateInput(isDenied).listing().files()).hasSize(1);
    fixture.table.writeFile(TestTable.LOCATION.resolve(marker), new byte[1]);
    assertFailure(() -> locateInput(isDenied), ErrorCode.INVALID_INPUT, "inside the " + format);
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

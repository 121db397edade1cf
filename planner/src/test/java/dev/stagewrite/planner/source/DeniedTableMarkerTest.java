package dev.stagewrite.planner.source;

import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.testing.TestTable;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A prefix is refused unless its listing is known to be complete and free of dead files. */
class DeniedTableMarkerTest {
  private static final Location INPUT = TestTable.LOCATION.resolve("day=1");

  private final TestTable fixture = new TestTable();

  /** A partition, a glob, Iceberg's data directories and one of Delta's random prefixes. */
  @ParameterizedTest
  @CsvSource({
    "day=1, day=1",
    "day=1, day=1/*.parquet",
    "data, data",
    "data/x7Qb, data/x7Qb",
    "aB, aB"
  })
  void refusesDataDirectoryOfDeniedAncestorUnlessDeclaredPlain(String path, String input) {
    Location prefix = TestTable.LOCATION.resolve(path);
    Environment environment = denyAccessOutside(prefix);

    assertThat(listFiles(fixture.table.getEnvironment(), input)).hasSize(1);
    for (List<Location> prefixes : List.of(List.<Location>of(), List.of(prefix.resolve("other")))) {
      assertFailure(
          () -> listFiles(environment.withPlainPrefixes(prefixes), input),
          ErrorCode.INVALID_INPUT,
          "add " + prefix + " to STAGEWRITE_PLAIN_PREFIXES");
    }
    assertThat(listFiles(environment.withPlainPrefixes(List.of(prefix)), input)).hasSize(1);
  }

  @Test
  void readsOtherDirectoryOfDeniedAncestorUnlessItHasHudiFiles() {
    Location prefix = TestTable.LOCATION.resolve("eu/events");
    Environment environment = denyAccessOutside(prefix);
    assertThat(listFiles(environment, "eu/events")).hasSize(1);

    fixture.table.writeFile(
        prefix.resolve("3f2504e0-4f89-41d3-9a0c-0305e82c3301_0-1-0_20270105101500123.parquet"),
        new byte[1]);

    assertFailure(
        () -> listFiles(environment, "eu/events"), ErrorCode.INVALID_INPUT, "data file of a table");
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

  private static List<ObjectInfo> listFiles(Environment environment, String input) {
    return new InputLocator(environment)
        .locateInput("t", List.of(TestTable.LOCATION.resolve(input)))
        .listing()
        .files();
  }

  /** Writes one file below {@code prefix}, and returns an environment limited to that prefix. */
  private Environment denyAccessOutside(Location prefix) {
    fixture.table.writeFile(prefix.resolve("part-0.parquet"), new byte[1]);
    return fixture
        .openHandle(
            (operation, location, request) -> {
              if (!location.uri().startsWith(prefix.uri())) {
                throw StagewriteException.of(ErrorCode.ACCESS_DENIED, "HTTP 403");
              }
              return request.get();
            })
        .getEnvironment();
  }
}

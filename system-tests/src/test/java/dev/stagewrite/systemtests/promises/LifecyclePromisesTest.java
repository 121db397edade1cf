package dev.stagewrite.systemtests.promises;

import dev.stagewrite.core.catalog.Catalogs;
import dev.stagewrite.core.storage.LocalObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.testing.TestCatalog;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Seeded histories of what changes a ledger's identity or definition beside its statements. {@code
 * -Dstagewrite.lifecycle-seed-count} runs more of them.
 */
class LifecyclePromisesTest {
  private static final String LEDGER_NAME = LedgerClients.NAME_PREFIX + "t";
  private static final int ROUND_COUNT = 3;

  @TempDir private Path directory;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Integer.getInteger("stagewrite.lifecycle-seed-count", 3));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void pathTableHasTheRowsOfItsStatements(long seed) throws Exception {
    try (LifecycleLedger ledger =
        new LifecycleLedger(
            createEnvironment(), directory, LEDGER_NAME, new SplittableRandom(seed))) {
      Runnable undoneAlteration =
          () -> {
            ledger.dropColumn();
            ledger.commitAfterRival(ledger::rollBack);
          };
      runRounds(
          seed,
          Map.ofEntries(
              Map.entry("row change", ledger::changeRows),
              Map.entry("column change", ledger::changeColumns),
              Map.entry("layout change", ledger::changeLayout),
              Map.entry("rollback", ledger::rollBack),
              Map.entry("rebuild", ledger::rebuildTable),
              Map.entry("repetition", ledger::repeatScript),
              Map.entry("restore", ledger::restoreTable),
              Map.entry("failback", ledger::failBack),
              Map.entry("expiry", ledger::expireVersions),
              Map.entry("refresh", ledger::refreshReport),
              Map.entry("rival rollback", undoneAlteration),
              Map.entry("rival row change", () -> ledger.commitAfterRival(ledger::changeRows)),
              Map.entry("rival alteration", () -> ledger.commitAfterRival(ledger::changeColumns)),
              Map.entry("rival rebuild", () -> ledger.commitAfterRival(ledger::rebuildTable)),
              Map.entry("rival restore", () -> ledger.commitAfterRival(ledger::restoreTable))));
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void catalogTableHasTheRowsOfItsStatements(long seed) throws Exception {
    try (TestCatalog catalog = new TestCatalog(Location.of(directory.resolve("lake")));
        LifecycleLedger ledger =
            new LifecycleLedger(
                createEnvironment().withCatalogs(Catalogs.of(catalog.getProperties())),
                directory,
                "lake.billing." + LEDGER_NAME,
                new SplittableRandom(seed))) {
      Runnable replacement =
          () ->
              ledger.replaceRows(
                  (BaseTable)
                      catalog.backend.loadTable(TableIdentifier.of("billing", LEDGER_NAME)));
      runRounds(
          seed,
          Map.of(
              "row change",
              ledger::changeRows,
              "refresh",
              ledger::refreshReport,
              "rival row change",
              () -> ledger.commitAfterRival(ledger::changeRows),
              "rival replacement",
              () -> ledger.commitAfterRival(replacement)));
    }
  }

  private Environment createEnvironment() {
    return Environment.of(new LocalObjectStore())
        .withWarehouse(Location.of(directory.resolve("warehouse")));
  }

  /** Each round runs every action once, in a random order. */
  private static void runRounds(long seed, Map<String, Runnable> actions) {
    Random random = new Random(seed);
    List<String> names = new ArrayList<>(actions.keySet().stream().sorted().toList());
    List<String> startedNames = new ArrayList<>();
    for (int round = 0; round < ROUND_COUNT; round++) {
      Collections.shuffle(names, random);
      for (String name : names) {
        startedNames.add(name);
        try {
          actions.get(name).run();
        } catch (RuntimeException | AssertionError e) {
          throw new AssertionError("seed=" + seed + " failed in the last of " + startedNames, e);
        }
      }
    }
  }
}

package dev.stagewrite.cluster.maintenance;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.catalog.TableCatalog;
import dev.stagewrite.cluster.concurrent.TaskRunner;
import dev.stagewrite.cluster.coordinator.Coordinator;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Visits tables one at a time, while its coordinator is active: each table after this cluster has
 * committed to it, and all tables of the warehouse every hour. Compactions have a queue of their
 * own, so that one that waits for slots delays no cleanup. It stores nothing.
 */
public final class MaintenanceLoop {
  private static final Logger LOGGER = LoggerFactory.getLogger(MaintenanceLoop.class);

  /** Lets a series of commits end first. A table that is always written is visited this often. */
  private static final Duration ROUND_DELAY = Duration.ofSeconds(30);

  /** Versions expire without a commit, and other programs write tables too. */
  private static final Duration SWEEP_INTERVAL = Duration.ofHours(1);

  private final Environment environment;
  private final Coordinator coordinator;
  private final TableCatalog catalog;
  private final boolean hasUsers;
  private final Set<Location> dueTables = new LinkedHashSet<>();
  private final Set<Location> queuedCompactions = ConcurrentHashMap.newKeySet();
  private final Set<Location> yieldedCompactions = ConcurrentHashMap.newKeySet();
  private Map<String, Long> seenCommitMillis = Map.of();
  private long nextSweepMillis;

  public MaintenanceLoop(
      Environment environment, Coordinator coordinator, TableCatalog catalog, boolean hasUsers) {
    this.hasUsers = hasUsers;
    this.environment = environment;
    this.coordinator = coordinator;
    this.catalog = catalog;
  }

  /** Runs rounds until the process ends. */
  public void startRounds(TaskRunner tasks) {
    Executor compactor = tasks.createExecutor("stagewrite-compactor", 1);
    tasks.scheduleOnce(
        ROUND_DELAY,
        () -> tasks.scheduleRepeatedly(ROUND_DELAY, () -> false, () -> runRound(compactor)));
  }

  /** Cleans each table that is due, and passes its compaction to {@code compactor}. */
  public synchronized void runRound(Executor compactor) {
    if (!coordinator.isActive()) {
      return;
    }
    Map<String, Long> commitMillis = coordinator.getLastCommitMillisByTable();
    boolean isSweep = environment.clock().millis() >= nextSweepMillis;
    for (Map.Entry<String, Long> commit : commitMillis.entrySet()) {
      if (isSweep || !commit.getValue().equals(seenCommitMillis.get(commit.getKey()))) {
        dueTables.add(new Location(commit.getKey()));
      }
    }
    seenCommitMillis = commitMillis;
    if (isSweep) {
      nextSweepMillis = environment.clock().millis() + SWEEP_INTERVAL.toMillis();
      dueTables.addAll(catalog.listTableLocations());
    }
    for (Location table : List.copyOf(yieldedCompactions)) {
      yieldedCompactions.remove(table);
      dueTables.add(table);
    }
    for (Location table : List.copyOf(dueTables)) {
      if (visitTable(table, TableMaintainer::cleanTable)) {
        dueTables.remove(table);
      }
      if (queuedCompactions.add(table)) {
        compactor.execute(() -> compactTable(table));
      }
    }
  }

  private void compactTable(Location table) {
    queuedCompactions.remove(table);
    if (!visitTable(table, TableMaintainer::compactTable)) {
      yieldedCompactions.add(table);
    }
  }

  /** A table whose maintenance fails waits for its next commit, or for the next sweep. */
  private boolean visitTable(Location table, Predicate<TableMaintainer> step) {
    try {
      return coordinator.isActive()
          && step.test(new TableMaintainer(coordinator, Table.at(environment, table), hasUsers));
    } catch (RuntimeException e) {
      LOGGER.warn("The maintenance of table={} failed: {}", table, Failure.of(e).toSingleLine());
      return true;
    }
  }
}

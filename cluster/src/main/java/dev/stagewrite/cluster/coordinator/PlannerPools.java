package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.concurrent.TaskRunner;
import dev.stagewrite.core.catalog.Catalogs;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.planner.request.QueryRequest;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The threads that plan jobs. Requests that name the same catalogs share a pool, so a hung catalog
 * delays only the jobs that name it. Thread-safe.
 */
final class PlannerPools {
  /** Bounds the memory of the planning process. */
  static final int THREAD_COUNT = 32;

  private final TaskRunner tasks;
  private final Catalogs catalogs;
  private final Map<Set<String>, Executor> pools = new ConcurrentHashMap<>();

  PlannerPools(TaskRunner tasks, Catalogs catalogs) {
    this.tasks = tasks;
    this.catalogs = catalogs;
  }

  Executor getPool(QueryRequest request) {
    return pools.computeIfAbsent(
        catalogs.listNames().stream()
            .filter(name -> namesCatalog(request, name))
            .collect(Collectors.toSet()),
        names -> tasks.createExecutor("stagewrite-planner", THREAD_COUNT));
  }

  /** The SQL is not parsed yet. A false match only chooses another pool. */
  private static boolean namesCatalog(QueryRequest request, String name) {
    return Stream.concat(
                Stream.of(request.table()),
                request.inputs().values().stream().flatMap(List::stream))
            .anyMatch(new Location("iceberg://" + name)::contains)
        || Pattern.compile("(?<!\\w)" + Pattern.quote(name) + "\"?\\.")
            .matcher(request.sql())
            .find();
  }
}

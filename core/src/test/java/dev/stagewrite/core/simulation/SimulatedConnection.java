package dev.stagewrite.core.simulation;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.ListPage;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.storage.ObjectStore;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One actor's connection to the store. Every request is a scheduling point and may suffer a fault.
 */
final class SimulatedConnection extends InterceptingObjectStore {
  private static final int LONG_PAUSE_MILLIS = 3000;
  // The protocol's decisions are made at these two objects, so faults concentrate on them.
  private static final int CRITICAL_OBJECT_FACTOR = 3;
  private final String actorName;
  private final World world;
  private final FaultProfile faults;
  private final RandomGenerator random;
  private boolean hasCrashed;

  SimulatedConnection(String actorName, World world, FaultProfile faults) {
    this.actorName = actorName;
    this.world = world;
    this.faults = faults;
    this.random = world.random();
  }

  @Override
  protected <T> T intercept(
      Operation operation, Location location, Function<ObjectStore, T> request) {
    int factor =
        location.getName().equals("state") || location.getName().equals("version-hint.text")
            ? CRITICAL_OBJECT_FACTOR
            : 1;
    hasCrashed |= shouldInject(faults.crash() * factor);
    if (hasCrashed) {
      throw new Scheduler.Crash();
    }
    world
        .scheduler()
        .pause(
            1 + random.nextInt(shouldInject(faults.longPause() * factor) ? LONG_PAUSE_MILLIS : 10));
    String description = actorName + " " + operation + " " + location;
    if (shouldInject(faults.refusal())) {
      throw reportFault(description, "refused");
    }
    boolean isWrite = operation == Operation.PUT || operation == Operation.DELETE;
    if (isWrite && shouldInject(faults.lateWrite())) {
      world
          .scheduler()
          .startActor(
              random.nextInt(LONG_PAUSE_MILLIS),
              () -> applyRequest(description + " (late)", request));
      throw reportFault(description, "delayed");
    }
    T result = applyRequest(description, request);
    if (isWrite && shouldInject(faults.lostResponse())) {
      throw reportFault(description, "response lost");
    }
    return result;
  }

  /**
   * A stale listing omits existing keys, shows deleted ones, and is cut into short and empty pages.
   */
  @Override
  public ListPage listPage(Location prefix, Depth depth, @Nullable String token) {
    if (shouldInject(faults.staleListing() / 4)) {
      return new ListPage(List.of(), List.of(), token == null ? prefix + "/" : token);
    }
    ListPage page = super.listPage(prefix, depth, token);
    if (!shouldInject(faults.staleListing())) {
      return page;
    }
    ListPage stalePage = world.store().getDeletedObjects().listPage(prefix, depth, token);
    return new ListPage(
        drawSubset(page.objects(), stalePage.objects(), Comparator.comparing(ObjectInfo::location)),
        drawSubset(page.prefixes(), stalePage.prefixes(), Comparator.naturalOrder()),
        page.nextToken());
  }

  private <T> List<T> drawSubset(List<T> current, List<T> deleted, Comparator<T> order) {
    Set<T> items = new TreeSet<>(order);
    Stream.concat(current.stream(), deleted.stream())
        .filter(item -> random.nextInt(4) > 0)
        .forEach(items::add);
    return List.copyOf(items);
  }

  private <T> T applyRequest(String description, Function<ObjectStore, T> request) {
    world.recordEvent(description);
    try {
      return request.apply(world.store());
    } catch (AssertionError violation) {
      // Recorded here, so that no handler in the production code can hide it.
      world.scheduler().recordFailure(violation);
      throw new Scheduler.Crash();
    }
  }

  private StagewriteException reportFault(String description, String fault) {
    world.recordEvent(description + ": " + fault);
    return new StagewriteException(ErrorCode.STORE_UNAVAILABLE, fault, null);
  }

  private boolean shouldInject(double probability) {
    return random.nextDouble() < probability;
  }
}

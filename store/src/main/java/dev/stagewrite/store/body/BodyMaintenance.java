package dev.stagewrite.store.body;

import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.disk.StorageSettings;
import dev.stagewrite.store.state.BodyId;
import dev.stagewrite.store.state.BodyListener;
import dev.stagewrite.store.state.GroupState;
import io.vertx.core.Context;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the tasks that make this node's body files of one group agree with the applied state. */
public final class BodyMaintenance implements BodyListener, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BodyMaintenance.class);
  private static final long INTERVAL_MILLIS = 100;

  /** One step of a periodic task. */
  public interface Task {
    void run(GroupState state) throws IOException, InterruptedException;
  }

  private final ScheduledExecutorService executor = Executors.newScheduledThreadPool(3);
  private final StorageSettings settings;
  private final BodyFiles files;
  private final BodyRepairer repairer;
  private final BodyCollector collector;
  private final TrailerVerifier trailerVerifier;

  /** {@code context} carries the reads from peers. */
  public BodyMaintenance(
      BodyEnvironment environment,
      int groupIndex,
      Context context,
      StorageSettings settings,
      BodyFiles files,
      GroupBodies bodies) {
    this.settings = settings;
    this.files = files;
    repairer = new BodyRepairer(environment, context, settings.scanInterval(), files, bodies);
    collector = new BodyCollector(settings, files);
    trailerVerifier =
        environment.topology().getNodeCount() == 1
            ? new RecordedTrailerVerifier(
                environment.directory().getGroupDirectory(groupIndex), files)
            : new PeerTrailerVerifier(environment, context, groupIndex);
  }

  /**
   * Starts the tasks.
   *
   * @param stateSupplier returns the state of the replica if it has caught up
   * @param replicaScrub verifies the replica's other files, at the start of each scrub
   */
  public void startMaintenance(Supplier<Optional<GroupState>> stateSupplier, Task replicaScrub) {
    files.setUnmaskedBodies(new UnmaskedBodies(stateSupplier, trailerVerifier));
    scheduleTask(
        stateSupplier,
        state -> {
          // The node is not ready before the repairer's first scan.
          if (trailerVerifier instanceof RecordedTrailerVerifier recorded) {
            recorded.updateChecksums(state);
          }
          repairer.repairBodies(state);
        });
    scheduleTask(
        stateSupplier,
        new BodyScrubber(settings.scrubInterval(), files, replicaScrub)::scrubSegment);
    scheduleTask(
        stateSupplier,
        state -> {
          if (files.restoreDirectories()) {
            repairer.requestFullScan();
          }
          collector.collectGarbage(state);
        });
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task handles its failures.
  private void scheduleTask(Supplier<Optional<GroupState>> stateSupplier, Task task) {
    executor.scheduleWithFixedDelay(
        () -> stateSupplier.get().ifPresent(state -> runTask(task, state)),
        0,
        INTERVAL_MILLIS,
        TimeUnit.MILLISECONDS);
  }

  private static void runTask(Task task, GroupState state) {
    try {
      task.run(state);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (IOException | RuntimeException e) {
      LOGGER.warn("body maintenance failed and will be repeated: {}", e.toString());
    } catch (Error e) {
      Failures.reportUncaught(e);
    }
  }

  @Override
  public void handleBodyAdded(BodyId body) {
    repairer.addBody(body);
  }

  @Override
  public void handleBodyRemoved(BodyId body) {
    collector.scheduleDeletion(body);
  }

  @Override
  public void handleStateLoaded() {
    repairer.requestFullScan();
  }

  /** Returns why this node may lack a body that a peer can supply. */
  public Optional<String> findProblem() {
    return repairer.findProblem();
  }

  @Override
  public boolean isRepairing() {
    return findProblem().isPresent();
  }

  public long countMissingBodies() {
    return repairer.countMissingBodies();
  }

  @Override
  public void close() {
    executor.shutdownNow();
    try {
      executor.awaitTermination(1, TimeUnit.MINUTES);
      repairer.stopCopies();
      collector.endScan();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

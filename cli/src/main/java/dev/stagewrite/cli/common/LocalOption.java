package dev.stagewrite.cli.common;

import dev.stagewrite.cluster.api.InspectionJobs;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.query.inspect.InspectionCluster;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --local} option of the commands that can read a table on the cluster. */
public final class LocalOption {
  @Option(
      names = "--local",
      description = "Reads the table on this machine, even if STAGEWRITE_COORDINATORS is set.")
  private boolean isLocal;

  /** Returns the cluster that is configured and allowed, if there is one. */
  public @Nullable InspectionCluster findCluster() {
    return isLocal
        ? null
        : CoordinatorClient.fromVariables(System.getenv())
            .map(LocalOption::createCluster)
            .orElse(null);
  }

  /** Nobody could read the result of a job whose command was interrupted, so it is aborted. */
  private static InspectionCluster createCluster(CoordinatorClient client) {
    AtomicReference<@Nullable JobKey> runningJob = new AtomicReference<>();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> Optional.ofNullable(runningJob.get()).ifPresent(client::abortJob)));
    return new InspectionJobs(
        client, 0, progress -> runningJob.set(progress.hasEnded() ? null : progress.key()));
  }
}

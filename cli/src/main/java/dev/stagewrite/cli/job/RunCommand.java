package dev.stagewrite.cli.job;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Runs a query and publishes its result. */
@Command(
    name = "run",
    description = {
      "Runs a query and publishes its result as one table version.",
      "It runs on the cluster in STAGEWRITE_COORDINATORS, and otherwise in this process. Repeating it with the same --job-id attaches to the job, resumes it or reports its outcome."
    },
    footer = {
      "%nExample:",
      "  stagewrite run --sql 'SELECT * FROM events WHERE weight > 0' \\",
      "    --input events=s3://warehouse/events --table s3://warehouse/shipments"
    })
public final class RunCommand implements Callable<Integer> {
  @Mixin private QueryOptions query;
  @Mixin private ExecutionOptions execution;

  @Override
  public Integer call() throws IOException {
    execution.runJob(query.toRequest());
    return 0;
  }
}

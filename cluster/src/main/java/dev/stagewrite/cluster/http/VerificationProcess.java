package dev.stagewrite.cluster.http;

import dev.stagewrite.cluster.api.InspectionJobs;
import dev.stagewrite.cluster.concurrent.FatalErrors;
import dev.stagewrite.cluster.process.CallableProcess;
import dev.stagewrite.core.storage.UserRights;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.query.inspect.TableVerifier;
import org.jspecify.annotations.Nullable;

/**
 * The entry point of the child process that verifies a table, since a rerun evaluates a user's SQL.
 */
final class VerificationProcess {
  /** A verification, with the rights of its user. */
  record Call(TableOperations.Verification request, @Nullable UserRights rights) {}

  private VerificationProcess() {}

  public static void main(String[] arguments) {
    Thread.setDefaultUncaughtExceptionHandler(FatalErrors::handleFailure);
    Environment environment = Environment.fromVariables(System.getenv());
    InspectionJobs cluster =
        new InspectionJobs(
            CoordinatorClient.fromVariables(System.getenv()).orElseThrow(), 0, progress -> {});
    CallableProcess.serveCalls(
        Call.class,
        call ->
            new TableVerifier(environment.withRights(call.rights()), cluster)
                .verifyTable(
                    call.request().table(),
                    call.request().version(),
                    TableOperations.isSet(call.request().shouldRerun())));
  }
}

package dev.stagewrite.cluster.http;

import dev.stagewrite.cluster.api.InspectionJobs;
import dev.stagewrite.cluster.concurrent.FatalErrors;
import dev.stagewrite.cluster.process.CallableProcess;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.query.inspect.TableVerifier;

/**
 * The entry point of the child process that verifies a table, since a rerun evaluates a user's SQL.
 */
final class VerificationProcess {
  private VerificationProcess() {}

  public static void main(String[] arguments) {
    Thread.setDefaultUncaughtExceptionHandler(FatalErrors::handleFailure);
    TableVerifier verifier =
        new TableVerifier(
            Environment.fromVariables(System.getenv()),
            new InspectionJobs(
                CoordinatorClient.fromVariables(System.getenv()).orElseThrow(), 0, progress -> {}));
    CallableProcess.serveCalls(
        TableOperations.Verification.class,
        request ->
            verifier.verifyTable(
                request.table(), request.version(), TableOperations.isSet(request.shouldRerun())));
  }
}

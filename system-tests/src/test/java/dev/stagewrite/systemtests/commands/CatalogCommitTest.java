package dev.stagewrite.systemtests.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.testing.TestCatalog;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogCommitTest {
  @Test
  void commitOfPublishedJobHasUnknownOutcomeWhileCatalogRefusesToken(@TempDir Path directory)
      throws Exception {
    Installation installation = new Installation(directory);
    try (TestCatalog catalog = new TestCatalog(Location.of(directory.resolve("warehouse")))) {
      catalog.writeProperties(directory);
      for (String jobId : List.of("published", "staged")) {
        runCommand(installation, "run --no-commit --sql VALUES(1)", jobId).parseJson();
      }
      catalog.expireTokenAfterCommit();
      assertTokenFailure(installation, "published", 5);

      // The job is COMMITTING.
      assertTokenFailure(installation, "published", 5);
      assertTokenFailure(installation, "staged", 2);

      catalog.fault = TestCatalog.NO_FAULT;
      Installation.Outcome resolved = runCommand(installation, "job commit", "published");
      assertThat(resolved.parseJson().get("version").intValue()).isEqualTo(1);

      // The job is COMMITTED.
      catalog.expireTokenAfterCommit();
      assertTokenFailure(installation, "published", 5);
    }
  }

  private static void assertTokenFailure(
      Installation installation, String jobId, int expectedExitCode) throws Exception {
    Installation.Outcome outcome = runCommand(installation, "job commit", jobId);
    assertThat(outcome.errors()).contains("The token has expired");
    assertThat(outcome.exitCode()).as(outcome.errors()).isEqualTo(expectedExitCode);
  }

  private static Installation.Outcome runCommand(
      Installation installation, String command, String jobId) throws Exception {
    // Preparing the startup cache would take longer than all of these commands.
    String commandLine =
        "env STAGEWRITE_CACHE=/dev/null STAGEWRITE_CATALOGS=catalogs.properties bin/stagewrite "
            + command
            + " --output json --table iceberg://lake/billing/invoices --job-id "
            + jobId;
    return installation.runProgram(List.of(commandLine.split(" ")));
  }

  @Test
  void signsRequestsForAwsGlue(@TempDir Path directory) throws Exception {
    Installation installation = new Installation(directory);
    try (TestCatalog catalog = new TestCatalog(Location.of(directory.resolve("warehouse")))) {
      Files.write(
          catalog.writeProperties(directory),
          List.of(
              "lake.rest.auth.type=sigv4",
              "lake.rest.signing-name=glue",
              "lake.rest.signing-region=us-east-1"),
          StandardOpenOption.APPEND);
      catalog.fault =
          (request, handler) -> {
            if (request.headers().entries("Authorization").stream()
                .noneMatch(header -> header.value().contains("/us-east-1/glue/aws4_request"))) {
              throw new ForbiddenException("The request is not signed");
            }
            return handler.get();
          };

      Installation.Outcome outcome = runCommand(installation, "run --sql VALUES(1)", "signed");

      assertThat(outcome.parseJson().get("version").intValue()).isEqualTo(1);
    }
  }
}

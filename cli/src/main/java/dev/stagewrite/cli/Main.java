package dev.stagewrite.cli;

import dev.stagewrite.cli.job.RunCommand;
import dev.stagewrite.cli.local.ClusterCommand;
import dev.stagewrite.cli.node.CoordinatorCommand;
import dev.stagewrite.cli.node.StoreCommand;
import dev.stagewrite.cli.node.WorkerCommand;
import dev.stagewrite.core.StagewriteException;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of {@code bin/stagewrite}. */
@Command(
    name = "stagewrite",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    version = "stagewrite 0.1.0",
    description = "Publishes one parallel SQL query as one Apache Iceberg table version.",
    subcommands = {
      RunCommand.class,
      ClusterCommand.class,
      StoreCommand.class,
      CoordinatorCommand.class,
      WorkerCommand.class
    })
public final class Main {
  private Main() {}

  /** Runs one command and exits with its code. */
  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Main())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExpandAtFiles(false)
            .setExecutionExceptionHandler(
                (failure, command, parsed) -> {
                  command
                      .getErr()
                      .println("error: " + StagewriteException.describeFailure(failure));
                  return StagewriteException.getCodeOf(failure).getExitCode();
                })
            .execute(arguments));
  }
}

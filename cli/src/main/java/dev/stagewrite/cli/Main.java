package dev.stagewrite.cli;

import dev.stagewrite.cli.demo.DemoCommand;
import dev.stagewrite.cli.inspect.QueryCommand;
import dev.stagewrite.cli.inspect.VerifyCommand;
import dev.stagewrite.cli.job.CompactCommand;
import dev.stagewrite.cli.job.DeleteCommand;
import dev.stagewrite.cli.job.JobCommand;
import dev.stagewrite.cli.job.RunCommand;
import dev.stagewrite.cli.job.SqlCommand;
import dev.stagewrite.cli.local.CacheLock;
import dev.stagewrite.cli.local.ClusterCommand;
import dev.stagewrite.cli.node.CoordinatorCommand;
import dev.stagewrite.cli.node.StoreCommand;
import dev.stagewrite.cli.node.WorkerCommand;
import dev.stagewrite.cli.table.CopyCommand;
import dev.stagewrite.cli.table.DropCommand;
import dev.stagewrite.cli.table.ExpireCommand;
import dev.stagewrite.cli.table.FilesCommand;
import dev.stagewrite.cli.table.GcCommand;
import dev.stagewrite.cli.table.HistoryCommand;
import dev.stagewrite.cli.table.RepairCommand;
import dev.stagewrite.cli.table.RollbackCommand;
import dev.stagewrite.cli.table.TagCommand;
import dev.stagewrite.cluster.concurrent.FatalErrors;
import dev.stagewrite.core.Release;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code bin/stagewrite}. */
@Command(
    name = "stagewrite",
    versionProvider = Main.VersionProvider.class,
    synopsisSubcommandLabel = "COMMAND",
    description = "Publishes one parallel SQL query as one Apache Iceberg table version.",
    footer = {
      "",
      "Examples:",
      "  stagewrite demo",
      "  stagewrite run --sql 'SELECT * FROM events' --input events=data/ --table out/",
      "",
      "Exit codes: 0 success; 1 failure; 2 invalid usage, query or input; 3 batches missing; 4 conflict; 5 commit outcome unknown; 6 verification mismatch; 7 a failure that repeating cannot fix."
    })
public final class Main {
  private static final int REPLACEMENT_CHARACTER = 0xFFFD;
  private static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          RunCommand.class,
          SqlCommand.class,
          DeleteCommand.class,
          CompactCommand.class,
          JobCommand.class,
          VerifyCommand.class,
          QueryCommand.class,
          HistoryCommand.class,
          FilesCommand.class,
          RollbackCommand.class,
          TagCommand.class,
          ExpireCommand.class,
          GcCommand.class,
          RepairCommand.class,
          CopyCommand.class,
          DropCommand.class,
          ClusterCommand.class,
          StoreCommand.class,
          CoordinatorCommand.class,
          WorkerCommand.class,
          CompletionCommand.class);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = CommandLine.ScopeType.INHERIT,
      description = "Shows this help.")
  boolean isHelpRequested;

  @Option(
      names = {"-V", "--version"},
      versionHelp = true,
      description = "Shows the release.")
  boolean isVersionRequested;

  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"stagewrite " + Release.readVersion()};
    }
  }

  private Main() {}

  /** Runs one command and exits with its code. */
  public static void main(String[] arguments) {
    Thread.setDefaultUncaughtExceptionHandler(FatalErrors::handleFailure);
    Preloader.startThreads(
        /* isJobSubmission= */ arguments.length > 0 && arguments[0].equals("run"));
    // No option has one of these types, which picocli would load by reflection.
    System.setProperty("picocli.converters.excludes", "java\\.(sql|time)\\..*");
    CacheLock.retainOwnCache();
    System.exit(runCommand(arguments));
  }

  /** Runs one command and returns its exit code. */
  public static int runCommand(String... arguments) {
    if (arguments.length > 0 && arguments[0].equals("help")) {
      return runCommand(
          Stream.concat(Stream.of(arguments).skip(1), Stream.of("--help")).toArray(String[]::new));
    }
    // Building the model of every command takes longer than a small job on a cluster.
    List<Class<?>> named =
        COMMANDS.stream()
            .filter(
                type ->
                    arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
            .toList();
    CommandLine commandLine = createCommandLine(named.isEmpty() ? COMMANDS : named);
    for (String argument : arguments) {
      if (argument.indexOf(REPLACEMENT_CHARACTER) >= 0) {
        String message =
            "Argument '%s' has U+FFFD, which replaces bytes that are not valid in the locale's character set %s. Set LC_ALL to an installed locale with the argument's encoding. In SQL, write U+FFFD itself as chr(65533)"
                .formatted(argument, System.getProperty("sun.jnu.encoding"));
        return new FailureReporter()
            .handleParseException(
                new CommandLine.ParameterException(commandLine, message), arguments);
      }
    }
    return commandLine.execute(arguments);
  }

  static CommandLine createCommandLine() {
    return createCommandLine(COMMANDS);
  }

  private static CommandLine createCommandLine(List<Class<?>> commands) {
    CommandLine commandLine = new CommandLine(new Main());
    // A lambda that captures commandLine would exclude its class from the class data archive.
    for (Class<?> command : commands) {
      commandLine.addSubcommand(command);
    }
    return commandLine
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setUsageHelpWidth(100)
        .setParameterExceptionHandler(new FailureReporter())
        .setExecutionExceptionHandler(new FailureReporter());
  }
}

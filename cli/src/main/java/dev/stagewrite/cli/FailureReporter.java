package dev.stagewrite.cli;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import java.io.PrintWriter;
import picocli.CommandLine;

/**
 * Prints a command's failure and returns its exit code.
 *
 * <p>It must not become a lambda: picocli's interfaces have class file version 49, and JDK 17 can
 * crash when it archives a lambda that implements one (journal/start-up.md).
 */
final class FailureReporter
    implements CommandLine.IParameterExceptionHandler, CommandLine.IExecutionExceptionHandler {
  @Override
  public int handleParseException(CommandLine.ParameterException failure, String[] arguments) {
    PrintWriter error = failure.getCommandLine().getErr();
    error.println("error: " + failure.getMessage());
    CommandLine.UnmatchedArgumentException.printSuggestions(failure, error);
    error.println(
        "See '" + failure.getCommandLine().getCommandSpec().qualifiedName() + " --help'.");
    return ErrorCode.INVALID_INPUT.getExitCode();
  }

  @Override
  public int handleExecutionException(
      Exception failure, CommandLine command, CommandLine.ParseResult parseResult) {
    command.getErr().println("error: " + StagewriteException.describeFailure(failure));
    if (System.getenv("STAGEWRITE_STACK_TRACE") != null) {
      failure.printStackTrace(command.getErr());
    }
    return StagewriteException.getCodeOf(failure).getExitCode();
  }
}

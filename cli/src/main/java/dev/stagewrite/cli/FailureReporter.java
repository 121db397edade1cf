package dev.stagewrite.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import java.io.PrintWriter;
import java.util.regex.Pattern;
import picocli.CommandLine;

/**
 * Prints a command's failure and returns its exit code.
 *
 * <p>It must not become a lambda: picocli's interfaces have class file version 49, and JDK 17 can
 * crash when it archives a lambda that implements one (journal/start-up.md).
 */
final class FailureReporter
    implements CommandLine.IParameterExceptionHandler, CommandLine.IExecutionExceptionHandler {
  private static final Pattern JSON_OPTION_PATTERN =
      Pattern.compile("\0--output[\0=](?i:json)(\0|$)");

  private record ErrorReport(ErrorCode code, int exitCode, boolean isRetryable, String message) {}

  @Override
  public int handleParseException(CommandLine.ParameterException failure, String[] arguments) {
    PrintWriter error = failure.getCommandLine().getErr();
    // The parser stops at the first error, so the option may not have been read.
    if (JSON_OPTION_PATTERN.matcher(String.join("\0", arguments)).find()) {
      return printJson(ErrorCode.INVALID_INPUT, String.valueOf(failure.getMessage()));
    }
    error.println("error: " + failure.getMessage());
    CommandLine.UnmatchedArgumentException.printSuggestions(failure, error);
    error.println(
        "See '" + failure.getCommandLine().getCommandSpec().qualifiedName() + " --help'.");
    return ErrorCode.INVALID_INPUT.getExitCode();
  }

  @Override
  public int handleExecutionException(
      Exception failure, CommandLine command, CommandLine.ParseResult parseResult) {
    if (System.getenv("STAGEWRITE_STACK_TRACE") != null) {
      failure.printStackTrace(command.getErr());
    }
    CommandLine.Model.OptionSpec output = command.getCommandSpec().findOption("--output");
    if (output != null && output.stringValues().stream().anyMatch("json"::equalsIgnoreCase)) {
      return printJson(
          StagewriteException.getCodeOf(failure), StagewriteException.describeFailure(failure));
    }
    command.getErr().println("error: " + StagewriteException.describeFailure(failure));

    return StagewriteException.getCodeOf(failure).getExitCode();
  }

  private static int printJson(ErrorCode code, String message) {
    System.err.writeBytes(
        (Json.MAPPER.valueToTree(
                    new ErrorReport(code, code.getExitCode(), code.isRetryable(), message))
                + "\n")
            .getBytes(UTF_8));
    System.err.flush();
    return code.getExitCode();
  }
}

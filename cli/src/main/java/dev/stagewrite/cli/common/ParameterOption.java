package dev.stagewrite.cli.common;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** The {@code --parameter} option. */
public final class ParameterOption {
  @Option(
      names = "--parameter",
      paramLabel = "NAME=VALUE",
      description =
          "Binds $NAME in the SQL, conditions and checks as a string literal. Repeatable.")
  private List<String> arguments = new ArrayList<>();

  public Map<String, String> getValues() {
    return KeyValueArguments.parseArguments("--parameter", arguments);
  }
}

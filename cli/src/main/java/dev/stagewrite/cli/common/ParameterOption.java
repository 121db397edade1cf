package dev.stagewrite.cli.common;

import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** The {@code --parameter} option. */
public final class ParameterOption {
  @Option(
      names = "--parameter",
      paramLabel = "NAME=VALUE",
      description =
          "Binds $NAME in the SQL, conditions and checks as a string literal. Repeatable.")
  private Map<String, String> values = new LinkedHashMap<>();

  public Map<String, String> getValues() {
    return values;
  }
}

package dev.stagewrite.cli.common;

import dev.stagewrite.core.StagewriteException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The arguments of a repeatable option of the form {@code KEY=VALUE}. */
public final class KeyValueArguments {
  private KeyValueArguments() {}

  /** Unlike picocli's map options, which keep the last one, it refuses two values for one key. */
  public static Map<String, String> parseArguments(String optionName, List<String> arguments) {
    Map<String, String> values = new LinkedHashMap<>();
    for (String argument : arguments) {
      String[] parts = argument.split("=", 2);
      if (parts.length < 2) {
        throw StagewriteException.ofInvalidInput(
            "%s '%s' is invalid: expected KEY=VALUE", optionName, argument);
      }
      String previous = values.put(parts[0], parts[1]);
      if (previous != null && !previous.equals(parts[1])) {
        throw StagewriteException.ofInvalidInput(
            "%s has two values for '%s': '%s' and '%s'", optionName, parts[0], previous, parts[1]);
      }
    }
    return values;
  }
}

package dev.stagewrite.cli.common;

import dev.stagewrite.core.StagewriteException;

/** Reads environment variables. */
public final class Variables {
  private Variables() {}

  /** Returns a variable that must be set and not blank. */
  public static String getRequired(String name) {
    String value = System.getenv(name);
    if (value == null || value.isBlank()) {
      throw StagewriteException.ofInvalidInput("The environment variable %s must be set", name);
    }
    return value;
  }
}

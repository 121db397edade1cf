package dev.stagewrite.engine;

import java.util.Set;

/** The version of the embedded DuckDB, which a process knows without loading it. */
public final class EngineVersion {
  /** The result of DuckDB's {@code version()}. */
  public static final String CURRENT = "v2.0.1";

  /** The versions that return the hash in {@code EngineVersionTest}. */
  public static final Set<String> COMPATIBLE_VERSIONS = Set.of("v2.0.0", CURRENT);

  private EngineVersion() {}

  /** Returns whether batches of a job that was planned with {@code version} can run here. */
  public static boolean isCompatible(String version) {
    return COMPATIBLE_VERSIONS.contains(version);
  }
}

package dev.stagewrite.cli.common;

import dev.stagewrite.cluster.api.JobLimits;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The limits of one job, or a coordinator's defaults for them. */
public final class LimitOptions {
  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "Aborts a job that runs longer, counted from its submission.")
  private @Nullable String timeout;

  @Option(
      names = "--max-output-size",
      paramLabel = "SIZE",
      description = "Aborts a job that writes more, including exchange data.")
  private @Nullable String maximumOutputSize;

  /** Parses the options. */
  public JobLimits toLimits() {
    return new JobLimits(
        timeout == null ? null : Units.parseDuration("--timeout", timeout).toMillis(),
        maximumOutputSize == null ? null : Units.parseSize("--max-output-size", maximumOutputSize));
  }
}

package dev.stagewrite.cli.inspect;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --version} option. */
final class VersionOption {
  @Option(
      names = "--version",
      paramLabel = "N",
      description = "A retained version. Default: the current one.")
  private @Nullable Long version;

  @Nullable Long getVersion() {
    return version;
  }
}

package dev.stagewrite.cli.common;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import picocli.CommandLine.Option;

/** The {@code --table} option. */
public final class TableOption {
  @Option(
      names = "--table",
      required = true,
      paramLabel = "LOCATION",
      description = "s3://bucket/prefix, a file: URI or a local path.")
  private String location;

  public Location getLocation() {
    return Location.parse(location);
  }

  /** Returns the table, on the store that the environment variables describe. */
  public Table openTable() {
    return Table.at(Environment.fromVariables(System.getenv()), getLocation());
  }
}

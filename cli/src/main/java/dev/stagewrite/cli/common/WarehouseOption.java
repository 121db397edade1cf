package dev.stagewrite.cli.common;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.WarehouseLocations;
import dev.stagewrite.core.table.Environment;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --warehouse} option of the commands that run SQL. */
public final class WarehouseOption {

  @Option(
      names = "--warehouse",
      paramLabel = "LOCATION",
      description =
          "Without a cluster: the parent of the tables that SQL names as namespace.table. Default: STAGEWRITE_WAREHOUSE.")
  private @Nullable String location;

  /** Returns the environment that the variables and this option describe. */
  public Environment createEnvironment() {
    Environment environment = Environment.fromVariables(System.getenv());
    String text = location == null ? System.getenv(Environment.WAREHOUSE_VARIABLE) : location;
    if (text != null) {
      WarehouseLocations.checkBucketRoot(environment.store(), text);
    }
    return location == null ? environment : environment.withWarehouse(Location.parse(location));
  }

  /** Refuses this option, because a cluster resolves names in its own warehouse. */
  public void requireAbsence() {
    if (location != null) {
      throw StagewriteException.ofInvalidInput(
          "--warehouse %s cannot apply to the cluster in STAGEWRITE_COORDINATORS, which has its own. Omit the option, or unset the variable",
          location);
    }
  }
}

package dev.stagewrite.spark;

import dev.stagewrite.core.StagewriteException;
import java.util.Map;
import org.apache.spark.sql.connector.catalog.SessionConfigSupport;
import org.apache.spark.sql.connector.catalog.SupportsWrite;
import org.apache.spark.sql.connector.catalog.TableCatalog;
import org.apache.spark.sql.connector.expressions.Transform;
import org.apache.spark.sql.sources.DataSourceRegister;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** The entry point that Spark loads for {@code format("stagewrite")}. */
public final class StagewriteSource implements SessionConfigSupport, DataSourceRegister {
  private static final String FORMAT_NAME = "stagewrite";

  @Override
  public String shortName() {
    return FORMAT_NAME;
  }

  @Override
  public String keyPrefix() {
    return FORMAT_NAME;
  }

  @Override
  public boolean supportsExternalMetadata() {
    return true;
  }

  @Override
  public StructType inferSchema(CaseInsensitiveStringMap options) {
    throw createUnsupportedError();
  }

  @Override
  public SupportsWrite getTable(
      StructType schema, Transform[] partitioning, Map<String, String> properties) {
    // Only a catalog table has an owner. All of its INSERT statements would share one job id.
    if (properties.containsKey(TableCatalog.PROP_OWNER)) {
      throw createUnsupportedError();
    }
    return new TargetTable(schema, partitioning, WriteOptions.parse(properties, partitioning));
  }

  private static StagewriteException createUnsupportedError() {
    return StagewriteException.ofInvalidInput(
        "Format 'stagewrite' supports only DataFrameWriter.save(location). Read the table with Iceberg's Spark runtime, through the coordinator's REST catalog");
  }
}

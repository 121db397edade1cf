package dev.stagewrite.benchmarks.protocol;

import dev.stagewrite.core.Sleeper;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.Transactions;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.LocationProvider;
import org.apache.iceberg.io.OutputFile;

/**
 * Iceberg's own commit on a table in memory. Each file and the pointer update cost one request;
 * reading the pointer is free.
 */
public final class IcebergPeer implements TableOperations {
  private final FileIO fileIo =
      new InMemoryFileIO() {
        @Override
        public InputFile newInputFile(String location) {
          Sleeper.SYSTEM.sleep(SimulatedStore.LATENCY);
          return super.newInputFile(location);
        }

        @Override
        public OutputFile newOutputFile(String location) {
          Sleeper.SYSTEM.sleep(SimulatedStore.LATENCY);
          return super.newOutputFile(location);
        }
      };
  private TableMetadata metadata =
      TableMetadata.newTableMetadata(
          SyntheticJob.SCHEMA,
          PartitionSpec.unpartitioned(),
          SyntheticJob.LOCATION.uri(),
          Map.of());

  /** Replaces the table's rows with a filter overwrite. */
  public void overwriteTable(List<DataFile> files) {
    OverwriteFiles overwrite =
        new BaseTable(this, "peer").newOverwrite().overwriteByRowFilter(Expressions.alwaysTrue());
    files.forEach(overwrite::addFile);
    overwrite.commit();
  }

  /** Replaces the table as REPLACE TABLE does, which reads no earlier manifest. */
  public void replaceTable(List<DataFile> files) {
    Transaction transaction =
        Transactions.replaceTableTransaction(
            "peer",
            this,
            metadata.buildReplacement(
                metadata.schema(),
                metadata.spec(),
                SortOrder.unsorted(),
                metadata.location(),
                Map.of()));
    AppendFiles append = transaction.newFastAppend();
    files.forEach(append::appendFile);
    append.commit();
    transaction.commitTransaction();
  }

  @Override
  public TableMetadata current() {
    return metadata;
  }

  @Override
  public TableMetadata refresh() {
    return metadata;
  }

  @Override
  public void commit(TableMetadata base, TableMetadata next) {
    TableMetadataParser.write(
        next, fileIo.newOutputFile(metadataFileLocation(UUID.randomUUID() + ".metadata.json")));
    Sleeper.SYSTEM.sleep(SimulatedStore.LATENCY);
    metadata = next;
  }

  @Override
  public FileIO io() {
    return fileIo;
  }

  @Override
  public String metadataFileLocation(String fileName) {
    return metadata.location() + "/metadata/" + fileName;
  }

  @Override
  public LocationProvider locationProvider() {
    return LocationProviders.locationsFor(metadata.location(), Map.of());
  }
}

package dev.stagewrite.core.table;

import java.util.List;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.jspecify.annotations.Nullable;

/** Presents a descriptor to Iceberg's manifest reader, which has no public constructor for one. */
record ManifestFileView(ManifestDescriptor descriptor) implements ManifestFile {
  @Override
  public String path() {
    return descriptor.location().uri();
  }

  @Override
  public long length() {
    return descriptor.sizeBytes();
  }

  @Override
  public int partitionSpecId() {
    return descriptor.specId();
  }

  @Override
  public ManifestContent content() {
    return descriptor.toContent();
  }

  @Override
  public long sequenceNumber() {
    return descriptor.sequenceNumber();
  }

  @Override
  public long minSequenceNumber() {
    return descriptor.minimumSequenceNumber();
  }

  @Override
  public Long snapshotId() {
    return descriptor.snapshotId();
  }

  @Override
  public Integer addedFilesCount() {
    return descriptor.addedFileCount();
  }

  @Override
  public Long addedRowsCount() {
    return descriptor.addedRowCount();
  }

  @Override
  public Integer existingFilesCount() {
    return descriptor.existingFileCount();
  }

  @Override
  public Long existingRowsCount() {
    return descriptor.existingRowCount();
  }

  @Override
  public Integer deletedFilesCount() {
    return descriptor.deletedFileCount();
  }

  @Override
  public Long deletedRowsCount() {
    return descriptor.deletedRowCount();
  }

  @Override
  public List<PartitionFieldSummary> partitions() {
    return List.of();
  }

  @Override
  public ManifestFile copy() {
    return this;
  }

  @Override
  public @Nullable Long firstRowId() {
    return descriptor.firstRowId();
  }
}

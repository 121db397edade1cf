package dev.stagewrite.core.table;

import dev.stagewrite.core.storage.Location;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import org.apache.iceberg.TableMetadata;

/**
 * Recognizes the table that a job writes in what the job reads, under any name: another catalog, a
 * symbolic link or a metadata file (rule 7).
 *
 * @param base the head on which the job is planned; empty if the table did not exist
 */
public record TableIdentity(Table table, Optional<TableHead> base) {

  /**
   * Returns whether {@code metadata} is a version of the table. A catalog table is its UUID. Any
   * other table must also have the root in {@code metadata}, because {@code copy} keeps the UUID.
   */
  public boolean isSameTable(TableMetadata metadata) {
    return table.isInCatalog()
        ? base.or(table::findHead)
            .filter(head -> head.metadata().uuid().equals(metadata.uuid()))
            .isPresent()
        : base.map(head -> head.metadata().uuid().equals(metadata.uuid())).orElse(true)
            && table.getLayout().isRoot(Location.parse(metadata.location()));
  }

  /** Returns whether the file or prefix {@code location} lies below the table's root. */
  public boolean containsLocation(Location location) {
    Optional<Location> root =
        table.isInCatalog()
            ? base.map(head -> Location.parse(head.metadata().location()))
            : Optional.of(table.getLocation());
    return root.flatMap(found -> resolveLinks(found).relativize(resolveLinks(location)))
        .isPresent();
  }

  /**
   * Returns the metadata of the base if the table published {@code metadata} after it, and
   * otherwise {@code metadata}. A job that read a later version than its base would not conflict
   * with a rollback of that version.
   */
  public TableMetadata limitToBase(TableMetadata metadata) {
    if (base.isEmpty() || metadata.metadataFileLocation() == null || !isSameTable(metadata)) {
      return metadata;
    }
    String name = Location.parse(metadata.metadataFileLocation()).getName();
    // A table that was registered from one of these metadata files has the UUID, but not the
    // history.
    boolean isLater =
        !base.get().getMetadataFileNames().contains(name)
            && table.loadHead().getMetadataFileNames().contains(name);
    return isLater ? base.get().metadata() : metadata;
  }

  private static Location resolveLinks(Location location) {
    try {
      return location.isLocal()
          ? Location.of(location.toPath().toFile().getCanonicalFile().toPath())
          : location;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

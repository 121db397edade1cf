package dev.stagewrite.query.statement;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.maintenance.TableDropper;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.DropMarker;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.planner.statement.Definition;
import dev.stagewrite.planner.statement.Warehouse;
import dev.stagewrite.sql.statement.Statement.ObjectKind;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Drops a table, or writes a view or macro. It applies only to the object that its statement found,
 * so repeating it cannot harm a later object of that name.
 *
 * @param expectedVersion the UUID of the table, or the ETag of the record; null if there was none
 * @param definition the new record of a view or macro
 */
public record WarehouseChange(
    ObjectKind kind,
    String name,
    Location location,
    @Nullable String expectedVersion,
    @Nullable Definition definition) {

  /** Returns the drop of the table at {@code location}, if it has one or a drop is unfinished. */
  static Optional<WarehouseChange> planDrop(
      Environment environment, String name, Location location) {
    Table table = Table.at(environment, location);
    table.checkNotInCatalog("dropping it");
    boolean isBeingDropped = DropMarker.isActive(table);
    String uuid = isBeingDropped ? null : findUuid(table);
    return isBeingDropped || uuid != null
        ? Optional.of(new WarehouseChange(ObjectKind.TABLE, name, location, uuid, null))
        : Optional.empty();
  }

  /** Returns a copy with another {@code location}. */
  public WarehouseChange withLocation(Location value) {
    return new WarehouseChange(kind, name, value, expectedVersion, definition);
  }

  /** Applies the change unless it was applied before, and returns its description. */
  public String applyChange(Environment environment) {
    if (definition == null) {
      new TableDropper(Table.at(environment, location)).dropTableWithUuid(expectedVersion);
    } else {
      ObjectStore store = environment.store();
      Payload record = Payload.of(Definition.FORMAT.encodeRecord(definition));
      if (store.putObject(location, record, WriteCondition.ifUnchanged(expectedVersion)).isEmpty()
          && !Definition.FORMAT.findRecord(store, location).equals(Optional.of(definition))) {
        throw StagewriteException.of(
            ErrorCode.CONFLICT,
            "%s %s was changed by another statement meanwhile. To change it again, use another job id",
            Warehouse.formatKind(kind),
            name);
      }
    }
    return "%s %s was %s"
        .formatted(
            Warehouse.formatKind(kind),
            name,
            definition == null || definition.sql() == null ? "dropped" : "stored");
  }

  private static @Nullable String findUuid(Table table) {
    return table.findHead().map(head -> head.metadata().uuid()).orElse(null);
  }
}

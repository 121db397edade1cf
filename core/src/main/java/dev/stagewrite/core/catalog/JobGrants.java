package dev.stagewrite.core.catalog;

import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.ScopedStore;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The directories of the catalog tables that one job or table handle has loaded. If it reaches a
 * directory under two names, the access of the table that it writes applies. Thread-safe.
 */
final class JobGrants implements ScopedStore.Grants {
  private final Map<Location, TableGrants> tables = new ConcurrentHashMap<>();
  private final Map<Location, TableGrants> routes = new ConcurrentHashMap<>();
  private final Map<Location, Location> owners = new ConcurrentHashMap<>();
  private final Map<Location, TableGrants> encryptedPrefixes = new ConcurrentHashMap<>();
  private final Set<Location> pathTables = ConcurrentHashMap.newKeySet();

  TableGrants getTable(Location table, Function<Location, TableGrants> factory) {
    return tables.computeIfAbsent(table, factory);
  }

  /** Makes the process's own credentials apply to a table that the job names by its path. */
  void addPathTable(Location location) {
    pathTables.add(location);
  }

  void addRoute(Location directory, TableGrants table) {
    routes.merge(directory, table, (first, next) -> first.isOutput() ? first : next);
  }

  /** Gives the users of {@code table} the same access to {@code directory}. */
  void addOwner(Location directory, Location table) {
    owners.merge(directory.resolveLinks(), table, (first, next) -> isOutput(first) ? first : next);
  }

  /** Makes the uploads below {@code prefix} use the encryption of {@code table}. */
  void addEncryptedPrefix(Location prefix, TableGrants table) {
    encryptedPrefixes.put(prefix, table);
  }

  @Override
  public @Nullable Location findTable(Location location) {
    Location directory = findDirectory(owners, location);
    return directory == null ? null : owners.get(directory);
  }

  @Override
  public @Nullable ObjectStore findClient(Operation operation, Location location) {
    if (location.isLocal()) {
      return null;
    }
    Location prefix =
        operation == Operation.PUT ? findDirectory(encryptedPrefixes, location) : null;
    TableGrants encryptedTable = prefix == null ? null : encryptedPrefixes.get(prefix);
    if (encryptedTable != null) {
      return encryptedTable.findEncryptingClient();
    }
    Location directory = findDirectory(routes, location);
    TableGrants table = directory == null ? null : routes.get(directory);
    return directory == null
            || table == null
            || (!table.isOutput() && pathTables.contains(directory))
        ? null
        : table.findClient(directory);
  }

  private boolean isOutput(Location table) {
    TableGrants grants = tables.get(table);
    return grants != null && grants.isOutput();
  }

  /** Returns the longest key of {@code directories} that contains {@code location}. */
  private static @Nullable Location findDirectory(Map<Location, ?> directories, Location location) {
    return directories.isEmpty()
        ? null
        : Stream.concat(Stream.of(location), location.listAncestors().stream())
            .filter(directories::containsKey)
            .findFirst()
            .orElse(null);
  }
}

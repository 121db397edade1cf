package dev.stagewrite.core.catalog;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.GrantClients;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.StorageGrant;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.jspecify.annotations.Nullable;

/** What a catalog has granted to one job for one table name. It renews credentials. Thread-safe. */
final class TableGrants {
  /** Limits the requests to a catalog that does not renew a grant. */
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private record Access(StorageGrant grant, ObjectStore client) {}

  private final CatalogClient catalog;
  private final Location table;
  private final @Nullable GrantClients clients;
  private final JobGrants job;
  private final ReentrantLock loadLock = new ReentrantLock();

  /** A directory keeps its grant if the table is renamed or moved, since the job still uses it. */
  private volatile Map<Location, Access> accessOfDirectory = Map.of();

  private volatile @Nullable ObjectStore encryptingClient;
  private volatile boolean isLoaded;
  private volatile boolean isOutput;
  private Instant retryTime = Instant.MIN;
  private String renewalFailure = "";

  /** {@code clients} is null if the job's store serves all requests itself. */
  TableGrants(
      CatalogClient catalog, Location table, @Nullable GrantClients clients, JobGrants job) {
    this.catalog = catalog;
    this.table = table;
    this.clients = clients;
    this.job = job;
  }

  boolean isOutput() {
    return isOutput;
  }

  void markAsOutput() {
    isOutput = true;
  }

  boolean hasCredentials() {
    return accessOfDirectory.values().stream()
        .anyMatch(access -> access.grant().credentials() != null);
  }

  /** Loads the table, and takes its grants. */
  Optional<LoadTableResponse> findTable() {
    Optional<LoadTableResponse> response = catalog.findTable(table);
    response.ifPresent(this::addGrants);
    return response;
  }

  private synchronized void addGrants(LoadTableResponse response) {
    Map<Location, StorageGrant> grants =
        VendedCredentials.findGrants(response, catalog.getConfiguration());
    if (clients != null) {
      Map<Location, Access> updated = new HashMap<>(accessOfDirectory);
      grants.forEach(
          (directory, grant) ->
              updated.put(
                  directory, new Access(grant, clients.getClient(table, directory, grant))));
      accessOfDirectory = updated;
      grants.keySet().forEach(directory -> job.addRoute(directory, this));
    }
    // Any writer can set write.data.path, so that directory gives a user no access.
    VendedCredentials.findLocation(response)
        .ifPresent(
            location -> {
              job.addOwner(location, table);
              StorageGrant grant = grants.get(location);
              encryptingClient =
                  clients == null || grant == null || grant.encryptionVariables().isEmpty()
                      ? null
                      : clients.getClient(
                          table, location, StorageGrant.ofEncryption(grant.encryptionVariables()));
            });
    isLoaded = true;
  }

  void loadIfAbsent() {
    if (!isLoaded) {
      loadLock.lock();
      try {
        // The table may get its name back, and other credentials or keys are no substitute.
        if (!isLoaded && findTable().isEmpty()) {
          throw StagewriteException.of(
              ErrorCode.STORE_UNAVAILABLE,
              "The access to table %s cannot be loaded: it was dropped or renamed",
              table);
        }
      } finally {
        loadLock.unlock();
      }
    }
  }

  /** Returns a client with the process's credentials and the table's encryption, if it has one. */
  @Nullable ObjectStore findEncryptingClient() {
    if (clients != null) {
      loadIfAbsent();
    }
    return encryptingClient;
  }

  /** Returns the client of a granted directory, after renewing its credentials if that is due. */
  @Nullable ObjectStore findClient(Location directory) {
    Access access = accessOfDirectory.get(directory);
    if (access == null || Instant.now().isBefore(access.grant().refreshTime())) {
      return access == null ? null : access.client();
    }
    // While the credentials are valid, only one request waits for the catalog.
    if (Instant.now().isAfter(access.grant().expiryTime())) {
      loadLock.lock();
    } else if (!loadLock.tryLock()) {
      return access.client();
    }
    try {
      return renewAccess(directory, access).client();
    } finally {
      loadLock.unlock();
    }
  }

  private Access renewAccess(Location directory, Access due) {
    if (due.equals(accessOfDirectory.get(directory)) && Instant.now().isAfter(retryTime)) {
      try {
        renewalFailure =
            findTable().isEmpty()
                ? "The table was dropped or renamed"
                : "The catalog no longer grants that directory";
      } catch (StagewriteException e) {
        renewalFailure = StagewriteException.describeFailure(e);
      }
      if (due.equals(accessOfDirectory.get(directory))) {
        retryTime = Instant.now().plus(RETRY_DELAY);
      }
    }
    Access current = accessOfDirectory.getOrDefault(directory, due);
    // The table may get its name back, so the job waits as in any outage.
    if (current.equals(due) && Instant.now().isAfter(due.grant().expiryTime())) {
      throw StagewriteException.of(
          ErrorCode.STORE_UNAVAILABLE,
          "The credentials of table %s for %s have expired, and were not renewed. %s",
          table,
          directory,
          renewalFailure);
    }
    return current;
  }
}

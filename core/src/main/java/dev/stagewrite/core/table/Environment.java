package dev.stagewrite.core.table;

import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.catalog.Catalogs;
import dev.stagewrite.core.exchange.ExchangeStorage;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.ObjectStores;
import dev.stagewrite.core.storage.ScopedStore;
import dev.stagewrite.core.storage.UserRights;
import java.security.SecureRandom;
import java.time.Clock;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the protocol takes from its surroundings, so that a simulation can replace it.
 * Safety depends on neither the clock nor the sleeper.
 *
 * @param random must be thread-safe, and must not repeat in another process
 * @param plainPrefixes the prefixes that the user declares to lie inside no table
 * @param warehouse the parent of the tables that SQL names as {@code namespace.table}
 */
public record Environment(
    ObjectStore store,
    Clock clock,
    Sleeper sleeper,
    RandomGenerator random,
    Parallelism parallelism,
    Catalogs catalogs,
    ExchangeStorage exchange,
    List<Location> plainPrefixes,
    @Nullable Location warehouse) {
  /** The environment variable with the {@link #plainPrefixes}, separated by commas. */
  public static final String PLAIN_PREFIXES_VARIABLE = "STAGEWRITE_PLAIN_PREFIXES";

  /** The environment variable with the {@link #warehouse}. */
  public static final String WAREHOUSE_VARIABLE = "STAGEWRITE_WAREHOUSE";

  private static final int REQUEST_CONCURRENCY = 64;

  /** Creates an environment without catalogs. */
  public Environment(
      ObjectStore store,
      Clock clock,
      Sleeper sleeper,
      RandomGenerator random,
      Parallelism parallelism) {
    this(
        store,
        clock,
        sleeper,
        random,
        parallelism,
        Catalogs.NONE,
        ExchangeStorage.STORE_ONLY,
        List.of(),
        null);
  }

  /** Returns the production environment for the store that the environment variables describe. */
  public static Environment fromVariables(Map<String, String> variables) {
    Catalogs catalogs = Catalogs.fromVariables(variables);
    String warehouse = variables.getOrDefault(WAREHOUSE_VARIABLE, "");
    return of(ObjectStores.fromVariables(variables))
        .withCatalogs(catalogs)
        .withWarehouse(warehouse.isEmpty() ? null : Location.parse(warehouse))
        .withPlainPrefixes(
            ObjectStores.splitEntries(variables, PLAIN_PREFIXES_VARIABLE).stream()
                .map(Location::parse)
                .toList());
  }

  /** Returns the production environment for {@code store}. */
  public static Environment of(ObjectStore store) {
    return new Environment(
        store,
        Clock.systemUTC(),
        Sleeper.SYSTEM,
        new SecureRandom(),
        Parallelism.ofThreads(REQUEST_CONCURRENCY));
  }

  /**
   * Returns the environment of one job or table handle, which alone has the credentials that
   * catalogs vend to it. Returns this environment if it is one already.
   */
  public Environment openScope() {
    if (!catalogs.needsScope()) {
      return this;
    }
    Catalogs scoped = catalogs.openScope();
    return withCatalogs(scoped).replaceStore(ScopedStore.of(store).withGrants(scoped.getGrants()));
  }

  /** Returns the rights to which the store is limited; null for an administrator. */
  public @Nullable UserRights getRights() {
    return ScopedStore.of(store).getRights();
  }

  /** Returns a copy whose store is limited to {@code rights}, or to none if they are null. */
  public Environment withRights(@Nullable UserRights rights) {
    return Objects.equals(rights, getRights())
        ? this
        : replaceStore(ScopedStore.of(store).withRights(rights));
  }

  /** Refuses an object, a prefix or a table that the user may not read. */
  public void checkRead(Location location) {
    store.checkReadable(location);
  }

  /** Refuses a table that the user may not write. */
  public void checkWrite(Location table) {
    Optional.ofNullable(getRights()).ifPresent(rights -> rights.checkWrite(table));
  }

  /** Refuses a catalog table that the user may not read, and loads any other in this scope. */
  public Optional<LoadTableResponse> findCatalogTable(Location table) {
    checkRead(table);
    return catalogs.findTable(table);
  }

  /** Returns the parent of query results and script records; null if there is no warehouse. */
  public @Nullable Location findRecordRoot() {
    UserRights rights = getRights();
    return rights == null ? warehouse : rights.home();
  }

  /** Returns a copy with another store. It keeps the rights and the grants. */
  public Environment withStore(ObjectStore newStore) {
    return replaceStore(store instanceof ScopedStore scoped ? scoped.withBase(newStore) : newStore);
  }

  private Environment replaceStore(ObjectStore newStore) {
    return new Environment(
        newStore,
        clock,
        sleeper,
        random,
        parallelism,
        catalogs,
        exchange,
        plainPrefixes,
        warehouse);
  }

  /** Returns a copy with other catalogs. */
  public Environment withCatalogs(Catalogs newCatalogs) {
    return new Environment(
        store,
        clock,
        sleeper,
        random,
        parallelism,
        newCatalogs,
        exchange,
        plainPrefixes,
        warehouse);
  }

  /** Returns a copy for a worker, which may keep single copies of exchange data. */
  public Environment withExchange(ExchangeStorage newExchange) {
    return new Environment(
        store,
        clock,
        sleeper,
        random,
        parallelism,
        catalogs,
        newExchange,
        plainPrefixes,
        warehouse);
  }

  /** Returns a copy with another sleeper. */
  public Environment withSleeper(Sleeper newSleeper) {
    return new Environment(
        store,
        clock,
        newSleeper,
        random,
        parallelism,
        catalogs,
        exchange,
        plainPrefixes,
        warehouse);
  }

  /** Returns a copy with other {@link #plainPrefixes}. */
  public Environment withPlainPrefixes(List<Location> newPrefixes) {
    return new Environment(
        store,
        clock,
        sleeper,
        random,
        parallelism,
        catalogs,
        exchange,
        List.copyOf(newPrefixes),
        warehouse);
  }

  /** Returns a copy with another {@link #warehouse}. */
  public Environment withWarehouse(@Nullable Location newWarehouse) {
    return new Environment(
        store,
        clock,
        sleeper,
        random,
        parallelism,
        catalogs,
        exchange,
        plainPrefixes,
        newWarehouse);
  }

  /** Returns a new random UUID in text form. */
  public String generateUuid() {
    return new UUID(
            (random.nextLong() & ~0xF000L) | 0x4000L, (random.nextLong() >>> 2) | Long.MIN_VALUE)
        .toString();
  }
}

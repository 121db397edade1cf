package dev.stagewrite.core.catalog;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.GrantClients;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ScopedStore;
import java.io.IOException;
import java.io.Reader;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.apache.iceberg.util.PropertyUtil;
import org.jspecify.annotations.Nullable;

/**
 * The configured Iceberg REST catalogs. It connects to each on first use. What they grant belongs
 * to the copy that {@link #openScope} returns, and ends with it. Thread-safe.
 */
public final class Catalogs {
  /** Names a properties file with a line {@code CATALOG.PROPERTY=VALUE} for each setting. */
  public static final String FILE_VARIABLE = "STAGEWRITE_CATALOGS";

  public static final Catalogs NONE = of(Map.of());

  private final Supplier<Map<String, String>> configuration;
  private final Map<String, CatalogClient> clients;
  private final @Nullable GrantClients grantClients;
  private final @Nullable JobGrants grants;

  private Catalogs(
      Supplier<Map<String, String>> configuration,
      Map<String, CatalogClient> clients,
      @Nullable GrantClients grantClients,
      @Nullable JobGrants grants) {
    this.configuration = configuration;
    this.clients = clients;
    this.grantClients = grantClients;
    this.grants = grants;
  }

  /**
   * Returns the catalogs of {@code properties}, whose keys have the form {@code CATALOG.PROPERTY}.
   * The credentials that they vend are not used.
   */
  public static Catalogs of(Map<String, String> properties) {
    Map<String, String> copy = Map.copyOf(properties);
    return new Catalogs(() -> copy, new ConcurrentHashMap<>(), null, null);
  }

  /** Returns the catalogs of the file in {@link #FILE_VARIABLE}, which is read on first use. */
  public static Catalogs fromVariables(Map<String, String> variables) {
    String file = variables.getOrDefault(FILE_VARIABLE, "");
    return file.isEmpty()
        ? NONE
        : new Catalogs(
            () -> readProperties(Path.of(file)),
            new ConcurrentHashMap<>(),
            new GrantClients(variables),
            null);
  }

  /**
   * Returns the client of the catalog that an {@code iceberg://} location names. It sends no
   * request.
   */
  public CatalogClient getClient(Location table) {
    return clients.computeIfAbsent(table.getCatalogPath().get(0), this::createClient);
  }

  /**
   * Returns the configured names; none if the file is invalid, which {@link #getClient} reports.
   */
  public List<String> listNames() {
    try {
      return configuration.get().keySet().stream()
          .filter(key -> key.matches("[^.]+\\.uri"))
          .map(key -> key.substring(0, key.indexOf('.')))
          .toList();
    } catch (StagewriteException e) {
      return List.of();
    }
  }

  /** Returns whether a job must call {@link #openScope} before it loads a table. */
  public boolean needsScope() {
    return grants == null && !equals(NONE);
  }

  /** Returns a copy for one job or table handle, with the same connections and no grant. */
  public Catalogs openScope() {
    return new Catalogs(configuration, clients, grantClients, new JobGrants());
  }

  /** Returns the grants of this scope, for its store. */
  public ScopedStore.Grants getGrants() {
    return requireGrants();
  }

  /**
   * Loads a table, or returns empty if its catalog has none of that name. This scope's requests for
   * its files then use what the catalog has granted.
   */
  public Optional<LoadTableResponse> findTable(Location table) {
    return getTableGrants(table).findTable();
  }

  /** Loads {@code table} unless this scope has done so. */
  public void loadGrants(Location table) {
    getTableGrants(table).loadIfAbsent();
  }

  /** Returns whether the catalog has vended credentials for {@code table} to this scope. */
  public boolean hasCredentials(Location table) {
    return getTableGrants(table).hasCredentials();
  }

  /** Keeps the credentials of an input from a table that this scope names by {@code location}. */
  public void addPathTable(Location location) {
    if (grants != null) {
      grants.addPathTable(location);
    }
  }

  /**
   * Registers a table whose jobs this scope runs.
   *
   * @param stateRoot holds the job states of the table, under its present or a former name
   * @param encryptedPrefixes below {@code stateRoot}; their uploads get the table's encryption
   */
  public void addOutputTable(Location table, Location stateRoot, List<Location> encryptedPrefixes) {
    TableGrants tableGrants = getTableGrants(table);
    tableGrants.markAsOutput();
    requireGrants().addOwner(stateRoot, table);
    encryptedPrefixes.forEach(prefix -> requireGrants().addEncryptedPrefix(prefix, tableGrants));
  }

  private TableGrants getTableGrants(Location table) {
    CatalogClient client = getClient(table);
    return requireGrants()
        .getTable(table, name -> new TableGrants(client, name, grantClients, requireGrants()));
  }

  private JobGrants requireGrants() {
    return Objects.requireNonNull(grants, "A catalog table needs Environment.openScope()");
  }

  private CatalogClient createClient(String name) {
    Map<String, String> properties =
        PropertyUtil.propertiesWithPrefix(configuration.get(), name + ".");
    if (!properties.containsKey("uri")) {
      throw StagewriteException.ofInvalidInput(
          "Catalog '%s' is not configured: set %s.uri in the properties file that %s names",
          name, name, FILE_VARIABLE);
    }
    if (!isHttpUrl(properties.getOrDefault("uri", ""))) {
      // The value is not shown, because a URL can contain a password.
      throw StagewriteException.ofInvalidInput(
          "%s.uri in the file that %s names is invalid: expected an http:// or https:// URL",
          name, FILE_VARIABLE);
    }
    return new CatalogClient(name, properties);
  }

  private static boolean isHttpUrl(String text) {
    try {
      return text.matches("(?i)https?://.+") && new URI(text).getAuthority() != null;
    } catch (URISyntaxException e) {
      return false;
    }
  }

  private static Map<String, String> readProperties(Path file) {
    try (Reader reader = Files.newBufferedReader(file)) {
      Properties properties = new Properties();
      properties.load(reader);
      return properties.stringPropertyNames().stream()
          .collect(
              Collectors.toMap(
                  key -> key.replace("\uFEFF", ""), key -> properties.getProperty(key).strip()));
    } catch (IOException | IllegalArgumentException e) {
      throw new StagewriteException(
          ErrorCode.INVALID_INPUT, "Cannot read " + FILE_VARIABLE + "=" + file + ": " + e, e);
    }
  }
}

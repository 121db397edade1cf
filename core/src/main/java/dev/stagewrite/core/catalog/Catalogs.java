package dev.stagewrite.core.catalog;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.CredentialRoutes;
import dev.stagewrite.core.storage.Location;
import java.io.IOException;
import java.io.Reader;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.iceberg.util.PropertyUtil;

/** The configured Iceberg REST catalogs. It connects to each on first use. Thread-safe. */
public final class Catalogs {
  /** Names a properties file with a line {@code CATALOG.PROPERTY=VALUE} for each setting. */
  public static final String FILE_VARIABLE = "STAGEWRITE_CATALOGS";

  public static final Catalogs NONE = of(Map.of());

  private final Supplier<Map<String, String>> configuration;
  private final CredentialRoutes credentialRoutes = new CredentialRoutes();
  private final Map<String, CatalogClient> clients = new ConcurrentHashMap<>();

  private Catalogs(Supplier<Map<String, String>> configuration) {
    this.configuration = configuration;
  }

  /**
   * Returns the catalogs of {@code properties}, whose keys have the form {@code CATALOG.PROPERTY}.
   */
  public static Catalogs of(Map<String, String> properties) {
    Map<String, String> copy = Map.copyOf(properties);
    return new Catalogs(() -> copy);
  }

  /** Returns the catalogs of the file in {@link #FILE_VARIABLE}, which is read on first use. */
  public static Catalogs fromVariables(Map<String, String> variables) {
    String file = variables.getOrDefault(FILE_VARIABLE, "");
    return file.isEmpty() ? NONE : new Catalogs(() -> readProperties(Path.of(file)));
  }

  /**
   * Returns the client of the catalog that an {@code iceberg://} location names. It sends no
   * request.
   */
  public CatalogClient getClient(Location table) {
    return clients.computeIfAbsent(table.getCatalogPath().get(0), this::createClient);
  }

  /** Returns the credentials that these catalogs have vended for the tables loaded so far. */
  public CredentialRoutes getCredentialRoutes() {
    return credentialRoutes;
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
    return new CatalogClient(name, properties, credentialRoutes);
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

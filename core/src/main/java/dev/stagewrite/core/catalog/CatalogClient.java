package dev.stagewrite.core.catalog;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.BadRequestException;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.CommitStateUnknownException;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.exceptions.NotAuthorizedException;
import org.apache.iceberg.exceptions.RESTException;
import org.apache.iceberg.rest.ErrorHandler;
import org.apache.iceberg.rest.ErrorHandlers;
import org.apache.iceberg.rest.HTTPClient;
import org.apache.iceberg.rest.RESTClient;
import org.apache.iceberg.rest.RESTUtil;
import org.apache.iceberg.rest.ResourcePaths;
import org.apache.iceberg.rest.auth.AuthManager;
import org.apache.iceberg.rest.auth.AuthManagers;
import org.apache.iceberg.rest.auth.AuthSession;
import org.apache.iceberg.rest.requests.CreateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.responses.ConfigResponse;
import org.apache.iceberg.rest.responses.ErrorResponse;
import org.apache.iceberg.rest.responses.GetNamespaceResponse;
import org.apache.iceberg.rest.responses.ListTablesResponse;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.apache.iceberg.util.LocationUtil;
import org.jspecify.annotations.Nullable;

/**
 * One Iceberg REST catalog. It uses Iceberg's HTTP client and authentication, but not its {@code
 * RESTCatalog}, which chooses the requirements of a commit itself. Thread-safe.
 */
public final class CatalogClient {
  private static final Map<String, String> DEFAULT_PROPERTIES =
      Map.of(
          "rest.client.connection-timeout-ms",
          "10000",
          "rest.client.socket-timeout-ms",
          "60000",
          "header.X-Iceberg-Access-Delegation",
          "vended-credentials");

  private record Connection(
      RESTClient client, ResourcePaths paths, AuthManager authentication, AuthSession session) {}

  /** The tokens that the catalog has issued for the commits to single tables. */
  private final Map<Location, String> tableTokens = new ConcurrentHashMap<>();

  private final String name;
  private final Map<String, String> properties;

  /**
   * {@link #properties} between the defaults and the overrides of the catalog's {@code v1/config}.
   */
  private volatile Map<String, String> configuration = Map.of();

  private @Nullable Connection connection;
  private final AtomicInteger connectionTimeoutCount = new AtomicInteger();
  private @Nullable RESTException lastConnectionTimeout;

  /** Shared by successive connections, so that replacing one ends no request. */
  private @Nullable RESTClient httpClient;

  CatalogClient(String name, Map<String, String> properties) {
    this.name = name;
    this.properties = RESTUtil.merge(DEFAULT_PROPERTIES, properties);
  }

  public String getName() {
    return name;
  }

  /** Returns a property of the local configuration, without the catalog's name in its key. */
  public Optional<String> findProperty(String key) {
    return Optional.ofNullable(properties.get(key));
  }

  /**
   * Loads a table with all of its snapshots, or returns empty if the catalog has none of that name.
   * A job calls {@link Catalogs#findTable}, which also takes the credentials.
   */
  public Optional<LoadTableResponse> findTable(Location table) {
    Optional<LoadTableResponse> response = requestTable(table);
    if (response.isPresent()
        && "server".equalsIgnoreCase(response.get().config().get("scan-planning-mode"))) {
      throw StagewriteException.ofInvalidInput(
          "Catalog '%s' requires scan-planning-mode=server for %s; only client is supported",
          name, table);
    }

    response
        .map(found -> found.config().get("token"))
        .ifPresentOrElse(token -> tableTokens.put(table, token), () -> tableTokens.remove(table));
    return response;
  }

  Map<String, String> getConfiguration() {
    return configuration;
  }

  private Optional<LoadTableResponse> requestTable(Location table) {
    return sendRequest(
        table,
        target -> {
          try {
            return Optional.of(
                target
                    .client()
                    .get(
                        target.paths().table(toIdentifier(table)),
                        Map.of("snapshots", "all"),
                        TableResponse.class,
                        Map.of(),
                        new TableErrorHandler(ErrorHandlers.tableErrorHandler()))
                    .parseTable());
          } catch (NoSuchTableException | NoSuchNamespaceException e) {
            return Optional.empty();
          }
        });
  }

  /**
   * Returns the tables of {@code namespace}, which is a location without a table's name; none if it
   * does not exist.
   */
  public List<Location> listTables(Location namespace) {
    Namespace levels =
        Namespace.of(namespace.getCatalogPath().stream().skip(1).toArray(String[]::new));
    return sendRequest(
        namespace,
        target -> {
          List<Location> tables = new ArrayList<>();
          try {
            for (String pageToken = ""; pageToken != null; ) {
              ListTablesResponse page =
                  target
                      .client()
                      .get(
                          target.paths().tables(levels),
                          Map.of("pageToken", pageToken),
                          ListTablesResponse.class,
                          Map.of(),
                          ErrorHandlers.namespaceErrorHandler());
              page.identifiers()
                  .forEach(table -> tables.add(new Location(namespace.uri() + "/" + table.name())));
              pageToken = page.nextPageToken();
            }
          } catch (NoSuchNamespaceException e) {
            return List.of();
          }
          return tables;
        });
  }

  /** Creates a table without snapshots, and returns false if it exists. */
  public boolean createTable(
      Location table, PartitionSpec spec, Map<String, String> tableProperties) {
    TableIdentifier identifier = toIdentifier(table);
    CreateTableRequest.Builder request =
        CreateTableRequest.builder()
            .withName(identifier.name())
            .withSchema(spec.schema())
            .withPartitionSpec(spec)
            .setProperties(new HashMap<>(tableProperties));
    return sendRequest(
        table,
        target -> {
          try {
            return postTable(target, identifier, request.build());
          } catch (BadRequestException e) {
            // AWS Glue assigns no location. Other catalogs must stay free to choose theirs.
            String directory =
                target
                    .client()
                    .get(
                        target.paths().namespace(identifier.namespace()),
                        GetNamespaceResponse.class,
                        Map.of(),
                        ErrorHandlers.namespaceErrorHandler())
                    .properties()
                    .get("location");
            if (directory == null || directory.isBlank()) {
              throw e;
            }
            return postTable(
                target,
                identifier,
                request
                    .withLocation(
                        // Hive writes s3a://, which Glue refuses.
                        LocationUtil.stripTrailingSlash(directory.replaceFirst("^s3[an]:", "s3:"))
                            + "/"
                            + identifier.name())
                    .build());
          }
        });
  }

  private static boolean postTable(
      Connection target, TableIdentifier identifier, CreateTableRequest request) {

    try {
      target
          .client()
          .post(
              target.paths().tables(identifier.namespace()),
              request,
              LoadTableResponse.class,
              Map.of(),
              new TableErrorHandler(ErrorHandlers.createTableErrorHandler()));
      return true;
    } catch (AlreadyExistsException e) {
      return false;
    }
  }

  /**
   * Sends a commit as {@link #updateTable(Location, UpdateTableRequest)} does, and stops after
   * {@code timeout}. Iceberg's client would resend it after a {@code Retry-After} of any length.
   */
  public void updateTable(Location table, UpdateTableRequest request, Duration timeout) {
    FutureTask<Boolean> task = new FutureTask<>(() -> updateTable(table, request), true);
    Thread thread = new Thread(task, "catalog-commit");
    thread.setDaemon(true);
    thread.start();
    try {
      task.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof StagewriteException failure
          ? failure
          : new IllegalStateException(e);
    } catch (TimeoutException e) {
      throw StagewriteException.of(
          ErrorCode.STORE_UNAVAILABLE,
          "Catalog '%s' did not accept a commit to %s within timeout=%s",
          name,
          table,
          timeout);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StagewriteException(
          ErrorCode.STORE_UNAVAILABLE, "A commit to " + table + " was interrupted", e);
    } finally {
      task.cancel(/* mayInterruptIfRunning= */ true);
    }
  }

  /** Sends a commit. After any exception it may have been applied, or may still be. */
  public void updateTable(Location table, UpdateTableRequest request) {
    String token = tableTokens.get(table);
    sendRequest(
        table,
        target ->
            target
                .client()
                .post(
                    target.paths().table(toIdentifier(table)),
                    request,
                    LoadTableResponse.class,
                    token == null ? Map.of() : Map.of("Authorization", "Bearer " + token),
                    new TableErrorHandler(ErrorHandlers.tableCommitHandler())));
  }

  private <T> T sendRequest(Location table, Function<Connection, T> request) {
    try {
      return sendAuthenticatedRequest(request);
    } catch (RuntimeException e) {
      throw new StagewriteException(
          classifyFailure(e),
          "A request to catalog '"
              + name
              + "' for "
              + table
              + " failed: "
              + e.getMessage()
              + (e.getCause() instanceof IOException cause ? ": " + cause.getMessage() : ""),
          e);
    }
  }

  /**
   * Repeats a refused request once with a new OAuth2 token. Iceberg refreshes a token only by an
   * exchange, which many servers lack, and only until a refresh has failed.
   */
  private <T> T sendAuthenticatedRequest(Function<Connection, T> request) {
    Connection current = openConnection();
    try {
      return request.apply(current);
    } catch (NotAuthorizedException | ForbiddenException e) {
      if (findProperty("credential").isEmpty()) {
        throw e;
      }
      closeConnection(current);
      return request.apply(openConnection());
    }
  }

  private synchronized void closeConnection(Connection refused) {
    if (refused.equals(connection)) {
      connection = null;
      refused.session().close();
      refused.authentication().close();
    }
  }

  private static ErrorCode classifyFailure(RuntimeException failure) {
    if (failure instanceof StagewriteException classified) {
      return classified.getCode();
    }
    if (failure instanceof CommitFailedException) {
      return ErrorCode.CONFLICT;
    }
    if (failure instanceof NotAuthorizedException
        || failure instanceof ForbiddenException
        || failure instanceof NoSuchNamespaceException) {
      return ErrorCode.INVALID_INPUT;
    }
    return (failure instanceof RESTException && !(failure instanceof BadRequestException))
            || failure instanceof CommitStateUnknownException
        ? ErrorCode.STORE_UNAVAILABLE
        : ErrorCode.FAILURE;
  }

  /**
   * A thread that waited through two timeouts shares the second, or each would repeat it in turn.
   */
  private Connection openConnection() {
    int earlierCount = connectionTimeoutCount.get();
    synchronized (this) {
      RESTException timeout = lastConnectionTimeout;
      if (connection == null
          && timeout != null
          && connectionTimeoutCount.get() - earlierCount >= 2) {
        throw timeout;
      }
      try {
        return createConnectionIfAbsent();
      } catch (RESTException e) {
        if (e.getCause() instanceof SocketTimeoutException) {
          lastConnectionTimeout = e;
          connectionTimeoutCount.incrementAndGet();
        }
        throw e;
      }
    }
  }

  private synchronized Connection createConnectionIfAbsent() {
    if (connection == null) {
      AuthManager authentication =
          applyProperties(() -> AuthManagers.loadAuthManager(name, properties));
      try (RESTClient initialClient = applyProperties(() -> createHttpClient(properties));
          AuthSession session =
              applyProperties(() -> authentication.initSession(initialClient, properties))) {
        Map<String, String> merged =
            initialClient
                .withAuthSession(session)
                .get(
                    ResourcePaths.config(),
                    findProperty("warehouse")
                        .map(warehouse -> Map.of("warehouse", warehouse))
                        .orElse(Map.of()),
                    ConfigResponse.class,
                    Map.of(),
                    new ConfigErrorHandler())
                .merge(properties);
        RESTClient client = httpClient == null ? createHttpClient(merged) : httpClient;
        httpClient = client;
        configuration = merged;
        AuthSession catalogSession = authentication.catalogSession(client, merged);
        connection =
            new Connection(
                client.withAuthSession(catalogSession),
                ResourcePaths.forCatalogProperties(merged),
                authentication,
                catalogSession);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      } finally {
        if (connection == null) {
          authentication.close();
        }
      }
    }
    return connection;
  }

  /** Reports a property that Iceberg refuses in {@code factory} as invalid input. */
  private <T> T applyProperties(Supplier<T> factory) {
    try {
      return factory.get();
    } catch (IllegalArgumentException e) {
      throw new StagewriteException(
          ErrorCode.INVALID_INPUT,
          "A property %s.* in the file that %s names is invalid: %s"
              .formatted(name, Catalogs.FILE_VARIABLE, e),
          e);
    }
  }

  /**
   * Every catalog serves its configuration, so status 400 or 404 means a wrong address or
   * warehouse.
   */
  private final class ConfigErrorHandler extends ErrorHandler {
    private final ErrorHandler delegate = (ErrorHandler) ErrorHandlers.configErrorHandler();

    @Override
    public ErrorResponse parseResponse(int code, String json) {
      return delegate.parseResponse(code, json);
    }

    @Override
    public void accept(ErrorResponse error) {
      if (error.code() == 400 || error.code() == 404) {
        throw StagewriteException.ofInvalidInput(
            "GET v1/config returned HTTP %d; check %s.uri and %s.warehouse: %s",
            error.code(), name, name, error.message());
      }
      delegate.accept(error);
    }
  }

  private static RESTClient createHttpClient(Map<String, String> settings) {
    return HTTPClient.builder(settings)
        .uri(settings.get("uri"))
        .withHeaders(RESTUtil.configHeaders(settings))
        .build();
  }

  private static TableIdentifier toIdentifier(Location table) {
    return TableIdentifier.of(table.getCatalogPath().stream().skip(1).toArray(String[]::new));
  }
}

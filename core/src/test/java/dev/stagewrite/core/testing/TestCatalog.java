package dev.stagewrite.core.testing;

import dev.stagewrite.core.storage.Location;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.exceptions.NotAuthorizedException;
import org.apache.iceberg.exceptions.RESTException;
import org.apache.iceberg.inmemory.InMemoryCatalog;
import org.apache.iceberg.rest.HTTPRequest;
import org.apache.iceberg.rest.RESTCatalogAdapter;
import org.apache.iceberg.rest.RESTCatalogServlet;
import org.apache.iceberg.rest.RESTResponse;
import org.apache.iceberg.rest.responses.ErrorResponse;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.eclipse.jetty.ee10.servlet.ServletContextHandler;
import org.eclipse.jetty.server.Server;

/** Iceberg's own REST catalog server on a free local port, with the namespace {@code billing}. */
public final class TestCatalog implements AutoCloseable {
  /** Decides how one request reaches the catalog. An exception becomes its error response. */
  @FunctionalInterface
  public interface Fault {
    /** Returns the response, usually from {@code handler}, which may also be called later. */
    RESTResponse handleRequest(HTTPRequest request, Supplier<RESTResponse> handler);
  }

  public static final Fault NO_FAULT = (request, handler) -> handler.get();

  public final InMemoryCatalog backend = new InMemoryCatalog();
  public volatile Fault fault = NO_FAULT;
  public volatile boolean hidesErrorMessages;
  private final Server server = new Server(new InetSocketAddress("127.0.0.1", 0));
  private final Location warehouse;

  /** Starts a catalog that puts new tables below {@code warehouse}. */
  public TestCatalog(Location warehouse) throws Exception {
    this.warehouse = warehouse;
    backend.initialize("lake", Map.of("warehouse", warehouse.uri()));
    backend.createNamespace(Namespace.of("billing"));
    ServletContextHandler context = new ServletContextHandler();
    context.addServlet(new RESTCatalogServlet(new FaultyAdapter()), "/*");
    server.setHandler(context);
    server.start();
  }

  /**
   * Serves a catalog for the warehouse {@code arguments[1]} until standard input ends, and writes
   * its configuration to {@code catalogs.properties} in the directory {@code arguments[0]}, which
   * is also the default warehouse.
   */
  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    Location warehouse =
        arguments.length > 1 ? Location.parse(arguments[1]) : Location.of(directory);
    try (TestCatalog catalog = new TestCatalog(warehouse)) {
      catalog.writeProperties(directory);
      System.out.println(catalog.server.getURI());
      System.in.readAllBytes();
    }
  }

  /** Applies each request, but answers 401 in place of a table that has a snapshot. */
  public void expireTokenAfterCommit() {
    fault =
        (request, handler) -> {
          RESTResponse response = handler.get();
          if (response instanceof LoadTableResponse table
              && table.tableMetadata().currentSnapshot() != null) {
            throw new NotAuthorizedException("The token has expired");
          }
          return response;
        };
  }

  /** Writes {@code catalogs.properties} in {@code directory}, and returns that file. */
  public Path writeProperties(Path directory) throws IOException {
    return Files.write(
        directory.resolve("catalogs.properties"),
        getProperties().entrySet().stream().map(Object::toString).toList());
  }

  /** Returns the configuration of this catalog under the name {@code lake}. */
  public Map<String, String> getProperties() {
    return Map.of(
        "lake.uri",
        server.getURI().toString(),
        "lake.state-location",
        warehouse.resolve("states").uri());
  }

  @Override
  public void close() throws Exception {
    server.stop();
  }

  private final class FaultyAdapter extends RESTCatalogAdapter {
    FaultyAdapter() {
      super(backend);
    }

    @Override
    protected <T extends RESTResponse> T execute(
        HTTPRequest request,
        Class<T> type,
        Consumer<ErrorResponse> errorHandler,
        Consumer<Map<String, String>> headerHandler) {
      AtomicReference<ErrorResponse> error = new AtomicReference<>();
      try {
        RESTResponse response =
            fault.handleRequest(
                request, () -> super.execute(request, type, error::set, headers -> {}));
        return response == null ? null : type.cast(response);
      } catch (RuntimeException e) {
        ErrorResponse.Builder injected = ErrorResponse.builder();
        configureResponseFromException(e, injected);
        ErrorResponse response = error.get() != null ? error.get() : injected.build();
        errorHandler.accept(
            hidesErrorMessages
                ? ErrorResponse.builder()
                    .responseCode(response.code())
                    .withType(response.type())
                    .withMessage("Refused")
                    .build()
                : response);
        throw new RESTException(e, "The error response was sent");
      }
    }
  }
}

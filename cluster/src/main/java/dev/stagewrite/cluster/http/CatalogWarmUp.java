package dev.stagewrite.cluster.http;

import dev.stagewrite.cluster.catalog.TableCatalog;
import dev.stagewrite.core.StagewriteException;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.Map;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the JVM load and compile the catalog's request path before dashboards use it. A standby
 * otherwise interprets that path when a failover sends it all of them (journal/rest-catalog.md).
 */
public final class CatalogWarmUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogWarmUp.class);
  private static final String HOST = "127.0.0.1";

  /** HotSpot first compiles a method after 200 calls. */
  private static final int REQUEST_COUNT = 500;

  private CatalogWarmUp() {}

  /**
   * Loads an absent table repeatedly, through a temporary loopback server with its own token and
   * metrics. It writes nothing, and stops at the first failure.
   */
  public static void sendRequests(TableCatalog catalog) {
    ServerSettings settings =
        new ServerSettings(HOST, 0, UUID.randomUUID().toString(), null, null, null);
    try (NodeServer server =
        new NodeServer(settings, 1, () -> new NodeServer.Health(true, Map.of()))) {
      new CatalogRoutes(catalog, server.getRegistry()).addRoutes(server);
      server.startListening();
      URI uri =
          URI.create(
              "http://" + HOST + ":" + server.getPort() + "/v1/namespaces/default/tables/_warm_up");
      for (int index = 0; index < REQUEST_COUNT; index++) {
        sendRequest(uri, settings.token());
      }
    } catch (IOException | StagewriteException e) {
      LOGGER.debug("The catalog's warm-up ended early: {}", e.toString());
    }
  }

  private static void sendRequest(URI uri, String token) throws IOException {
    HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    try {
      connection.setRequestProperty("Authorization", "Bearer " + token);
      // Each dashboard opens a connection at a failover, so accepting one is on the path too.
      connection.setRequestProperty("Connection", "close");
      if (connection.getResponseCode() != HttpURLConnection.HTTP_NOT_FOUND) {
        throw new IOException(uri + " answered " + connection.getResponseCode() + "; expected 404");
      }
    } finally {
      connection.disconnect();
    }
  }
}

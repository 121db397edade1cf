package dev.stagewrite.cluster.http;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.catalog.TableCatalog;
import dev.stagewrite.core.ErrorCode;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.vertx.core.Future;
import io.vertx.core.Handler;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpMethod;
import io.vertx.ext.web.Route;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The read operations of the Iceberg REST catalog specification. */
final class CatalogRoutes {
  static final String PATH_PREFIX = "/v1/";
  private static final String LEVEL_SEPARATOR = "\u001F";
  private static final String NAMESPACE_PATH = "/v1/namespaces/:namespace";
  private static final String TABLE_PATH = NAMESPACE_PATH + "/tables/:table";
  private static final List<String> ENDPOINTS =
      List.of(
          "GET /v1/{prefix}/namespaces",
          "GET /v1/{prefix}/namespaces/{namespace}",
          "HEAD /v1/{prefix}/namespaces/{namespace}",
          "GET /v1/{prefix}/namespaces/{namespace}/tables",
          "GET /v1/{prefix}/namespaces/{namespace}/tables/{table}",
          "HEAD /v1/{prefix}/namespaces/{namespace}/tables/{table}");
  private final TableCatalog catalog;
  private final Timer loadTimer;

  CatalogRoutes(TableCatalog catalog, MeterRegistry registry) {
    this.catalog = catalog;
    this.loadTimer =
        Timer.builder("stagewrite.catalog.load")
            .description("Time to answer a request for a table")
            .serviceLevelObjectives(
                Duration.ofMillis(2),
                Duration.ofMillis(10),
                Duration.ofMillis(50),
                Duration.ofSeconds(1))
            .register(registry);
  }

  static void sendError(RoutingContext context, int statusCode, String type, String message) {
    NodeServer.sendJson(
        context,
        statusCode,
        Map.of("error", Map.of("message", message, "type", type, "code", statusCode)));
  }

  void addRoutes(NodeServer server) {
    server
        .addGetRoute(RouteRight.OBSERVE, "/v1/config")
        .handler(
            context ->
                NodeServer.sendJson(
                    context,
                    200,
                    Map.of("defaults", Map.of(), "overrides", Map.of(), "endpoints", ENDPOINTS)));
    server
        .addGetRoute(RouteRight.OBSERVE, "/v1/namespaces")
        .handler(
            context ->
                sendChildren(
                    context,
                    context.request().getParam("parent", ""),
                    (parent, children) ->
                        Map.of(
                            "namespaces",
                            children.namespaces().stream()
                                .map(
                                    name ->
                                        Stream.concat(parent.stream(), Stream.of(name)).toList())
                                .toList())));
    addReadRoute(server, NAMESPACE_PATH)
        .handler(
            createNamespaceHandler(
                (namespace, children) -> Map.of("namespace", namespace, "properties", Map.of())));
    server
        .addGetRoute(RouteRight.OBSERVE, NAMESPACE_PATH + "/tables")
        .handler(
            createNamespaceHandler(
                (namespace, children) ->
                    Map.of(
                        "identifiers",
                        children.tables().stream()
                            .map(name -> Map.of("namespace", namespace, "name", name))
                            .toList())));
    addReadRoute(server, TABLE_PATH).handler(this::sendTable);
    server
        .addRoute(RouteRight.OBSERVE, route -> route.path(PATH_PREFIX + "*"))
        .handler(
            context -> {
              if (context.request().method().equals(HttpMethod.GET)
                  || context.request().method().equals(HttpMethod.HEAD)) {
                sendError(
                    context,
                    404,
                    "NotFoundException",
                    "The catalog has no resource " + context.normalizedPath());
              } else {
                sendError(
                    context,
                    403,
                    "ForbiddenException",
                    "The catalog is read-only; write tables with Stagewrite");
              }
            });
  }

  private void sendTable(RoutingContext context) {
    long startNanos = System.nanoTime();
    List<String> namespace = splitNamespace(context.pathParam("namespace"));
    String name = context.pathParam("table");
    sendWhenLoaded(
        context,
        catalog.withRights(Authenticator.getCaller(context).rights()).loadTable(namespace, name),
        "NoSuchTableException",
        "Table does not exist: " + String.join(".", namespace) + "." + name,
        table -> {
          String etag = '"' + table.pointerValue() + '"';
          context.response().putHeader("ETag", etag).putHeader("Cache-Control", "no-cache");
          if (etag.equals(context.request().getHeader("If-None-Match"))) {
            context.response().setStatusCode(304).end();
          } else {
            context
                .response()
                .putHeader("Content-Type", "application/json")
                .end(
                    Buffer.buffer(table.response().remaining())
                        .setBytes(0, table.response().duplicate()));
          }
          loadTimer.record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
        });
  }

  private static Route addReadRoute(NodeServer server, String path) {
    return server.addRoute(
        RouteRight.OBSERVE,
        route -> route.path(path).method(HttpMethod.GET).method(HttpMethod.HEAD));
  }

  private Handler<RoutingContext> createNamespaceHandler(
      BiFunction<List<String>, TableCatalog.Children, Object> createResponse) {
    return context -> sendChildren(context, context.pathParam("namespace"), createResponse);
  }

  private void sendChildren(
      RoutingContext context,
      String encodedNamespace,
      BiFunction<List<String>, TableCatalog.Children, Object> createResponse) {
    List<String> namespace = splitNamespace(encodedNamespace);
    sendWhenLoaded(
        context,
        catalog.withRights(Authenticator.getCaller(context).rights()).listChildren(namespace),
        "NoSuchNamespaceException",
        "Namespace does not exist: " + String.join(".", namespace),
        children -> NodeServer.sendJson(context, 200, createResponse.apply(namespace, children)));
  }

  private static <T> void sendWhenLoaded(
      RoutingContext context,
      CompletableFuture<Optional<T>> result,
      String absenceType,
      String absenceMessage,
      Consumer<T> sendValue) {
    Future.fromCompletionStage(result, context.vertx().getOrCreateContext())
        .onSuccess(
            value -> {
              if (value.isEmpty()) {
                sendError(context, 404, absenceType, absenceMessage);
              } else if (context.request().method().equals(HttpMethod.HEAD)) {
                context.response().setStatusCode(204).end();
              } else {
                sendValue.accept(value.get());
              }
            })
        .onFailure(
            thrown -> {
              Failure failure = Failure.of(thrown);
              boolean isOutage = failure.code() == ErrorCode.STORE_UNAVAILABLE;
              sendError(
                  context,
                  isOutage ? 503 : 500,
                  isOutage ? "ServiceUnavailableException" : "ServiceFailureException",
                  failure.message());
            });
  }

  private static List<String> splitNamespace(String text) {
    return text.isEmpty() ? List.of() : List.of(text.split(LEVEL_SEPARATOR, -1));
  }
}

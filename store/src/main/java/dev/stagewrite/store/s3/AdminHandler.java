package dev.stagewrite.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.stagewrite.store.backend.KeyValueStore;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.vertx.core.Handler;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;
import org.slf4j.LoggerFactory;

/** Serves health, metrics and fault settings to callers that have the bearer token. */
final class AdminHandler implements Handler<HttpServerRequest> {
  private static final int MAXIMUM_BODY_BYTES = 4096;
  private final S3ServerOptions options;
  private final KeyValueStore store;
  private final PrometheusMeterRegistry registry;
  private final FaultInjector faults;

  /** Loads Jackson on first use, which is after the port is bound. */
  private static final class Json {
    static final ObjectMapper MAPPER = new ObjectMapper();
  }

  AdminHandler(
      S3ServerOptions options,
      KeyValueStore store,
      PrometheusMeterRegistry registry,
      FaultInjector faults) {
    this.options = options;
    this.store = store;
    this.registry = registry;
    this.faults = faults;
  }

  static boolean isAdminRequest(HttpServerRequest request) {
    return request.uri().startsWith("/_admin/") || isReadinessProbe(request);
  }

  /** A request for a bucket of the same name has a signature. */
  private static boolean isReadinessProbe(HttpServerRequest request) {
    return request.uri().equals("/healthz") && request.getHeader("authorization") == null;
  }

  @Override
  public void handle(HttpServerRequest request) {
    if (isReadinessProbe(request)) {
      request.response().setStatusCode(store.getHealth().ready() ? 200 : 503).end();
      return;
    }
    boolean isAdmin = hasToken(request, options.adminTokens());
    if (!isAdmin && !hasToken(request, options.metricsTokens())) {
      request.response().putHeader("WWW-Authenticate", "Bearer");
      sendError(
          request, 401, "The request needs the header Authorization: Bearer $STAGEWRITE_TOKEN");
      return;
    }
    if ("/_admin/faults".equals(request.path()) && !(isAdmin && options.allowsFaultInjection())) {
      sendError(
          request,
          403,
          "Fault injection needs STAGEWRITE_TOKEN and a node that was started with --allow-fault-injection");
      return;
    }
    switch (request.method().name() + " " + request.path()) {
      case "GET /_admin/health" -> {
        KeyValueStore.Health health = store.getHealth();
        sendJson(request, health.ready() ? 200 : 503, health);
      }
      case "GET /_admin/metrics" ->
          request
              .response()
              .putHeader("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
              .end(registry.scrape());
      case "GET /_admin/faults" -> sendJson(request, 200, faults.getSettings());
      case "PUT /_admin/faults" -> {
        String length = request.getHeader("content-length");
        if (length == null || Long.parseLong(length) > MAXIMUM_BODY_BYTES) {
          sendError(
              request, 400, "Content-Length must be present and at most " + MAXIMUM_BODY_BYTES);
        } else {
          S3Handler.requestBody(request);
          request.body().onSuccess(body -> setFaults(request, body));
        }
      }
      default ->
          sendError(
              request,
              404,
              "The paths are GET /_admin/health, GET /_admin/metrics, and GET or PUT /_admin/faults");
    }
  }

  private static boolean hasToken(HttpServerRequest request, List<String> tokens) {
    byte[] actual = String.valueOf(request.getHeader("authorization")).getBytes(UTF_8);
    return tokens.stream()
        .anyMatch(token -> MessageDigest.isEqual(("Bearer " + token).getBytes(UTF_8), actual));
  }

  private void setFaults(HttpServerRequest request, Buffer body) {
    try {
      FaultSettings settings = Json.MAPPER.readValue(body.getBytes(), FaultSettings.class);
      if (settings == null) {
        throw new IOException("the document is null");
      }
      faults.setSettings(settings);
      LoggerFactory.getLogger(AdminHandler.class).info("Injecting {}", settings);
      sendJson(request, 200, settings);
    } catch (IOException e) {
      sendError(request, 400, "Invalid fault settings: " + e.getMessage());
    }
  }

  private static void sendError(HttpServerRequest request, int status, String message) {
    sendJson(request, status, Map.of("message", message));
  }

  private static void sendJson(HttpServerRequest request, int status, Object value) {
    request
        .response()
        .setStatusCode(status)
        .putHeader("Content-Type", "application/json")
        .end(Json.MAPPER.valueToTree(value).toString());
  }
}

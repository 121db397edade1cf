package dev.stagewrite.cluster.http;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import io.vertx.core.Deployable;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.PemKeyCertOptions;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** Binds the ports of coordinators and workers. */
public final class HttpListener {
  private HttpListener() {}

  /**
   * Serves {@code handler} on several event loops, with TLS if configured, and returns the port.
   */
  public static int bindPort(
      Vertx vertx,
      ServerSettings settings,
      HttpServerOptions options,
      int eventLoopCount,
      Handler<HttpServerRequest> handler) {
    options.setHttp2ClearTextEnabled(false);
    if (settings.certificate() != null && settings.privateKey() != null) {
      options
          .setSsl(true)
          .setKeyCertOptions(
              new PemKeyCertOptions()
                  .setCertPath(settings.certificate().toString())
                  .setKeyPath(settings.privateKey().toString()));
    }
    // Vert.x shares one free port between the servers that ask for the same negative port.
    int requestedPort = settings.port() == 0 ? -1 : settings.port();
    AtomicInteger port = new AtomicInteger();
    Supplier<Deployable> listener =
        () ->
            context ->
                vertx
                    .createHttpServer(options)
                    .requestHandler(handler)
                    .listen(requestedPort, settings.host())
                    .onSuccess(server -> port.set(server.actualPort()));
    try {
      vertx
          .deployVerticle(listener, new DeploymentOptions().setInstances(eventLoopCount))
          .toCompletionStage()
          .toCompletableFuture()
          .join();
      return port.get();
    } catch (CompletionException e) {
      throw new StagewriteException(
          ErrorCode.FAILURE,
          "Cannot listen on " + settings.host() + ":" + settings.port() + ": " + e.getCause(),
          e);
    }
  }
}

package dev.stagewrite.cluster.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.api.WorkService;
import dev.stagewrite.cluster.coordinator.Coordinator;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.handler.BodyHandler;
import java.security.MessageDigest;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** Serves a coordinator over HTTP. Every request needs the bearer token. */
public final class CoordinatorServer {
  private static final int BODY_LIMIT_BYTES = 64 << 20;

  private CoordinatorServer() {}

  /** Starts listening, and returns once the port is bound. */
  public static void startServer(Coordinator coordinator, String host, int port, String token) {
    Vertx vertx = Vertx.vertx();
    Router router = Router.router(vertx);
    byte[] expectedHeader = ("Bearer " + token).getBytes(UTF_8);
    router
        .route()
        .handler(BodyHandler.create(false).setBodyLimit(BODY_LIMIT_BYTES))
        .handler(
            context -> {
              if (MessageDigest.isEqual(
                  expectedHeader,
                  String.valueOf(context.request().getHeader("Authorization")).getBytes(UTF_8))) {
                context.next();
              } else {
                context
                    .response()
                    .setStatusCode(401)
                    .end(
                        Buffer.buffer(
                            Json.encodeValue(
                                new Failure(
                                    ErrorCode.INVALID_INPUT,
                                    "The coordinator refused the token; check STAGEWRITE_TOKEN"))));
              }
            });
    Executor executor = Executors.newCachedThreadPool();
    addRoute(router, executor, "submit", JobSubmission.class, coordinator::submitJob);
    addRoute(router, executor, "progress", JobKey.class, coordinator::awaitProgress);
    addRoute(router, executor, "work", WorkService.WorkRequest.class, coordinator::exchangeWork);
    addRoute(
        router,
        executor,
        "heartbeat",
        WorkService.Heartbeat.class,
        heartbeat -> {
          coordinator.renewLeases(heartbeat);
          return Map.of();
        });
    vertx.createHttpServer().requestHandler(router).listen(port, host).await();
  }

  private static <T> void addRoute(
      Router router,
      Executor executor,
      String name,
      Class<T> requestType,
      Function<T, Object> handler) {
    router
        .post("/api/v1/" + name)
        .handler(
            context ->
                executor.execute(
                    () -> {
                      try {
                        context.end(
                            Buffer.buffer(
                                Json.encodeValue(
                                    handler.apply(
                                        Json.decodeValue(
                                            context.body().buffer().getBytes(), requestType)))));
                      } catch (RuntimeException e) {
                        context
                            .response()
                            .setStatusCode(400)
                            .end(Buffer.buffer(Json.encodeValue(Failure.of(e))));
                      }
                    }));
  }
}

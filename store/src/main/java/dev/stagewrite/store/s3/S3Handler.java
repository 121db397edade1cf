package dev.stagewrite.store.s3;

import dev.stagewrite.store.admission.RequestLimiter;
import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.backend.KeyValueStore;
import dev.stagewrite.store.backend.StoreException;
import dev.stagewrite.store.chunk.ChunkReceiver;
import io.micrometer.core.instrument.MeterRegistry;
import io.vertx.core.Future;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.VertxException;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.net.impl.ConnectionBase;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authenticates, routes and answers S3 requests. Each event loop has its own instance. */
final class S3Handler implements Handler<HttpServerRequest> {
  private static final Logger LOGGER = LoggerFactory.getLogger(S3Handler.class);
  private static final long CLOSE_DELAY_MILLIS = 1000;
  private static final String OVERLOADED_HEADER = "x-stagewrite-overloaded";
  private final KeyValueStore store;
  private final ClientLimits limits;
  private final FaultInjector faults;
  private final SignatureVerifier verifier;
  private final RequestMetrics metrics;
  private final Buckets buckets;
  private final ObjectReader reader;
  private final ObjectWriter writer;
  private final Uploads uploads;
  private final PlacementHeader placementHeader;
  private long dateSecond;
  private String date = "";

  S3Handler(
      KeyValueStore store,
      S3ServerOptions options,
      FaultInjector faults,
      MeterRegistry registry,
      ClientLimits limits) {
    this.limits = limits;
    this.store = store;
    this.faults = faults;
    verifier = new SignatureVerifier(options);
    metrics = new RequestMetrics(registry);
    buckets = new Buckets(store);
    reader = new ObjectReader(store, buckets, limits);
    writer = new ObjectWriter(store, buckets, faults);
    uploads = new Uploads(store);
    placementHeader = new PlacementHeader(store);
  }

  @Override
  public void handle(HttpServerRequest http) {
    long startNanos = System.nanoTime();
    HttpServerResponse response = http.response();
    response.headersEndHandler(unused -> addCommonHeaders(http));
    AtomicBoolean isAdmitted = new AtomicBoolean();
    S3Operation operation = null;
    Future<Long> sentBytes;
    try {
      S3Request request = new S3Request(http);
      Signature signature = verifier.verifyRequest(request);
      // Only authenticated clients learn the placement.
      response.headersEndHandler(
          unused -> {
            addCommonHeaders(http);
            placementHeader.addTo(response);
          });
      request.validateNames();
      operation = S3Operation.of(request);
      sentBytes = admitRequest(request, operation, signature, isAdmitted);
    } catch (RuntimeException e) {
      sentBytes = Future.failedFuture(e);
    }
    S3Operation routed = operation;
    limits.connections().trackRequest(http, sentBytes);
    sentBytes.onComplete(
        result -> {
          int status =
              result.succeeded()
                  ? response.getStatusCode()
                  : sendError(http, result.cause(), isAdmitted.get());
          metrics.recordRequest(
              routed,
              status,
              System.nanoTime() - startNanos,
              http.bytesRead(),
              result.succeeded() ? result.result() : 0);
          // A client that is still sending reads the response only after it has sent the body.
          ChunkReceiver.discardBody(http);
        });
  }

  private Future<Long> admitRequest(
      S3Request request, S3Operation operation, Signature signature, AtomicBoolean isAdmitted) {
    if (!signature.isWriter()) {
      ReaderPolicy.checkAccess(operation, request.getKey());
    }
    if (operation == S3Operation.PUT_OBJECT) {
      writer.requireCapacity(
          request, request.getObjectKey(), ObjectWriter.ADMISSION_BACKLOG_MILLIS);
    }
    RequestLimiter limiter = limits.selectLimiter(request, operation);
    Supplier<Future<Long>> work =
        () -> {
          isAdmitted.set(true);
          requestBody(request.getHttp());
          return serveRequest(request, operation, signature);
        };
    return limiter.admitRequest(
        () -> {
          if (operation.isWrite()) {
            request.getHttp().pause();
          }
          return operation == S3Operation.PUT_OBJECT && limiter.equals(limits.uploads())
              ? limits.uploadWindow().admitRequest(request, RequestBody.readSize(request), work)
              : work.get();
        });
  }

  /** Tells a client that waits for permission to send its body. */
  static void requestBody(HttpServerRequest http) {
    if (expectsContinue(http)) {
      http.response().writeContinue();
    }
  }

  private static boolean expectsContinue(HttpServerRequest http) {
    return http.version() == HttpVersion.HTTP_1_1
        && http.headers().contains(HttpHeaders.EXPECT, HttpHeaders.CONTINUE, true);
  }

  private Future<Long> serveRequest(S3Request request, S3Operation operation, Signature signature) {
    Future<Void> admission = faults.admitRequest(request, operation);
    if (operation == S3Operation.GET_OBJECT || operation == S3Operation.HEAD_OBJECT) {
      return admission.compose(unused -> reader.sendObject(request));
    }
    if (operation != S3Operation.LIST_BUCKETS && operation != S3Operation.CREATE_BUCKET) {
      admission = admission.compose(unused -> buckets.requireBucket(request.getBucket()));
    }
    return admission
        .compose(unused -> runOperation(request, operation, signature))
        .compose(
            response ->
                operation.isWrite() && faults.drawLostResponse()
                    ? request.getHttp().connection().close().map(0L)
                    : sendResponse(request.getResponse(), response)
                        .map((long) response.body().length()));
  }

  private Future<Response> runOperation(
      S3Request request, S3Operation operation, Signature signature) {
    return switch (operation) {
      case LIST_BUCKETS -> buckets.listBuckets(request.getParameter("prefix"));
      case CREATE_BUCKET -> buckets.createBucket(request.getBucket());
      case DELETE_BUCKET -> buckets.deleteBucket(request.getBucket());
      case HEAD_BUCKET -> {
        KeyValueStore.UploadLoad load = store.getUploadLoad();
        request
            .getResponse()
            .putHeader("x-amz-bucket-region", "us-east-1")
            .putHeader(
                "x-stagewrite-load",
                "v1 in="
                    + load.incomingBytes()
                    + " out="
                    + load.outgoingBytes()
                    + " rate="
                    + load.bytesPerSecond())
            .putHeader(
                "x-stagewrite-listing-staleness-ms",
                Integer.toString(faults.getSettings().listingStalenessMillis()));
        yield Future.succeededFuture(Response.ofStatus(200));
      }
      case GET_BUCKET_LOCATION ->
          Future.succeededFuture(Response.of(new XmlWriter("LocationConstraint")));
      case LIST_OBJECTS -> new ObjectListing(request, faults).listPage();
      case PUT_OBJECT ->
          writer.putObject(
              request,
              createBody(request, operation, signature, Limits.BODY_BYTES).enableChecksums());
      case DELETE_OBJECT -> writer.deleteObject(request);
      case DELETE_OBJECTS ->
          createBody(request, operation, signature, Limits.DOCUMENT_BYTES)
              .enableChecksums()
              .readContent()
              .compose(content -> writer.deleteObjects(request, content));
      case LIST_UPLOADS -> uploads.listUploads(request);
      case CREATE_UPLOAD -> uploads.createUpload(request);
      case UPLOAD_PART ->
          uploads.uploadPart(
              request,
              createBody(request, operation, signature, Limits.BODY_BYTES).enableChecksums(),
              writer);
      case LIST_PARTS -> uploads.listParts(request);
      case ABORT_UPLOAD -> uploads.abortUpload(request);
      // Its checksum headers describe the object, not the document.
      case COMPLETE_UPLOAD ->
          createBody(request, operation, signature, Limits.DOCUMENT_BYTES)
              .readContent()
              .compose(
                  content ->
                      new UploadCompletion(store, uploads, request, content)
                          .completeUpload(buckets));
      case GET_OBJECT, HEAD_OBJECT ->
          throw new IllegalArgumentException("ObjectReader streams the response of " + operation);
    };
  }

  private RequestBody createBody(
      S3Request request, S3Operation operation, Signature signature, long limitBytes) {
    return new RequestBody(
        request, signature, limitBytes, limits.selectLimiter(request, operation));
  }

  private static Future<Void> sendResponse(HttpServerResponse http, Response response) {
    http.setStatusCode(response.status());
    return response.body().length() == 0
        ? http.end()
        : http.putHeader("Content-Type", "application/xml").end(response.body());
  }

  /**
   * Sends the error document, or closes the connection if it is too late for one; returns the
   * status.
   */
  private static int sendError(HttpServerRequest http, Throwable cause, boolean isAdmitted) {
    HttpServerResponse response = http.response();
    StoreException error =
        cause instanceof StoreException known
            ? known
            : S3Error.INTERNAL_ERROR.createException(
                "The request failed; the node's log has the cause");
    // While a connection is closing, Vert.x's sendFile throws a NullPointerException, and the
    // response is not yet marked as closed.
    boolean isClosed =
        response.closed() || !((ConnectionBase) http.connection()).channel().isActive();
    boolean isDisconnect =
        response.headWritten() && (cause instanceof IOException || cause instanceof VertxException);
    if (!(cause instanceof StoreException) && !isClosed && !isDisconnect) {
      LOGGER.warn("{} {} failed: {}", http.method(), http.path(), cause.toString());
    }
    if (response.headWritten() || isClosed) {
      http.connection().close();
      return error.getStatus();
    }
    response.headers().clear();
    if (Failures.isOverloaded(error)) {
      response.putHeader(OVERLOADED_HEADER, "1");
    }
    // The rest of the body is too large to discard, or will never arrive.
    if ((S3Error.ENTITY_TOO_LARGE.matches(error) || (!isAdmitted && expectsContinue(http)))
        && !http.isEnded()) {
      response.putHeader("Connection", "close");
      Vertx.currentContext()
          .owner()
          .setTimer(CLOSE_DELAY_MILLIS, unused -> http.connection().close());
    }
    Buffer document =
        new XmlWriter("Error")
            .addElement("Code", error.getCode())
            .addElement("Message", String.valueOf(error.getMessage()))
            .finishDocument();
    sendResponse(response, new Response(error.getStatus(), document));
    return error.getStatus();
  }

  private void addCommonHeaders(HttpServerRequest http) {
    addDate(http.response());
    // The next renewal of a lease must not wait behind other new connections.
    if (!ClientLimits.isControlWrite(http)) {
      limits.connections().limitKeepAlive(http.response());
    }
  }

  /** Clients correct their clock skew from this header. */
  private void addDate(HttpServerResponse response) {
    long nowMillis = System.currentTimeMillis();
    if (nowMillis / 1000 != dateSecond) {
      dateSecond = nowMillis / 1000;
      date = Conditions.formatHttpDate(nowMillis);
    }
    response.putHeader("Date", date);
  }
}

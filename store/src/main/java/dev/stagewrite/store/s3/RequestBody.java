package dev.stagewrite.store.s3;

import static dev.stagewrite.store.admission.RequestLimiter.STALL_TIMEOUT_MILLIS;

import dev.stagewrite.store.admission.RequestLimiter;
import dev.stagewrite.store.backend.KeyValueStore.ValueWriter;
import dev.stagewrite.store.backend.StoreException;
import dev.stagewrite.store.chunk.ChunkPool;
import dev.stagewrite.store.chunk.ChunkReceiver;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Streams the body of a paused request, and verifies its length and each digest that the client
 * sent.
 */
final class RequestBody {
  // SDKs that send no checksum compare the ETag with the body's MD5. It costs 1.5 CPU seconds per
  // GB, so a body above this size that has another checksum gets an opaque ETag.
  private static final int MD5_LIMIT_BYTES = 64 << 10;
  // The backend buffers by itself, and leaves an append incomplete only as backpressure.
  private static final long PENDING_LIMIT_BYTES = 256 << 10;
  private final S3Request request;
  private final RequestLimiter limiter;
  private final long sizeBytes;
  private final String payloadHash;
  private final @Nullable ChunkDecoder decoder;
  private final @Nullable Digest sha256;
  private @Nullable Digest md5;
  private final Map<String, Digest> checksums = new HashMap<>();
  private final Promise<Verified> result = Promise.promise();
  private Function<Buffer, Future<Void>> sink = unused -> Future.succeededFuture();
  private long receivedBytes;
  private long pendingBytes;
  private boolean isPaused;
  private long resumedAtNanos;

  /** The ETag of a verified body, and its checksums by header name. */
  record Verified(String etag, Map<String, String> checksums) {}

  /** Reading fails with 503 if the sender stalls while its {@code limiter} is saturated. */
  RequestBody(S3Request request, Signature signature, long limitBytes, RequestLimiter limiter) {
    this.request = request;
    this.limiter = limiter;
    payloadHash = String.valueOf(request.getHeader("x-amz-content-sha256"));
    decoder =
        switch (payloadHash) {
          case "STREAMING-UNSIGNED-PAYLOAD-TRAILER" -> new ChunkDecoder(null, this::acceptData);
          case "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER" ->
              new ChunkDecoder(signature, this::acceptData);
          default -> null;
        };
    sha256 =
        decoder != null || payloadHash.equals("UNSIGNED-PAYLOAD") ? null : Digest.ofHash("SHA-256");
    sizeBytes = readSize(request);
    if (sizeBytes > limitBytes) {
      throw S3Error.ENTITY_TOO_LARGE.createException(
          "The body has " + sizeBytes + " bytes; the limit is " + limitBytes);
    }
  }

  /** Returns the size of the decoded body, which the request must state. */
  static long readSize(S3Request request) {
    String lengthHeader =
        String.valueOf(request.getHeader("x-amz-content-sha256")).startsWith("STREAMING-")
            ? "x-amz-decoded-content-length"
            : "content-length";
    String length = request.getHeader(lengthHeader);
    if (length == null) {
      throw S3Error.MISSING_CONTENT_LENGTH.createException(
          "The request has no " + lengthHeader + " header");
    }
    return S3Request.parseNumber(lengthHeader, length);
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Also verifies the {@code x-amz-checksum-*} headers and trailers against the body. */
  RequestBody enableChecksums() {
    for (String header : Digest.CHECKSUM_HEADERS) {
      if (request.getHeader(header) != null) {
        checksums.put(header, Digest.ofHeader(header));
      }
    }
    String trailer = request.getHeader("x-amz-trailer");
    if (trailer != null) {
      checksums.put(
          trailer.toLowerCase(Locale.ROOT), Digest.ofHeader(trailer.toLowerCase(Locale.ROOT)));
    }
    String algorithm = request.getHeader("x-amz-sdk-checksum-algorithm");
    if (algorithm != null && checksums.isEmpty()) {
      throw S3Error.INVALID_REQUEST.createException(
          "The request has no supported checksum for x-amz-sdk-checksum-algorithm=" + algorithm);
    }
    return this;
  }

  /** Reads the whole body into memory. */
  Future<Buffer> readContent() {
    Buffer content = Buffer.buffer();
    return streamTo(
            data -> {
              content.appendBuffer(data);
              return Future.succeededFuture();
            })
        .map(content);
  }

  /**
   * Passes the decoded bytes to {@code writer}. They are verified only when the result succeeds.
   */
  Future<Verified> writeTo(ValueWriter writer) {
    if (decoder == null && sizeBytes >= ChunkPool.SMALL_CHUNK_BYTES) {
      ChunkReceiver.enableChunks(request.getHttp());
    }
    return streamTo(writer::appendData);
  }

  /** The time for which this node has paused the request does not count as a stall. */
  private void abortIfStalled() {
    HttpServerRequest http = request.getHttp();
    if (!isPaused
        && TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - resumedAtNanos) >= STALL_TIMEOUT_MILLIS
        && ChunkReceiver.getIdleMillis(http) >= STALL_TIMEOUT_MILLIS
        && result.tryFail(
            S3Error.SLOW_DOWN.createException(
                "No byte of the body arrived for "
                    + STALL_TIMEOUT_MILLIS
                    + " ms, and the store is at its limit of concurrent "
                    + limiter.getKind()))) {
      // An open connection would keep its partly filled chunk.
      http.connection().close();
    }
  }

  private Future<Verified> streamTo(Function<Buffer, Future<Void>> dataSink) {
    sink = dataSink;
    resumedAtNanos = System.nanoTime();
    if (sizeBytes <= MD5_LIMIT_BYTES
        || checksums.isEmpty()
        || request.getHeader("content-md5") != null) {
      md5 = Digest.ofHash("MD5");
    }
    HttpServerRequest http = request.getHttp();
    if (http.response().closed()) {
      return Future.failedFuture(createIncompleteException());
    }
    http.exceptionHandler(unused -> result.tryFail(createIncompleteException()))
        .handler(
            data ->
                runStep(
                    () -> {
                      if (decoder == null) {
                        acceptData(data);
                      } else {
                        decoder.decodeData(data);
                      }
                    }))
        .endHandler(unused -> runStep(() -> result.complete(verifyBody())))
        .resume();
    limiter.scheduleStallChecks(result.future(), this::abortIfStalled);
    return result.future();
  }

  private void runStep(Runnable step) {
    if (!result.future().isComplete()) {
      try {
        step.run();
      } catch (RuntimeException e) {
        result.tryFail(e);
      }
    }
  }

  private void acceptData(Buffer data) {
    int length = data.length();
    receivedBytes += length;
    if (receivedBytes > sizeBytes) {
      throw createIncompleteException();
    }
    if (result.future().isComplete()) {
      return;
    }
    if (sha256 != null) {
      sha256.addData(data);
    }
    if (md5 != null) {
      md5.addData(data);
    }
    checksums.values().forEach(checksum -> checksum.addData(data));
    pendingBytes += length;
    sink.apply(data)
        .onComplete(
            outcome -> {
              pendingBytes -= length;
              if (outcome.failed()) {
                result.tryFail(outcome.cause());
              } else if (isPaused
                  && pendingBytes <= PENDING_LIMIT_BYTES / 2
                  && !result.future().isComplete()) {
                isPaused = false;
                resumedAtNanos = System.nanoTime();
                ChunkReceiver.resumeRequest(request.getHttp());
              }
            });
    if (pendingBytes > PENDING_LIMIT_BYTES && !isPaused && !result.future().isComplete()) {
      isPaused = true;
      ChunkReceiver.pauseRequest(request.getHttp());
    }
  }

  private Verified verifyBody() {
    Map<String, String> trailers = decoder == null ? Map.of() : decoder.finishBody();
    if (receivedBytes != sizeBytes) {
      throw createIncompleteException();
    }
    if (sha256 != null
        && !HexFormat.of().formatHex(sha256.finishDigest()).equalsIgnoreCase(payloadHash)) {
      throw S3Error.CONTENT_SHA256_MISMATCH.createException(
          "The body does not match x-amz-content-sha256");
    }
    if (!checksums.keySet().containsAll(trailers.keySet())) {
      throw S3Error.INVALID_REQUEST.createException(
          "The body has the trailers " + trailers.keySet() + ", which x-amz-trailer does not name");
    }
    Map<String, String> values = new HashMap<>();
    checksums.forEach(
        (header, checksum) -> {
          byte[] digest = checksum.finishDigest();
          if (request.getHeader(header) != null) {
            verifyDigest(header, digest, request.getHeader(header));
          }
          values.put(
              header,
              verifyDigest(
                  header, digest, trailers.getOrDefault(header, request.getHeader(header))));
        });
    if (md5 == null) {
      return new Verified(Conditions.generateEtag(1), values);
    }
    byte[] hash = md5.finishDigest();
    if (request.getHeader("content-md5") != null) {
      verifyDigest("Content-MD5", hash, request.getHeader("content-md5"));
    }
    return new Verified("\"" + HexFormat.of().formatHex(hash) + "\"", values);
  }

  static String verifyDigest(String header, byte[] digest, @Nullable String expected) {
    String actual = Base64.getEncoder().encodeToString(digest);
    if (!actual.equals(expected)) {
      throw S3Error.BAD_DIGEST.createException(
          "The body has " + header + "=" + actual + ", but the request states " + expected);
    }
    return actual;
  }

  private StoreException createIncompleteException() {
    return S3Error.INCOMPLETE_BODY.createException(
        "The request states " + sizeBytes + " bytes, but " + receivedBytes + " arrived");
  }
}

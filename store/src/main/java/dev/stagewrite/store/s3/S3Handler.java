package dev.stagewrite.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.store.backend.KeyValueStore;
import dev.stagewrite.store.backend.StoreException;
import io.vertx.core.Future;
import io.vertx.core.Handler;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/** Routes authenticated S3 requests to the key-value store. */
public final class S3Handler implements Handler<HttpServerRequest> {
  private static final Pattern RANGE = Pattern.compile("bytes=(\\d+)-(\\d+)");
  private static final Pattern DELETED_KEY = Pattern.compile("<Key>([^<&]*)</Key>");
  private static final int PAGE_SIZE = 1000;
  private static final long PENDING_LIMIT_BYTES = 4 << 20;
  private final KeyValueStore store;
  private final String accessKey;
  private final String secretKey;

  public S3Handler(KeyValueStore store, String accessKey, String secretKey) {
    this.store = store;
    this.accessKey = accessKey;
    this.secretKey = secretKey;
  }

  @Override
  public void handle(HttpServerRequest request) {
    Future<Void> result;
    try {
      SignatureVerifier.verifyRequest(request, accessKey, secretKey);
      result = routeRequest(request);
    } catch (GeneralSecurityException | RuntimeException e) {
      result = Future.failedFuture(e);
    }
    result.onFailure(
        cause -> {
          StoreException error =
              cause instanceof StoreException known
                  ? known
                  : new StoreException(500, "InternalError", "The request failed");
          request.response().headers().clear();
          request
              .response()
              .setStatusCode(error.getStatus())
              .end(
                  "<Error><Code>"
                      + error.getCode()
                      + "</Code><Message>"
                      + error.getMessage()
                      + "</Message></Error>");
        });
  }

  private Future<Void> routeRequest(HttpServerRequest request) {
    String key = URLDecoder.decode(request.path().substring(1).replace("+", "%2B"), UTF_8);
    HttpMethod method = request.method();
    if (key.contains("/")) {
      if (method.equals(HttpMethod.PUT)) {
        return putObject(request, key);
      }
      if (method.equals(HttpMethod.GET) || method.equals(HttpMethod.HEAD)) {
        return store.getEntry(key).compose(entry -> getObject(request, entry));
      }
    } else if (method.equals(HttpMethod.HEAD)) {
      return request.response().putHeader("x-stagewrite-listing-staleness-ms", "0").end();
    } else if (method.equals(HttpMethod.GET)
        && request.params().contains("list-type")
        && !request.params().contains("delimiter")) {
      return listObjects(request, key + "/");
    } else if (method.equals(HttpMethod.POST) && request.params().contains("delete")) {
      return request
          .body()
          .compose(
              body ->
                  store.deleteKeys(
                      DELETED_KEY
                          .matcher(body.toString())
                          .results()
                          .map(match -> key + "/" + match.group(1))
                          .toList()))
          .compose(unused -> request.response().end("<DeleteResult/>"));
    }
    throw new StoreException(501, "NotImplemented", "The operation is not implemented");
  }

  private Future<Void> putObject(HttpServerRequest request, String key) {
    if (request.headers().contains("x-amz-decoded-content-length")) {
      throw new StoreException(501, "NotImplemented", "aws-chunked bodies are not implemented");
    }
    KeyValueStore.ValueWriter writer =
        store.startWrite(key, Long.parseLong(request.getHeader("Content-Length")));
    CRC32C checksum = new CRC32C();
    AtomicLong pendingBytes = new AtomicLong();
    request.handler(
        data -> {
          checksum.update(data.getBytes());
          int length = data.length();
          if (pendingBytes.addAndGet(length) > PENDING_LIMIT_BYTES) {
            request.pause();
          }
          writer
              .appendData(data)
              .onComplete(
                  unused -> {
                    if (pendingBytes.addAndGet(-length) == 0 && !request.isEnded()) {
                      request.resume();
                    }
                  });
        });
    String etag = "\"" + UUID.randomUUID() + "\"";
    return request
        .end()
        .map(
            unused -> {
              String expected = request.getHeader("x-amz-checksum-crc32c");
              if (expected != null
                  && ByteBuffer.wrap(Base64.getDecoder().decode(expected)).getInt()
                      != (int) checksum.getValue()) {
                throw new StoreException(400, "BadDigest", "The CRC32C does not match");
              }
              return true;
            })
        .onFailure(cause -> writer.discardValue())
        .compose(
            unused ->
                writer.commitValue(
                    etag,
                    Map.of(),
                    new KeyValueStore.Condition(
                        request.headers().contains("If-None-Match"),
                        request.getHeader("If-Match"))))
        .compose(
            outcome ->
                switch (outcome) {
                  case WRITTEN -> request.response().putHeader("ETag", etag).end();
                  case CONDITION_FAILED ->
                      throw new StoreException(412, "PreconditionFailed", "A precondition failed");
                  case KEY_MISSING ->
                      throw new StoreException(404, "NoSuchKey", "The key does not exist");
                });
  }

  private Future<Void> getObject(HttpServerRequest request, Optional<KeyValueStore.Entry> found) {
    KeyValueStore.Entry entry =
        found.orElseThrow(() -> new StoreException(404, "NoSuchKey", "The key does not exist"));
    if (request.headers().contains("If-Match")
        && !entry.etag().equals(request.getHeader("If-Match"))) {
      throw new StoreException(412, "PreconditionFailed", "A precondition failed");
    }
    HttpServerResponse response = request.response().putHeader("ETag", entry.etag());
    long offset = 0;
    long end = entry.sizeBytes();
    Matcher range = RANGE.matcher(String.valueOf(request.getHeader("Range")));
    if (range.matches()) {
      offset = Long.parseLong(range.group(1));
      end = Math.min(end, Long.parseLong(range.group(2)) + 1);
      if (offset >= end) {
        throw new StoreException(416, "InvalidRange", "The range is not satisfiable");
      }
      response
          .setStatusCode(206)
          .putHeader(
              "Content-Range", "bytes " + offset + "-" + (end - 1) + "/" + entry.sizeBytes());
    }
    response.putHeader("Content-Length", String.valueOf(end - offset));
    return request.method().equals(HttpMethod.HEAD)
        ? response.end()
        : store.sendValue(entry, offset, end - offset, response);
  }

  private Future<Void> listObjects(HttpServerRequest request, String bucketPrefix) {
    return store
        .listEntries(
            bucketPrefix + request.getParam("prefix", ""),
            URLDecoder.decode(request.getParam("continuation-token", ""), UTF_8),
            PAGE_SIZE)
        .compose(
            entries -> {
              StringBuilder xml =
                  new StringBuilder(
                      "<ListBucketResult><EncodingType>url</EncodingType><IsTruncated>"
                          + (entries.size() == PAGE_SIZE)
                          + "</IsTruncated>");
              if (entries.size() == PAGE_SIZE) {
                xml.append(
                    "<NextContinuationToken>"
                        + URLEncoder.encode(entries.get(PAGE_SIZE - 1).key(), UTF_8)
                        + "</NextContinuationToken>");
              }
              entries.forEach(
                  entry ->
                      xml.append(
                          "<Contents><Key>"
                              + URLEncoder.encode(
                                  entry.key().substring(bucketPrefix.length()), UTF_8)
                              + "</Key><Size>"
                              + entry.sizeBytes()
                              + "</Size><ETag>"
                              + entry.etag()
                              + "</ETag></Contents>"));
              return request.response().end(xml + "</ListBucketResult>");
            });
  }
}

package dev.stagewrite.store.s3;

import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.backend.KeyValueStore;
import dev.stagewrite.store.backend.KeyValueStore.Entry;
import dev.stagewrite.store.state.BodyId;
import io.vertx.core.Future;
import io.vertx.core.http.HttpServerResponse;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** GetObject and HeadObject. */
final class ObjectReader {
  private static final Pattern RANGE = Pattern.compile("bytes=(\\d*)-(\\d*)");
  private final KeyValueStore store;
  private final Buckets buckets;
  private final ClientLimits limits;

  /** The bytes from {@code offset} up to, but excluding, {@code end}. */
  private record Range(long offset, long end) {}

  ObjectReader(KeyValueStore store, Buckets buckets, ClientLimits limits) {
    this.limits = limits;
    this.store = store;
    this.buckets = buckets;
  }

  /** Sends the whole response, and returns the size of its body. */
  Future<Long> sendObject(S3Request request) {
    long startNanos = System.nanoTime();
    return store
        .getEntry(request.getObjectKey())
        .compose(
            found -> {
              limits.recordLookup(System.nanoTime() - startNanos);
              return sendIfPresent(request, found);
            });
  }

  private Future<Long> sendIfPresent(S3Request request, Optional<Entry> found) {
    return found.isPresent()
        ? sendEntry(request, found.get())
        : buckets
            .requireBucket(request.getBucket())
            .compose(unused -> Future.failedFuture(Conditions.createMissingKeyException()));
  }

  private Future<Long> sendEntry(S3Request request, Entry entry) {
    HttpServerResponse response =
        request
            .getResponse()
            .setStatusCode(200)
            .putHeader("ETag", entry.etag())
            .putHeader("Last-Modified", Conditions.formatHttpDate(entry.modifiedAtMillis()));
    if (Conditions.checkReadConditions(request, entry)) {
      return response.setStatusCode(304).end().map(0L);
    }
    // A date has a resolution of one second, so only an ETag proves that the object is unchanged.
    String ifRange = request.getHeader("if-range");
    Optional<Range> requested =
        ifRange == null || ifRange.equals(entry.etag())
            ? parseRange(request.getHeader("range"), entry.sizeBytes())
            : Optional.empty();
    Range range = requested.orElse(new Range(0, entry.sizeBytes()));
    if (requested.isPresent()) {
      response
          .setStatusCode(206)
          .putHeader(
              "Content-Range",
              "bytes " + range.offset() + "-" + (range.end() - 1) + "/" + entry.sizeBytes());
    }
    long length = range.end() - range.offset();
    response
        .putHeader("Accept-Ranges", "bytes")
        .putHeader("Content-Type", "application/octet-stream")
        .putHeader("Content-Length", Long.toString(length));
    boolean includesChecksums =
        requested.isEmpty() && "ENABLED".equals(request.getHeader("x-amz-checksum-mode"));
    entry
        .attributes()
        .forEach(
            (name, value) -> {
              if (includesChecksums || !name.startsWith(Digest.HEADER_PREFIX)) {
                response.putHeader(name, value);
              }
            });
    if (length == 0 || request.getMethod().equals("HEAD")) {
      return response.end().map(0L);
    }
    Supplier<Future<Void>> download =
        () -> store.sendValue(entry, range.offset(), length, response);
    return (entry.sizeBytes() <= BodyId.INLINE_LIMIT_BYTES
            ? download.get()
            : limits
                .downloads()
                .admitDownload(
                    request.getHttp(),
                    () -> limits.downloadWindow().admitRequest(request, length, download)))
        .map(length)
        .recover(cause -> resendIfReplaced(request, entry, cause));
  }

  /**
   * A concurrent write can remove the value between the read of its entry and the read of its
   * bytes. Only the locator shows that, since equal bytes have equal ETags.
   */
  private Future<Long> resendIfReplaced(S3Request request, Entry entry, Throwable cause) {
    if (request.getResponse().headWritten()
        || request.getResponse().closed()
        || Failures.isOverloaded(cause)) {
      return Future.failedFuture(cause);
    }
    request.getResponse().headers().clear();
    return store
        .getEntry(entry.key())
        .compose(
            found ->
                found.isPresent() && Arrays.equals(found.get().locator(), entry.locator())
                    ? Future.failedFuture(cause)
                    : sendIfPresent(request, found));
  }

  /** As S3 does, ignores a header that is not one valid byte range. */
  private static Optional<Range> parseRange(@Nullable String header, long sizeBytes) {
    if (header == null) {
      return Optional.empty();
    }
    Matcher matcher = RANGE.matcher(header);
    if (!matcher.matches() || header.equals("bytes=-")) {
      return Optional.empty();
    }
    Range range;
    if (matcher.group(1).isEmpty()) {
      range = new Range(Math.max(0, sizeBytes - parsePosition(matcher.group(2))), sizeBytes);
    } else {
      long first = parsePosition(matcher.group(1));
      long last = matcher.group(2).isEmpty() ? Long.MAX_VALUE : parsePosition(matcher.group(2));
      if (last < first) {
        return Optional.empty();
      }
      range = new Range(first, Math.min(sizeBytes - 1, last) + 1);
    }
    if (range.offset() >= range.end()) {
      throw S3Error.INVALID_RANGE.createException(
          "The range " + header + " is outside the object's " + sizeBytes + " bytes");
    }
    return Optional.of(range);
  }

  private static long parsePosition(String digits) {
    return digits.length() > 18 ? Long.MAX_VALUE : Long.parseLong(digits);
  }
}

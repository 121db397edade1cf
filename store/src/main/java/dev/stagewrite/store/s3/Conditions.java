package dev.stagewrite.store.s3;

import dev.stagewrite.store.backend.KeyValueStore.Condition;
import dev.stagewrite.store.backend.KeyValueStore.Entry;
import dev.stagewrite.store.backend.KeyValueStore.Outcome;
import dev.stagewrite.store.backend.StoreException;
import io.netty.handler.codec.DateFormatter;
import java.time.Instant;
import java.util.Date;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** ETags and conditional headers. */
final class Conditions {
  private Conditions() {}

  /** Returns a unique ETag. Its multipart form tells clients that it is not an MD5 digest. */
  static String generateEtag(int partCount) {
    return "\"" + UUID.randomUUID().toString().replace("-", "") + "-" + partCount + "\"";
  }

  /** Adds the quotes that some clients omit. */
  static String quoteEtag(String etag) {
    return etag.startsWith("\"") ? etag : "\"" + etag + "\"";
  }

  static Condition parseWriteCondition(S3Request request) {
    String ifMatch = request.getHeader("if-match");
    String ifNoneMatch = request.getHeader("if-none-match");
    if ((ifNoneMatch != null && !ifNoneMatch.equals("*")) || "*".equals(ifMatch)) {
      throw S3Error.NOT_IMPLEMENTED.createException(
          "A write supports only If-None-Match: * and If-Match with one ETag");
    }
    return new Condition(ifNoneMatch != null, ifMatch == null ? null : quoteEtag(ifMatch));
  }

  /** Throws S3's error for a write whose condition did not hold. */
  static void requireWritten(Outcome outcome) {
    if (outcome == Outcome.KEY_MISSING) {
      throw createMissingKeyException();
    }
    if (outcome == Outcome.CONDITION_FAILED) {
      throw createFailedException();
    }
  }

  /** Throws if a read's precondition fails; returns whether the answer is 304 Not Modified. */
  static boolean checkReadConditions(S3Request request, Entry entry) {
    String ifMatch = request.getHeader("if-match");
    if (ifMatch != null
        ? !containsEtag(ifMatch, entry)
        : isModifiedSince(request.getHeader("if-unmodified-since"), entry).orElse(false)) {
      throw createFailedException();
    }
    String ifNoneMatch = request.getHeader("if-none-match");
    return ifNoneMatch != null
        ? containsEtag(ifNoneMatch, entry)
        : !isModifiedSince(request.getHeader("if-modified-since"), entry).orElse(true);
  }

  private static boolean containsEtag(String header, Entry entry) {
    return header.equals(entry.etag())
        || header.equals("*")
        || Stream.of(header.split(","))
            .anyMatch(etag -> quoteEtag(etag.strip()).equals(entry.etag()));
  }

  private static Optional<Boolean> isModifiedSince(@Nullable String header, Entry entry) {
    return Optional.ofNullable(header)
        .map(DateFormatter::parseHttpDate)
        .map(Date::toInstant)
        .map(since -> entry.modifiedAtMillis() / 1000 > since.getEpochSecond());
  }

  static String formatHttpDate(long epochMillis) {
    return DateFormatter.format(Date.from(Instant.ofEpochMilli(epochMillis)));
  }

  static StoreException createMissingKeyException() {
    return S3Error.NO_SUCH_KEY.createException("The key does not exist");
  }

  private static StoreException createFailedException() {
    return S3Error.PRECONDITION_FAILED.createException(
        "A precondition of the request does not hold");
  }
}

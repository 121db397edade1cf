package dev.stagewrite.core.storage;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.jspecify.annotations.Nullable;

/** One S3 request, independent of the endpoint that receives it. */
final class S3Call {
  /** Converts a successful response. An {@link IOException} makes the request be sent again. */
  interface ResponseReader<T> {
    T readResponse(ClassicHttpResponse response, InputStream body) throws IOException;
  }

  static final String CRC32C_HEADER = "x-amz-checksum-crc32c";

  final String method;
  final Location location;
  final String key;
  final SortedMap<String, String> parameters = new TreeMap<>();
  final SortedMap<String, String> headers = new TreeMap<>();
  @Nullable Payload payload;

  /** The bytes that the store must make durable before it answers. */
  long writtenBytes;

  /** The length of the requested range. */
  long readBytes;

  /**
   * Set if a refusal would waste much bandwidth, and after a broken connection, which is all that
   * the sender of a large body sees if the store refuses the request by its headers.
   */
  boolean expectsContinue;

  /** The error statuses that give an empty result. */
  Set<Integer> expectedStatuses = Set.of();

  /** Whether the last response had a header that no gateway adds. */
  boolean hasStoreResponse;

  private S3Call(String method, Location location, String key) {
    this.method = method;
    this.location = location;
    this.key = key;
  }

  static S3Call ofObject(String method, Location location) {
    StorageErrors.checkObjectLocation(location);
    return new S3Call(method, location, location.getKey());
  }

  /** Returns a request to the bucket of {@code location}. */
  static S3Call ofBucket(String method, Location location) {
    return new S3Call(method, location, "");
  }

  /** Sets a query parameter unless {@code value} is null. */
  S3Call setParameter(String name, @Nullable String value) {
    if (value != null) {
      parameters.put(name, value);
    }
    return this;
  }

  /** Sets a header, whose name is in lowercase, unless {@code value} is null. */
  S3Call setHeader(String name, @Nullable String value) {
    if (value != null) {
      headers.put(name, value);
    }
    return this;
  }

  S3Call setPayload(Payload content, S3Settings.UploadChecksum checksum) {
    payload = content;
    writtenBytes = content.getSizeBytes();
    headers.putAll(getHintHeaders(location, content));
    return checksum == S3Settings.UploadChecksum.MD5
        ? setHeader("content-md5", encodeMd5(content))
        : setHeader(CRC32C_HEADER, encodeCrc32c(content));
  }

  /** Returns the headers that only the bundled store knows (docs/s3-api.md). */
  static Map<String, String> getHintHeaders(Location location, Payload content) {
    Map<String, String> hints = new TreeMap<>();
    if (content.hasReserveAccess()) {
      hints.put("x-stagewrite-reserve", "use");
    }
    if (content.bypassesCache()) {
      hints.put("x-stagewrite-cache", "bypass");
    }
    if (isSingleCopy(location)) {
      hints.put("x-stagewrite-copies", "1");
    }
    return hints;
  }

  boolean isSingleCopy() {
    return !key.isEmpty() && isSingleCopy(location);
  }

  private static boolean isSingleCopy(Location location) {
    return location.uri().endsWith(ObjectStore.SINGLE_COPY_SUFFIX);
  }

  boolean allowsAbandonment() {
    return payload != null && payload.allowsAbandonment();
  }

  S3Call setDocument(Payload document) {
    return setPayload(document, S3Settings.UploadChecksum.MD5)
        .setHeader("content-type", "application/xml");
  }

  static String encodeCrc32c(Payload content) {
    return Base64.getEncoder()
        .encodeToString(ByteBuffer.allocate(Integer.BYTES).putInt(content.getCrc32c()).array());
  }

  S3Call setCondition(WriteCondition condition) {
    if (condition instanceof WriteCondition.IfMatch match) {
      return setHeader("if-match", match.etag()).expectStatuses(404, 412);
    }
    return condition instanceof WriteCondition.IfAbsent
        ? setHeader("if-none-match", "*").expectStatuses(412)
        : this;
  }

  S3Call expectStatuses(Integer... statuses) {
    expectedStatuses = Set.of(statuses);
    return this;
  }

  static String encodeMd5(Payload content) {
    try {
      MessageDigest digest = MessageDigest.getInstance("MD5");
      content.getBuffers().forEach(digest::update);
      return Base64.getEncoder().encodeToString(digest.digest());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public String toString() {
    return method + " " + location + (parameters.isEmpty() ? "" : " " + parameters.keySet());
  }
}

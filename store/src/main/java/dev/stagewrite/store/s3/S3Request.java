package dev.stagewrite.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.vertx.core.MultiMap;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.net.URLEncoder;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A path-style request with its decoded bucket, key and query parameters. */
final class S3Request {
  private static final Pattern BUCKET_NAME = Pattern.compile("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]");
  private static final int MAXIMUM_PARAMETER_COUNT = 64;
  private final HttpServerRequest http;
  private final String path;
  private final String bucket;
  private final String key;
  private final SortedMap<String, String> parameters = new TreeMap<>();

  S3Request(HttpServerRequest http) {
    this.http = http;
    try {
      QueryStringDecoder decoder =
          new QueryStringDecoder(http.uri(), UTF_8, true, MAXIMUM_PARAMETER_COUNT, true);
      path = decoder.path();
      decoder.parameters().forEach((name, values) -> parameters.put(name, values.get(0)));
    } catch (IllegalArgumentException e) {
      throw S3Error.INVALID_URI.createException("The URI has an invalid percent escape");
    }
    if (!path.startsWith("/")) {
      throw S3Error.INVALID_URI.createException("The path must start with /");
    }
    int bucketEnd = path.indexOf('/', 1);
    bucket = bucketEnd < 0 ? path.substring(1) : path.substring(1, bucketEnd);
    key = bucketEnd < 0 ? "" : path.substring(bucketEnd + 1);
  }

  /** Checks the bucket name and the length of the key. */
  void validateNames() {
    if (!path.equals("/") && !BUCKET_NAME.matcher(bucket).matches()) {
      throw S3Error.INVALID_BUCKET_NAME.createException(
          "A bucket name has 3 to 63 lowercase letters, digits, dots and hyphens");
    }
    validateKey(key);
  }

  static void validateKey(String key) {
    int sizeBytes = key.getBytes(UTF_8).length;
    if (sizeBytes > Limits.KEY_BYTES) {
      throw S3Error.KEY_TOO_LONG.createException(
          "The key has " + sizeBytes + " bytes; the limit is " + Limits.KEY_BYTES);
    }
  }

  HttpServerRequest getHttp() {
    return http;
  }

  HttpServerResponse getResponse() {
    return http.response();
  }

  String getMethod() {
    return http.method().name();
  }

  String getPath() {
    return path;
  }

  String getBucket() {
    return bucket;
  }

  String getKey() {
    return key;
  }

  String getObjectKey() {
    return Keys.formatObjectKey(bucket, key);
  }

  MultiMap getHeaders() {
    return http.headers();
  }

  @Nullable String getHeader(String name) {
    return http.getHeader(name);
  }

  SortedMap<String, String> getParameters() {
    return parameters;
  }

  /** Returns a query parameter, or the empty string. */
  String getParameter(String name) {
    return parameters.getOrDefault(name, "");
  }

  /** Returns a page size parameter, reduced to the largest page. */
  int getPageSize(String name) {
    return (int) Math.min(Limits.PAGE_SIZE, getNumber(name, Limits.PAGE_SIZE));
  }

  long getNumber(String name, long defaultValue) {
    String text = parameters.get(name);
    return text == null ? defaultValue : parseNumber(name, text);
  }

  /** Parses the non-negative integer value of the header, parameter or element {@code name}. */
  static long parseNumber(String name, String text) {
    if (text.isEmpty()
        || text.length() > 18
        || !text.chars().allMatch(digit -> digit >= '0' && digit <= '9')) {
      throw S3Error.INVALID_ARGUMENT.createException(
          name + " must be a non-negative integer, but is '" + text + "'");
    }
    return Long.parseLong(text);
  }

  /** Applies the listing's {@code encoding-type} to a key. */
  String encodeListedKey(String listedKey) {
    return parameters.containsKey("encoding-type") ? encodePath(listedKey) : listedKey;
  }

  /** Percent-encodes all but unreserved characters and slashes, as Signature Version 4 does. */
  static String encodePath(String text) {
    return URLEncoder.encode(text, UTF_8)
        .replace("%2F", "/")
        .replace("+", "%20")
        .replace("*", "%2A")
        .replace("%7E", "~");
  }
}

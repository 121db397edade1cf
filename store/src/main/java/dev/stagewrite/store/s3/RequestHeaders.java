package dev.stagewrite.store.s3;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * Refuses each condition and {@code x-amz-*} header that an operation does not implement. Ignoring
 * one would store other bytes, or give less protection, than the client asked for.
 */
final class RequestHeaders {
  static final String CHECKSUM_TYPE = "x-amz-checksum-type";
  static final String OBJECT_SIZE = "x-amz-mp-object-size";

  /** Headers of the signature and the transport, and requests for optional response fields. */
  private static final Set<String> COMMON_HEADERS =
      Set.of(
          "x-amz-date",
          "x-amz-content-sha256",
          "x-amz-security-token",
          "x-amz-decoded-content-length",
          "x-amz-user-agent",
          "x-amz-api-version",
          "x-amz-te",
          "x-amz-request-payer",
          "x-amz-checksum-mode",
          "x-amz-sdk-checksum-algorithm",
          "x-amz-optional-object-attributes");

  /** The values that describe what the store does anyway. */
  private static final Map<String, Set<String>> SUPPORTED_VALUES =
      Map.of(
          "x-amz-acl",
          Set.of("", "private", "bucket-owner-full-control"),
          "x-amz-storage-class",
          Set.of("", "standard"),
          "x-amz-tagging",
          Set.of(""),
          "x-amz-bucket-object-lock-enabled",
          Set.of("false"),
          "x-amz-object-ownership",
          Set.of("bucketownerenforced"),
          CHECKSUM_TYPE,
          Set.of("full_object", "composite"));

  private static final Set<String> READ_CONDITIONS =
      Set.of("if-match", "if-none-match", "if-modified-since", "if-unmodified-since", "if-range");
  private static final Set<String> WRITE_CONDITIONS = Set.of("if-match", "if-none-match");

  private RequestHeaders() {}

  /** Throws a 501 failure for the first header that {@code operation} would ignore. */
  static void requireSupported(S3Request request, S3Operation operation) {
    for (Map.Entry<String, String> header : request.getHeaders()) {
      String name = header.getKey().toLowerCase(Locale.ROOT);
      boolean isChecked =
          name.startsWith("x-amz-")
              ? !name.startsWith("x-amz-meta-") && !COMMON_HEADERS.contains(name)
              : name.startsWith("if-")
                  || name.equals("content-md5")
                  || name.equals("content-range");
      if (!isChecked) {
        continue;
      }
      List<String> values = request.getHeaders().getAll(name);
      if (values.stream().distinct().count() > 1) {
        throw S3Error.NOT_IMPLEMENTED.createException(
            "Several values of the header " + name + " are not implemented");
      }
      if (!isSupported(name, header.getValue().toLowerCase(Locale.ROOT), operation)) {
        throw S3Error.NOT_IMPLEMENTED.createException(
            "The header " + name + " or its value is not implemented for " + operation);
      }
    }
  }

  private static boolean isSupported(String name, String value, S3Operation operation) {
    if (name.equals("content-md5")
        || SUPPORTED_VALUES.getOrDefault(name, Set.of()).contains(value)) {
      return true;
    }
    if (name.equals("x-amz-checksum-algorithm")) {
      return Digest.CHECKSUM_HEADERS.contains(Digest.HEADER_PREFIX + value);
    }
    boolean isBodyChecksum =
        Digest.CHECKSUM_HEADERS.contains(name.equals("x-amz-trailer") ? value : name);
    return switch (operation) {
      // With checksum mode, the AWS SDK sends a checksum of the empty request body.
      case GET_OBJECT, HEAD_OBJECT -> isBodyChecksum || READ_CONDITIONS.contains(name);
      case PUT_OBJECT -> isBodyChecksum || WRITE_CONDITIONS.contains(name);
      case DELETE_OBJECT -> name.equals("if-match");
      case UPLOAD_PART, DELETE_OBJECTS -> isBodyChecksum;
      case COMPLETE_UPLOAD ->
          Digest.CHECKSUM_HEADERS.contains(name)
              || WRITE_CONDITIONS.contains(name)
              || name.equals(OBJECT_SIZE);
      default -> false;
    };
  }
}

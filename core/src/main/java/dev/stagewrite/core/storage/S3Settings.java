package dev.stagewrite.core.storage;

import dev.stagewrite.core.StagewriteException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

/**
 * How to reach S3.
 *
 * @param endpoints equivalent endpoints of one store; empty for AWS
 * @param trustedCertificates a PEM file that replaces the JVM's trust store
 * @param listingStaleness the staleness bound of a store that advertises none, if the operator has
 *     stated it
 * @param stallTimeout how long the first attempt of a request may make no progress; it grows after
 *     timeouts
 * @param retryTimeout no attempt starts later than this after the first has failed; zero allows one
 *     attempt
 * @param maximumPutBytes a larger payload is uploaded in parts of this size
 */
public record S3Settings(
    List<URI> endpoints,
    String region,
    AwsCredentialsProvider credentials,
    @Nullable Path trustedCertificates,
    UploadChecksum checksum,
    Optional<Duration> listingStaleness,
    Duration stallTimeout,
    Duration retryTimeout,
    long maximumPutBytes) {
  /** The environment variable of {@link #listingStaleness}. */
  public static final String LISTING_STALENESS_VARIABLE = "STAGEWRITE_S3_LISTING_STALENESS_MS";

  private static final Pattern AWS_HOST =
      Pattern.compile(
          "(?!.*\\.elb\\.(?:[^.]+\\.)?amazonaws)(.+\\.)?s3[.-].*(?<=\\.)amazonaws\\.com(\\.cn)?");
  private static final int MAXIMUM_PORT = 65_535;

  /** The header with which the store verifies an upload. */
  public enum UploadChecksum {
    CRC32C,
    /**
     * Works on stores that refuse {@code x-amz-checksum-crc32c}, and is for those only: it costs
     * the client and the store about 1.5 CPU seconds per GB each (journal/s3-client.md).
     */
    MD5
  }

  /** Reads the variables that docs/s3-api.md lists. */
  public static S3Settings fromVariables(Map<String, String> variables) {
    return fromVariables(variables, readCredentials(variables));
  }

  static S3Settings fromVariables(
      Map<String, String> variables, AwsCredentialsProvider credentials) {
    List<URI> endpoints =
        Stream.of(
                findVariable(
                        variables,
                        "STAGEWRITE_S3_ENDPOINTS",
                        "AWS_ENDPOINT_URL_S3",
                        "AWS_ENDPOINT_URL")
                    .orElse("")
                    .split(","))
            .map(String::strip)
            .filter(text -> !text.isEmpty())
            .map(S3Settings::parseEndpoint)
            .toList();
    String checksum = findVariable(variables, "STAGEWRITE_S3_CHECKSUM").orElse("crc32c");
    return new S3Settings(
        endpoints,
        findVariable(variables, "AWS_REGION", "AWS_DEFAULT_REGION").orElse("us-east-1"),
        credentials,
        findVariable(variables, "STAGEWRITE_TLS_CA").map(Path::of).orElse(null),
        Stream.of(UploadChecksum.values())
            .filter(value -> value.name().equalsIgnoreCase(checksum))
            .findFirst()
            .orElseThrow(
                () ->
                    StagewriteException.ofInvalidInput(
                        "STAGEWRITE_S3_CHECKSUM must be crc32c or md5, but is '%s'", checksum)),
        findVariable(variables, LISTING_STALENESS_VARIABLE)
            .map(unused -> readMillis(variables, LISTING_STALENESS_VARIABLE, 0)),
        // A short timeout pays off only when another endpoint can take over.
        readMillis(
            variables, "STAGEWRITE_S3_STALL_TIMEOUT_MS", endpoints.size() > 1 ? 1500 : 10_000),
        readMillis(variables, "STAGEWRITE_S3_RETRY_TIMEOUT_MS", 60_000),
        4L << 30);
  }

  /**
   * Returns whether AWS itself serves {@code endpoint}. A user's load balancer also has a name
   * under amazonaws.com.
   */
  static boolean isAws(URI endpoint) {
    return AWS_HOST.matcher(endpoint.getHost()).matches();
  }

  /**
   * Returns null for the JVM's trust store: the authority of a cluster's own ports does not sign
   * the certificates of AWS.
   */
  @Nullable Path findTrustedCertificates(URI endpoint) {
    return isAws(endpoint) ? null : trustedCertificates;
  }

  /** Returns these settings with another limit on the size of one PUT. */
  public S3Settings withMaximumPutBytes(long sizeBytes) {
    return new S3Settings(
        endpoints,
        region,
        credentials,
        trustedCertificates,
        checksum,
        listingStaleness,
        stallTimeout,
        retryTimeout,
        sizeBytes);
  }

  S3Settings withEndpoints(List<URI> newEndpoints, Duration newStallTimeout) {
    return new S3Settings(
        newEndpoints,
        region,
        credentials,
        trustedCertificates,
        checksum,
        listingStaleness,
        newStallTimeout,
        retryTimeout,
        maximumPutBytes);
  }

  private static AwsCredentialsProvider readCredentials(Map<String, String> variables) {
    String accessKey = findVariable(variables, "AWS_ACCESS_KEY_ID").orElse(null);
    String secretKey = findVariable(variables, "AWS_SECRET_ACCESS_KEY").orElse(null);
    String sessionToken = findVariable(variables, "AWS_SESSION_TOKEN").orElse(null);
    if (accessKey == null || secretKey == null) {
      return DefaultCredentialsProvider.builder().build();
    }
    return StaticCredentialsProvider.create(
        sessionToken == null
            ? AwsBasicCredentials.create(accessKey, secretKey)
            : AwsSessionCredentials.create(accessKey, secretKey, sessionToken));
  }

  static URI parseEndpoint(String text) {
    try {
      URI endpoint = URI.create(text.replaceFirst("/+$", ""));
      if (endpoint.getHost() == null
          || endpoint.getPort() > MAXIMUM_PORT
          || !String.valueOf(endpoint.getScheme()).matches("https?")) {
        throw new IllegalArgumentException("expected http://HOST[:PORT] or https://HOST[:PORT]");
      }
      return endpoint;
    } catch (IllegalArgumentException e) {
      throw StagewriteException.ofInvalidInput(
          "S3 endpoint '%s' is invalid: %s", text, e.getMessage());
    }
  }

  private static Duration readMillis(
      Map<String, String> variables, String name, long defaultMillis) {
    String text = findVariable(variables, name).orElse(Long.toString(defaultMillis));
    if (!text.matches("\\d{1,9}")) {
      throw StagewriteException.ofInvalidInput(
          "%s must be a number of milliseconds, but is '%s'", name, text);
    }
    return Duration.ofMillis(Long.parseLong(text));
  }

  /** Returns the first of the variables that is set and not empty. */
  static Optional<String> findVariable(Map<String, String> variables, String... names) {
    return Stream.of(names)
        .map(name -> variables.getOrDefault(name, ""))
        .filter(value -> !value.isEmpty())
        .findFirst();
  }
}

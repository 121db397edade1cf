package dev.stagewrite.store.s3;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The address, credentials and certificate of the S3 port. Each list holds the primary credential
 * and, during a rotation, a secondary one.
 *
 * @param port the port, or 0 for any free port
 * @param readerKeys key pairs that {@link ReaderPolicy} limits
 * @param adminTokens bearer tokens for all of {@code /_admin}
 * @param metricsTokens bearer tokens for health and metrics only
 * @param tls the certificate; without one, the port speaks plain HTTP
 */
public record S3ServerOptions(
    String host,
    int port,
    List<KeyPair> writerKeys,
    List<KeyPair> readerKeys,
    List<String> adminTokens,
    List<String> metricsTokens,
    boolean allowsFaultInjection,
    @Nullable TlsFiles tls) {
  /** An access key and its secret. */
  public record KeyPair(String accessKey, String secretKey) {
    @Override
    public String toString() {
      return accessKey;
    }
  }

  /** The PEM files of a certificate chain and its private key. */
  public record TlsFiles(String certificatePath, String keyPath) {}

  /** Rejects credentials whose permissions would be ambiguous. */
  public S3ServerOptions {
    Set<String> accessKeys = new HashSet<>();
    for (KeyPair key : Stream.concat(writerKeys.stream(), readerKeys.stream()).toList()) {
      if (!accessKeys.add(key.accessKey())) {
        throw new IllegalArgumentException(
            "The access key '"
                + key.accessKey()
                + "' is set twice: STAGEWRITE_READER_ACCESS_KEY_ID and the secondary keys must differ from AWS_ACCESS_KEY_ID and from each other");
      }
    }
    if (!Collections.disjoint(adminTokens, metricsTokens)) {
      throw new IllegalArgumentException("STAGEWRITE_READ_TOKEN must differ from STAGEWRITE_TOKEN");
    }
  }

  /** Reads the credentials and the certificate from environment variables. */
  public static S3ServerOptions fromVariables(
      String host, int port, boolean allowsFaultInjection, Map<String, String> variables) {
    if (readKeys(variables, "AWS_").isEmpty()) {
      throw new IllegalArgumentException("AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY must be set");
    }
    return new S3ServerOptions(
        host,
        port,
        readKeys(variables, "AWS_", "STAGEWRITE_SECONDARY_"),
        readKeys(variables, "STAGEWRITE_READER_", "STAGEWRITE_SECONDARY_READER_"),
        readTokens(variables, "STAGEWRITE_TOKEN", "STAGEWRITE_SECONDARY_TOKEN"),
        readTokens(variables, "STAGEWRITE_READ_TOKEN", "STAGEWRITE_SECONDARY_READ_TOKEN"),
        allowsFaultInjection,
        readPair(variables, "STAGEWRITE_TLS_CERTIFICATE", "STAGEWRITE_TLS_KEY", TlsFiles::new)
            .orElse(null));
  }

  private static List<KeyPair> readKeys(Map<String, String> variables, String... prefixes) {
    return Stream.of(prefixes)
        .flatMap(
            prefix ->
                readPair(
                    variables, prefix + "ACCESS_KEY_ID", prefix + "SECRET_ACCESS_KEY", KeyPair::new)
                    .stream())
        .toList();
  }

  private static List<String> readTokens(Map<String, String> variables, String... names) {
    return Stream.of(names)
        .map(name -> variables.getOrDefault(name, ""))
        .filter(token -> !token.isEmpty())
        .toList();
  }

  private static <T> Optional<T> readPair(
      Map<String, String> variables,
      String firstName,
      String secondName,
      BiFunction<String, String, T> constructor) {
    String first = variables.getOrDefault(firstName, "");
    String second = variables.getOrDefault(secondName, "");
    if (first.isEmpty() != second.isEmpty()) {
      throw new IllegalArgumentException(
          firstName + " and " + secondName + " must be set together");
    }
    return first.isEmpty() ? Optional.empty() : Optional.of(constructor.apply(first, second));
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}

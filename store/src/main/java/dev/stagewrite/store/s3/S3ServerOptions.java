package dev.stagewrite.store.s3;

import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The address, credentials and certificate of the S3 port.
 *
 * @param port the port, or 0 for any free port
 * @param readerKey a key pair that may only read and list
 * @param adminToken the bearer token of {@code /_admin}; without one, those paths refuse every
 *     request
 * @param tls the certificate; without one, the port speaks plain HTTP
 */
public record S3ServerOptions(
    String host,
    int port,
    KeyPair writerKey,
    @Nullable KeyPair readerKey,
    @Nullable String adminToken,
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

  /** Rejects a read-only key that would be indistinguishable from the writer's. */
  public S3ServerOptions {
    if (readerKey != null && readerKey.accessKey().equals(writerKey.accessKey())) {
      throw new IllegalArgumentException(
          "STAGEWRITE_READER_ACCESS_KEY_ID must differ from AWS_ACCESS_KEY_ID");
    }
  }

  /** Reads the credentials and the certificate from environment variables. */
  public static S3ServerOptions fromVariables(
      String host, int port, Map<String, String> variables) {
    return new S3ServerOptions(
        host,
        port,
        readPair(variables, "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", KeyPair::new)
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY must be set")),
        readPair(
                variables,
                "STAGEWRITE_READER_ACCESS_KEY_ID",
                "STAGEWRITE_READER_SECRET_ACCESS_KEY",
                KeyPair::new)
            .orElse(null),
        Optional.ofNullable(variables.get("STAGEWRITE_TOKEN"))
            .filter(token -> !token.isEmpty())
            .orElse(null),
        readPair(variables, "STAGEWRITE_TLS_CERTIFICATE", "STAGEWRITE_TLS_KEY", TlsFiles::new)
            .orElse(null));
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

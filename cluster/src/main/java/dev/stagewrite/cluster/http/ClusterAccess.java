package dev.stagewrite.cluster.http;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.LocalFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.AccessMode;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How clients and workers reach the coordinators.
 *
 * @param trustedCertificates a PEM file; null to trust the JVM's default authorities
 */
public record ClusterAccess(List<URI> endpoints, String token, @Nullable Path trustedCertificates) {
  /**
   * Reads {@code STAGEWRITE_COORDINATORS}, {@code STAGEWRITE_TOKEN} and {@code STAGEWRITE_TLS_CA};
   * returns empty if no coordinator is set.
   */
  public static Optional<ClusterAccess> fromVariables(Map<String, String> variables) {
    List<URI> endpoints =
        Stream.of(variables.getOrDefault("STAGEWRITE_COORDINATORS", "").split(","))
            .map(String::strip)
            .filter(text -> !text.isEmpty())
            .map(ClusterAccess::parseEndpoint)
            .toList();
    return endpoints.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new ClusterAccess(endpoints, readToken(variables), findTrustedCertificates(variables)));
  }

  /** Returns the file in {@code STAGEWRITE_TLS_CA}, or null if the variable is not set. */
  public static @Nullable Path findTrustedCertificates(Map<String, String> variables) {
    return findFile(variables, "STAGEWRITE_TLS_CA");
  }

  /** Omits the token. */
  @Override
  public String toString() {
    return "ClusterAccess[endpoints="
        + endpoints
        + ", trustedCertificates="
        + trustedCertificates
        + "]";
  }

  /**
   * Returns advice for a connection that {@code endpoint} accepted, and closed without an answer.
   */
  static String suggestScheme(URI endpoint) {
    return endpoint.getScheme().equals("http")
        ? "; if the coordinator has a TLS certificate, use https:// in STAGEWRITE_COORDINATORS"
        : "; if the coordinator has no TLS certificate, use http:// in STAGEWRITE_COORDINATORS";
  }

  static String readToken(Map<String, String> variables) {
    String token = variables.getOrDefault("STAGEWRITE_TOKEN", "");
    if (token.isEmpty()
        || !token.chars().allMatch(character -> character > ' ' && character <= '~')) {
      throw StagewriteException.ofInvalidInput(
          "The environment variable STAGEWRITE_TOKEN must be set to printable ASCII characters without spaces");
    }
    return token;
  }

  /** Returns the readable file that a variable names, or null if the variable is not set. */
  static @Nullable Path findFile(Map<String, String> variables, String name) {
    String value = variables.getOrDefault(name, "");
    try {
      if (!value.isEmpty() && !LocalFiles.isAccessible(Path.of(value), AccessMode.READ)) {
        throw StagewriteException.ofInvalidInput(
            "%s names '%s', which is not a readable file", name, value);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return value.isEmpty() ? null : Path.of(value);
  }

  private static URI parseEndpoint(String text) {
    String message =
        "STAGEWRITE_COORDINATORS contains '" + text + "'; expected a URL such as http://host:8100";
    try {
      URI endpoint = new URI(text);
      if (endpoint.getHost() == null
          || !("http".equals(endpoint.getScheme()) || "https".equals(endpoint.getScheme()))) {
        throw new StagewriteException(ErrorCode.INVALID_INPUT, message, null);
      }
      return endpoint;
    } catch (URISyntaxException e) {
      throw new StagewriteException(ErrorCode.INVALID_INPUT, message, e);
    }
  }
}

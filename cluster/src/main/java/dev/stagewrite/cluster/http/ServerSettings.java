package dev.stagewrite.cluster.http;

import dev.stagewrite.core.StagewriteException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a node listens.
 *
 * @param port 0 selects a free port
 * @param readToken a second credential that cannot submit or run jobs
 * @param certificate with {@code privateKey}, the PEM files that enable TLS
 * @param secondaryToken accepted like {@code token}, so that nodes can change it one at a time
 * @param secondaryReadToken the same for {@code readToken}
 */
public record ServerSettings(
    String host,
    int port,
    String token,
    @Nullable String readToken,
    @Nullable Path certificate,
    @Nullable Path privateKey,
    @Nullable String secondaryToken,
    @Nullable String secondaryReadToken) {
  /**
   * Refuses an invalid port, half of a TLS identity, and a read-only credential that could write.
   */
  public ServerSettings {
    if (port < 0 || port > 65_535) {
      throw StagewriteException.ofInvalidInput("port=%d must be between 0 and 65535", port);
    }
    if ((certificate == null) != (privateKey == null)) {
      throw StagewriteException.ofInvalidInput(
          "Set both or neither of STAGEWRITE_TLS_CERTIFICATE and STAGEWRITE_TLS_KEY");
    }
    if (Stream.of(readToken, secondaryReadToken)
        .filter(Objects::nonNull)
        .anyMatch(value -> value.equals(token) || value.equals(secondaryToken))) {
      throw StagewriteException.ofInvalidInput(
          "STAGEWRITE_READ_TOKEN must differ from STAGEWRITE_TOKEN, and so must their secondary values");
    }
  }

  /** Creates settings without secondary tokens. */
  public ServerSettings(
      String host,
      int port,
      String token,
      @Nullable String readToken,
      @Nullable Path certificate,
      @Nullable Path privateKey) {
    this(host, port, token, readToken, certificate, privateKey, null, null);
  }

  /** Omits the tokens. */
  @Override
  public String toString() {
    return "ServerSettings[host=" + host + ", port=" + port + ", certificate=" + certificate + "]";
  }

  /** Reads the credentials and the TLS files from environment variables. */
  public static ServerSettings fromVariables(String host, int port, Map<String, String> variables) {

    return new ServerSettings(
        host,
        port,
        ClusterAccess.readToken(variables),
        findToken(variables, "STAGEWRITE_READ_TOKEN"),
        ClusterAccess.findFile(variables, "STAGEWRITE_TLS_CERTIFICATE"),
        ClusterAccess.findFile(variables, "STAGEWRITE_TLS_KEY"),
        findToken(variables, "STAGEWRITE_SECONDARY_TOKEN"),
        findToken(variables, "STAGEWRITE_SECONDARY_READ_TOKEN"));
  }

  private static @Nullable String findToken(Map<String, String> variables, String name) {
    String token = variables.getOrDefault(name, "");
    return token.isBlank() ? null : token;
  }
}

package dev.stagewrite.cluster.http;

import dev.stagewrite.core.StagewriteException;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a node listens.
 *
 * @param port 0 selects a free port
 * @param readToken a second credential that cannot submit or run jobs
 * @param certificate with {@code privateKey}, the PEM files that enable TLS
 */
public record ServerSettings(
    String host,
    int port,
    String token,
    @Nullable String readToken,
    @Nullable Path certificate,
    @Nullable Path privateKey) {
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
    if (token.equals(readToken)) {
      throw StagewriteException.ofInvalidInput(
          "STAGEWRITE_READ_TOKEN must differ from STAGEWRITE_TOKEN");
    }
  }

  /** Omits the tokens. */
  @Override
  public String toString() {
    return "ServerSettings[host=" + host + ", port=" + port + ", certificate=" + certificate + "]";
  }

  /** Reads the credentials and the TLS files from environment variables. */
  public static ServerSettings fromVariables(String host, int port, Map<String, String> variables) {
    String readToken = variables.getOrDefault("STAGEWRITE_READ_TOKEN", "");
    return new ServerSettings(
        host,
        port,
        ClusterAccess.readToken(variables),
        readToken.isBlank() ? null : readToken,
        ClusterAccess.findFile(variables, "STAGEWRITE_TLS_CERTIFICATE"),
        ClusterAccess.findFile(variables, "STAGEWRITE_TLS_KEY"));
  }
}

package dev.stagewrite.store.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.vertx.core.net.KeyCertOptions;
import io.vertx.core.net.TrustOptions;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * The credentials of peer traffic.
 *
 * @param secret shared by all nodes; never sent
 * @param certificate turns on TLS if present
 * @param trust the certificate authorities of the peers; the JVM's if absent
 */
public record PeerSecurity(
    String secret, @Nullable KeyCertOptions certificate, @Nullable TrustOptions trust) {
  private static final int PROTOCOL_VERSION = 1;

  /**
   * Returns the bearer token of one node. It covers the node's index and the node count, so nodes
   * with different peer lists refuse each other.
   */
  String computeAuthorization(int nodeCount, int nodeIndex) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(secret.getBytes(UTF_8), mac.getAlgorithm()));
      String scope = "stagewrite-peer/" + PROTOCOL_VERSION + "/" + nodeCount + "/" + nodeIndex;
      return "Bearer " + HexFormat.of().formatHex(mac.doFinal(scope.getBytes(UTF_8)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public String toString() {
    return "PeerSecurity[tls=" + (certificate != null) + "]";
  }
}

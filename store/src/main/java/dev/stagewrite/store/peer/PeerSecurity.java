package dev.stagewrite.store.peer;

import io.vertx.core.net.KeyCertOptions;
import io.vertx.core.net.TrustOptions;
import org.jspecify.annotations.Nullable;

/**
 * The credentials of peer traffic.
 *
 * @param secret shared by all nodes; never sent
 * @param secondarySecret also accepted from peers, during a rotation
 * @param certificate turns on TLS if present
 * @param trust the certificate authorities of the peers; the JVM's if absent
 */
public record PeerSecurity(
    String secret,
    @Nullable String secondarySecret,
    @Nullable KeyCertOptions certificate,
    @Nullable TrustOptions trust) {

  public PeerSecurity(
      String secret, @Nullable KeyCertOptions certificate, @Nullable TrustOptions trust) {
    this(secret, null, certificate, trust);
  }

  @Override
  public String toString() {
    return "PeerSecurity[tls=" + (certificate != null) + "]";
  }
}

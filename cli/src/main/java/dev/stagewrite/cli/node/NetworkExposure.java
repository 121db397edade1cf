package dev.stagewrite.cli.node;

import dev.stagewrite.core.StagewriteException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.stream.Stream;

/** The requirements of a node that other machines can reach. */
final class NetworkExposure {
  private NetworkExposure() {}

  static boolean isLoopback(String host) {
    try {
      return InetAddress.getByName(host).isLoopbackAddress();
    } catch (UnknownHostException e) {
      return false;
    }
  }

  /** Refuses to send tokens and rows in clear text over a network that is not declared trusted. */
  static void requireEncryption(String host, Map<String, String> variables) {
    if (!isLoopback(host)
        && variables.getOrDefault("STAGEWRITE_TLS_CERTIFICATE", "").isBlank()
        && !Boolean.parseBoolean(variables.get("STAGEWRITE_TRUSTED_NETWORK"))) {
      throw StagewriteException.ofInvalidInput(
          "--host %s is not a loopback address, so the node needs TLS. Set STAGEWRITE_TLS_CERTIFICATE and STAGEWRITE_TLS_KEY, or STAGEWRITE_TRUSTED_NETWORK=true if nobody else can read or change this network's traffic",
          host);
    }
  }

  /** Refuses a peer secret that clients know, with which a client could act as a store node. */
  static void requirePeerSecret(String host, Map<String, String> variables) {
    String secret = variables.getOrDefault("STAGEWRITE_PEER_SECRET", "");
    boolean isKnownToClients =
        Stream.of(
                "AWS_SECRET_ACCESS_KEY",
                "STAGEWRITE_READER_SECRET_ACCESS_KEY",
                "STAGEWRITE_TOKEN",
                "STAGEWRITE_READ_TOKEN")
            .map(variables::get)
            .anyMatch(secret::equals);
    if (!isLoopback(host) && (secret.isEmpty() || isKnownToClients)) {
      throw StagewriteException.ofInvalidInput(
          "--host %s is not a loopback address, so a store with --peers needs STAGEWRITE_PEER_SECRET, with a value that differs from every key and token of its clients",
          host);
    }
  }
}

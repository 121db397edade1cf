package dev.stagewrite.cli.node;

import dev.stagewrite.cluster.http.ClusterAccess;
import dev.stagewrite.cluster.http.ServerSettings;
import dev.stagewrite.core.exchange.ExchangeMode;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** Where a worker keeps exchange data, and how other workers reach it. */
final class ExchangeOptions {
  private static final Logger LOGGER = LoggerFactory.getLogger(ExchangeOptions.class);

  // replicated makes a lost worker free, but triples the store's load; single-copy needs no port
  // between workers. See journal/exchange-copies.md.
  @Option(
      names = "--exchange",
      paramLabel = "MODE",
      defaultValue = "${env:STAGEWRITE_EXCHANGE:-workers}",
      description =
          "Where reproducible exchange data is kept: workers, single-copy or replicated (default: STAGEWRITE_EXCHANGE, else workers).")
  private String mode;

  @Option(
      names = "--exchange-port",
      paramLabel = "PORT",
      description = "The port from which other workers read exchange data (default: a free one).")
  private int port;

  int getPort() {
    return port;
  }

  /** Returns the selected mode, or single-copy if other workers cannot reach the port safely. */
  ExchangeMode chooseMode(ServerSettings settings, ClusterAccess access) {
    ExchangeMode selected = ExchangeMode.parseOption(mode);
    URI coordinator = access.endpoints().get(0);
    boolean lacksCertificate =
        coordinator.getScheme().equals("https") && settings.certificate() == null;
    if (selected == ExchangeMode.WORKERS
        && (lacksCertificate
            || (isLoopback(settings.host()) && !isLoopback(coordinator.getHost())))) {
      LOGGER.warn(
          "Exchange data goes to the store, because this worker {}",
          lacksCertificate ? "has no TLS certificate" : "binds a loopback address; set --host");
      return ExchangeMode.SINGLE_COPY;
    }
    return selected;
  }

  /**
   * For a wildcard address, returns the local address that routes to the coordinator. With TLS it
   * returns the machine's name.
   */
  static String deriveHost(ServerSettings settings, ClusterAccess access) {
    try {
      if (!InetAddress.getByName(settings.host()).isAnyLocalAddress()) {
        return settings.host();
      }
      InetSocketAddress coordinator = new InetSocketAddress(access.endpoints().get(0).getHost(), 1);
      if (settings.certificate() != null
          || coordinator.isUnresolved()
          || coordinator.getAddress().isLoopbackAddress()) {
        return InetAddress.getLocalHost().getHostName();
      }
      // Connecting a datagram socket selects a route and sends nothing.
      try (DatagramSocket socket = new DatagramSocket()) {
        socket.connect(coordinator);
        return socket.getLocalAddress().getHostAddress();
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot find this machine's address; set --advertised-host: {}", e.toString());
      return InetAddress.getLoopbackAddress().getHostAddress();
    }
  }

  private static boolean isLoopback(String host) {
    InetSocketAddress address = new InetSocketAddress(host, 0);
    return !address.isUnresolved() && address.getAddress().isLoopbackAddress();
  }
}

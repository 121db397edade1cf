package dev.stagewrite.systemtests.promises;

import dev.stagewrite.cli.local.ClusterDescription;
import dev.stagewrite.cli.local.ClusterSize;
import dev.stagewrite.cli.local.LocalCluster;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.TlsContexts;
import dev.stagewrite.core.testing.TestCertificate;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import javax.net.ssl.SSLContext;

/** Turns on TLS for a local cluster, and for the clients that are not part of the product. */
final class TlsSetup {
  private TlsSetup() {}

  /** Starts a new cluster in which every port speaks only TLS. */
  static LocalCluster startCluster(Path directory, ClusterSize size) throws Exception {
    Path certificate = directory.resolve("node.pem");
    Path key = directory.resolve("node.key");
    TestCertificate.writeFiles(certificate, key);
    ClusterDescription plain = ClusterDescription.create(directory, size);
    Map<String, String> variables = new TreeMap<>(plain.variables());
    variables.put("STAGEWRITE_TLS_CA", certificate.toString());
    variables.put("STAGEWRITE_TLS_CERTIFICATE", certificate.toString());
    variables.put("STAGEWRITE_TLS_KEY", key.toString());
    Files.writeString(
        directory.resolve("cluster.json"),
        Json.MAPPER
            .writeValueAsString(
                new ClusterDescription(plain.formatVersion(), plain.nodes(), variables))
            .replace("http://", "https://"));
    // The cluster's admin client takes the default context when it is created.
    SSLContext defaultContext = SSLContext.getDefault();
    SSLContext.setDefault(createClientContext(variables));
    try {
      return LocalCluster.start(directory, size);
    } finally {
      SSLContext.setDefault(defaultContext);
    }
  }

  /** Trusts the first certificate in {@code STAGEWRITE_TLS_CA}, if that variable is set. */
  static SSLContext createClientContext(Map<String, String> variables) {
    String authority = variables.get("STAGEWRITE_TLS_CA");
    return TlsContexts.createContext(authority == null ? null : Path.of(authority));
  }
}

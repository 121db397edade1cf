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

  /** Creates a certificate in {@code directory}, and returns the variables that name it. */
  static Map<String, String> createVariables(Path directory) throws Exception {
    Path certificate = directory.resolve("node.pem");
    Path key = directory.resolve("node.key");
    TestCertificate.writeFiles(certificate, key);
    return Map.of(
        "STAGEWRITE_TLS_CA", certificate.toString(),
        "STAGEWRITE_TLS_CERTIFICATE", certificate.toString(),
        "STAGEWRITE_TLS_KEY", key.toString());
  }

  /** Starts a new cluster with {@code extraVariables}. If they name a CA, it speaks only TLS. */
  static LocalCluster startCluster(
      Path directory, ClusterSize size, Map<String, String> extraVariables) throws Exception {
    ClusterDescription plain = ClusterDescription.create(directory, size);
    Map<String, String> variables = new TreeMap<>(plain.variables());
    variables.putAll(extraVariables);
    Files.writeString(
        directory.resolve("cluster.json"),
        Json.MAPPER
            .writeValueAsString(
                new ClusterDescription(plain.formatVersion(), plain.nodes(), variables))
            .replace(
                "http://", variables.containsKey("STAGEWRITE_TLS_CA") ? "https://" : "http://"));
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

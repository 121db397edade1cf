package dev.stagewrite.core.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Arrays;
import java.util.Base64;

/** Generates a self-signed certificate for 127.0.0.1 with the JDK's keytool. */
public final class TestCertificate {
  private static final String PASSWORD = "test-password";

  private TestCertificate() {}

  public static void writeFiles(Path certificatePath, Path keyPath) throws Exception {
    Path storePath = Path.of(keyPath + ".p12");
    Process keytool =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin/keytool").toString(),
                "-genkeypair",
                "-alias",
                "node",
                "-keyalg",
                "RSA",
                "-dname",
                "CN=node",
                "-ext",
                "san=ip:127.0.0.1",
                "-keystore",
                storePath.toString(),
                "-storepass",
                PASSWORD)
            .start();
    assertThat(keytool.waitFor()).isZero();
    KeyStore keyStore = KeyStore.getInstance(storePath.toFile(), PASSWORD.toCharArray());
    writePem(certificatePath, "CERTIFICATE", keyStore.getCertificate("node").getEncoded());
    writePem(keyPath, "PRIVATE KEY", keyStore.getKey("node", PASSWORD.toCharArray()).getEncoded());
  }

  /** Rewrites a key of {@link #writeFiles} in the form that Helm and cert-manager generate. */
  public static void convertKeyToPkcs1(Path keyPath) throws IOException {
    byte[] pkcs8 =
        Base64.getMimeDecoder().decode(Files.readString(keyPath).replaceAll("-----.*-----", ""));
    // An RSA key of PKCS #8 is a header of 26 bytes, and then the key of PKCS #1.
    writePem(keyPath, "RSA PRIVATE KEY", Arrays.copyOfRange(pkcs8, 26, pkcs8.length));
  }

  private static void writePem(Path path, String label, byte[] content) throws IOException {
    Files.writeString(
        path,
        "-----BEGIN "
            + label
            + "-----\n"
            + Base64.getMimeEncoder().encodeToString(content)
            + "\n-----END "
            + label
            + "-----\n");
  }
}

package dev.stagewrite.core;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Creates the TLS contexts of clients. */
public final class TlsContexts {
  private TlsContexts() {}

  /** Trusts only the authorities in {@code pemFile}, or those of the JVM if it is null. */
  public static SSLContext createContext(@Nullable Path pemFile) {
    try {
      if (pemFile == null) {
        return SSLContext.getDefault();
      }

      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, createTrustManagers(pemFile), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw createFailure(pemFile, e);
    }
  }

  /** Trusts only the authorities in {@code pemFile}. */
  public static TrustManager[] createTrustManagers(Path pemFile) {
    try {
      TrustManagerFactory factory =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(readTrustStore(pemFile));
      return factory.getTrustManagers();
    } catch (GeneralSecurityException | IOException e) {
      throw createFailure(pemFile, e);
    }
  }

  private static StagewriteException createFailure(@Nullable Path pemFile, Exception cause) {
    return new StagewriteException(
        ErrorCode.INVALID_INPUT, "Cannot load STAGEWRITE_TLS_CA=" + pemFile + ": " + cause, cause);
  }

  private static KeyStore readTrustStore(Path pemFile)
      throws GeneralSecurityException, IOException {
    KeyStore trustStore = KeyStore.getInstance("PKCS12");
    trustStore.load(null, null);
    try (InputStream input = Files.newInputStream(pemFile)) {
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        trustStore.setCertificateEntry("certificate-" + trustStore.size(), certificate);
      }
    }
    if (trustStore.size() == 0) {
      throw new IOException("the file has no certificate");
    }
    return trustStore;
  }
}

package dev.stagewrite.core.exchange;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Authorizes the read of one file from a worker. A record names the worker's address, so the
 * request must not reveal the cluster's token.
 */
public final class ExchangeSignature {
  private static final String ALGORITHM = "HmacSHA256";

  private ExchangeSignature() {}

  /** Returns the Authorization header of a request for {@code path}. */
  public static String signPath(String token, String path) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(token.getBytes(UTF_8), ALGORITHM));
      return "Exchange " + HexFormat.of().formatHex(mac.doFinal(path.getBytes(UTF_8)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}

package dev.stagewrite.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.store.backend.StoreException;
import io.vertx.core.http.HttpServerRequest;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Verifies the AWS Signature Version 4 of a request's method, path, query and headers. */
final class SignatureVerifier {
  private static final Pattern AUTHORIZATION =
      Pattern.compile(
          "AWS4-HMAC-SHA256 Credential=([^/]+)/([^,]+), ?SignedHeaders=([^,]+), ?Signature=([0-9a-f]{64})");

  private SignatureVerifier() {}

  static void verifyRequest(HttpServerRequest request, String accessKey, String secretKey)
      throws GeneralSecurityException {
    Matcher matcher = AUTHORIZATION.matcher(String.valueOf(request.getHeader("Authorization")));
    if (!matcher.matches() || !matcher.group(1).equals(accessKey)) {
      throw new StoreException(
          403, "AccessDenied", "The request has no signature of a known access key");
    }
    String query =
        request.query() == null
            ? ""
            : Stream.of(request.query().split("&"))
                .map(pair -> pair.contains("=") ? pair : pair + "=")
                .sorted(Comparator.comparing(pair -> pair.substring(0, pair.indexOf('='))))
                .collect(Collectors.joining("&"));
    String headers =
        Stream.of(matcher.group(3).split(";"))
            .map(
                name ->
                    name
                        + ":"
                        + String.join(",", request.headers().getAll(name))
                            .strip()
                            .replaceAll(" +", " ")
                        + "\n")
            .collect(Collectors.joining());
    String canonicalRequest =
        String.join(
            "\n",
            request.method().name(),
            request.path(),
            query,
            headers,
            matcher.group(3),
            request.getHeader("x-amz-content-sha256"));
    byte[] key = ("AWS4" + secretKey).getBytes(UTF_8);
    for (String part : matcher.group(2).split("/", -1)) {
      key = computeHmac(key, part);
    }
    byte[] expected =
        computeHmac(
            key,
            String.join(
                "\n",
                "AWS4-HMAC-SHA256",
                request.getHeader("x-amz-date"),
                matcher.group(2),
                HexFormat.of()
                    .formatHex(
                        MessageDigest.getInstance("SHA-256")
                            .digest(canonicalRequest.getBytes(UTF_8)))));
    if (!MessageDigest.isEqual(expected, HexFormat.of().parseHex(matcher.group(4)))) {
      throw new StoreException(
          403, "SignatureDoesNotMatch", "The request signature does not match");
    }
  }

  private static byte[] computeHmac(byte[] key, String text) throws GeneralSecurityException {
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(key, "HmacSHA256"));
    return mac.doFinal(text.getBytes(UTF_8));
  }
}

package dev.stagewrite.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.store.s3.S3ServerOptions.KeyPair;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Verifies AWS Signature Version 4. Each event loop has its own instance. */
final class SignatureVerifier {
  private static final Pattern AUTHORIZATION =
      Pattern.compile(
          Signature.ALGORITHM + " Credential=([^,]+), ?SignedHeaders=([^,]+), ?Signature=(.+)");
  private static final Pattern CREDENTIAL = Pattern.compile("(.+)/(\\d{8}/[^/]*/s3/aws4_request)");
  private static final Pattern WHITESPACE = Pattern.compile("\\s+");
  private static final DateTimeFormatter TIMESTAMP =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmssX", Locale.ROOT);
  private static final int MAXIMUM_CACHED_KEY_COUNT = 64;
  private final S3ServerOptions options;
  private final MessageDigest sha256 = Digest.createMessageDigest("SHA-256");
  private final Map<String, SigningKey> keysByCredential = new HashMap<>();
  private String parsedTimestamp = "19700101T000000Z";
  private long parsedMillis;

  private record SigningKey(Mac mac, String scope, boolean isWriter) {}

  SignatureVerifier(S3ServerOptions options) {
    this.options = options;
  }

  /** Verifies the method, path, query and headers. {@link RequestBody} verifies the body. */
  Signature verifyRequest(S3Request request) {
    String authorization = request.getHeader("authorization");
    if (authorization == null) {
      throw S3Error.ACCESS_DENIED.createException("The request has no Authorization header");
    }
    Matcher matcher = AUTHORIZATION.matcher(authorization);
    if (!matcher.matches()) {
      throw S3Error.AUTHORIZATION_HEADER_MALFORMED.createException(
          "The Authorization header is not in the " + Signature.ALGORITHM + " format");
    }
    if (keysByCredential.size() > MAXIMUM_CACHED_KEY_COUNT) {
      keysByCredential.clear();
    }
    SigningKey key = keysByCredential.computeIfAbsent(matcher.group(1), this::deriveKey);
    String timestamp = String.valueOf(request.getHeader("x-amz-date"));
    verifyTimestamp(timestamp);
    if (!timestamp.regionMatches(0, key.scope(), 0, 8)) {
      throw S3Error.AUTHORIZATION_HEADER_MALFORMED.createException(
          "The date of the credential differs from x-amz-date=" + timestamp);
    }
    Signature signature = new Signature(key.mac(), timestamp, key.scope(), key.isWriter());
    // The HTTP decoder maps each byte of a header to one character.
    byte[] canonicalRequest =
        buildCanonicalRequest(request, matcher.group(2)).getBytes(StandardCharsets.ISO_8859_1);
    signature.verifyRequest(sha256.digest(canonicalRequest), matcher.group(3));
    return signature;
  }

  private void verifyTimestamp(String timestamp) {
    if (!timestamp.equals(parsedTimestamp)) {
      try {
        parsedMillis = TIMESTAMP.parse(timestamp, Instant::from).toEpochMilli();
      } catch (DateTimeException | ArithmeticException e) {
        throw S3Error.ACCESS_DENIED.createException("The request has no valid x-amz-date header");
      }
      parsedTimestamp = timestamp;
    }
    if (Math.abs(parsedMillis - System.currentTimeMillis()) > Limits.CLOCK_SKEW.toMillis()) {
      throw S3Error.REQUEST_TIME_TOO_SKEWED.createException(
          "x-amz-date="
              + timestamp
              + " is more than "
              + Limits.CLOCK_SKEW.toMinutes()
              + " minutes from the server's time");
    }
  }

  private static String buildCanonicalRequest(S3Request request, String signedHeaders) {
    String payloadHash = request.getHeader("x-amz-content-sha256");
    if (payloadHash == null) {
      throw S3Error.INVALID_REQUEST.createException(
          "The request has no x-amz-content-sha256 header");
    }
    StringJoiner query = new StringJoiner("&");
    request
        .getParameters()
        .forEach((name, value) -> query.add(encodeComponent(name) + "=" + encodeComponent(value)));
    StringBuilder text =
        new StringBuilder(512)
            .append(request.getMethod())
            .append('\n')
            .append(S3Request.encodePath(request.getPath()))
            .append('\n')
            .append(query)
            .append('\n');
    List<String> signedNames = Arrays.asList(signedHeaders.split(";", -1));
    for (String name : signedNames) {
      String value = String.join(",", request.getHeaders().getAll(name));
      text.append(name)
          .append(':')
          .append(
              value.contains("  ") || value.contains("\t")
                  ? WHITESPACE.matcher(value).replaceAll(" ")
                  : value)
          .append('\n');
    }
    request
        .getHeaders()
        .forEach(
            (name, unused) -> {
              if ((name.regionMatches(true, 0, "x-amz-", 0, 6) || name.equalsIgnoreCase("host"))
                  && !signedNames.contains(name.toLowerCase(Locale.ROOT))) {
                throw S3Error.ACCESS_DENIED.createException(
                    "The header " + name + " is not signed");
              }
            });
    return text.append('\n').append(signedHeaders).append('\n').append(payloadHash).toString();
  }

  private static String encodeComponent(String text) {
    return S3Request.encodePath(text).replace("/", "%2F");
  }

  private SigningKey deriveKey(String credential) {
    Matcher matcher = CREDENTIAL.matcher(credential);
    if (!matcher.matches()) {
      throw S3Error.AUTHORIZATION_HEADER_MALFORMED.createException(
          "The credential is not ACCESS_KEY/DATE/REGION/s3/aws4_request");
    }
    KeyPair keyPair =
        Stream.concat(options.writerKeys().stream(), options.readerKeys().stream())
            .filter(key -> key.accessKey().equals(matcher.group(1)))
            .findFirst()
            .orElseThrow(
                () -> S3Error.INVALID_ACCESS_KEY_ID.createException("The access key is unknown"));
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(
          new SecretKeySpec(("AWS4" + keyPair.secretKey()).getBytes(UTF_8), mac.getAlgorithm()));
      for (String part : matcher.group(2).split("/", -1)) {
        mac.init(new SecretKeySpec(mac.doFinal(part.getBytes(UTF_8)), mac.getAlgorithm()));
      }
      return new SigningKey(mac, matcher.group(2), options.writerKeys().contains(keyPair));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}

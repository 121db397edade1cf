package dev.stagewrite.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.HexFormat;
import javax.crypto.Mac;

/** The verified signature of a request, which starts the chain of its chunks' signatures. */
final class Signature {
  static final String ALGORITHM = "AWS4-HMAC-SHA256";
  private static final String EMPTY_HASH =
      "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";
  private final Mac mac;
  private final String timestampAndScope;
  private final boolean isWriter;
  private String previousSignature = "";

  /**
   * {@code mac} holds the signing key, and is shared with other requests of the same event loop.
   */
  Signature(Mac mac, String timestamp, String scope, boolean isWriter) {
    this.mac = mac;
    this.timestampAndScope = "\n" + timestamp + "\n" + scope + "\n";
    this.isWriter = isWriter;
  }

  boolean isWriter() {
    return isWriter;
  }

  void verifyRequest(byte[] canonicalRequestHash, String signature) {
    verifyText(ALGORITHM + timestampAndScope, canonicalRequestHash, signature);
  }

  void verifyChunk(byte[] chunkHash, String signature) {
    verifyText(
        ALGORITHM + "-PAYLOAD" + timestampAndScope + previousSignature + "\n" + EMPTY_HASH + "\n",
        chunkHash,
        signature);
  }

  void verifyTrailer(byte[] trailerHash, String signature) {
    verifyText(
        ALGORITHM + "-TRAILER" + timestampAndScope + previousSignature + "\n",
        trailerHash,
        signature);
  }

  private void verifyText(String prefix, byte[] hash, String signature) {
    String expected =
        HexFormat.of()
            .formatHex(mac.doFinal((prefix + HexFormat.of().formatHex(hash)).getBytes(UTF_8)));
    if (!MessageDigest.isEqual(expected.getBytes(UTF_8), signature.getBytes(UTF_8))) {
      throw S3Error.SIGNATURE_DOES_NOT_MATCH.createException(
          "The signature does not match; check the secret key");
    }
    previousSignature = signature;
  }
}

package dev.stagewrite.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Clock;
import java.time.Duration;
import java.util.HashSet;
import java.util.Random;
import java.util.Scanner;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.checksums.DefaultChecksumAlgorithm;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.SignedRequest;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;

/** Requests that the SDK signed and that were then damaged on their way to the server. */
class SignatureTest extends ServerFixture {
  private String formatRequest(
      SdkHttpMethod method, String target, String body, boolean isChunked, Duration clockOffset)
      throws IOException {
    SignedRequest signed =
        AwsV4HttpSigner.create()
            .sign(
                request ->
                    request
                        .identity(AwsCredentialsIdentity.create("writer", "writer-secret"))
                        .request(
                            SdkHttpRequest.builder()
                                .method(method)
                                .uri(endpoint.resolve(target))
                                .putHeader("Content-Length", String.valueOf(body.length()))
                                .build())
                        .payload(ContentStreamProvider.fromUtf8String(body))
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, "eu-west-1")
                        .putProperty(AwsV4HttpSigner.CHUNK_ENCODING_ENABLED, isChunked)
                        .putProperty(
                            AwsV4HttpSigner.CHECKSUM_ALGORITHM,
                            isChunked ? DefaultChecksumAlgorithm.CRC32 : null)
                        .putProperty(
                            AwsV4HttpSigner.SIGNING_CLOCK,
                            Clock.offset(Clock.systemUTC(), clockOffset)));
    StringBuilder text = new StringBuilder(method + " " + target + " HTTP/1.1\r\n");
    signed
        .request()
        .forEachHeader((name, values) -> text.append(name + ": " + values.get(0) + "\r\n"));
    return text
        + "\r\n"
        + new String(signed.payload().orElseThrow().newStream().readAllBytes(), UTF_8);
  }

  private String formatPut(boolean isChunked) throws IOException {
    return formatRequest(SdkHttpMethod.PUT, "/warehouse/key", "payload", isChunked, Duration.ZERO);
  }

  /** Sends a request in pieces of 7 bytes, and returns its error code, or "OK". */
  private String sendRequest(String request) throws IOException {
    return sendRequest(request, 7);
  }

  private String sendRequest(String request, int pieceBytes) throws IOException {
    try (Socket socket = new Socket(endpoint.getHost(), endpoint.getPort())) {
      socket.setTcpNoDelay(true);
      byte[] bytes = request.getBytes(UTF_8);
      for (int offset = 0; offset < bytes.length; offset += pieceBytes) {
        socket.getOutputStream().write(bytes, offset, Math.min(pieceBytes, bytes.length - offset));
      }
      return new Scanner(socket.getInputStream(), UTF_8)
          .findAll("HTTP/1.1 200 OK|<Code>\\w+")
          .findFirst()
          .orElseThrow()
          .group()
          .replaceFirst(".*[ >]", "");
    }
  }

  @Test
  void acceptsIntactRequests() throws IOException {
    assertThat(sendRequest(formatPut(true))).isEqualTo("OK");
    assertThat(getText("key")).isEqualTo("payload");
    assertThat(sendRequest(formatPut(false))).isEqualTo("OK");
  }

  @Test
  void refusesDamagedRequests() throws IOException {
    assertThat(sendRequest(formatPut(false).replace("payload", "damaged")))
        .isEqualTo("XAmzContentSHA256Mismatch");
    assertThat(sendRequest(formatPut(true).replace("payload", "damaged")))
        .isEqualTo("SignatureDoesNotMatch");
    assertThat(sendRequest(formatPut(true).replaceFirst("crc32:......==", "crc32:AAAAAA==")))
        .isEqualTo("SignatureDoesNotMatch");
    assertThat(sendRequest(formatPut(true).replace("\r\n7;", "\r\nz;")))
        .isEqualTo("IncompleteBody");
    assertThat(sendRequest(formatPut(false).replace("/key", "/other")))
        .isEqualTo("SignatureDoesNotMatch");
    assertThat(sendRequest(formatPut(false).replace("/key", "/%zz"))).isEqualTo("InvalidURI");
    assertThat(sendRequest(formatPut(false).replace("\r\n\r\n", "\r\nx-amz-meta-a: b\r\n\r\n")))
        .isEqualTo("AccessDenied");
    assertThat(backend.entries).isEmpty();
  }

  @Test
  void refusesAnonymousAndSkewedRequests() throws Exception {
    HttpResponse<String> anonymous =
        HTTP.send(
            HttpRequest.newBuilder(endpoint.resolve("/warehouse")).build(),
            HttpResponse.BodyHandlers.ofString());
    assertThat(anonymous.statusCode()).isEqualTo(403);
    assertThat(anonymous.headers().firstValue("Date")).isPresent();
    assertThat(
            sendRequest(
                formatRequest(
                    SdkHttpMethod.PUT, "/warehouse/key", "", false, Duration.ofMinutes(-20))))
        .isEqualTo("RequestTimeTooSkewed");
  }

  @Test
  void refusesDoctypeAndOversizedDocuments() throws IOException {
    assertThat(
            sendRequest(
                formatRequest(
                    SdkHttpMethod.POST,
                    "/warehouse?delete",
                    "<!DOCTYPE Delete [<!ENTITY e \"key\">]><Delete><Object><Key>&e;</Key></Object></Delete>",
                    false,
                    Duration.ZERO)))
        .isEqualTo("MalformedXML");
    String oversized =
        formatRequest(
            SdkHttpMethod.POST,
            "/warehouse?delete",
            " ".repeat(Limits.DOCUMENT_BYTES + 1),
            false,
            Duration.ZERO);
    assertThat(sendRequest(oversized.substring(0, oversized.indexOf("\r\n\r\n") + 4)))
        .isEqualTo("EntityTooLarge");
  }

  @Test
  void discardsBodyOfDisconnectedClient() throws Exception {
    try (Socket socket = new Socket(endpoint.getHost(), endpoint.getPort())) {
      socket.getOutputStream().write(formatPut(false).replace("payload", "pay").getBytes(UTF_8));
      while (backend.openWriterCount.get() == 0) {
        Thread.sleep(1);
      }
    }
    while (backend.openWriterCount.get() > 0) {
      Thread.sleep(1);
    }
    assertThat(backend.entries).isEmpty();
  }

  /**
   * Changes one character of the signed headers or of the chunked body, which keeps the HTTP
   * framing valid.
   */
  @Test
  void neverStoresOtherContentForAMutatedRequest() throws IOException {
    putText("key", "payload");
    String intact = formatPut(true);
    int[] positions =
        Pattern.compile("(?im)^(?:authorization|x-amz-[a-z0-9-]+): (.*)$|\r\n\r\n((?s:.*))")
            .matcher(intact)
            .results()
            .flatMapToInt(
                match -> IntStream.range(Math.max(match.start(1), match.start(2)), match.end()))
            .toArray();
    String alphabet = "09afZT;=,/: -%";
    Random random = new Random(1);
    Set<String> codes = new HashSet<>();
    for (int index = 0; index < 300; index++) {
      StringBuilder request = new StringBuilder(intact);
      request.setCharAt(
          positions[random.nextInt(positions.length)],
          alphabet.charAt(random.nextInt(alphabet.length())));
      codes.add(sendRequest(request.toString(), request.length()));
      assertThat(codes).as(request.toString()).doesNotContain("InternalError");
      assertThat(getText("key")).isEqualTo("payload");
    }
    assertThat(codes)
        .contains("SignatureDoesNotMatch", "IncompleteBody", "AuthorizationHeaderMalformed");
  }
}

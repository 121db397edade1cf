package dev.stagewrite.core.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.testing.TestTable;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.core.exception.SdkClientException;

/** The S3 client against a local stub that answers as AWS documents, unlike the bundled store. */
class AwsBehaviorTest {
  private static final Location OBJECT = Location.of("bucket", "object");
  private static final Pattern CONTENT_LENGTH = Pattern.compile("Content-Length: (\\d+)");

  /** The request line and headers of each request. */
  private final List<String> requests = new CopyOnWriteArrayList<>();

  private volatile BiConsumer<String, PrintStream> responder;
  private volatile boolean readsBodies = true;
  private volatile boolean providerTimesOutOnce;
  private ServerSocket server;

  @BeforeEach
  void startServer() throws IOException {
    server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
    new Thread(this::serveRequests).start();
  }

  @AfterEach
  void stopServer() throws IOException {
    server.close();
  }

  private void serveRequests() {
    while (!server.isClosed()) {
      try (Socket socket = server.accept()) {
        BufferedReader input =
            new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
        String request =
            input.lines().takeWhile(line -> !line.isEmpty()).collect(Collectors.joining("\n"));
        requests.add(request);
        Matcher length = CONTENT_LENGTH.matcher(request);
        if (readsBodies && request.contains("100-continue")) {
          socket.getOutputStream().write("HTTP/1.1 100 Continue\r\n\r\n".getBytes(UTF_8));
        }
        long bodyBytes = readsBodies && length.find() ? Long.parseLong(length.group(1)) : 0;
        if (input.skip(bodyBytes) == bodyBytes) {
          responder.accept(request, new PrintStream(socket.getOutputStream(), true, UTF_8));
        }
      } catch (IOException | UncheckedIOException expected) {
        // The client or the test closed the socket.
      }
    }
  }

  /** The body ends with the connection. */
  private static String formatResponse(int status, String header, String body) {
    return String.join("\r\n", "HTTP/1.1 " + status + " ", "Connection: close", header, "", body);
  }

  private S3Settings createSettings(Duration stallTimeout) {
    AtomicInteger tokenCount = new AtomicInteger();
    return new S3Settings(
        List.of(URI.create("http://127.0.0.1:" + server.getLocalPort())),
        "us-east-1",
        () -> {
          int number = tokenCount.getAndIncrement();
          if (providerTimesOutOnce && number == 0) {
            throw SdkClientException.create("no answer", new SocketTimeoutException());
          }
          return AwsSessionCredentials.create("key", "secret", "token-" + number);
        },
        null,
        S3Settings.UploadChecksum.CRC32C,
        Optional.of(Duration.ZERO),
        stallTimeout,
        Duration.ofSeconds(20),
        1L << 30);
  }

  private SdkObjectStore createStore() {
    return new SdkObjectStore(createSettings(Duration.ofMinutes(1)), SdkOptions.DEFAULT);
  }

  @Test
  void reportsARefusalThatPrecedesTheBodyOfALargeUpload() {
    readsBodies = false;
    responder =
        (request, output) ->
            output.print(
                formatResponse(400, "Server: stub", "<Error><Code>InvalidToken</Code></Error>"));
    try (SdkObjectStore store = createStore()) {
      assertThatThrownBy(
              () -> store.putObject(OBJECT, Payload.of(new byte[32 << 20]), WriteCondition.NONE))
          .hasMessageContaining("InvalidToken");
    }
  }

  @Test
  void listsNoUploadsWithoutThePermissionToListThem() {
    responder =
        (request, output) ->
            output.print(
                formatResponse(403, "Server: stub", "<Error><Code>AccessDenied</Code></Error>"));
    try (SdkObjectStore store = createStore()) {
      assertThat(store.listIncompleteUploads(OBJECT)).isEmpty();
      assertThatThrownBy(() -> store.getObject(OBJECT))
          .hasMessageContaining("check the permissions");
    }
  }

  @Test
  void explainsTheRefusalOfAnArchivedObject() {
    responder =
        (request, output) ->
            output.print(
                formatResponse(
                    403, "Server: stub", "<Error><Code>InvalidObjectState</Code></Error>"));
    try (SdkObjectStore store = createStore()) {
      assertThatThrownBy(() -> store.getObject(OBJECT)).hasMessageContaining("is archived");
    }
  }

  @Test
  void waitsForACompletionThatSendsStatus200BeforeItsResult() {
    Duration stallTimeout = Duration.ofSeconds(3);
    responder =
        (request, output) -> {
          output.print(formatResponse(200, "ETag: part", "<?xml version=\"1.0\"?> "));
          if (request.startsWith("POST /bucket/object?uploads")) {
            output.print(
                "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>");
          } else if (request.startsWith("POST")) {
            Sleeper.SYSTEM.sleep(stallTimeout.multipliedBy(2));
            output.print(
                " <CompleteMultipartUploadResult><ETag>whole</ETag></CompleteMultipartUploadResult>");
          }
        };
    try (SdkObjectStore store =
        new SdkObjectStore(
            createSettings(stallTimeout).withMaximumPutBytes(1), SdkOptions.DEFAULT)) {
      Payload payload = Payload.of(new byte[2]);
      assertThat(store.putObject(OBJECT, payload, WriteCondition.NONE)).contains("whole");
    }
    assertThat(requests)
        .filteredOn(request -> request.startsWith("POST /bucket/object?uploadId"))
        .hasSize(1);
  }

  @Test
  void retriesAFirstAttemptThatOutlastedTheRetryTimeout() {
    AtomicLong nowNanos = new AtomicLong();
    Duration timeout = Duration.ofMinutes(1);
    RetryPolicy policy =
        new RetryPolicy(timeout, timeout, timeout, nowNanos::get, delay -> {}, new Random(1));
    String result =
        policy.retryOn(
            ErrorCode.STORE_UNAVAILABLE,
            () -> {
              if (nowNanos.getAndAdd(2 * timeout.toNanos()) == 0) {
                throw TestTable.createOutage();
              }
              return "uploaded";
            });
    assertThat(result).isEqualTo("uploaded");
  }

  @Test
  void signsEachAttemptWithCurrentCredentialsAndAnUnnormalizedKey() {
    responder =
        (request, output) ->
            output.print(formatResponse(requests.size() == 1 ? 503 : 200, "ETag: 1", "content"));
    try (SdkObjectStore store = createStore()) {
      assertThat(store.readObject(Location.of("bucket", "a//../b +%=?#é*~"))).hasSize(7);
    }
    assertThat(requests.get(1))
        .startsWith("GET /bucket/a/%2F../b%20%2B%25%3D%3F%23%C3%A9%2A~ ")
        .contains("token-1");
  }

  private static String formatError(int status, String code) {
    return formatResponse(
        status, "x-amz-request-id: request-7", "<Error><Code>" + code + "</Code></Error>");
  }

  @ParameterizedTest
  @ValueSource(strings = {"BandwidthLimitExceeded", "InternalError", "KMS.ThrottlingException"})
  void retriesTransientErrorWithStatus400(String code) {
    responder =
        (request, output) ->
            output.print(
                requests.size() == 1
                    ? formatError(400, code)
                    : formatResponse(200, "ETag: 1", "a"));
    try (SdkObjectStore store = createStore()) {
      assertThat(store.readObject(OBJECT)).hasSize(1);
    }
  }

  @Test
  void reportsPermanentErrorWithStatus200AndItsRequestId() {
    responder = (request, output) -> output.print(formatError(200, "AccessDenied"));
    try (SdkObjectStore store = createStore()) {
      assertThatThrownBy(() -> store.deleteObjects(List.of(OBJECT)))
          .hasMessageContainingAll("AccessDenied", "request-7");
    }
    assertThat(requests).hasSize(1);
  }

  @Test
  void doesNotTakeAProxys404ForAMissingObject() {
    responder = (request, output) -> output.print(formatResponse(404, "Server: proxy", "no route"));
    try (SdkObjectStore store = createStore()) {
      assertThatThrownBy(() -> store.getObject(OBJECT)).hasMessageContaining("HTTP 404");
    }
  }

  private ObjectStore createStore(boolean usesSdk) {
    return usesSdk ? createStore() : new S3ObjectStore(createSettings(Duration.ofMinutes(1)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takes404OfHeadForAbsenceOnlyWithEvidenceFromStore(boolean usesSdk) {
    ObjectStore store = createStore(usesSdk);
    String gatewayResponse = formatResponse(404, "Server: proxy", "");
    String objectResponse = formatResponse(200, "ETag: 1\r\nContent-Length: 0", "");
    String absenceResponse = formatError(404, "NoSuchKey");

    setResponses(gatewayResponse, gatewayResponse);
    assertThatThrownBy(() -> store.headObject(OBJECT)).hasMessageContaining("HTTP 404");
    setResponses(gatewayResponse, objectResponse, gatewayResponse);
    assertThatThrownBy(() -> store.headObject(OBJECT)).hasMessageContaining("the object exists");
    setResponses(gatewayResponse, objectResponse, objectResponse);
    assertThat(store.headObject(OBJECT)).isPresent();
    setResponses(gatewayResponse, absenceResponse);
    assertThat(store.headObject(OBJECT)).isEmpty();
    setResponses(absenceResponse);
    assertThat(store.headObject(OBJECT)).isEmpty();
    assertThat(requests).hasSize(1);
  }

  private void setResponses(String... responses) {
    requests.clear();
    responder =
        (request, output) ->
            output.print(responses[Math.min(requests.size(), responses.length) - 1]);
  }

  @Test
  void readsAnObjectAgainIfItsChecksumDiffers() {
    responder =
        (request, output) ->
            output.print(
                formatResponse(
                    200,
                    "ETag: 1\r\nx-amz-checksum-crc32c: Nks/tw==",
                    requests.size() == 1 ? "abd" : "abc"));
    try (SdkObjectStore store = createStore()) {
      assertThat(store.readObject(OBJECT)).asString(UTF_8).isEqualTo("abc");
    }
    assertThat(requests.get(0)).contains("x-amz-checksum-mode: ENABLED");
  }

  @ParameterizedTest
  @CsvSource({
    "409, ConditionalRequestConflict, whole",
    "200, ConditionalRequestConflict, whole",
    "404, NoSuchUpload, whole",
    "200, PreconditionFailed,"
  })
  void neverRepeatsACompletionThatCannotSucceed(int status, String code, String expectedEtag) {
    responder =
        (request, output) -> {
          String result =
              request.startsWith("POST /bucket/object?uploads")
                  ? "<InitiateMultipartUploadResult><UploadId>%d</UploadId></InitiateMultipartUploadResult>"
                      .formatted(requests.size())
                  : "<CompleteMultipartUploadResult><ETag>whole</ETag></CompleteMultipartUploadResult>";
          output.print(
              request.startsWith("POST /bucket/object?uploadId=1 ")
                  ? formatError(status, code)
                  : formatResponse(200, "ETag: part", result));
        };
    try (SdkObjectStore store =
        new SdkObjectStore(
            createSettings(Duration.ofMinutes(1)).withMaximumPutBytes(1), SdkOptions.DEFAULT)) {
      assertThat(store.putObject(OBJECT, Payload.of(new byte[2]), WriteCondition.IF_ABSENT))
          .isEqualTo(Optional.ofNullable(expectedEtag));
    }
    assertThat(requests)
        .anyMatch(request -> request.startsWith("DELETE /bucket/object?uploadId=1 "));
  }

  @Test
  void namesTheRegionOfARedirect() {
    responder =
        (request, output) ->
            output.print(formatResponse(301, "x-amz-bucket-region: eu-west-1", ""));
    try (SdkObjectStore store = createStore()) {
      assertThatThrownBy(() -> store.headObject(OBJECT))
          .hasMessageContaining("set AWS_REGION=eu-west-1");
    }
    assertThat(requests).hasSize(1);
  }

  @Test
  void repeatsTheKeysOfABulkDeleteThatWereThrottled() {
    responder =
        (request, output) ->
            output.print(
                formatResponse(
                    200,
                    "Server: stub",
                    requests.size() == 1
                        ? "<DeleteResult><Error><Key>a</Key><Code>SlowDown</Code></Error><Error><Key>b</Key><Code>AccessDenied</Code></Error></DeleteResult>"
                        : "<DeleteResult/>"));
    try (SdkObjectStore store = createStore()) {
      assertThat(
              store.deleteObjects(
                  List.of(Location.of("bucket", "a"), Location.of("bucket", "b"), OBJECT)))
          .extracting(failure -> failure.location().getKey())
          .containsExactly("b");
    }
    assertThat(requests).hasSize(2);
  }

  @Test
  void retriesAfterAProviderTimeoutAndAnExpiredToken() {
    responder =
        (request, output) ->
            output.print(
                request.contains("token-1")
                    ? formatError(400, "ExpiredToken")
                    : formatResponse(200, "ETag: 1", "a"));
    providerTimesOutOnce = true;
    try (SdkObjectStore store = createStore()) {
      assertThat(store.readObject(OBJECT)).hasSize(1);
    }
    assertThat(requests).hasSize(2);
  }

  @Test
  void reportsUnimplementedEncryptionAsInvalidInput() {
    responder = (request, output) -> output.print(formatError(501, "NotImplemented"));
    SdkOptions options = SdkOptions.fromVariables(Map.of("STAGEWRITE_S3_ENCRYPTION", "AES256"));
    try (SdkObjectStore store =
        new SdkObjectStore(createSettings(Duration.ofMinutes(1)), options)) {
      assertThatThrownBy(
              () -> store.putObject(OBJECT, Payload.of(new byte[1]), WriteCondition.NONE))
          .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_INPUT);
    }
  }

  @Test
  void sendsEncryptionAndRequesterPaysHeaders() {
    responder = (request, output) -> output.print(formatResponse(200, "ETag: 1", ""));
    SdkOptions options =
        SdkOptions.fromVariables(
            Map.of("STAGEWRITE_S3_KMS_KEY_ID", "key-1", "STAGEWRITE_S3_REQUESTER_PAYS", "true"));
    try (SdkObjectStore store =
        new SdkObjectStore(createSettings(Duration.ofMinutes(1)), options)) {
      store.putObject(OBJECT, Payload.of(new byte[1]), WriteCondition.NONE);
    }
    assertThat(requests.get(0))
        .contains(
            "x-amz-server-side-encryption: aws:kms",
            "x-amz-server-side-encryption-aws-kms-key-id: key-1",
            "x-amz-request-payer: requester");
  }
}

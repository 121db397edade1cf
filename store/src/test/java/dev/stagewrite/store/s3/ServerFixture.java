package dev.stagewrite.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.store.chunk.EventLoops;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Map;
import java.util.Random;
import java.util.Scanner;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Starts a server on an in-memory backend for each test, with an SDK client that does not retry.
 */
abstract class ServerFixture {
  static final String BUCKET = "warehouse";
  static final Map<String, String> VARIABLES =
      Map.of(
          "AWS_ACCESS_KEY_ID",
          "writer",
          "AWS_SECRET_ACCESS_KEY",
          "writer-secret",
          "STAGEWRITE_READER_ACCESS_KEY_ID",
          "reader",
          "STAGEWRITE_READER_SECRET_ACCESS_KEY",
          "reader-secret",
          "STAGEWRITE_TOKEN",
          "token");
  static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  final Vertx vertx = EventLoops.createVertx(getEventLoopCount());
  final InMemoryKeyValueStore backend = new InMemoryKeyValueStore();
  final S3Server server = createServer(VARIABLES, true);
  final URI endpoint = URI.create("http://127.0.0.1:" + server.getPort());
  final S3Client client =
      buildClient("writer", "writer-secret")
          .overrideConfiguration(
              configuration -> configuration.retryStrategy(AwsRetryStrategy.doNotRetry()))
          .build();

  int getEventLoopCount() {
    return 8;
  }

  int startServer(Map<String, String> variables) {
    return startServer(variables, true);
  }

  int startServer(Map<String, String> variables, boolean allowsFaultInjection) {
    return createServer(variables, allowsFaultInjection).getPort();
  }

  private S3Server createServer(Map<String, String> variables, boolean allowsFaultInjection) {
    return S3Server.start(
            vertx,
            backend,
            S3ServerOptions.fromVariables("127.0.0.1", 0, allowsFaultInjection, variables),
            new PrometheusMeterRegistry(PrometheusConfig.DEFAULT))
        .await();
  }

  @AfterEach
  void stopServer() {
    client.close();
    vertx.close().await();
    assertThat(backend.openWriterCount).hasValue(0);
  }

  S3ClientBuilder buildClient(String accessKey, String secretKey) {
    return S3Client.builder()
        .endpointOverride(endpoint)
        .forcePathStyle(true)
        .region(Region.US_EAST_1)
        .credentialsProvider(
            StaticCredentialsProvider.create(AwsBasicCredentials.create(accessKey, secretKey)));
  }

  String putText(String key, String text) {
    return client
        .putObject(request -> request.bucket(BUCKET).key(key), RequestBody.fromString(text))
        .eTag();
  }

  String getText(String key) {
    return client.getObjectAsBytes(request -> request.bucket(BUCKET).key(key)).asUtf8String();
  }

  HttpResponse<String> sendAdmin(String method, String path, String token, String body)
      throws Exception {
    return sendAdmin(endpoint, method, path, token, body);
  }

  static HttpResponse<String> sendAdmin(
      URI endpoint, String method, String path, String token, String body) throws Exception {
    return HTTP.send(
        HttpRequest.newBuilder(endpoint.resolve("/_admin/" + path))
            .header("Authorization", "Bearer " + token)
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  void setFaults(String json) throws Exception {
    assertThat(sendAdmin("PUT", "faults", "token", json).statusCode()).isEqualTo(200);
  }

  /** Opens a connection, and sends the signed head of a request whose body is {@code content}. */
  Socket sendHead(SdkHttpRequest.Builder builder, String key, String content) throws IOException {
    SdkHttpRequest unsigned = builder.uri(endpoint).encodedPath("/warehouse/" + key).build();
    StringBuilder head =
        new StringBuilder(unsigned.method() + " /warehouse/" + key + " HTTP/1.1\r\n");
    AwsV4HttpSigner.create()
        .sign(
            request ->
                request
                    .identity(AwsCredentialsIdentity.create("writer", "writer-secret"))
                    .request(unsigned)
                    .payload(ContentStreamProvider.fromUtf8String(content))
                    .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                    .putProperty(AwsV4HttpSigner.REGION_NAME, "us-east-1"))
        .request()
        .forEachHeader((name, values) -> head.append(name + ": " + values.get(0) + "\r\n"));
    Socket socket = new Socket(endpoint.getHost(), endpoint.getPort());
    socket.setSoTimeout(15_000);
    socket.setTcpNoDelay(true);
    socket.getOutputStream().write((head + "\r\n").getBytes(UTF_8));
    return socket;
  }

  static String readStatusLine(Socket socket) throws IOException {
    return new Scanner(socket.getInputStream(), UTF_8).nextLine();
  }

  /** The sender must have left no unread byte on the node, whose close would then be a reset. */
  static String readUntilClosed(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }

  static byte[] generateBytes(int sizeBytes) {
    byte[] content = new byte[sizeBytes];
    new Random(sizeBytes).nextBytes(content);
    return content;
  }

  static void assertError(int status, String code, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            S3Exception.class,
            e ->
                assertThat(e.statusCode() + " " + e.awsErrorDetails().errorCode())
                    .isEqualTo(status + " " + code));
  }
}

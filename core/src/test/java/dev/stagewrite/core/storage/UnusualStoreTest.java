package dev.stagewrite.core.storage;

import static dev.stagewrite.core.storage.ObjectStoreContract.assertFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.stagewrite.core.ErrorCode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.auth.credentials.internal.WebIdentityCredentialsUtils;

/** The S3 client against a stub that deviates from S3 in the ways that other stores do. */
class UnusualStoreTest {
  private static final Location OBJECT = Location.of("bucket", "table/object");
  private static final Payload PAYLOAD = Payload.of(new byte[] {1});
  private final Map<String, String> variables =
      new HashMap<>(Map.of("AWS_ACCESS_KEY_ID", "key", "AWS_SECRET_ACCESS_KEY", "secret"));
  private final Set<String> paths = ConcurrentHashMap.newKeySet();
  private volatile Function<HttpExchange, String> responder = this::answerLikeS3;
  private HttpServer server;

  /** A responder returns the status, a space and the body. */
  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          String response = responder.apply(exchange);
          byte[] body = response.substring(4).getBytes(UTF_8);
          exchange.getResponseHeaders().add("ETag", "\"1\"");
          exchange.sendResponseHeaders(
              Integer.parseInt(response.substring(0, 3)), body.length == 0 ? -1 : body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    variables.put("AWS_ENDPOINT_URL", "http://127.0.0.1:" + server.getAddress().getPort() + "/");
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  /** Enforces conditions, and denies deletes. */
  private String answerLikeS3(HttpExchange exchange) {
    if (exchange.getRequestMethod().equals("POST")) {
      return "403 <Error><Code>AccessDenied</Code></Error>";
    }
    if (hasHeader(exchange, "If-Match")) {
      return paths.contains(exchange.getRequestURI().getPath()) ? "412 " : "404 ";
    }
    return !paths.add(exchange.getRequestURI().getPath()) && hasHeader(exchange, "If-None-Match")
        ? "412 "
        : "200 ";
  }

  private static boolean hasHeader(HttpExchange exchange, String name) {
    return exchange.getRequestHeaders().containsKey(name);
  }

  private ObjectStore createStore() {
    return ObjectStores.fromVariables(variables);
  }

  private Optional<String> createObject() {
    return createStore().putObject(OBJECT, PAYLOAD, WriteCondition.IF_ABSENT);
  }

  @Test
  void sendsCacheHintOnlyWithPayloadThatHasIt() {
    Map<String, String> hints = new ConcurrentHashMap<>();
    responder =
        exchange -> {
          Optional.ofNullable(exchange.getRequestHeaders().getFirst("x-stagewrite-cache"))
              .ifPresent(hint -> hints.put(exchange.getRequestURI().getPath(), hint));
          return answerLikeS3(exchange);
        };
    createStore().putObject(OBJECT, PAYLOAD.withCacheBypass(), WriteCondition.NONE);
    createStore().putObject(OBJECT.resolve("cached"), PAYLOAD, WriteCondition.NONE);
    assertThat(hints).isEqualTo(Map.of("/bucket/table/object", "bypass"));
  }

  @Test
  void writesWithoutPermissionToDelete() {
    assertThat(createObject()).isPresent();
  }

  @Test
  void refusesStoreThatIgnoresCondition() {
    Map<String, Predicate<HttpExchange>> defects =
        Map.of(
            "If-Match on a missing key",
                exchange ->
                    hasHeader(exchange, "If-Match")
                        && !paths.contains(exchange.getRequestURI().getPath()),
            "If-Match with a different ETag",
                exchange ->
                    hasHeader(exchange, "If-Match")
                        && paths.contains(exchange.getRequestURI().getPath()),
            "If-None-Match on an existing key",
                exchange ->
                    hasHeader(exchange, "If-None-Match")
                        && paths.contains(exchange.getRequestURI().getPath()));
    defects.forEach(
        (description, isIgnored) -> {
          responder = exchange -> isIgnored.test(exchange) ? "200 " : answerLikeS3(exchange);
          assertFailure(ErrorCode.INVALID_INPUT, description, this::createObject);
        });
    assertThat(paths).allMatch(path -> path.contains(".probe-"));
  }

  @Test
  void probeThatRemainsIsHiddenFile() {
    assertThat(createObject()).isPresent();
    assertThat(paths)
        .filteredOn(path -> !path.equals("/bucket/table/object"))
        .singleElement()
        .asString()
        .startsWith("/bucket/table/.probe-");
  }

  @Test
  void repeatsCheckWhoseProbeWasDeleted() {
    AtomicInteger requestCount = new AtomicInteger();
    responder =
        exchange -> {
          if (requestCount.incrementAndGet() == 3) {
            paths.clear();
          }
          return answerLikeS3(exchange);
        };
    assertThat(createObject()).isPresent();
  }

  @Test
  void usesMd5ForStoreThatRefusesChecksumHeaders() {
    responder =
        exchange ->
            hasHeader(exchange, "x-amz-checksum-crc32c") || !hasHeader(exchange, "Content-MD5")
                ? "400 <Error><Code>InvalidArgument</Code><Message>Unsupported header x-amz-checksum-crc32c</Message></Error>"
                : answerLikeS3(exchange);
    assertFailure(ErrorCode.FAILURE, "STAGEWRITE_S3_CHECKSUM=md5", this::createObject);
    variables.put("STAGEWRITE_S3_CHECKSUM", "md5");
    assertThat(createObject()).isPresent();
  }

  @Test
  void bulkDeleteHasOnlyMd5IfConfigured() {
    variables.put("STAGEWRITE_S3_CHECKSUM", "md5");
    Set<String> headers = ConcurrentHashMap.newKeySet();
    responder =
        exchange -> {
          if (!exchange.getRequestMethod().equals("POST")) {
            return answerLikeS3(exchange);
          }
          headers.addAll(exchange.getRequestHeaders().keySet());
          return "200 <DeleteResult/>";
        };
    assertThat(createStore().deleteObjects(List.of(OBJECT))).isEmpty();
    assertThat(headers).contains("Content-md5").noneMatch(name -> name.contains("checksum"));
  }

  @Test
  void detectsIgnoredRangeAndIfMatch() {
    responder = exchange -> "200 abcd";
    assertThat(createStore().readBytes(OBJECT, "\"1\"", 0, 4)).asString(UTF_8).isEqualTo("abcd");
    assertFailure(
        ErrorCode.OBJECT_CHANGED, "object", () -> createStore().readBytes(OBJECT, null, 1, 4));
    assertFailure(
        ErrorCode.OBJECT_CHANGED, "object", () -> createStore().readBytes(OBJECT, "\"2\"", 0, 4));
  }

  @Test
  void retriesErrorDocumentWithStatus200AndKeepsUnencodedKeys() {
    Iterator<String> responses =
        List.of(
                "200 <Error><Code>InternalError</Code></Error>",
                "502 Bad Gateway",
                "200 <ListBucketResult><Contents><Key>a+%20</Key><Size>1</Size></Contents></ListBucketResult>")
            .iterator();
    responder = exchange -> responses.next();
    assertThat(createStore().listPage(OBJECT, ObjectStore.Depth.DESCENDANTS, null).objects())
        .extracting(object -> object.location().getKey())
        .containsExactly("a+%20");
  }

  @Test
  void usesConfiguredStalenessOfUnknownStore() {
    assertThat(createStore().getListingStaleness(OBJECT)).hasSeconds(10);
    variables.put("STAGEWRITE_S3_LISTING_STALENESS_MS", "250");
    assertThat(createStore().getListingStaleness(OBJECT)).hasMillis(250);
  }

  @Test
  void namesInvalidSettings() {
    Map.of(
            "STAGEWRITE_S3_ENDPOINTS",
            "host:9000",
            "STAGEWRITE_S3_CHECKSUM",
            "sha",
            "STAGEWRITE_S3_LISTING_STALENESS_MS",
            "-1")
        .forEach(
            (name, value) ->
                assertFailure(
                    ErrorCode.INVALID_INPUT,
                    value,
                    () ->
                        S3Settings.fromVariables(
                            Map.of(
                                name,
                                value,
                                "AWS_ACCESS_KEY_ID",
                                "key",
                                "AWS_SECRET_ACCESS_KEY",
                                "secret"))));
  }

  @Test
  void retriesThrottlingWithStatus400() {
    Iterator<String> responses =
        List.of(
                "400 <Error><Code>KMS.ThrottlingException</Code></Error>",
                "400 <Error><Code>PriorRequestNotComplete</Code></Error>",
                "200 content")
            .iterator();
    responder = exchange -> responses.next();
    assertThat(createStore().readObject(OBJECT)).asString(UTF_8).isEqualTo("content");
  }

  @Test
  void refusesTruncatedUploadListingWithoutMarker() {
    responder =
        exchange ->
            "200 <ListMultipartUploadsResult><IsTruncated>true</IsTruncated></ListMultipartUploadsResult>";
    assertFailure(
        ErrorCode.FAILURE, "NextKeyMarker", () -> createStore().listIncompleteUploads(OBJECT));
  }

  /** Compares names only; no request is sent. */
  @Test
  void trustsPublicAuthoritiesForAwsOnly() {
    variables.put("STAGEWRITE_TLS_CA", "cluster.pem");
    S3Settings settings = S3Settings.fromVariables(variables);
    for (String host :
        List.of("s3-fips.us-east-1.amazonaws.com", "s3.cn-north-1.amazonaws.com.cn")) {
      assertThat(settings.findTrustedCertificates(URI.create("https://" + host))).isNull();
    }
    for (String host :
        List.of(
            "store.internal",
            "s3-store-1.us-east-1.elb.amazonaws.com",
            "s3-store-1.elb.us-east-1.amazonaws.com",
            "s3.notamazonaws.com")) {
      assertThat(settings.findTrustedCertificates(URI.create("https://" + host)))
          .hasToString("cluster.pem");
    }
  }

  /** Loads the class by which the SDK's chain detects the module; no request is sent. */
  @Test
  void includesTheModuleForWebIdentities() {
    assertThat(WebIdentityCredentialsUtils.factory()).isNotNull();
  }

  @Test
  void sendsVirtualHostedRequestsThroughAProxy() {
    responder = exchange -> "200 " + exchange.getRequestURI();
    String port = Integer.toString(server.getAddress().getPort());
    variables.putAll(
        Map.of(
            "AWS_ENDPOINT_URL",
            "http://store.localhost:" + port,
            "STAGEWRITE_S3_PATH_STYLE",
            "false"));
    Map<String, String> properties = Map.of("http.proxyHost", "127.0.0.1", "http.proxyPort", port);
    properties.forEach(System::setProperty);
    try {
      assertThat(createStore().readObject(OBJECT))
          .asString(UTF_8)
          .isEqualTo("http://bucket.store.localhost:" + port + "/table/object");
    } finally {
      properties.keySet().forEach(System::clearProperty);
    }
  }
}

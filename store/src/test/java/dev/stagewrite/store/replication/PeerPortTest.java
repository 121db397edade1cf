package dev.stagewrite.store.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.store.backend.Codec;
import dev.stagewrite.store.peer.PeerAuthenticator;
import dev.stagewrite.store.peer.PeerClient;
import dev.stagewrite.store.peer.PeerOperation;
import dev.stagewrite.store.peer.PeerPort;
import dev.stagewrite.store.peer.StoreIdentity;
import dev.stagewrite.store.peer.Topology;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpHeaders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends each invalid request to both peer ports of every node, and then reads a stored value. */
class PeerPortTest {
  private static final int STORE_COUNT = 3;
  private static final byte[] VALUE = TestCluster.createValue(1, 200_000);
  private static TestCluster cluster;
  private static Vertx vertx;
  private static List<PeerClient> clients;
  private static String key;

  @BeforeAll
  static void startCluster(@TempDir Path root) throws IOException {
    cluster = new TestCluster(root, STORE_COUNT);
    cluster.startAll();
    key = cluster.createKeys("key").get(0);
    cluster.putValue(0, key, VALUE);
    waitForOneFileOnEachNode();
    vertx = Vertx.vertx();
    clients =
        Stream.of(PeerPort.values())
            .map(port -> cluster.createClient(vertx, 0, cluster.security, port))
            .toList();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    vertx.close().await();
    cluster.close();
  }

  @AfterEach
  void assertStoreIsIntact() throws IOException {
    waitForOneFileOnEachNode();
    for (int node = 0; node < STORE_COUNT; node++) {
      assertThat(cluster.getValue(node, key)).isEqualTo(VALUE);
      cluster.putValue(node, cluster.createKeys("inline").get(0), new byte[] {1});
    }
  }

  @Test
  void refusesMissingAndWrongTokens() {
    assertRefused(
        "403 peer authentication failed.*",
        request -> {
          request.headers().remove(HttpHeaders.AUTHORIZATION);
          return request.end();
        });
    assertRefused(
        "403 peer authentication failed.*",
        request -> request.putHeader(HttpHeaders.AUTHORIZATION, "Bearer 00").end());
  }

  @ParameterizedTest
  @ValueSource(strings = {"/", "/UNKNOWN/0/", "/GET_TERM/x/", "/GET_TERM/0", "/WRITE_BODY/0/../x"})
  void refusesUnknownPath(String path) {
    assertRefused("404 .* is not a peer operation.*", request -> request.setURI(path).end());
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "APPEND_ENTRIES",
        "REQUEST_VOTE",
        "INSTALL_SNAPSHOT",
        "START_ELECTION",
        "READ_KEYS",
        "READ_BODY"
      })
  void refusesEmptyAndMalformedMessages(PeerOperation operation) {
    String path = "/" + operation + "/0/";
    assertRefused(
        "400 cannot decode the message: .+",
        request -> request.setURI(path).end(Buffer.buffer(new byte[] {-1})));
    // An empty protobuf message is well-formed, so Ratis refuses it.
    assertRefused("(400|503) .+", request -> request.setURI(path).end(Buffer.buffer()));
  }

  @Test
  void refusesOversizedAndUnsizedMessagesBeforeReadingThem() {
    assertRefused(
        "413 .*400000000 bytes.*",
        request -> request.putHeader(HttpHeaders.CONTENT_LENGTH, "400000000").write("x"));
    assertRefused("411 .*Content-Length.*", request -> request.setChunked(true).write("x"));
  }

  @ParameterizedTest
  @CsvSource({"129, keyCount=129", "2000000, Token count"})
  void refusesAReadOfTooManyKeys(int keyCount, String expectedCause) {
    Buffer content = Codec.encodeBuffer(Map.of("keys", Collections.nCopies(keyCount, "")));
    assertRefused("400 .*" + expectedCause + ".*", request -> request.end(content));
  }

  @Test
  void keepsAStoredBodyThatIsSentAgainWithOtherContent() throws IOException {
    Path file = cluster.listBodyFiles(0).get(0);
    Buffer content = Buffer.buffer(new byte[Math.toIntExact(Files.size(file))]);
    String path = "/WRITE_BODY/0/" + file.getFileName();
    assertRefused("503 .* was damaged in transit", request -> request.setURI(path).end(content));
    Buffer intact = Buffer.buffer(Files.readAllBytes(file));
    assertRefused("503 .* is already stored", request -> request.setURI(path).end(intact));
  }

  @Test
  void refusesMalformedBodyId() {
    assertRefused(
        "400 .*'1-2' is not a body id", request -> request.setURI("/WRITE_BODY/0/1-2").end());
  }

  @Test
  void refusesBodyOfAnotherSizeThanItsName() {
    String path = "/WRITE_BODY/0/0-999-0-100000";
    assertRefused("503 .*received 1 of 100008 bytes.*", request -> request.setURI(path).end("x"));
    assertRefused(
        "503 .*received more than 100008 bytes.*",
        request -> request.setURI(path).end(Buffer.buffer(VALUE)));
  }

  /** {@code expected} is a pattern for the status, a space and the body of each response. */
  private static void assertRefused(
      String expected, Function<HttpClientRequest, Future<Void>> sendRequest) {
    for (PeerClient client : clients) {
      for (int node = 0; node < STORE_COUNT; node++) {
        HttpClientRequest request =
            client.openRequest(node, PeerOperation.READ_KEYS, 0, "").await();
        Future<String> refusal =
            request
                .response()
                .compose(
                    response -> response.body().map(body -> response.statusCode() + " " + body));
        request.putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
        assertThat(sendRequest.apply(request).transform(unused -> refusal).await())
            .matches("(?s)" + expected);
        request.connection().close().await();
      }
    }
  }

  private static void waitForOneFileOnEachNode() {
    TestCluster.waitUntil(
        "each node has one complete body and no partial one",
        () ->
            IntStream.range(0, STORE_COUNT)
                .mapToObj(cluster::listBodyFiles)
                .allMatch(
                    files -> files.size() == 1 && files.get(0).getParent().endsWith("bodies")));
  }

  @Test
  void configuredSecretAloneNeitherReadsNorJoins() {
    Topology topology = cluster.getTopology(0);
    PeerClient client =
        new PeerClient(
            vertx,
            topology,
            new PeerAuthenticator(
                topology, cluster.security, () -> new StoreIdentity("", List.of("token"))),
            PeerPort.DATA);
    assertThatThrownBy(() -> client.callPeer(1, PeerOperation.GET_TERM, 0, Buffer.buffer()).await())
        .hasMessageContaining("different stores");
    Buffer request = Codec.encodeBuffer(new IdentityResolver.JoinRequest(0, "challenge"));
    assertThatThrownBy(() -> client.callPeer(2, PeerOperation.JOIN_STORE, 0, request).await())
        .hasMessageContaining("cannot confirm");
  }
}

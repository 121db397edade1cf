package dev.stagewrite.systemtests.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.ConditionCheckingObjectStore;
import dev.stagewrite.core.storage.ListPage;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.ObjectStore.Depth;
import dev.stagewrite.core.storage.ObjectStoreContract;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.S3ObjectStore;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.testing.TestCertificate;
import dev.stagewrite.core.testing.TestTable;
import dev.stagewrite.store.replication.TcpProxy;
import dev.stagewrite.systemtests.s3.InProcessStore.Port;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The contract and the S3 client's own behavior, against the bundled store. */
class S3ObjectStoreTest extends ObjectStoreContract {
  @TempDir static Path directory;
  private static InProcessStore server;
  private static List<Port> ports;
  private final Location root = Location.of("warehouse", UUID.randomUUID().toString());
  private final Port port = ports.get(0);
  private S3ObjectStore store =
      new S3ObjectStore(InProcessStore.createSettings(Map.of(), port.endpoint()));

  @BeforeAll
  static void startServer() throws Exception {
    server = new InProcessStore(directory.resolve("store"));
    ports = Stream.generate(() -> server.openPort(Map.of())).limit(2).toList();
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @AfterEach
  void clearFaults() throws Exception {
    store.close();
    for (Port each : ports) {
      each.setFaults("{}");
    }
  }

  @Override
  protected ObjectStore getStore() {
    return store;
  }

  @Override
  protected Location getRoot() {
    return root;
  }

  private void connectTo(Map<String, String> variables, URI... endpoints) {
    store = new S3ObjectStore(InProcessStore.createSettings(variables, endpoints));
  }

  /** Generates the certificate, and opens a port that presents it. */
  private static URI openTlsPort(Path certificate) throws Exception {
    Path key = Path.of(certificate + ".key");
    TestCertificate.writeFiles(certificate, key);
    return server
        .openPort(
            Map.of(
                "STAGEWRITE_TLS_CERTIFICATE",
                certificate.toString(),
                "STAGEWRITE_TLS_KEY",
                key.toString()))
        .endpoint();
  }

  @Test
  void publishesEachAppendOnceDespiteLostResponsesAndFailedListings() throws Exception {
    String faults =
        "{\"seed\":3,\"lostResponseRate\":0.5,\"conflictRate\":0.1,\"listingFailureRate\":%d}";
    port.setFaults(faults.formatted(0));
    Table table = Table.at(Environment.of(new ConditionCheckingObjectStore(store)), root);
    for (int version = 1; version <= 4; version++) {
      Job job =
          new JobOpener(table, TestTable.RANGE_SIZE, Duration.ofDays(1))
              .openJob(
                  "job-" + version,
                  Map.of(),
                  head ->
                      JobDefinition.of(
                          WriteMode.APPEND,
                          SchemaAssigner.assignDefinition(
                              TestTable.SCHEMA, List.of(), WriteMode.APPEND, head),
                          3))
              .job();
      if (version == 1) {
        // Only opening the first job of a table needs a listing.
        port.setFaults(faults.formatted(1));
      }
      IntStream.range(0, 3).forEach(index -> TestTable.stageBatch(job, index, "row"));
      assertThat(new Committer(job).commitJob().version()).isEqualTo(version);
    }
    assertThat(table.loadHead().metadata().snapshots())
        .extracting(snapshot -> snapshot.summary().get("total-records"))
        .containsExactly("3", "6", "9", "12");
  }

  @Test
  void retriesUnavailabilityAndConflicts() throws Exception {
    port.setFaults("{\"seed\":1,\"unavailableRate\":0.3,\"conflictRate\":0.3}");
    for (int index = 0; index < 20; index++) {
      assertThat(putText("key-" + index, "text", WriteCondition.IF_ABSENT)).isPresent();
      assertThat(getText("key-" + index)).isEqualTo("text");
    }
  }

  @Test
  void reportsOwnWriteAsRefusedAfterLostResponse() throws Exception {
    port.setFaults("{\"lostResponseRate\":1}");
    assertThat(putText("key", "first", WriteCondition.IF_ABSENT)).isEmpty();
    assertThat(
            putText(
                "key",
                "second",
                WriteCondition.ifUnchanged(
                    store.headObject(root.resolve("key")).orElseThrow().etag())))
        .isEmpty();
    assertThat(getText("key")).isEqualTo("second");
  }

  @Test
  void listsThroughEmptyAndShortPages() throws Exception {
    List<String> names = IntStream.range(10, 40).mapToObj(index -> "\u00e9" + index).toList();
    names.forEach(name -> putText(name, name, WriteCondition.NONE));
    port.setFaults("{\"emptyPageRate\":1}");
    ListPage first = store.listPage(root, Depth.DESCENDANTS, null);
    assertThat(first.objects()).isEmpty();
    assertThat(first.nextToken()).isNotEmpty();
    port.setFaults("{\"seed\":2,\"emptyPageRate\":0.5,\"listingPageSize\":3}");
    assertThat(listNames(root, Depth.DESCENDANTS)).isEqualTo(names);
  }

  @Test
  void deletesOnlyUnchangedObject() {
    Location location = root.resolve("key");
    putText("key", "old", WriteCondition.NONE);
    String oldEtag = store.headObject(location).orElseThrow().etag();
    putText("key", "new", WriteCondition.NONE);

    assertThat(store.deleteUnchangedObject(location, oldEtag)).isFalse();

    String newEtag = store.headObject(location).orElseThrow().etag();
    assertThat(store.deleteUnchangedObject(location, newEtag)).isTrue();
    assertThat(store.headObject(location)).isEmpty();
    assertThat(store.deleteUnchangedObject(location, newEtag)).isFalse();
  }

  @Test
  void reportsKeysThatWereNotDeletedAndAdvertisedStaleness() throws Exception {
    port.setFaults("{\"deleteFailureRate\":1,\"listingStalenessMillis\":1234}");
    assertThat(store.deleteObjects(List.of(root.resolve("key"))))
        .extracting(ObjectStore.DeleteFailure::location)
        .containsExactly(root.resolve("key"));
    assertThat(store.getListingStaleness(root)).hasMillis(1234);
  }

  @Test
  void uploadsLargePayloadInParts() throws Exception {
    store =
        new S3ObjectStore(
            InProcessStore.createSettings(Map.of(), port.endpoint()).withMaximumPutBytes(5 << 20));
    byte[] content = generateBytes(11 << 20);
    Payload payload =
        Payload.of(
            List.of(
                ByteBuffer.wrap(content, 0, 7_000_000),
                ByteBuffer.wrap(content, 7_000_000, content.length - 7_000_000)));
    Location location = root.resolve("large");
    String etag = store.putObject(location, payload, WriteCondition.IF_ABSENT).orElseThrow();
    assertThat(etag).endsWith("-3\"");
    assertThat(store.putObject(location, payload, WriteCondition.IF_ABSENT)).isEmpty();
    assertThat(store.readBytes(location, etag, 0, content.length)).isEqualTo(content);
    assertThat(store.listIncompleteUploads(root)).isEmpty();

    // The responses that carry the upload ids are lost, which leaves the uploads incomplete.
    port.setFaults("{\"lostResponseRate\":1}");
    store =
        new S3ObjectStore(
            InProcessStore.createSettings(
                    Map.of("STAGEWRITE_S3_RETRY_TIMEOUT_MS", "0"), port.endpoint())
                .withMaximumPutBytes(5 << 20));
    assertFailure(
        ErrorCode.STORE_UNAVAILABLE,
        "large",
        () -> store.putObject(location, payload, WriteCondition.NONE));
    port.setFaults("{}");
    List<ObjectStore.IncompleteUpload> uploads = store.listIncompleteUploads(root);
    assertThat(uploads)
        .extracting(ObjectStore.IncompleteUpload::location)
        .containsExactly(location);
    store.abortUpload(uploads.get(0));
    store.abortUpload(uploads.get(0));
    assertThat(store.listIncompleteUploads(root)).isEmpty();
  }

  @Test
  void worksWithClockThatIsHoursOff() {
    for (int hours : new int[] {-30, 5}) {
      try (S3ObjectStore skewed =
          new S3ObjectStore(
              InProcessStore.createSettings(Map.of(), port.endpoint()),
              Clock.offset(Clock.systemUTC(), Duration.ofHours(hours)))) {
        assertThat(skewed.headObject(root.resolve("key" + hours))).isEmpty();
        assertThat(
                skewed.putObject(
                    root.resolve("key" + hours), Payload.of(new byte[1]), WriteCondition.IF_ABSENT))
            .isPresent();
      }
    }
  }

  @Test
  void namesWrongCredentialsAndMissingBucket() {
    assertFailure(
        ErrorCode.INVALID_INPUT,
        "Bucket 'missing'",
        () -> store.getObject(Location.of("missing", "key")));
    assertFailure(
        ErrorCode.INVALID_INPUT,
        "Bucket 'missing'",
        () -> store.getListingStaleness(Location.of("missing", "key")));
    connectTo(Map.of("AWS_SECRET_ACCESS_KEY", "wrong"), port.endpoint());
    assertFailure(ErrorCode.ACCESS_DENIED, "SignatureDoesNotMatch", () -> getText("key"));
    assertFailure(
        ErrorCode.ACCESS_DENIED,
        "AWS_SECRET_ACCESS_KEY",
        () -> store.headObject(root.resolve("key")));
  }

  @Test
  void avoidsPausedEndpointAndReturnsToIt() throws Exception {
    Port other = ports.get(1);
    byte[] content = generateBytes(20_000_000);
    try (TcpProxy proxy = new TcpProxy(0, other.endpoint().getPort())) {
      proxy.setBlocked(true);
      connectTo(
          Map.of("STAGEWRITE_S3_STALL_TIMEOUT_MS", "500"),
          port.endpoint(),
          URI.create("http://127.0.0.1:" + proxy.getPort()));
      // One of two consecutive writes goes to the paused endpoint, and blocks in the middle of its
      // body.
      for (int index = 0; index < 2; index++) {
        store.putObject(root.resolve("large"), Payload.of(content), WriteCondition.NONE);
      }
      assertThat(store.readObject(root.resolve("large"))).isEqualTo(content);
      putText("key", "text", WriteCondition.NONE);
      long countBefore = other.countRequests("get_object");
      proxy.setBlocked(false);
      while (other.countRequests("get_object") < countBefore + 10) {
        assertThat(getText("key")).isEqualTo("text");
      }
    }
  }

  @Test
  void avoidsDeadRefusingAndSlowEndpoints() throws Exception {
    putText("key", "text", WriteCondition.NONE);
    Port other = ports.get(1);
    try (TcpProxy dead = new TcpProxy(0, port.endpoint().getPort())) {
      connectTo(
          Map.of(),
          URI.create("http://127.0.0.1:" + dead.getPort()),
          port.endpoint(),
          other.endpoint());
      for (int index = 0; index < 30; index++) {
        getText("key");
      }
    }
    for (String faults : List.of("{\"requestLatencyMillis\":1000}", "{\"unavailableRate\":1}")) {
      other.setFaults(faults);
      long countBefore = other.countRequests("get_object");
      for (int index = 0; index < 100; index++) {
        assertThat(getText("key")).isEqualTo("text");
      }
      assertThat(other.countRequests("get_object") - countBefore).isLessThan(10);
    }
  }

  @Test
  void extendsTimeoutForStoreThatIsSlowEverywhere() throws Exception {
    port.setFaults("{\"requestLatencyMillis\":300}");
    connectTo(Map.of("STAGEWRITE_S3_STALL_TIMEOUT_MS", "100"), port.endpoint());
    assertThat(store.headObject(root.resolve("key"))).isEmpty();
  }

  @Test
  void stopsWaitingWhenInterrupted() throws Exception {
    port.setFaults("{\"requestLatencyMillis\":3600000}");
    Thread.currentThread().interrupt();
    assertFailure(ErrorCode.FAILURE, "interrupted", () -> getText("key"));
    assertThat(Thread.interrupted()).isTrue();
  }

  @Test
  void trustsOnlyConfiguredCertificateAuthority() throws Exception {
    Path certificate = directory.resolve(root.getName() + ".pem");
    URI endpoint = openTlsPort(certificate);
    connectTo(Map.of(), endpoint);
    assertFailure(ErrorCode.FAILURE, "STAGEWRITE_TLS_CA", () -> getText("key"));
    Map<String, String> trust = Map.of("STAGEWRITE_TLS_CA", certificate.toString());
    connectTo(trust, URI.create("https://localhost:" + endpoint.getPort()));
    assertFailure(ErrorCode.FAILURE, "STAGEWRITE_TLS_CA", () -> getText("key"));
    connectTo(trust, endpoint);
    byte[] content = generateBytes(3_000_000);
    store.putObject(root.resolve("key"), Payload.of(content), WriteCondition.NONE);
    assertThat(store.readObject(root.resolve("key"))).isEqualTo(content);
  }

  @Test
  void servesPythonClients() throws Exception {
    String python = System.getenv("STAGEWRITE_PYTHON");
    assumeTrue(python != null, "STAGEWRITE_PYTHON is not set; run bin/test");
    Path certificate = directory.resolve(root.getName() + ".pem");
    URI tlsEndpoint = openTlsPort(certificate);
    Path script =
        Path.of(
            System.getProperty("stagewrite.project-directory"),
            "system-tests/src/test/python/check_s3_clients.py");
    ProcessBuilder builder =
        new ProcessBuilder(
                python,
                script.toString(),
                port.endpoint().toString(),
                tlsEndpoint.toString(),
                certificate.toString())
            .redirectErrorStream(true);
    builder.environment().putAll(InProcessStore.CREDENTIALS);
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  @Test
  void usesOtherEndpointsWhileOneCertificateIsRefused() throws Exception {
    Path certificate = directory.resolve(root.getName() + ".pem");
    connectTo(
        Map.of("STAGEWRITE_TLS_CA", certificate.toString()),
        openTlsPort(directory.resolve(root.getName() + "-refused.pem")),
        openTlsPort(certificate));
    for (int index = 0; index < 4; index++) {
      assertThat(putText("key" + index, "text", WriteCondition.IF_ABSENT)).isPresent();
    }
  }

  @Test
  void namesObjectWithoutIntactCopy() throws Exception {
    byte[] content = generateBytes(7_654_321);
    store.putObject(root.resolve("lost"), Payload.of(content), WriteCondition.NONE);
    try (Stream<Path> files = Files.walk(directory.resolve("store/groups/0/bodies"))) {
      Path file =
          files
              .filter(path -> path.toString().contains("-" + content.length + "-"))
              .findAny()
              .orElseThrow();
      byte[] stored = Files.readAllBytes(file);
      // The response has begun when the store reaches this byte.
      stored[7_000_000] ^= 1;
      Files.write(file, stored);
    }
    assertFailure(
        ErrorCode.CORRUPT_DATA,
        root.resolve("lost").toString(),
        () -> store.readObject(root.resolve("lost")));
    assertThat(store.readBytes(root.resolve("lost"), null, 0, 100))
        .isEqualTo(Arrays.copyOf(content, 100));
  }
}

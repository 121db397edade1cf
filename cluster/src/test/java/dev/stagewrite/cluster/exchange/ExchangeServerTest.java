package dev.stagewrite.cluster.exchange;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.cluster.http.ExchangeServer;
import dev.stagewrite.cluster.http.ServerSettings;
import dev.stagewrite.cluster.testing.ClusterFixture;
import dev.stagewrite.core.exchange.AdoptionRequest;
import dev.stagewrite.core.exchange.ExchangeDirectory;
import dev.stagewrite.core.exchange.ExchangeMode;
import dev.stagewrite.core.exchange.ExchangeSettings;
import dev.stagewrite.core.exchange.ExchangeSignature;
import dev.stagewrite.core.exchange.ExchangeStorage;
import dev.stagewrite.core.exchange.FileRange;
import dev.stagewrite.core.exchange.RangeRead;
import dev.stagewrite.core.exchange.WorkerAddress;
import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.LocalObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.ScratchDirectory;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads many ranges of one worker's files. */
class ExchangeServerTest {
  private static final String TOKEN = ClusterFixture.TOKEN;
  private static final String HOST = "127.0.0.1";
  private static final Location TABLE = Location.parse("s3://warehouse/table");

  /** Fails, so that the cleaner keeps the files of the job, which does not exist. */
  private final ObjectStore store =
      new InterceptingObjectStore() {
        @Override
        protected <T> T intercept(
            Operation operation, Location location, Function<ObjectStore, T> request) {
          throw new IllegalStateException("Unexpected store request for " + location);
        }
      };

  private final List<Operation> operations = new ArrayList<>();
  private final ObjectStore localStore = new LocalObjectStore();
  private final ObjectStore countingStore =
      new InterceptingObjectStore() {
        @Override
        protected <T> T intercept(
            Operation operation, Location location, Function<ObjectStore, T> request) {
          operations.add(operation);
          return request.apply(localStore);
        }
      };

  @TempDir private Path directory;
  private ExchangeServer server;
  private ExchangeSettings settings;

  @BeforeEach
  void startServer() {
    server =
        new ExchangeServer(
            Environment.of(store),
            new ServerSettings(HOST, 0, TOKEN, null, null, null),
            HOST,
            directory);
    settings = server.toSettings(ExchangeMode.WORKERS);
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void rangesShareRequestsAndMissingFilesAreReportedSeparately() {
    Map<String, String> variables = Map.of("STAGEWRITE_TOKEN", TOKEN);
    ExchangeStorage writer = ExchangeStorage.fromVariables(settings, variables);
    ExchangeStorage reader =
        ExchangeStorage.fromVariables(
            new ExchangeSettings(
                ExchangeMode.WORKERS, "unused", new WorkerAddress(false, HOST, 1, "0")),
            variables);
    byte[] content = new byte[1_200_000];
    new Random(1).nextBytes(content);
    List<RangeRead> reads = new ArrayList<>();
    List<ByteBuffer> results = new ArrayList<>();
    Set<Location> missing = new HashSet<>();
    for (int index = 0; index < 140; index++) {
      int length = index == 1 ? 1_100_000 : index % 9 == 0 ? 200_000 : 1 + index;
      String name = "stage/00/" + index;
      Location location =
          writer.writeObject(
              store,
              new ExchangeDirectory.Owner(TABLE, "job", 0, 1),
              (suffix, storedBytes) -> TABLE.resolve(name + suffix),
              Payload.of(Arrays.copyOf(content, Math.max(270_000, index + length))),
              true,
              1);
      if (index % 50 == 0) {
        location = new Location(location.uri().replace("/00/", "/01/"));
        missing.add(location);
      }
      ByteBuffer result = ByteBuffer.allocate(length);
      results.add(result);
      reads.add(new RangeRead(location, index, length, (position, data) -> result.put(data)));
    }

    List<List<RangeRead>> requests = ExchangeStorage.groupReads(reads);
    Set<Location> lost = new HashSet<>();
    requests.forEach(request -> lost.addAll(reader.readRanges(store, request).keySet()));

    assertThat(requests).map(List::size).containsExactly(1, 128, 11);
    assertThat(lost).isEqualTo(missing);
    for (int index = 0; index < reads.size(); index++) {
      RangeRead read = reads.get(index);
      assertThat(results.get(index).flip())
          .isEqualTo(
              ByteBuffer.wrap(
                  content, index, missing.contains(read.location()) ? 0 : (int) read.length()));
    }
  }

  @Test
  void smallObjectHasACachedCopyAndIsReadFromTheStoreOnce() {
    ExchangeStorage storage =
        ExchangeStorage.fromVariables(settings, Map.of("STAGEWRITE_TOKEN", TOKEN));
    byte[] content = new byte[100_000];
    new Random(1).nextBytes(content);
    Location location =
        storage.writeObject(
            countingStore,
            new ExchangeDirectory.Owner(TABLE, "job", 0, 1),
            (suffix, storedBytes) -> Location.of(directory).resolve("stage/00/0" + suffix),
            Payload.of(content),
            false,
            200);
    operations.clear();

    ByteBuffer result = ByteBuffer.allocate(content.length);
    for (int offset = 0; offset < content.length; offset += 500) {
      RangeRead read =
          new RangeRead(
              location, offset, 500, (position, data) -> result.put(data), content.length);
      assertThat(storage.readRanges(countingStore, List.of(read))).isEmpty();
    }

    assertThat(result.flip()).isEqualTo(ByteBuffer.wrap(content));
    assertThat(operations).hasSize(1);
    assertThat(storage.findCachedCopy(location)).isPresent();
    storage.evictObject(location);
    storage.readRanges(
        countingStore,
        List.of(new RangeRead(location, 0, 1, (position, data) -> {}, content.length)));
    assertThat(operations).hasSize(2);
  }

  @Test
  void largeStoredObjectIsCopiedToDiskAfterRepeatedShortReads() throws IOException {
    ExchangeStorage storage =
        ExchangeStorage.fromVariables(settings, Map.of("STAGEWRITE_TOKEN", TOKEN));
    byte[] content = new byte[2 << 20];
    new Random(1).nextBytes(content);
    Location location = Location.of(directory).resolve("stage/00/0");
    localStore.putObject(location, Payload.of(content), WriteCondition.NONE);
    ExchangeDirectory.Owner owner = new ExchangeDirectory.Owner(TABLE, "job", 0, 1);
    IntSupplier requestCounter =
        () -> {
          operations.clear();
          ByteBuffer result = ByteBuffer.allocate(content.length);
          for (int offset = 0; offset < content.length; offset += 8192) {
            RangeRead read =
                new RangeRead(
                    location,
                    offset,
                    8192,
                    (position, data) -> result.put(data),
                    content.length,
                    owner);
            assertThat(storage.readRanges(countingStore, List.of(read))).isEmpty();
          }
          assertThat(result.flip()).isEqualTo(ByteBuffer.wrap(content));
          return operations.size();
        };

    assertThat(requestCounter.getAsInt()).isEqualTo(17);
    assertThat(requestCounter.getAsInt()).isZero();
    storage.evictObject(location);
    assertThat(requestCounter.getAsInt()).isEqualTo(17);
    ScratchDirectory.deleteRecursively(
        requireNonNull(
            new ExchangeDirectory(Path.of(settings.directory())).listStages().get(owner)));
    assertThat(requestCounter.getAsInt()).as("without the copy").isEqualTo(256);
  }

  @Test
  void refusesUnsignedMalformedAndOversizedRequests() throws Exception {
    String file = ("/" + "0".repeat(32)).repeat(2);
    String range = file + ",0,1";
    assertThat(requestStatus(range, range)).isEqualTo(200);
    assertThat(requestStatus(range + range, range)).isEqualTo(403);
    for (String path :
        List.of(
            file,
            file + ",0,0",
            file + ",-1,1",
            range + "/stage.json,0,1",
            range.repeat(FileRange.MAXIMUM_COUNT + 1))) {
      assertThat(requestStatus(path, path)).as(path).isEqualTo(400);
    }
    assertThat(requestStatus(range.repeat(300), range)).isEqualTo(414);
    String adoption = AdoptionRequest.formatPath(new byte[] {1});
    assertThat(requestStatus(adoption, range)).isEqualTo(403);
    assertThat(requestStatus(adoption, adoption)).as("with another body").isEqualTo(400);
  }

  private int requestStatus(String path, String signedPath) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create("http://" + HOST + ":" + settings.address().port() + path))
            .header("Authorization", ExchangeSignature.signPath(TOKEN, signedPath))
            .build();
    return HttpClient.newHttpClient()
        .send(request, HttpResponse.BodyHandlers.discarding())
        .statusCode();
  }
}

package dev.stagewrite.core.exchange;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.exchange.AdoptionRequest.Item;
import dev.stagewrite.core.exchange.AdoptionRequest.State;
import dev.stagewrite.core.exchange.AdoptionRequest.Status;
import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.LocalObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Readers and adopters on a simulated clock, which count their requests to the store. */
class AdoptedReadsTest implements AdoptedReads.Adopters {
  private static final int READER_COUNT = 600;
  private static final byte[] CONTENT = new byte[1000];

  private record Node(ExchangeDirectory directory, ObjectAdopter adopter) {}

  private final Map<WorkerAddress, Node> nodes = new HashMap<>();
  private final Set<WorkerAddress> killedNodes = new HashSet<>();
  private final List<WorkerAddress> storeReaders = new ArrayList<>();
  private final ObjectStore store = new LocalObjectStore();
  private Predicate<WorkerAddress> isCutOff = address -> false;
  private long nowNanos;
  private int directReadCount;
  private int adoptionRequestCount;
  @TempDir private Path directory;
  private ExchangeDirectory.Owner owner;
  private Location stagePrefix;
  private Location object;

  @BeforeEach
  void createCluster() throws IOException {
    owner = new ExchangeDirectory.Owner(Location.of(directory), "job", 0, 1);
    stagePrefix = Location.of(directory).resolve("stage");
    object = writeObject("0");
    for (int index = 0; index < 64; index++) {
      WorkerAddress address = new WorkerAddress(false, "worker", 1, Integer.toHexString(index));
      ExchangeDirectory disk =
          new ExchangeDirectory(Files.createDirectory(directory.resolve("disk" + index)));
      ObjectStore link =
          new InterceptingObjectStore() {
            @Override
            protected <T> T intercept(
                Operation operation, Location location, Function<ObjectStore, T> request) {
              storeReaders.add(address);
              if (isCutOff.test(address)) {
                throw StagewriteException.of(ErrorCode.STORE_UNAVAILABLE, "Injected outage");
              }
              return request.apply(store);
            }
          };
      nodes.put(
          address,
          new Node(
              disk,
              new ObjectAdopter(
                  link, disk, address, unused -> stagePrefix, Runnable::run, () -> nowNanos)));
    }
  }

  @Test
  void eachObjectIsReadOnceAndAdoptersShareTheObjects() throws IOException {
    List<Location> objects = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      objects.add(writeObject("object" + index));
    }
    for (int readerIndex = 0; readerIndex < 20; readerIndex++) {
      for (Location location : objects) {
        assertThat(readObject(location)).isTrue();
      }
    }
    assertThat(storeReaders).hasSize(200);
    assertThat(Set.copyOf(storeReaders)).hasSizeGreaterThan(50);
    assertThat(directReadCount).isZero();
  }

  @Test
  void eachLostAdopterCostsOneMoreRead() throws IOException {
    for (int lossCount = 0; lossCount < 5; lossCount++) {
      readWithAllReaders();
      assertThat(storeReaders).hasSize(lossCount + 1);
      killedNodes.add(storeReaders.get(lossCount));
    }
    assertThat(directReadCount).isZero();
  }

  @Test
  void damagedOrEvictedCopyIsReplacedByTheNextAdopter() throws IOException {
    readWithAllReaders();
    Files.write(getCopyFile(storeReaders.get(0)), new byte[CONTENT.length]);
    readWithAllReaders();
    Files.delete(getCopyFile(storeReaders.get(1)));
    readWithAllReaders();
    assertThat(storeReaders).hasSize(3).doesNotHaveDuplicates();
    assertThat(directReadCount).isZero();

    Files.delete(getCopyFile(storeReaders.get(2)));
    assertThat(readObject(object)).isTrue();
    assertThat(directReadCount).isOne();
  }

  @Test
  void adoptersWithoutStoreDelayOnlyTheFirstReaders() throws IOException {
    isCutOff = address -> storeReaders.stream().distinct().limit(3).anyMatch(address::equals);
    readWithAllReaders();
    assertThat(Set.copyOf(storeReaders)).hasSize(4);
    assertThat(directReadCount).isZero();
    assertThat(Duration.ofNanos(nowNanos)).isLessThan(Duration.ofSeconds(30));
  }

  @Test
  void outageOfFiveMinutesInvolvesFewAdopters() throws IOException {
    isCutOff = address -> nowNanos < Duration.ofMinutes(5).toNanos();
    readWithAllReaders();
    assertThat(Set.copyOf(storeReaders)).hasSize(8);
    assertThat(directReadCount).isZero();
  }

  @Test
  void missingObjectIsLostUntilItAppears() throws IOException {
    store.deleteObjects(List.of(object));
    for (int index = 0; index < 50; index++) {
      assertThat(readObject(object)).isFalse();
    }
    assertThat(storeReaders).hasSize(1);

    writeObject("0");
    nowNanos += Duration.ofSeconds(2).toNanos();
    assertThat(readObject(object)).isTrue();
    assertThat(directReadCount).isZero();
  }

  @Test
  void storeServesReadersThatReachNoAdopter() throws IOException {
    killedNodes.addAll(nodes.keySet());
    assertThat(readObject(object)).isTrue();
    assertThat(directReadCount).isOne();
    assertThat(adoptionRequestCount).isEqualTo(8);
  }

  @Test
  void adopterRefusesForeignKeysAndObjectsThatWouldFillItsDisk() {
    List<WorkerAddress> addresses = listAdopters();
    ObjectAdopter adopter = requireNonNull(nodes.get(addresses.get(0))).adopter();
    List<Item> items =
        List.of(
            new Item(Location.of(directory).resolve("other/00/0"), 1), new Item(object, 1L << 60));
    assertThat(adopter.adoptObjects(new AdoptionRequest(addresses.get(0), owner, items)))
        .map(Status::state)
        .containsExactly(State.REFUSED, State.REFUSED);
    assertThat(
            adopter.adoptObjects(
                new AdoptionRequest(addresses.get(1), owner, List.of(new Item(object, 1)))))
        .map(Status::state)
        .containsExactly(State.REFUSED);
    assertThat(storeReaders).isEmpty();
  }

  private Location writeObject(String name) {
    new Random(1).nextBytes(CONTENT);
    Location location = stagePrefix.resolve("00/" + name);
    store.putObject(location, Payload.of(CONTENT), WriteCondition.NONE);
    return location;
  }

  private void readWithAllReaders() throws IOException {
    for (int index = 0; index < READER_COUNT; index++) {
      assertThat(readObject(object)).isTrue();
    }
  }

  private Path getCopyFile(WorkerAddress adopter) {
    return requireNonNull(nodes.get(adopter))
        .directory()
        .getFile(AdoptionRequest.getCopyLocation(object, adopter));
  }

  /** Runs one fetch of a new reader, and returns false if the object is lost. */
  private boolean readObject(Location location) throws IOException {
    AdoptedReads reads =
        new AdoptedReads(
            this, owner, Parallelism.SEQUENTIAL, duration -> nowNanos += duration.toNanos());
    while (true) {
      Location copy = reads.selectCopy(location, CONTENT.length, 1);
      WorkerAddress holder = WorkerAddress.findHolder(copy).orElse(null);
      directReadCount += holder == null ? 1 : 0;
      Path file =
          holder == null
              ? copy.toPath()
              : requireNonNull(nodes.get(holder)).directory().getFile(copy);
      if (!killedNodes.contains(holder)
          && !Files.notExists(file)
          && Arrays.equals(Files.readAllBytes(file), CONTENT)) {
        return true;
      }
      if (!reads.resolveFailures(Map.of(copy, "unreadable"), () -> {}).isEmpty()) {
        return false;
      }
    }
  }

  @Override
  public boolean shouldAdopt(Item item, long length) {
    return true;
  }

  /** Includes the killed ones, whose loss the readers have to discover. */
  @Override
  public List<WorkerAddress> listAdopters() {
    return List.copyOf(nodes.keySet());
  }

  @Override
  public Optional<List<Status>> requestAdoption(AdoptionRequest request) {
    adoptionRequestCount++;
    return Optional.ofNullable(nodes.get(request.adopter()))
        .filter(node -> !killedNodes.contains(request.adopter()))
        .map(node -> node.adopter().adoptObjects(request));
  }
}

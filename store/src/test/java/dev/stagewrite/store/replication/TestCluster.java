package dev.stagewrite.store.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.store.PortReservation;
import dev.stagewrite.store.backend.CachePolicy;
import dev.stagewrite.store.backend.KeyValueStore;
import dev.stagewrite.store.backend.KeyValueStore.Condition;
import dev.stagewrite.store.backend.KeyValueStore.Entry;
import dev.stagewrite.store.backend.KeyValueStore.Outcome;
import dev.stagewrite.store.backend.StoreException;
import dev.stagewrite.store.backend.WriteHints;
import dev.stagewrite.store.chunk.EventLoops;
import dev.stagewrite.store.disk.DataDirectory;
import dev.stagewrite.store.disk.DurableFiles;
import dev.stagewrite.store.disk.StorageSettings;
import dev.stagewrite.store.peer.PeerAuthenticator;
import dev.stagewrite.store.peer.PeerClient;
import dev.stagewrite.store.peer.PeerPort;
import dev.stagewrite.store.peer.PeerSecurity;
import dev.stagewrite.store.peer.StoreIdentity;
import dev.stagewrite.store.peer.Topology;
import dev.stagewrite.store.raft.Replica;
import dev.stagewrite.store.state.GroupState;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.file.OpenOptions;
import io.vertx.core.http.HttpServer;
import io.vertx.core.net.HostAndPort;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.util.introspection.FieldSupport;

/** Store nodes in this process, with a proxy on every link. */
final class TestCluster implements AutoCloseable {
  static final StorageSettings SETTINGS =
      new StorageSettings(
          64L << 20,
          2,
          Duration.ofMillis(200),
          Duration.ofMillis(300),
          Duration.ofHours(1),
          1 << 20);
  static final PeerSecurity SECURITY = new PeerSecurity("test-secret", null, null);
  private static final String HOST = "127.0.0.1";
  private static final Duration TIMEOUT = Duration.ofSeconds(120);

  private record Node(Vertx vertx, ReplicatedStore store) {}

  private record Link(int source, int target, boolean isData, TcpProxy proxy) {}

  private final Path root;
  private final int nodeCount;
  private final PortReservation ports;
  private final Map<Integer, Node> nodes = new ConcurrentHashMap<>();
  private final List<Link> links = new ArrayList<>();
  StorageSettings settings = SETTINGS;
  PeerSecurity security = SECURITY;

  TestCluster(Path root, int nodeCount) throws IOException {
    this.root = root;
    this.nodeCount = nodeCount;
    ports = new PortReservation(2 * nodeCount * nodeCount);
    for (int source = 0; source < nodeCount; source++) {
      for (int target = 0; target < nodeCount; target++) {
        for (int offset = 0; source != target && offset < 2; offset++) {
          links.add(
              new Link(
                  source,
                  target,
                  offset == 1,
                  new TcpProxy(
                      getPort(source, target) + offset, getPort(target, target) + offset)));
        }
      }
    }
  }

  int getPort(int source, int target) {
    return ports.getFirstPort() + 2 * (source * nodeCount + target);
  }

  Topology getTopology(int node) {
    return new Topology(
        IntStream.range(0, nodeCount)
            .mapToObj(target -> HostAndPort.create(HOST, getPort(node, target)))
            .toList(),
        node);
  }

  /** Returns a client with the store identity of {@code node}. */
  PeerClient createClient(Vertx vertx, int node, PeerSecurity clientSecurity, PeerPort port) {
    try {
      StoreIdentity identity =
          new StoreIdentity(
              Files.readAllLines(getDirectory(node).resolve("format")).get(1), List.of());
      return new PeerClient(
          vertx,
          getTopology(node),
          new PeerAuthenticator(getTopology(node), clientSecurity, () -> identity),
          port);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Path getDirectory(int node) {
    return root.resolve("node" + node);
  }

  DataDirectory getDataDirectory(int node) {
    return FieldSupport.extraction()
        .fieldValue("directory", DataDirectory.class, nodes.get(node).store());
  }

  void startNodes(int... indexes) throws IOException {
    for (int node : indexes) {
      Vertx vertx = EventLoops.createVertx(2);
      try {
        nodes.put(
            node,
            new Node(
                vertx,
                new ReplicatedStore(
                    vertx, getDirectory(node), HOST, getTopology(node), security, settings)));
      } catch (IOException | RuntimeException e) {
        vertx.close();
        throw e;
      }
    }
  }

  /** Starts the nodes that are down and waits until all are ready. */
  void startAll() throws IOException {
    startNodes(IntStream.range(0, nodeCount).filter(node -> !nodes.containsKey(node)).toArray());
    waitUntil(
        "all nodes are ready",
        () -> nodes.values().stream().allMatch(node -> node.store().getHealth().ready()));
  }

  void stopNodes(int... indexes) {
    for (int index : indexes) {
      Node node = nodes.remove(index);
      node.store().close();
      node.vertx().close().await();
    }
  }

  void isolateNode(int node) {
    links.stream()
        .filter(link -> link.source() == node || link.target() == node)
        .forEach(link -> link.proxy().setBlocked(true));
  }

  /** Blocks the connections that other nodes open to {@code node}, but not its own. */
  void blockIncomingCalls(int node) {
    links.stream()
        .filter(link -> link.target() == node)
        .forEach(link -> link.proxy().setBlocked(true));
  }

  /** Like {@link #blockIncomingCalls}, but the Raft port stays reachable. */
  void blockDataPort(int node) {
    links.stream()
        .filter(link -> link.target() == node && link.isData())
        .forEach(link -> link.proxy().setBlocked(true));
  }

  void cutLink(int first, int second) {
    links.stream()
        .filter(link -> Set.of(link.source(), link.target()).equals(Set.of(first, second)))
        .forEach(link -> link.proxy().setBlocked(true));
  }

  /** Returns the proxies of the connections that {@code node} opens. */
  List<TcpProxy> getProxies(int node) {
    return links.stream().filter(link -> link.source() == node).map(Link::proxy).toList();
  }

  /** Returns the state of one replica, which clients can read only while it leads. */
  GroupState getReplicaState(int node, int groupIndex) {
    return getGroupField(node, groupIndex, "replica", Replica.class).requireMember().getState();
  }

  /** Returns the field at {@code path} of a node's {@link LocalGroup}. */
  <T> T getGroupField(int node, int groupIndex, String path, Class<T> type) {
    Map<?, ?> groups =
        FieldSupport.EXTRACTION.fieldValue("localGroups", Map.class, nodes.get(node).store());
    return FieldSupport.EXTRACTION.fieldValue(path, type, groups.get(groupIndex));
  }

  void setSnapshotInterval(long sizeBytes, Duration scrubInterval) {
    settings =
        new StorageSettings(
            sizeBytes,
            2,
            SETTINGS.deletionDelay(),
            SETTINGS.scanInterval(),
            scrubInterval,
            SETTINGS.reservedBytes());
  }

  /** Returns the files below {@code directory} whose relative paths match {@code pattern}. */
  static List<Path> findFiles(Path directory, String pattern) {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths
          .filter(
              path ->
                  Files.isRegularFile(path)
                      && directory.relativize(path).toString().matches(pattern))
          .sorted()
          .toList();
    } catch (IOException | UncheckedIOException e) {
      // A running node has renamed a directory.
      return List.of();
    }
  }

  void waitUntilBalanced() {
    waitUntil(
        "each group has its preferred leader",
        () -> IntStream.range(0, nodeCount).allMatch(node -> isLeader(node, node)));
  }

  void healNetwork() {
    links.forEach(link -> link.proxy().setBlocked(false));
  }

  KeyValueStore.Health getHealth(int node) {
    return nodes.get(node).store().getHealth();
  }

  boolean isLeader(int node, int groupIndex) {
    return getHealth(node).groups().stream()
        .anyMatch(group -> group.groupIndex() == groupIndex && group.role().equals("LEADER"));
  }

  /** Returns distinct keys, one in each group. */
  List<String> createKeys(String prefix) {
    Topology topology = getTopology(0);
    return IntStream.range(0, nodeCount)
        .mapToObj(
            group ->
                IntStream.iterate(0, suffix -> suffix + 1)
                    .mapToObj(suffix -> prefix + suffix)
                    .filter(key -> topology.getGroupIndex(key) == group)
                    .findFirst()
                    .orElseThrow())
        .toList();
  }

  /** Runs {@code call} on a context of the node. */
  <T> Future<T> startCall(int index, Function<KeyValueStore, Future<T>> call) {
    Node node = nodes.get(index);
    CompletableFuture<T> result = new CompletableFuture<>();
    node.vertx()
        .runOnContext(
            unused ->
                Future.succeededFuture(node.store())
                    .compose(call::apply)
                    .onSuccess(result::complete)
                    .onFailure(result::completeExceptionally));
    return Future.fromCompletionStage(result);
  }

  <T> T runCall(int node, Function<KeyValueStore, Future<T>> call) {
    return startCall(node, call).await();
  }

  static Future<Outcome> writeValue(
      KeyValueStore store, String key, byte[] value, Condition condition) {
    return writeValue(store.startWrite(key, value.length), value, condition);
  }

  static Future<Outcome> writeValue(
      KeyValueStore.ValueWriter writer, byte[] value, Condition condition) {
    Future<Void> appended = Future.succeededFuture();
    for (int offset = 0; offset < value.length; offset += 300_001) {
      Buffer chunk =
          Buffer.buffer(
              Arrays.copyOfRange(value, offset, Math.min(value.length, offset + 300_001)));
      appended = appended.compose(unused -> writer.appendData(chunk));
    }
    return appended
        .onFailure(failure -> writer.discardValue())
        .compose(
            unused -> writer.commitValue(computeEtag(value), Map.of("type", "test"), condition));
  }

  static String computeEtag(byte[] value) {
    return UUID.nameUUIDFromBytes(value).toString();
  }

  void putValue(int node, String key, byte[] value) {
    putValue(node, key, value, CachePolicy.KEEP);
  }

  void putValue(int node, String key, byte[] value, CachePolicy cachePolicy) {
    assertThat(
            this.<Outcome>runCall(
                node,
                store ->
                    writeValue(
                        store.startWrite(
                            key, value.length, WriteHints.DEFAULT.withCachePolicy(cachePolicy)),
                        value,
                        Condition.NONE)))
        .isEqualTo(Outcome.WRITTEN);
  }

  Optional<Entry> getEntry(int node, String key) {
    return runCall(node, store -> store.getEntry(key));
  }

  byte[] getValue(int node, String key) throws IOException {
    Entry entry = getEntry(node, key).orElseThrow();
    return getRange(node, entry, 0, entry.sizeBytes());
  }

  byte[] getRange(int node, Entry entry, long offset, long length) throws IOException {
    Path file = Files.createTempFile(root, "value", "");
    runCall(
        node,
        store ->
            store.sendValue(
                entry,
                offset,
                length,
                nodes
                    .get(node)
                    .vertx()
                    .fileSystem()
                    .openBlocking(file.toString(), new OpenOptions())));
    return Files.readAllBytes(file);
  }

  /** Reads through an HTTP response, which a node fills with {@code sendfile} or direct I/O. */
  byte[] downloadRange(int index, String key, int offset, int length) throws IOException {
    Node node = nodes.get(index);
    Entry entry = getEntry(index, key).orElseThrow();
    HttpServer server =
        node.vertx()
            .createHttpServer()
            .requestHandler(
                request ->
                    node.store()
                        .sendValue(
                            entry,
                            offset,
                            length,
                            request
                                .response()
                                .putHeader("Content-Length", Integer.toString(length)))
                        .onFailure(failure -> request.connection().close()))
            .listen(0, HOST)
            .await();
    try (InputStream content =
        URI.create("http://" + HOST + ":" + server.actualPort()).toURL().openStream()) {
      return content.readAllBytes();
    } finally {
      server.close().await();
    }
  }

  List<Path> listBodyFiles(int node) {
    return getTopology(node).getLocalGroups().stream()
        .flatMap(
            group ->
                Stream.of("bodies", "partial-bodies")
                    .map(name -> getDirectory(node).resolve("groups/" + group + "/" + name)))
        .flatMap(directory -> Arrays.stream(directory.toFile().listFiles()))
        .map(File::toPath)
        .toList();
  }

  static byte[] createValue(long seed, int sizeBytes) {
    byte[] value = new byte[sizeBytes];
    new Random(seed).nextBytes(value);
    return value;
  }

  static void copyTree(Path source, Path target) throws IOException {
    DurableFiles.deleteTree(target);
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }

  static void assertFails(int status, Future<?> result) {
    assertThatThrownBy(result::await)
        .isInstanceOfSatisfying(
            StoreException.class,
            failure -> assertThat(failure.getStatus()).as(failure.getMessage()).isEqualTo(status));
  }

  static void waitUntil(String description, BooleanSupplier condition) {
    long deadline = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadline).as("timeout: " + description).isNegative();
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
    }
  }

  @Override
  public void close() throws IOException {
    healNetwork();
    List.copyOf(nodes.keySet()).forEach(this::stopNodes);
    for (Link link : links) {
      link.proxy().close();
    }
    ports.close();
  }

  /** Returns whether a body file exists and starts with {@code value}. */
  static boolean hasContent(Path file, byte[] value) {
    try {
      return Files.exists(file)
          && Arrays.equals(Arrays.copyOf(Files.readAllBytes(file), value.length), value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package dev.stagewrite.store.replication;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.store.admission.DescriptorBudget;
import dev.stagewrite.store.admission.RequestLimiter;
import dev.stagewrite.store.backend.Codec;
import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.backend.KeyValueStore;
import dev.stagewrite.store.backend.Listing;
import dev.stagewrite.store.backend.WriteHints;
import dev.stagewrite.store.body.ArrivalMonitor;
import dev.stagewrite.store.body.BodyEnvironment;
import dev.stagewrite.store.body.BodyRange;
import dev.stagewrite.store.body.GroupBodies;
import dev.stagewrite.store.body.RepairActivity;
import dev.stagewrite.store.body.SegmentLimiter;
import dev.stagewrite.store.body.WriteQueue;
import dev.stagewrite.store.chunk.EventLoops;
import dev.stagewrite.store.disk.DataDirectory;
import dev.stagewrite.store.disk.StorageSettings;
import dev.stagewrite.store.peer.PeerAuthenticator;
import dev.stagewrite.store.peer.PeerClient;
import dev.stagewrite.store.peer.PeerOperation;
import dev.stagewrite.store.peer.PeerPort;
import dev.stagewrite.store.peer.PeerSecurity;
import dev.stagewrite.store.peer.PeerServer;
import dev.stagewrite.store.peer.Topology;
import dev.stagewrite.store.raft.ReplicaEnvironment;
import dev.stagewrite.store.state.BodyId;
import dev.stagewrite.store.state.Database;
import dev.stagewrite.store.state.Mutation;
import dev.stagewrite.store.state.MutationBatch;
import dev.stagewrite.store.state.SessionRecord;
import io.vertx.core.Context;
import io.vertx.core.Deployable;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.streams.WriteStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * One node of a store whose keys are hashed over Raft groups. A store of one node has one group
 * with one replica.
 */
public final class ReplicatedStore implements KeyValueStore {
  /** The replicas are closed first, so a connection that stays open can change no state. */
  private static final long CLOSE_TIMEOUT_SECONDS = 10;

  /** A direct read holds two chunks, so the small ones take at most a sixteenth of {@code -Xmx}. */
  private static final long HEAP_BYTES_PER_DIRECT_READ = 16L << 20;

  private static final int READ_THREAD_COUNT = 16;
  private static final int WRITE_THREAD_COUNT = 48;
  private static final int MAXIMUM_EVENT_LOOP_COUNT = 4;
  private final Topology topology;
  private final DataDirectory directory;
  private final Vertx vertx;
  private final WriteQueue writeQueue = new WriteQueue(WRITE_THREAD_COUNT);
  private final RepairActivity repairActivity = new RepairActivity();
  private final ArrivalMonitor arrivalMonitor = new ArrivalMonitor(System::nanoTime);
  private final Vertx raftVertx = EventLoops.createVertx(1);
  private final Map<Integer, LocalGroup> localGroups = new ConcurrentHashMap<>();
  private final List<GroupClient> groupClients = new ArrayList<>();
  private final List<GroupBodies> groupBodies = new ArrayList<>();
  private final List<Context> contexts = new ArrayList<>();
  private volatile @Nullable IdentityResolver identityResolver;

  /**
   * Opens {@code root} and binds the peer ports on {@code host}. Recovery continues in the
   * background; see {@link #getHealth}.
   */
  public ReplicatedStore(
      Vertx vertx,
      Path root,
      String host,
      Topology topology,
      PeerSecurity security,
      StorageSettings settings)
      throws IOException {
    this.vertx = vertx;
    this.topology = topology;
    try {
      directory = new DataDirectory(root, topology, settings.reservedBytes());
    } catch (IOException | RuntimeException e) {
      raftVertx.close();
      throw e;
    }
    boolean started = false;
    try {
      PeerAuthenticator authenticator =
          new PeerAuthenticator(topology, security, directory::getIdentity);
      startGroups(
          new PeerServer(topology, authenticator, host, this::handleRequest),
          authenticator,
          settings);
      started = true;
    } finally {
      if (!started) {
        close();
      }
    }
  }

  private void startGroups(
      PeerServer server, PeerAuthenticator authenticator, StorageSettings settings)
      throws IOException {
    new Thread(
            () ->
                Codec.prepareTypes(
                    MutationBatch.class,
                    SessionRecord.class,
                    ReadRequest.class,
                    ReadRequest.Response.class),
            "prepare-codec")
        .start();
    Database.loadLibrary(directory.getRoot());
    for (int index = 0;
        index < Math.min(MAXIMUM_EVENT_LOOP_COUNT, Runtime.getRuntime().availableProcessors());
        index++) {
      contexts.add(deployServer(vertx, server, PeerPort.DATA));
    }
    ReplicaEnvironment replicaEnvironment =
        new ReplicaEnvironment(
            topology,
            directory,
            settings,
            deployServer(raftVertx, server, PeerPort.RAFT),
            new PeerClient(raftVertx, topology, authenticator, PeerPort.RAFT));
    BodyEnvironment bodyEnvironment =
        new BodyEnvironment(
            vertx,
            topology,
            directory,
            new PeerClient(vertx, topology, authenticator, PeerPort.DATA),
            vertx.createSharedWorkerExecutor("store-read", READ_THREAD_COUNT),
            writeQueue,
            RequestLimiter.limitPeerUploads(),
            RequestLimiter.limitDownloads(DescriptorBudget.PEER_DOWNLOADS),
            new SegmentLimiter(),
            new Semaphore((int) (Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_DIRECT_READ)),
            repairActivity,
            arrivalMonitor);
    // A client for each event loop keeps its connections on that event loop.
    List<PeerClient> clients =
        contexts.stream()
            .map(context -> new PeerClient(vertx, topology, authenticator, PeerPort.DATA))
            .toList();
    IdentityResolver resolver =
        new IdentityResolver(contexts.get(0), topology, directory, clients.get(0));
    identityResolver = resolver;
    resolver.startPolling();
    for (int groupIndex = 0; groupIndex < topology.getNodeCount(); groupIndex++) {
      Context context = contexts.get(groupIndex % contexts.size());
      PeerClient client = clients.get(groupIndex % contexts.size());
      LocalGroup local = null;
      if (topology.getLocalGroups().contains(groupIndex)) {
        local =
            new LocalGroup(
                replicaEnvironment,
                bodyEnvironment,
                groupIndex,
                context,
                client,
                new PeerClient(vertx, topology, authenticator, PeerPort.RAFT));
        localGroups.put(groupIndex, local);
        local.startGroup();
      }
      groupClients.add(new GroupClient(context, topology, groupIndex, client, local));
      groupBodies.add(
          local == null ? new GroupBodies(bodyEnvironment, groupIndex, null) : local.getBodies());
    }
    groupClients.forEach(GroupClient::startProbing);
  }

  /** Serves {@code port} on a new event-loop context, and returns the context. */
  private static Context deployServer(Vertx vertx, PeerServer server, PeerPort port) {
    CompletableFuture<Context> deployed = new CompletableFuture<>();
    Deployable deployable =
        context -> {
          deployed.complete(context);
          return server.bindPort(vertx, port);
        };
    vertx.deployVerticle(deployable).await();
    return deployed.join();
  }

  private Future<Void> handleRequest(
      PeerOperation operation, int groupIndex, String argument, HttpServerRequest request) {
    IdentityResolver resolver = identityResolver;
    if (resolver != null && operation == PeerOperation.GET_IDENTITY) {
      return PeerServer.serveMessage(request, content -> resolver.reportIdentity());
    }
    if (resolver != null && operation == PeerOperation.JOIN_STORE) {
      return PeerServer.serveMessage(request, resolver::admitNode);
    }
    LocalGroup group = localGroups.get(groupIndex);
    return group == null
        ? Future.failedFuture(
            Failures.createUnavailable(
                "node " + topology.nodeIndex() + " has not opened group " + groupIndex))
        : group.serveRequest(operation, argument, request);
  }

  @Override
  public UploadLoad getUploadLoad() {
    return arrivalMonitor.getLoad(repairActivity.getPendingBytes());
  }

  @Override
  public Placement getPlacement() {
    return new Placement(
        topology.getNodeCount(),
        topology.getLocalGroups(),
        localGroups.values().stream()
            .map(LocalGroup::getHealth)
            .filter(group -> group.role().equals("LEADER"))
            .map(GroupHealth::groupIndex)
            .sorted()
            .toList(),
        repairActivity.isRepairing());
  }

  @Override
  public Health getHealth() {
    Collection<LocalGroup> groups = new TreeMap<>(localGroups).values();
    List<String> problems = new ArrayList<>();
    requireNonNull(identityResolver).findProblem().ifPresent(problems::add);
    groups.forEach(group -> group.findProblem().ifPresent(problems::add));
    List<Integer> unavailableGroups =
        IntStream.range(0, groupClients.size())
            .filter(groupIndex -> !groupClients.get(groupIndex).isAvailable())
            .boxed()
            .toList();
    if (!unavailableGroups.isEmpty()) {
      problems.add("the groups " + unavailableGroups + " have no reachable leader");
    }
    return new Health(
        problems.isEmpty(),
        topology.nodeIndex(),
        groups.stream().map(LocalGroup::getHealth).toList(),
        groups.stream().mapToLong(LocalGroup::countMissingBodies).sum(),
        problems);
  }

  @Override
  public Future<Optional<Entry>> getEntry(String key) {
    return getGroupClient(key).getEntry(key);
  }

  @Override
  public void requireWriteCapacity(String key, long limitMillis) {
    getGroupClient(key).requireWriteCapacity(limitMillis);
  }

  @Override
  public ValueWriter startWrite(String key, long sizeBytes, WriteHints hints) {
    return sizeBytes <= BodyId.INLINE_LIMIT_BYTES
        ? new InlineValueWriter(getGroupClient(key), key, (int) sizeBytes, hints.usesReserve())
        : new BodyValueWriter(getGroupClient(key), getGroupBodies(key), key, sizeBytes, hints);
  }

  @Override
  public Future<Void> deleteKeys(List<String> keys) {
    return Future.all(
            keys.stream()
                .map(
                    key ->
                        getGroupClient(key)
                            .applyMutation(new Mutation(key, null, Condition.NONE), true))
                .toList())
        .mapEmpty();
  }

  @Override
  public Future<Outcome> deleteVersion(String key, String etag) {
    return getGroupClient(key)
        .applyMutation(new Mutation(key, null, new Condition(false, etag)), true);
  }

  @Override
  public Future<List<Entry>> listEntries(Listing listing) {
    return new MergedListing(
            groupClients.stream().<MergedListing.Group>map(group -> group::listEntries).toList())
        .listEntries(directory.hasStoreId() ? listing : listing.withoutDelimiter());
  }

  @Override
  public Future<Void> sendValue(Entry entry, long offset, long length, WriteStream<Buffer> output) {
    return BodyId.findBody(entry)
        .map(
            body ->
                getGroupBodies(entry.key()).sendRange(new BodyRange(body, offset, length), output))
        .orElseGet(
            () ->
                output.end(
                    Buffer.buffer((int) length)
                        .appendBytes(entry.locator(), (int) offset, (int) length)));
  }

  public long getFreeBytes() {
    return directory.getFreeBytes();
  }

  private GroupClient getGroupClient(String key) {
    return groupClients.get(topology.getGroupIndex(key));
  }

  private GroupBodies getGroupBodies(String key) {
    return groupBodies.get(topology.getGroupIndex(key));
  }

  @Override
  public void close() {
    localGroups.values().forEach(LocalGroup::close);
    contexts.forEach(context -> vertx.undeploy(context.deploymentID()));
    try {
      raftVertx.close().await(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (TimeoutException e) {
      LoggerFactory.getLogger(ReplicatedStore.class)
          .warn("the peer connections did not close within {} s", CLOSE_TIMEOUT_SECONDS);
    }
    writeQueue.close();
    try {
      directory.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

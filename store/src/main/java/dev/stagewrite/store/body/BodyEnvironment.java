package dev.stagewrite.store.body;

import dev.stagewrite.store.admission.RequestLimiter;
import dev.stagewrite.store.disk.DataDirectory;
import dev.stagewrite.store.peer.PeerClient;
import dev.stagewrite.store.peer.Topology;
import io.vertx.core.Vertx;
import io.vertx.core.WorkerExecutor;
import java.util.concurrent.Semaphore;

/**
 * What the bodies of all groups on a node share.
 *
 * @param writeQueue separate from {@code readExecutor}, so that a slow fsync delays no read
 */
public record BodyEnvironment(
    Vertx vertx,
    Topology topology,
    DataDirectory directory,
    PeerClient client,
    WorkerExecutor readExecutor,
    WriteQueue writeQueue,
    RequestLimiter uploadLimiter,
    RequestLimiter downloadLimiter,
    SegmentLimiter segmentLimiter,
    Semaphore directReadPermits,
    RepairActivity repairActivity,
    ArrivalMonitor arrivalMonitor) {}

package dev.stagewrite.cluster.http;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.cluster.process.CallableProcess;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.maintenance.GarbageCollector;
import dev.stagewrite.core.maintenance.GarbageReport;
import dev.stagewrite.core.maintenance.VersionManager;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.UserRights;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** The operations expire, gc, tag, rollback and verify of the HTTP API. Thread-safe. */
public final class TableOperations {
  /** Each has the memory limit of planning. */
  private static final int VERIFICATION_PROCESS_LIMIT = 2;

  /** Each holds one of the threads that also answer submissions and polls. */
  private static final int WAITING_VERIFICATION_LIMIT = 32;

  record Expiry(
      Location table,
      @Nullable Long olderThanMillis,
      @Nullable Integer retainLast,
      @Nullable Boolean isDryRun) {}

  record Cleanup(Location table, @Nullable String jobId, @Nullable Boolean isDryRun) {}

  record Tag(
      Location table,
      String name,
      @Nullable Long version,
      @Nullable Boolean shouldDelete,
      @Nullable Boolean isDryRun) {
    Tag {
      requireNonNull(name, "name is missing");
    }
  }

  record Rollback(
      Location table,
      Long version,
      Long baseVersion,
      @Nullable String tableUuid,
      @Nullable Boolean isDryRun) {
    Rollback {
      requireNonNull(version, "version is missing");
      requireNonNull(baseVersion, "baseVersion is missing; expected the table's current version");
    }
  }

  record Verification(Location table, @Nullable Long version, @Nullable Boolean shouldRerun) {}

  private final Environment environment;
  private final CallableProcess.Limits limits;
  private final Map<String, String> variables;
  private final Semaphore verificationProcesses = new Semaphore(VERIFICATION_PROCESS_LIMIT, true);

  /**
   * A verification runs in a child process with {@code limits} and the further {@code variables}.
   */
  public TableOperations(
      Environment environment, CallableProcess.Limits limits, Map<String, String> variables) {
    this.environment = environment;
    this.limits = limits;
    this.variables = variables;
  }

  VersionManager.ExpiryReport expireVersions(byte[] body, @Nullable UserRights rights) {
    Expiry request = RequestDecoder.decodeTableRequest(body, Expiry.class);
    Long millis = request.olderThanMillis();
    return new VersionManager(openTable(request.table(), rights))
        .expireVersions(
            millis == null ? VersionManager.DEFAULT_EXPIRY_AGE : Duration.ofMillis(millis),
            requireNonNullElse(request.retainLast(), VersionManager.DEFAULT_RETAINED_COUNT),
            isSet(request.isDryRun()));
  }

  GarbageReport collectGarbage(byte[] body, @Nullable UserRights rights) {
    Cleanup request = RequestDecoder.decodeTableRequest(body, Cleanup.class);
    return new GarbageCollector(openTable(request.table(), rights))
        .collectExisting(request.jobId(), isSet(request.isDryRun()));
  }

  VersionManager.TagReport changeTag(byte[] body, @Nullable UserRights rights) {
    Tag request = RequestDecoder.decodeTableRequest(body, Tag.class);
    if (isSet(request.shouldDelete()) && request.version() != null) {
      throw StagewriteException.ofInvalidInput("shouldDelete does not take a version");
    }
    VersionManager manager = new VersionManager(openTable(request.table(), rights));
    return isSet(request.shouldDelete())
        ? manager.deleteTag(request.name(), isSet(request.isDryRun()))
        : manager.createTag(request.name(), request.version(), isSet(request.isDryRun()));
  }

  VersionManager.RollbackReport rollBack(byte[] body, @Nullable UserRights rights) {
    Rollback request = RequestDecoder.decodeTableRequest(body, Rollback.class);
    return new VersionManager(openTable(request.table(), rights))
        .rollBack(
            request.version(),
            request.baseVersion(),
            request.tableUuid(),
            isSet(request.isDryRun()));
  }

  /** The process lets the cluster of {@code accessVariables} read a large table. */
  JsonNode verifyTable(
      byte[] body, @Nullable UserRights rights, Map<String, String> accessVariables) {
    Verification request = RequestDecoder.decodeTableRequest(body, Verification.class);
    environment.withRights(rights).checkRead(request.table());
    Map<String, String> processVariables = new HashMap<>(variables);
    processVariables.putAll(accessVariables);
    if (verificationProcesses.getQueueLength() >= WAITING_VERIFICATION_LIMIT) {
      throw StagewriteException.of(
          ErrorCode.FAILURE,
          "The verification was refused: %d others are waiting",
          WAITING_VERIFICATION_LIMIT);
    }
    verificationProcesses.acquireUninterruptibly();
    try (CallableProcess process =
        new CallableProcess(VerificationProcess.class, limits, processVariables)) {
      return process.callHandler(
          new VerificationProcess.Call(request, rights), JsonNode.class, () -> false);
    } catch (CallableProcess.ProcessEndedException e) {
      throw new StagewriteException(
          ErrorCode.FAILURE, "The process that verified the table " + e.getMessage(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StagewriteException(ErrorCode.FAILURE, "The verification was interrupted", e);
    } finally {
      verificationProcesses.release();
    }
  }

  private Table openTable(Location table, @Nullable UserRights rights) {
    Environment limited = environment.withRights(rights);
    limited.checkWrite(table);
    return Table.at(limited, table);
  }

  static boolean isSet(@Nullable Boolean flag) {
    return Boolean.TRUE.equals(flag);
  }
}

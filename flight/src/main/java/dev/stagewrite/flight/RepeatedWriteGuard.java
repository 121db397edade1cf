package dev.stagewrite.flight;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.stagewrite.core.Digests;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import java.util.List;
import java.util.UUID;

/**
 * Refuses a prepared write that has the values of its previous call. The JDBC driver sends those
 * again for an empty batch, and nothing distinguishes that from a deliberate repetition.
 * Thread-safe.
 */
final class RepeatedWriteGuard {
  /** Bounds the memory for statements that their clients never close. */
  private static final int STATEMENT_LIMIT = 100_000;

  private final Cache<UUID, String> lastDigests =
      Caffeine.newBuilder().maximumSize(STATEMENT_LIMIT).build();

  void addStatement(UUID statementId) {
    lastDigests.put(statementId, "");
  }

  void checkValues(UUID statementId, List<List<String>> parameterRows) {
    if (parameterRows.isEmpty()) {
      return;
    }
    String digest = Digests.computeSha256(Json.encodeValue(parameterRows));
    String lastDigest = lastDigests.asMap().replace(statementId, digest);
    if (lastDigest == null) {
      throw StagewriteException.ofInvalidInput(
          "This call wrote nothing, because another coordinator prepared its statement, or this one has restarted. Prepare the statement again");
    }
    if (digest.equals(lastDigest)) {
      throw StagewriteException.ofInvalidInput(
          "This call wrote nothing, because it has the values of the statement's previous call, whose outcome stands. The JDBC driver sends those again for an empty batch, so call executeBatch() only after addBatch(). To write the same values again, prepare a new statement");
    }
  }

  void removeStatement(UUID statementId) {
    lastDigests.invalidate(statementId);
  }
}

package dev.stagewrite.core.table;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.rest.requests.UpdateTableRequest;

/**
 * Proves that a catalog refuses a used sequence number, on which rule 21 depends.
 *
 * @param sender sends a request and returns its failure
 * @param loader loads the table's current metadata
 */
record CatalogProbe(
    Environment environment,
    Function<UpdateTableRequest, Optional<StagewriteException>> sender,
    Supplier<TableMetadata> loader) {
  /** Iceberg's Java and Python libraries name the cause of this refusal with these words. */
  private static final String EXPECTED_CAUSE = "older than last sequence number";

  private static final String UNCHECKED_REASON =
      "its catalog accepts a sequence number twice, so a resent commit could be applied twice";

  /** Returns why jobs cannot commit safely to the table with {@code metadata}, if they cannot. */
  Optional<String> findRefusalReason(TableMetadata metadata) {
    long usedNumber = metadata.lastSequenceNumber();
    Optional<String> refusal = sendFence(metadata, usedNumber);
    if (refusal.isEmpty()) {
      return Optional.of(UNCHECKED_REASON);
    }
    if (refusal.get().contains(EXPECTED_CAUSE)) {
      return Optional.empty();
    }
    // The cause is unknown. It is the number only if the same fence passes once with the next one.
    Optional<String> validRefusal = sendFence(metadata, usedNumber + 1);
    if (validRefusal.isEmpty()) {
      return sendFence(metadata, usedNumber + 1).isEmpty()
          ? Optional.of(UNCHECKED_REASON)
          : Optional.empty();
    }
    // Another cause than an unknown parent is ruled out by the next probe, which has the anchor.
    if (AnchorSnapshot.findParent(metadata).isEmpty()) {
      sendRequest(AnchorSnapshot.prepareRequest(metadata, environment));
    }
    TableMetadata current = loader.get();
    if (current.lastSequenceNumber() > usedNumber) {
      return findRefusalReason(current);
    }
    return Optional.of(
        "its catalog refuses to add and remove a snapshot in one request, so a commit in flight could not be cancelled. "
            + validRefusal.get());
  }

  private Optional<String> sendFence(TableMetadata metadata, long sequenceNumber) {
    return sendRequest(CatalogRequests.buildFence(metadata, sequenceNumber, environment));
  }

  /** Returns the message of a refusal. An outage or a denied request is thrown. */
  private Optional<String> sendRequest(UpdateTableRequest request) {
    Optional<StagewriteException> failure = sender.apply(request);
    if (failure.isPresent()
        && (failure.get().getCode() == ErrorCode.INVALID_INPUT
            || failure.get().getCode() == ErrorCode.STORE_UNAVAILABLE)) {
      throw failure.get();
    }
    return failure.map(StagewriteException::describeFailure);
  }
}

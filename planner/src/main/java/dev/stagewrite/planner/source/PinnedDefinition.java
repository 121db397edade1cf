package dev.stagewrite.planner.source;

import dev.stagewrite.core.Digests;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableLayout;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A view or macro that a job's plan has expanded.
 *
 * @param label the kind and the name, for messages
 * @param location that of its record
 * @param digest the SHA-256 of its text
 */
public record PinnedDefinition(String label, Location location, String digest) {

  /** Pins the text {@code sql}. */
  public static PinnedDefinition of(String label, Location location, String sql) {
    return new PinnedDefinition(
        label, location, Digests.computeSha256(sql.getBytes(StandardCharsets.UTF_8)));
  }

  /** Returns a copy of {@code job} whose inventory has {@code definitions}. */
  public static JobDefinition addToJob(JobDefinition job, List<PinnedDefinition> definitions) {
    if (definitions.isEmpty()) {
      return job;
    }
    Map<String, Payload> attachments = new HashMap<>(job.attachments());
    attachments.compute(
        TableLayout.INVENTORY_NAME,
        (name, stored) ->
            new InputInventory(
                    stored == null ? Map.of() : InputInventory.of(stored).inputs(), definitions)
                .toPayload());
    return job.withAttachments(attachments);
  }

  /** Returns the definitions of an open job. */
  public static List<PinnedDefinition> listForJob(Job job) {
    return InputInventory.find(job).map(InputInventory::definitions).orElse(List.of());
  }

  /** Returns the definitions of the job {@code jobId}, whose {@code state} is committed. */
  public static List<PinnedDefinition> listForCommit(Table table, String jobId, JobState state) {
    return InputInventory.findCommitted(table, jobId, state.planId())
        .map(InputInventory::definitions)
        .orElse(List.of());
  }

  /** Returns whether {@code sql} is the pinned text. */
  public boolean hasText(String sql) {
    return equals(of(label, location, sql));
  }
}

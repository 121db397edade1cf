package dev.stagewrite.core.testing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.Digests;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.MetadataChecksum;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.table.WriterVersion;

/** Makes the objects of a table look as if an earlier release had written them. */
public final class ReleasedFormat {
  private static final String SUFFIX = WriterVersion.POINTER_SUFFIX;

  private ReleasedFormat() {}

  /** Stores the plan of an open job without its base, as release 0.4.0 did. */
  public static void removePlannedBase(Table table, String jobId) {
    JobState state = new JobStateMachine(table, jobId).readState().state();
    ObjectNode plan = Json.MAPPER.valueToTree(Job.load(table, jobId).getPlan());
    plan.remove("base");
    byte[] content = encodeRecord(3, plan);
    table.writeFile(
        table.getLayout().getPlanPrefix(jobId, state.planId()).resolve("plan"), content);
    ObjectNode newState = Json.MAPPER.valueToTree(state);
    table.writeFile(
        table.getLayout().getJobState(jobId),
        encodeRecord(3, newState.put("planHash", Digests.computeSha256(content))));
  }

  /**
   * As in release 0.1.0, removes the pointer records, every checksum of a file and the table UUID
   * of every state.
   */
  public static void downgradeTable(TestTable fixture) {
    removeWriterVersion(fixture);
    for (String path : fixture.listPaths("")) {
      Location location = TestTable.LOCATION.resolve(path);
      String content = new String(fixture.store.readObject(location), ISO_8859_1);
      if (path.startsWith("_pointers/")) {
        fixture.store.getObjects().remove(location);
      } else if (path.startsWith("_states/")) {
        fixture.table.writeFile(
            location,
            content
                .replaceFirst("2,\"crc32c\":-?\\d+", "1")
                .replaceAll(",\"(generations\":\\[.*?]|tableUuid\":\".*?\"|isExpired\":\\w+)", "")
                .getBytes(ISO_8859_1));
      } else if (path.startsWith("metadata/")) {
        // A name of the same length keeps the lengths that manifest lists state.
        fixture.table.writeFile(
            location,
            content.replaceFirst("stagewrite(.)crc32c", "stagewrite$1unused").getBytes(ISO_8859_1));
      }
    }
  }

  /** Encodes {@code value} in the envelope of another {@code formatVersion}. */
  public static byte[] encodeRecord(int formatVersion, Object value) {
    byte[] content = Json.encodeValue(value);
    String checksum =
        formatVersion == 1
            ? ""
            : ",\"crc32c\":"
                + (Digests.computeCrc32c(content, 0, content.length)
                    ^ (formatVersion == 2 ? 0 : formatVersion));
    return "{\"formatVersion\":%d%s,\"value\":%s}"
        .formatted(formatVersion, checksum, new String(content, UTF_8))
        .getBytes(UTF_8);
  }

  /** As in releases 0.2.0 and 0.3.0, removes the suffix of every pointer value. */
  public static void removeWriterVersion(TestTable fixture) {
    for (String path : fixture.listPaths("")) {
      Location location = TestTable.LOCATION.resolve(path);
      byte[] stored = fixture.store.readObject(location);
      String content = new String(stored, UTF_8).replace(SUFFIX, "");
      if (path.endsWith("version-hint.text")) {
        fixture.table.writeFile(location, content.getBytes(UTF_8));
      } else if (path.matches("_pointers/.*|_states/.*")) {
        fixture.table.writeFile(location, encodeRecord(2, parseValue(content.getBytes(UTF_8))));
      } else if (path.endsWith(".metadata.json")) {
        ObjectNode metadata = Json.decodeValue(content.getBytes(UTF_8), ObjectNode.class);
        boolean hasChecksum = metadata.remove("stagewrite-crc32c") != null;
        byte[] json = Json.encodeValue(metadata);
        fixture.store.getObjects().remove(location);
        fixture.table.writeFile(
            TestTable.LOCATION.resolve(path.replace(SUFFIX, "")),
            hasChecksum ? MetadataChecksum.addChecksum(json) : json);
      }
    }
  }

  /** Gives the head the pointer value of release 0.4.0. */
  public static void downgradeHeadToVersion3(TestTable fixture) {
    Table table = fixture.table;
    TableHead head = table.loadHead();
    String value = head.pointerValue().replace(SUFFIX, "-w3");
    table.writeFile(
        table.getLayout().getMetadataFile(value),
        fixture.store.readObject(table.getLayout().getMetadataFile(head.pointerValue())));
    table.writeFile(table.getLayout().getPointer(), value.getBytes(UTF_8));
    fixture.store.getObjects().remove(table.getLayout().getPointerRecord(head.getNumber()));
    table.createPointerRecord(value);
  }

  /** Returns the content of a version pointer without the minimum writer version. */
  public static byte[] downgradePointer(byte[] content) {
    return new String(content, UTF_8).replace(SUFFIX, "").getBytes(UTF_8);
  }

  /** Stores the plan and the state of {@code job} as version 2, and loads the job again. */
  public static Job downgradeJob(Job job) {
    Table table = job.getTable();
    Location planLocation =
        table.getLayout().getPlanPrefix(job.getId(), job.getPlanId()).resolve("plan");
    byte[] plan = encodeRecord(2, job.getPlan());
    table.writeFile(planLocation, plan);
    Location stateLocation = table.getLayout().getJobState(job.getId());
    table.writeFile(
        stateLocation,
        encodeRecord(
            2,
            parseValue(table.getStore().readObject(stateLocation))
                .put("planHash", Digests.computeSha256(plan))));
    return Job.load(table, job.getId());
  }

  private static ObjectNode parseValue(byte[] record) {
    return Json.decodeValue(record, ObjectNode.class).withObjectProperty("value");
  }
}

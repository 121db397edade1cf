package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.messages.Assignment;
import dev.stagewrite.cluster.messages.WorkerMessage;
import dev.stagewrite.core.exchange.Replacement;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.StagedFile;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Assigns exchange objects to the disks of workers. The objects lie in the store, and are deleted
 * when their worker exits.
 */
final class SimulatedDisks {
  private final ObjectStore store;
  private final Map<Location, String> holderByObject = new LinkedHashMap<>();
  private int instanceCount;

  SimulatedDisks(ObjectStore store) {
    this.store = store;
  }

  static boolean isReplicated(int stageIndex) {
    return stageIndex % 3 != 0;
  }

  String createInstanceId() {
    return Integer.toHexString(instanceCount++);
  }

  /**
   * Puts the object of a report on a disk, unless it is on one, and returns the report with that
   * location.
   */
  WorkerMessage.Report addObject(
      Job job, Assignment assignment, WorkerMessage.Report report, String instanceId) {
    Fragment fragment = report.fragment();
    int index = assignment.batchIndex();
    if (fragment == null
        || job.getPlan().isPublished(index)
        || isReplicated(job.getPlan().getStageIndex(index))) {
      return report;
    }
    StagedFile file = fragment.files().get(0);
    if (assignment.kind() == Assignment.Kind.RECOVERY) {
      holderByObject.put(file.location(), instanceId);
      return new WorkerMessage.Report(
          assignment.id(),
          fragment,
          null,
          false,
          new Replacement(index, getDiskLocation(file.location()), true));
    }
    holderByObject.putIfAbsent(file.location(), instanceId);
    StagedFile diskFile =
        new StagedFile(
            getDiskLocation(file.location()), file.sizeBytes(), file.crc32c(), file.metrics());
    return new WorkerMessage.Report(
        assignment.id(),
        new Fragment(
            index,
            fragment.stageGeneration(),
            null,
            fragment.attemptId(),
            List.of(diskFile),
            fragment.producer()),
        null,
        report.wasAlreadyStaged());
  }

  Location getDiskLocation(Location object) {
    String holder = holderByObject.get(object);
    return holder == null ? object : new Location(object + "@http,worker,1," + holder);
  }

  void deleteDisk(String instanceId) {
    store.deleteObjects(
        holderByObject.keySet().stream()
            .filter(object -> holderByObject.get(object).equals(instanceId))
            .toList());
  }
}

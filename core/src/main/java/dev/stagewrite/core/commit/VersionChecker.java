package dev.stagewrite.core.commit;

import dev.stagewrite.core.storage.Location;
import java.util.List;

/** Runs SQL checks on a version before it is published. It is called again for each new head. */
@FunctionalInterface
public interface VersionChecker {
  /**
   * A version that is written but not published.
   *
   * @param metadataFile its current snapshot is the version
   * @param baseVersion the version that it would replace; 0 if there is none
   */
  record Proposal(Location metadataFile, long baseVersion) {}

  /** Throws unless all of {@code checks} pass. */
  void checkVersion(Proposal proposal, List<String> checks);
}

package dev.stagewrite.store.raft;

import dev.stagewrite.store.disk.StorageSettings;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** The Ratis properties of a replica. */
final class RaftConfiguration {
  // ElectionTrigger usually acts first. These also limit how long a voter's fsync may take.
  static final long MINIMUM_ELECTION_TIMEOUT_MILLIS = 3000;
  static final long MAXIMUM_ELECTION_TIMEOUT_MILLIS = 4000;

  private RaftConfiguration() {}

  static RaftProperties createProperties(
      Path logDirectory, StorageSettings settings, boolean singleNode) {
    RaftProperties properties = new RaftProperties();
    RaftConfigKeys.Rpc.setType(properties, new RaftTransport.Type());
    RaftServerConfigKeys.setStorageDir(properties, List.of(logDirectory.toFile()));
    Rpc.setTimeoutMin(properties, toDuration(MINIMUM_ELECTION_TIMEOUT_MILLIS));
    Rpc.setTimeoutMax(properties, toDuration(MAXIMUM_ELECTION_TIMEOUT_MILLIS));
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
        properties, toDuration(singleNode ? Integer.MAX_VALUE : 1500));
    // By default Ratis shuts down after a process pause of 60 s.
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3650, TimeUnit.DAYS));
    // Sessions deduplicate writes, so the retry cache is unused.
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, toDuration(1000));
    // Recording the commit index would cost a second fsync per entry.
    Log.setLogMetadataEnabled(properties, false);
    // Requests from the leader are processed one at a time.
    Log.setAppendEntriesComposeEnabled(properties, false);
    // The other policy takes any failed read for the end of the log, and truncates it there.
    Log.setCorruptionPolicy(properties, Log.CorruptionPolicy.EXCEPTION);
    Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(settings.snapshotIntervalBytes() / 8));
    Log.setPreallocatedSize(properties, SizeInBytes.valueOf("1MB"));
    Log.setSegmentCacheNumMax(properties, 2);
    Log.setPurgeUptoSnapshotIndex(properties, true);
    Log.setPurgeGap(properties, 1);
    Log.setPurgePreservationLogNum(properties, settings.retainedEntryCount());
    Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf("1MB"));
    return properties;
  }

  private static TimeDuration toDuration(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}

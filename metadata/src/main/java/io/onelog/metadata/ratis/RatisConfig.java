package io.onelog.metadata.ratis;

import io.onelog.metadata.consensus.ConsensusLog;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/**
 * The settings of a Ratis voter.
 *
 * @param electionTimeout the least silence after which a follower starts an election. The leader
 *     sends a heartbeat every half of it. A crash is detected without it, so it is as long as the
 *     failover from a frozen leader allows.
 * @param requestTimeout how long an RPC waits for its answer
 * @param snapshotIntervalEntries the entries between two snapshots
 * @param segmentBytes the size of a log segment, which is the unit of purging
 */
public record RatisConfig(
    Duration electionTimeout,
    Duration requestTimeout,
    int snapshotIntervalEntries,
    int segmentBytes) {

  public static final RatisConfig DEFAULT =
      new RatisConfig(Duration.ofMillis(600), Duration.ofSeconds(1), 4096, 4 << 20);

  private static final int MAX_APPEND_BYTES = ConsensusLog.MAX_ENTRY_BYTES + (64 << 10);

  RaftProperties toProperties(Path storageDirectory) {
    RaftProperties properties = new RaftProperties();
    RaftConfigKeys.Rpc.setType(properties, new MessengerRpcType());
    RaftServerConfigKeys.setStorageDir(properties, List.of(storageDirectory.toFile()));

    TimeDuration minTimeout =
        TimeDuration.valueOf(electionTimeout.toMillis(), TimeUnit.MILLISECONDS);
    RaftServerConfigKeys.Rpc.setTimeoutMin(properties, minTimeout);
    RaftServerConfigKeys.Rpc.setTimeoutMax(properties, minTimeout.multiply(1.25));
    // A starting voter has no leader to disturb, or one whose followers refuse its pre-vote.
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(properties, minTimeout.multiply(0.25));
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(properties, minTimeout);
    RaftServerConfigKeys.Rpc.setSleepTime(properties, minTimeout.multiply(0.25));
    // By default a leader that lost its majority does not run again for 10 s.
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, minTimeout);
    // By default a server closes itself after a pause of 60 s.
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.ONE_DAY);
    // Records are idempotent, so the retry cache only costs memory.
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, TimeDuration.ONE_SECOND);

    Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf(MAX_APPEND_BYTES));
    // RaftSnapshotReceiver takes the chunks, and only notifies the server.
    Log.Appender.setInstallSnapshotEnabled(properties, false);
    Log.Appender.setWaitTimeMin(properties, TimeDuration.ZERO);
    // Logging the commit index would double the syncs per entry.
    Log.setLogMetadataEnabled(properties, false);

    Log.setPurgeUptoSnapshotIndex(properties, true);
    Log.setPurgeGap(properties, 1);

    RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
    RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, snapshotIntervalEntries);
    RaftServerConfigKeys.Snapshot.setTriggerWhenStopEnabled(properties, false);

    return properties;
  }
}

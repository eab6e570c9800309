package io.onelog.metadata.ratis;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorageMetadata;

/**
 * Drives a voter's production files on a full disk that loses power. No vote, snapshot or new
 * segment may fail for space, and a restart must find the last completed or the interrupted value.
 */
public final class SimulatedVoterFiles {
  private static final Path DIRECTORY = Path.of("voter");
  private static final String SEGMENT_PREFIX = "log_";
  private static final int SEGMENT_BYTES = 2_048;
  private static final int MAX_STATE_BYTES = 3_000;

  private final RandomGenerator random;
  private final SimulatedVoterDisk disk;
  private VoteFile votes;
  private VoterSnapshots snapshots;
  private SpareSegments spares;

  // The last values whose writes have started, and those that have completed.
  private long startedTerm;
  private long durableTerm;
  private long startedIndex;
  private long durableIndex;
  private int segmentNumber;

  /** Formats a voter while the disk has space, and then fills the disk. */
  public SimulatedVoterFiles(RandomGenerator random) throws IOException {
    this.random = random;
    disk = new SimulatedVoterDisk(random);
    votes = openVotes();
    snapshots = new VoterSnapshots(disk, DIRECTORY);
    spares = new SpareSegments(disk, DIRECTORY, SEGMENT_BYTES);
    spares.allocateSpares();
    rollSegment();
    snapshots.allocateSpares(2L * MAX_STATE_BYTES);
    disk.syncDirectory(DIRECTORY);
    disk.fillDisk();
  }

  /**
   * Writes until the power is lost, and restarts.
   *
   * @throws IOException if the rule is broken
   */
  public void runUntilRestart() throws IOException {
    disk.losePowerAfter(random.nextInt(40));
    try {
      while (true) {
        switch (random.nextInt(3)) {
          case 0 -> {
            votes.writeVote(createVote(++startedTerm));
            durableTerm = startedTerm;
          }
          case 1 -> {
            snapshots.writeSnapshot(createSnapshot(++startedIndex));
            durableIndex = startedIndex;
          }
          default -> rollSegment();
        }
      }
    } catch (SimulatedVoterDisk.PowerLossException _) {
      restartVoter();
    }
  }

  private void restartVoter() throws IOException {
    votes = openVotes();
    RaftStorageMetadata vote = votes.getVote();
    require(
        vote.equals(createVote(durableTerm)) || vote.equals(createVote(startedTerm)),
        "the vote is " + vote + " after durableTerm=" + durableTerm);
    durableTerm = vote.getTerm();

    snapshots = new VoterSnapshots(disk, DIRECTORY);
    VoterSnapshots.Snapshot snapshot = snapshots.readLatestSnapshot();
    long index = snapshot == null ? 0 : snapshot.last().getIndex();
    require(
        (index == durableIndex || index == startedIndex)
            && (snapshot == null || Arrays.equals(snapshot.state(), createSnapshot(index).state())),
        "the snapshot at index=" + index + " is wrong after durableIndex=" + durableIndex);
    durableIndex = index;

    spares = new SpareSegments(disk, DIRECTORY, SEGMENT_BYTES);
    purgeClosedSegments();
  }

  private VoteFile openVotes() throws IOException {
    return new VoteFile(disk, DIRECTORY.resolve("vote"), createVote(0), 0);
  }

  /** Starts a segment as {@link VoterLogWriter} does, and fills it. */
  private void rollSegment() throws IOException {
    Path spare;
    try {
      spare = spares.takeFile(Duration.ZERO);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
    if (spare == null || !Arrays.equals(disk.readFile(spare), new byte[SEGMENT_BYTES])) {
      throw new IOException("no zeroed segment is spare: " + spare);
    }
    Path segment = DIRECTORY.resolve("%s%09d".formatted(SEGMENT_PREFIX, segmentNumber++));
    disk.moveFile(spare, segment);
    disk.syncDirectory(DIRECTORY);
    byte[] entries = new byte[SEGMENT_BYTES];
    random.nextBytes(entries);
    disk.overwriteFile(segment, entries);
    purgeClosedSegments();
  }

  /** Follows {@link VoterSpaceAllocator}, for which a failed allocation is no error. */
  private void purgeClosedSegments() throws IOException {
    tryAllocateSegments();
    List<Path> segments = disk.listFiles(DIRECTORY, SEGMENT_PREFIX);
    for (Path segment : segments.subList(0, segments.size() - 1)) {
      spares.recycleSegment(segment);
    }
    tryAllocateSegments();
  }

  private void tryAllocateSegments() {
    try {
      spares.allocateSpares();
    } catch (IOException _) {
      // The next roll shows whether a spare is missing.
    }
  }

  private static RaftStorageMetadata createVote(long term) {
    return RaftStorageMetadata.valueOf(term, RaftPeerId.valueOf("candidate" + term % 3));
  }

  private static VoterSnapshots.Snapshot createSnapshot(long index) {
    byte[] state = new byte[1 + (int) (index * 701 % MAX_STATE_BYTES)];
    Arrays.fill(state, (byte) index);
    return new VoterSnapshots.Snapshot(TermIndex.valueOf(1, index), state, TermGaps.NONE);
  }

  private static void require(boolean condition, String problem) throws IOException {
    if (!condition) {
      throw new IOException(problem);
    }
  }
}

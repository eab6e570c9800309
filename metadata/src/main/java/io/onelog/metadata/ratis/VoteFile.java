package io.onelog.metadata.ratis;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/**
 * A voter's term and vote: a {@link MirroredFile} of the int64 term and the candidate's id. It
 * supersedes {@code raft-meta}, which Ratis 3.2.2 replaces with an empty file if a write fails.
 */
final class VoteFile {
  private final MirroredFile file;
  private RaftStorageMetadata vote;

  /**
   * Loads the vote and makes both copies durable, with at least {@code minimumTerm}. Blocks.
   *
   * @param initialVote the contents of {@code raft-meta}, which apply if {@code path} has no file
   */
  VoteFile(VoterDisk disk, Path path, RaftStorageMetadata initialVote, long minimumTerm)
      throws IOException {
    this.file = new MirroredFile(disk, path);
    this.vote = initialVote;
    byte[] value = file.readValue();
    if (value != null) {
      ByteBuffer buffer = ByteBuffer.wrap(value);
      vote =
          RaftStorageMetadata.valueOf(
              buffer.getLong(), RaftPeerId.valueOf(ByteString.copyFrom(buffer).toStringUtf8()));
    }
    writeVote(
        RaftStorageMetadata.valueOf(Math.max(vote.getTerm(), minimumTerm), vote.getVotedFor()));
  }

  synchronized RaftStorageMetadata getVote() {
    return vote;
  }

  /** Blocks until {@code newVote} is durable. */
  synchronized void writeVote(RaftStorageMetadata newVote) throws IOException {
    byte[] candidateId = newVote.getVotedFor().toByteString().toByteArray();
    file.writeValue(
        ByteBuffer.allocate(Long.BYTES + candidateId.length)
            .putLong(newVote.getTerm())
            .put(candidateId)
            .array());
    vote = newVote;
  }
}

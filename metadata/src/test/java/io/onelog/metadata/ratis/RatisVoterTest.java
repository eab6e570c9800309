package io.onelog.metadata.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.ratis.protocol.RaftPeer;
import org.junit.jupiter.api.Test;

class RatisVoterTest {
  private static final List<RaftPeer> VOTERS =
      IntStream.range(0, 3).mapToObj(nodeId -> PeerIds.createPeer(nodeId, 1)).toList();

  /** Node 0 leads, and node 3 is joining. */
  @Test
  void shouldNotCountJoiningPeerTowardMajorityOfFollowers() {
    List<Long> matchIndexes = List.of(-1L, 90L, 10L, 90L);

    assertThat(
            RatisVoter.computeMajorityIndex(VOTERS, id -> matchIndexes.get(PeerIds.getNodeId(id))))
        .isEqualTo(10);
  }
}

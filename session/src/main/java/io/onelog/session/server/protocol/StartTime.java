package io.onelog.session.server.protocol;

import io.onelog.stream.server.shard.ClockStamp;
import org.jspecify.annotations.Nullable;

/**
 * A time between a SUBSCRIBE and its SUBACK, in terms that can be compared with the entries of one
 * stream shard after any restart. See models/subscription-start.pml.
 *
 * @param announcedEpoch the latest leader epoch whose leader had announced itself, or 0
 * @param leaderMillis a lower bound of the time on that leader's monotonic clock
 * @param electedEpoch the latest leader epoch that may have had a leader, according to the metadata
 * @param minAgreedMillis a lower bound of the cluster time of every node that agrees with a
 *     majority
 */
public record StartTime(
    int announcedEpoch,
    long leaderMillis,
    int electedEpoch,
    long agreedMillis,
    long minAgreedMillis) {

  /**
   * Returns true only if an entry of {@code leaderEpoch} was certainly appended before this time.
   */
  public boolean isAfterAppend(int leaderEpoch, @Nullable ClockStamp appended) {
    if (leaderEpoch < announcedEpoch) {
      return true;
    }
    if (appended == null || !appended.isAgreed()) {
      return false;
    }
    if (leaderEpoch > announcedEpoch) {
      return leaderEpoch <= electedEpoch && appended.clusterMillis() < minAgreedMillis;
    }
    // The monotonic age decides, so a step of cluster time skips nothing. A wrong rate of either
    // node's clock shows as a difference between the ages, which the cluster age must exceed.
    long monotonicAgeMillis = leaderMillis - appended.monotonicMillis();
    long clusterAgeMillis = agreedMillis - appended.clusterMillis();
    return monotonicAgeMillis > 0 && clusterAgeMillis > monotonicAgeMillis - clusterAgeMillis;
  }
}

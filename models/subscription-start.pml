/*
 * A subscription that is granted while its source shard is unreachable. See
 * docs/internals/models.md. The shard may append, stop and elect leaders at any time, and the
 * session shard's leader may have heard of that or not.
 */
#include "common.pml"

#define ANNOUNCED_EPOCH 1 /* Only the epochs below that of an announced leader are skipped whole. */
#define OWN_CLOCK 2       /* A monotonic time is compared only within its own epoch. */
#define SKEW_MARGIN 3     /* Cluster time decides only by more than the allowed skew. */
#define ELECTED_EPOCH 4   /* And only for a leader that was elected before the subscription. */
#define SKEW_WINDOW 5     /* A limit: an unannounced leader's latest entry may be delivered. */
#define KNOWN_LEADER 6    /* A limit: so may any entry of a leader that the metadata lacked. */

/* Bounds, from models/checks.txt: MAX_TIME, MAX_EPOCH. */

#define SKEW 1

byte now, epoch = 1;
short monotonicOffset, clusterOffset; /* The leader's clocks, relative to the session node's. */

/* AnnouncedOffsets and the metadata of the session node. */
byte knownAnnouncedEpoch, knownElectedEpoch;
short knownMonotonicOffset;

/* StartTime */
bool isSubscribed;
byte startTime, announcedEpoch, electedEpoch;
short leaderTime;

/* The ClockStamp of one entry, and when it really was appended. */
bool isAppended, isAppendedFirst;
byte entryEpoch, entryTime;
short entryMonotonicTime, entryClusterTime;

/* StartTime.isAfterAppend */
#define IS_SKIPPED \
  (entryEpoch < (HAS_RULE(ANNOUNCED_EPOCH) -> announcedEpoch : epoch) -> true : \
   (entryEpoch == announcedEpoch || !HAS_RULE(OWN_CLOCK) -> \
      entryMonotonicTime < leaderTime && \
      2 * (startTime - entryClusterTime) > leaderTime - entryMonotonicTime : \
      (entryEpoch <= electedEpoch || !HAS_RULE(ELECTED_EPOCH)) && \
      entryClusterTime < startTime - (HAS_RULE(SKEW_MARGIN) -> SKEW : 0)))

active proctype Cluster() {
end:
  do
  :: d_step { now < MAX_TIME -> now++ }
  :: clusterOffset = -SKEW
  :: clusterOffset = 0
  :: clusterOffset = SKEW
  :: atomic { /* An election, as after a restart of every replica. */
      epoch < MAX_EPOCH -> epoch++;
      if
      :: monotonicOffset = -MAX_TIME
      :: monotonicOffset = MAX_TIME
      fi;
      if
      :: isSubscribed -> clusterOffset = -MAX_TIME /* A majority of clocks has stepped back. */
      :: skip
      fi
    }
  :: d_step { knownAnnouncedEpoch = epoch; knownMonotonicOffset = monotonicOffset }
  :: knownElectedEpoch = epoch
  :: d_step { knownAnnouncedEpoch = 0; knownMonotonicOffset = 0 } /* The session node restarts. */
  :: d_step { /* AnnouncedOffsets.getStartTime */
      !isSubscribed -> isSubscribed = true;
      startTime = now;
      announcedEpoch = knownAnnouncedEpoch;
      electedEpoch = knownElectedEpoch;
      leaderTime = now + knownMonotonicOffset
    }
  :: d_step { /* EntryAppender.flush */
      !isAppended -> isAppended = true;
      isAppendedFirst = !isSubscribed;
      entryEpoch = epoch;
      entryTime = now;
      entryMonotonicTime = now + monotonicOffset;
      entryClusterTime = now + clusterOffset
    }
  :: d_step {
      isSubscribed && isAppended ->
      assert(isAppendedFirst || !IS_SKIPPED);
      assert(!isAppendedFirst || IS_SKIPPED ||
             (entryEpoch == announcedEpoch &&
              startTime - entryTime <= 2 * MAX(0, entryClusterTime - entryTime)) ||
             (HAS_RULE(SKEW_WINDOW) && entryEpoch > announcedEpoch &&
              entryClusterTime >= startTime - SKEW) ||
             (HAS_RULE(KNOWN_LEADER) && entryEpoch > MAX(announcedEpoch, electedEpoch)))
    }
  od
}

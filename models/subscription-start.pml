/*
 * A subscription that is granted while its source shard is unreachable. See
 * docs/internals/models.md. The shard may commit, elect leaders and accept a loss at any time, and
 * the session shard's leader may have heard of that or not.
 */
#include "common.pml"

#define EPOCH_CHECK 1      /* An offset is compared only up to the epoch of its announcement. */
#define NO_APPEND_TIME 2   /* The leader's time of the append decides nothing. */
#define UNANNOUNCED_TAIL 3 /* A limit: an earlier entry is delivered unless its commit was known. */

/* Bounds, from models/checks.txt: MAX_TIME, MAX_EPOCH, MAX_RECORDS. */

byte now, leaderTime, epoch = 1, commitOffset;

/* AnnouncedOffsets */
byte knownEpoch, knownOffset;

/* RetiredOperation.StartPosition */
bool isSubscribed;
byte startEpoch, startOffset, startTime;

/* One committed entry. */
bool isCommitted, isCommittedFirst, isAnnounced, wasAnnounced;
byte entryEpoch, entryOffset, entryTime;

/* Whether an entry was certainly committed before the SUBACK. */
#define IS_SKIPPED \
  (((entryEpoch <= startEpoch || !HAS_RULE(EPOCH_CHECK)) && entryOffset < startOffset) || \
   (!HAS_RULE(NO_APPEND_TIME) && entryTime < startTime))

active proctype Cluster() {
end:
  do
  :: d_step { now < MAX_TIME -> now++; leaderTime = now }
  :: d_step { now < MAX_TIME -> now++ } /* The leader's machine is suspended. */
  :: d_step { epoch < MAX_EPOCH -> epoch++ }
  :: d_step { epoch < MAX_EPOCH && !isCommitted -> epoch++; commitOffset = 0 } /* Accepted loss. */
  :: d_step { commitOffset < MAX_RECORDS -> commitOffset++ }
  :: d_step { knownEpoch = epoch; knownOffset = commitOffset; isAnnounced = isCommitted }
  :: d_step { knownEpoch = 0; knownOffset = 0; isAnnounced = false } /* A restart. */
  :: d_step { /* AnnouncedOffsets.getStartPosition */
      !isSubscribed -> isSubscribed = true;
      startEpoch = knownEpoch;
      startOffset = knownOffset;
      startTime = now;
      wasAnnounced = isAnnounced
    }
  :: d_step {
      !isCommitted -> isCommitted = true;
      isCommittedFirst = !isSubscribed;
      entryEpoch = epoch;
      entryOffset = commitOffset;
      entryTime = leaderTime;
      commitOffset++
    }
  :: d_step {
      isSubscribed && isCommitted ->
      assert(isCommittedFirst || !IS_SKIPPED);
      assert(!isCommittedFirst || IS_SKIPPED || (HAS_RULE(UNANNOUNCED_TAIL) && !wasAnnounced))
    }
  od
}

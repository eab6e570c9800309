/*
 * The leader of one shard deletes expired records while a group moves its offset in both directions.
 * See docs/internals/models.md. The leader's image may lag behind the controller for any time.
 */
#include "common.pml"

#define DELETION_BARRIER 1 /* The leader reads the group again after a barrier. */
#define PENDING_START 2    /* From before that barrier, it serves no record that it intends to delete. */
#define PENDING_LIMIT 3    /* It deletes no more than it intended before the barrier. */
#define QUORUM_READS 4     /* An assumption, which P5 rules out: only a leader with a quorum serves. */

/* Bounds, from models/checks.txt: RECORD_COUNT. */

mtype = { IDLE, BARRIER_SENT, BARRIER_PASSED, APPENDED };

mtype phase = IDLE;
byte committed_offset, image_offset;
byte log_start, pending_log_start;

/* The lowest offset that the group has been served since its last commit, and has not committed. */
byte served_offset = RECORD_COUNT;

active proctype runShard() {
  do
  /* GroupRules.commitOffsets */
  :: atomic {
       select(committed_offset : 0 .. RECORD_COUNT);
       served_offset = RECORD_COUNT;
       printf("a commit of offset %d is acknowledged\n", committed_offset)
     }
  /* PartitionRead.inspectReplica and ListOffsetsHandler.Lookup.start */
  :: d_step {
       served_offset = MIN(served_offset,
         MAX(MAX(committed_offset, log_start), HAS_RULE(PENDING_START) * pending_log_start));
       printf("the group is served from offset %d\n", served_offset)
     }
  /* A follower that was cut off before any deletion cannot tell whether its peers have stopped. */
  :: d_step { !HAS_RULE(QUORUM_READS) ->
       served_offset = MIN(served_offset, committed_offset);
       printf("an isolated follower serves the group from offset %d\n", served_offset)
     }
  /* ControllerClient.onUpdate */
  :: d_step {
       image_offset = committed_offset;
       printf("the leader receives offset %d\n", image_offset)
     }
  /* RetentionEnforcer.prepareDeletion */
  :: d_step { phase == IDLE && image_offset > log_start ->
       pending_log_start = image_offset;
       phase = BARRIER_SENT;
       printf("the leader intends to delete below offset %d\n", pending_log_start)
     }
  :: d_step { phase == BARRIER_SENT ->
       image_offset = (HAS_RULE(DELETION_BARRIER) -> committed_offset : image_offset);
       phase = BARRIER_PASSED;
       printf("the barrier is committed\n")
     }
  /* RetentionEnforcer.onBarrierResult */
  :: d_step { phase == BARRIER_PASSED ->
       pending_log_start = (HAS_RULE(PENDING_LIMIT) -> MIN(pending_log_start, image_offset) : image_offset);
       phase = APPENDED;
       printf("the leader appends log start %d\n", pending_log_start)
     }
  :: d_step { phase == APPENDED ->
       log_start = MAX(log_start, pending_log_start);
       pending_log_start = 0;
       phase = IDLE;
       printf("log start %d is committed\n", log_start);
       assert(log_start <= served_offset)
     }
  /* The barrier fails, or a new leader lacks the entry. */
  :: d_step { phase != IDLE -> pending_log_start = 0; phase = IDLE }
  od
}

/*
 * Successive leaders of one shard upload records and collect objects, while a replica evicts its
 * copies. A deposed leader goes on for any time with what it last knew. See docs/internals/models.md.
 */
#include "common.pml"

#define VERIFICATION 1     /* An object is read back before an index lists it. */
#define EPOCH_FENCE 2      /* Only the current leader commits an index. */
#define WRITER_EPOCH 3     /* A leader deletes no object of a later epoch. */
#define EXCLUSIVE_TASKS 4  /* A leader does not collect during its own upload. */
#define COMMITTED_START 5  /* An object expires only below a committed log start. */
#define COMMITTED_INDEX 6  /* A replica evicts only what a committed index lists. */

/* Bounds, from models/checks.txt: RECORD_COUNT and EPOCH_COUNT. An object holds one record. */
#define OBJECT(epoch, offset) ((epoch) * RECORD_COUNT + (offset))

mtype = { IDLE, WRITING, VERIFIED };

short stored;  /* The objects in the store. */
short delayed; /* The writes that may still take effect. */

/* The committed index, and the start of the log and of the replica's disk. */
short listed;
byte remote_end, log_start, local_start;

byte current_epoch;

proctype runLeader(byte epoch) {
  mtype phase = IDLE;
  short known_listed, attempted, doomed;
  byte known_end, known_start, offset, index;

  /* LeaderState.checkReadiness */
  d_step { current_epoch == epoch ->
    known_listed = listed; known_end = remote_end; known_start = log_start
  }
end:
  do
  /* RangeUpload.writeRange. The code gives a repeated attempt a new key. */
  :: d_step { phase == IDLE && MAX(known_end, known_start) < RECORD_COUNT &&
         !CONTAINS(attempted, MAX(known_end, known_start)) &&
         (doomed == 0 || !HAS_RULE(EXCLUSIVE_TASKS)) ->
       offset = MAX(known_end, known_start);
       attempted = attempted | BIT(offset);
       delayed = delayed | BIT(OBJECT(epoch, offset));
       phase = WRITING;
       printf("epoch %d writes offset %d\n", epoch, offset)
     }
  /* StoreClient.verifyObject */
  :: d_step { phase == WRITING && (CONTAINS(stored, OBJECT(epoch, offset)) || !HAS_RULE(VERIFICATION)) ->
       phase = VERIFIED
     }
  :: d_step { phase != IDLE -> phase = IDLE; offset = 0; printf("epoch %d abandons its upload\n", epoch) }
  /* LeaderUploads.commitRemoteIndex */
  :: d_step { phase == VERIFIED && (current_epoch == epoch || !HAS_RULE(EPOCH_FENCE)) ->
       known_listed = known_listed | BIT(OBJECT(epoch, offset));
       known_end = offset + 1;
       listed = known_listed; remote_end = known_end;
       printf("epoch %d commits offset %d\n", epoch, offset);
       phase = IDLE; offset = 0
     }
  :: d_step { phase == VERIFIED && !HAS_RULE(COMMITTED_INDEX) -> local_start = MAX(local_start, offset + 1) }
  /* RetentionEnforcer, and DeleteRecords, which may overtake the uploads. */
  :: d_step { known_start < RECORD_COUNT && (current_epoch == epoch || !HAS_RULE(COMMITTED_START)) ->
       known_start++;
       log_start = (current_epoch == epoch -> known_start : log_start);
       printf("epoch %d starts the log at offset %d\n", epoch, known_start)
     }
  /* ShardCollector.collectObjects */
  :: d_step { doomed == 0 && (phase == IDLE || !HAS_RULE(EXCLUSIVE_TASKS)) ->
       FOR_EACH(index, EPOCH_COUNT * RECORD_COUNT,
         doomed = doomed | (CONTAINS(stored, index) &&
           (index / RECORD_COUNT <= epoch || !HAS_RULE(WRITER_EPOCH)) &&
           (index % RECORD_COUNT < known_start || !CONTAINS(known_listed, index)) -> BIT(index) : 0));
       index = 0
     }
  :: d_step { doomed != 0 ->
       printf("epoch %d deletes the objects with mask %d\n", epoch, doomed);
       stored = stored & ~doomed; doomed = 0
     }
  od
}

init {
  byte index, offset;
  bool is_readable;
  atomic { FOR_EACH(index, EPOCH_COUNT, run runLeader(index)); index = 0 }
end:
  do
  :: d_step { current_epoch < EPOCH_COUNT - 1 -> current_epoch++; printf("epoch %d begins\n", current_epoch) }
  /* A write takes effect at any time, or never. */
  :: atomic {
       select(index : 0 .. EPOCH_COUNT * RECORD_COUNT - 1);
       stored = stored | (delayed & BIT(index));
       delayed = delayed & ~BIT(index);
       index = 0
     }
  /* ReplicaLog.evictUploadedSegments */
  :: d_step { local_start < remote_end -> local_start++; printf("the disk starts at offset %d\n", local_start) }
  /* Every retained record is on the disk, or in an object that the index lists. */
  :: d_step {
       for (offset : log_start .. local_start - 1) {
         is_readable = false;
         FOR_EACH(index, EPOCH_COUNT, is_readable = is_readable || CONTAINS((listed & stored), OBJECT(index, offset)));
         assert(is_readable)
       }
       index = 0; offset = 0; is_readable = false
     }
  od
}

/*
 * The hand-off of one key from a parent shard to its child. See docs/internals/models.md.
 * A device pipelines retained messages 1, 2, 3. Each connection has a gateway of its own, whose
 * metadata may lag and which may be frozen for any time. So may a deposed leader's requests.
 */
#include "common.pml"

#define HANDOFF_PAUSE 1    /* The parent accepts no publish between its copy and the outcome. */
#define HANDOFF_COMMIT 2   /* It copies its state only when all accepted publishes are committed. */
#define HANDOFF_EPOCH 3    /* The controller accepts a hand-off only from the current leader epoch. */
#define CHUNK_ATTEMPT 4    /* The child ignores the chunks of an older attempt, and repeated ones. */
#define INHERITED_FENCE 5  /* The child inherits the client fences. */
#define LOST_KEY_CHECK 6   /* After its hand-off, the parent refuses the key. */
#define CHANNEL_DRAIN 7    /* A gateway uses the child only once the parent has answered all. */
#define PARENT_PROBE 8     /* A resend to the child is first looked for in the parent. */
#define HELD_BEFORE_MOVE 9 /* The parent recognizes a resend before it refuses the key. */
#define WAITING_OFFSET 10  /* A group reads the child only after the parent's hand-off offset. */

/* Bounds, from models/checks.txt: MESSAGE_COUNT, CONNECTION_COUNT, MAX_EPOCH, and RESENDS (1 for
 * QoS 2 in a persistent session, 0 if a reconnect abandons what has no acknowledgment). */

#define PARENT 0
#define CHILD 1

typedef Shard {
  byte records[MESSAGE_COUNT];
  byte end_offset;
  byte messages; /* the set of the records, whose packet ids are held */
  byte fence;
}
Shard shards[2];
byte parent_commit_offset;
byte child_retained;
byte child_attempt;

/* The controller. */
byte epoch = 1;
bool is_moved;
byte handoff_offset;

/* ParentHandoff, in the current leader. An attempt is named by its epoch. */
bool leader_knows_move;
bool is_paused;

/* What each leader has sent, which may arrive at any later time. */
typedef Attempt {
  bool is_copied;
  bool is_reported;
  byte end_offset;
  byte retained;
  byte fence;
}
Attempt attempts[MAX_EPOCH + 1];

/* InboundPublisher and its two channels. The index of a connection is its epoch. */
typedef Connection {
  byte unread; /* a set of messages */
  byte resent;
  bool knows_move;
  bool is_closed;
  chan to_parent = [MESSAGE_COUNT] of { byte };
  chan to_child = [MESSAGE_COUNT] of { byte };
}
Connection connections[CONNECTION_COUNT];

/* The device, whose acknowledgments are all lost. */
byte current;
byte sent_count;

/* The group. */
byte positions[2];
byte last_read;

hidden byte i, message;

#define LAST_RECORD(shard, end) ((end) == 0 -> 0 : shards[shard].records[(end) - 1])
#define LAST_MESSAGE \
  MAX(LAST_RECORD(PARENT, shards[PARENT].end_offset), LAST_RECORD(CHILD, shards[CHILD].end_offset))
#define IS_HELD(shard) (RESENDS && CONTAINS(shards[shard].messages, message))

/* ShardBatchHandler.appendUnlessHeld */
inline append_message(shard) {
  if
  :: IS_HELD(shard)
  :: else ->
    printf("shard %d: appends message %d of connection %d\n", shard, message, self);
    /* Each message is appended once and in order, and the parent gets none after its hand-off. */
    assert(message > LAST_MESSAGE && (!RESENDS || message == LAST_MESSAGE + 1));
    assert(shard == CHILD || !is_moved);
    shards[shard].records[shards[shard].end_offset] = message;
    shards[shard].end_offset++;
    shards[shard].messages = shards[shard].messages | BIT(message);
    child_retained = (shard == CHILD -> message : child_retained)
  fi
}

proctype run_gateway(byte self) {
end:
  do
  :: d_step { is_moved && !connections[self].knows_move -> connections[self].knows_move = true }
  /* InboundPublisher.handlePublish, ChannelRerouter.isBlocked, InboundQos2.probeOtherStreams */
  :: d_step {
      connections[self].unread != 0 && !connections[self].is_closed &&
        (!connections[self].knows_move || len(connections[self].to_parent) == 0 ||
          !HAS_RULE(CHANNEL_DRAIN)) ->
      message = 1;
      do
      :: CONTAINS(connections[self].unread, message) -> break
      :: else -> message++
      od;
      connections[self].unread = connections[self].unread & ~BIT(message);
      if
      :: !connections[self].knows_move -> connections[self].to_parent ! message
      :: connections[self].knows_move && HAS_RULE(PARENT_PROBE) && IS_HELD(PARENT) &&
         CONTAINS(connections[self].resent, message)
      :: else -> connections[self].to_child ! message
      fi
    }
  /* ShardBatchHandler.executeOperation in the parent, and Channel.completeOperations */
  :: atomic {
      nempty(connections[self].to_parent) &&
        (leader_knows_move -> connections[self].knows_move : !is_paused || !HAS_RULE(HANDOFF_PAUSE)) ->
      d_step {
        connections[self].to_parent ? message;
        if
        :: self < shards[PARENT].fence || connections[self].is_closed ->
          connections[self].is_closed = true
        :: else ->
          shards[PARENT].fence = self;
          if
          :: leader_knows_move && HAS_RULE(LOST_KEY_CHECK) &&
             !(IS_HELD(PARENT) && HAS_RULE(HELD_BEFORE_MOVE)) ->
            printf("parent: refuses message %d, which follows its key\n", message);
            connections[self].to_child ! message
          :: else -> append_message(PARENT)
          fi
        fi
      }
    }
  :: atomic {
      nempty(connections[self].to_child) ->
      d_step {
        connections[self].to_child ? message;
        if
        :: self < shards[CHILD].fence -> connections[self].is_closed = true
        :: else -> shards[CHILD].fence = self; append_message(CHILD)
        fi
      }
    }
  od
}

proctype run_parent() {
end:
  do
  :: d_step {
      parent_commit_offset < shards[PARENT].end_offset ->
      parent_commit_offset = shards[PARENT].end_offset
    }
  /* ParentHandoff.pausePublishes */
  :: d_step {
      !is_paused && !leader_knows_move ->
      printf("parent: pauses at offset %d in epoch %d\n", shards[PARENT].end_offset, epoch);
      is_paused = true;
      attempts[epoch].end_offset = shards[PARENT].end_offset
    }
  /* ParentHandoff.onCommit. The table of retained messages has only committed records. */
  :: d_step {
      is_paused && !attempts[epoch].is_copied &&
        (parent_commit_offset >= attempts[epoch].end_offset || !HAS_RULE(HANDOFF_COMMIT)) ->
      attempts[epoch].is_copied = true;
      attempts[epoch].retained = LAST_RECORD(PARENT, parent_commit_offset);
      attempts[epoch].fence = shards[PARENT].fence
    }
  /* ParentHandoff.onReply */
  :: d_step {
      attempts[epoch].is_copied && !attempts[epoch].is_reported && child_attempt == epoch ->
      attempts[epoch].is_reported = true
    }
  :: d_step { is_moved && !leader_knows_move -> leader_knows_move = true }
  /* An election. Its winner has the metadata of that moment, and has committed its log. */
  :: d_step {
      epoch < MAX_EPOCH ->
      printf("parent: fails over\n");
      epoch++;
      is_paused = false;
      leader_knows_move = is_moved;
      parent_commit_offset = shards[PARENT].end_offset
    }
  od
}

/* The requests of the leader of epoch `self`. */
proctype run_requests(byte self) {
end:
  do
  /* ShardGrowth.handleChunk */
  :: d_step {
      attempts[self].is_copied && (self > child_attempt || !HAS_RULE(CHUNK_ATTEMPT)) ->
      printf("child: stores the state of epoch %d\n", self);
      child_attempt = self;
      child_retained = attempts[self].retained;
      shards[CHILD].fence =
        MAX(shards[CHILD].fence, (HAS_RULE(INHERITED_FENCE) -> attempts[self].fence : 0))
    }
  /* GrowthRules.completeHandoff */
  :: d_step {
      attempts[self].is_reported && !is_moved && (self == epoch || !HAS_RULE(HANDOFF_EPOCH)) ->
      printf("controller: moves the key at offset %d\n", attempts[self].end_offset);
      is_moved = true;
      handoff_offset = attempts[self].end_offset
    }
  od
}

proctype run_device() {
end:
  do
  :: d_step {
      sent_count < MESSAGE_COUNT ->
      sent_count++;
      connections[current].unread = connections[current].unread | BIT(sent_count)
    }
  :: d_step {
      current + 1 < CONNECTION_COUNT ->
      printf("device: reconnects\n");
      current++;
      connections[current].resent = (RESENDS -> BIT(sent_count + 1) - 2 : 0);
      connections[current].unread = connections[current].resent
    }
  od
}

inline read_record(shard) {
  printf("group: reads message %d\n", shards[shard].records[positions[shard]]);
  assert(shards[shard].records[positions[shard]] > last_read);
  last_read = shards[shard].records[positions[shard]];
  positions[shard]++
}

proctype run_readers() {
end:
  do
  :: d_step { positions[PARENT] < parent_commit_offset -> read_record(PARENT) }
  /* GroupOrder.mustWait, and SplitOrder.isBlocked for a session. */
  :: d_step {
      positions[CHILD] < shards[CHILD].end_offset &&
        (positions[PARENT] >= handoff_offset || !HAS_RULE(WAITING_OFFSET)) ->
      read_record(CHILD)
    }
  /* A new subscription gets the last message from the child. */
  :: d_step { is_moved && child_retained != LAST_MESSAGE -> assert(false) }
  od
}

init {
  atomic {
    for (i : 0 .. CONNECTION_COUNT - 1) { run run_gateway(i) }
    for (i : 1 .. MAX_EPOCH) { run run_requests(i) }
    run run_parent();
    run run_device();
    run run_readers()
  }
}

/*
 * Commits from outside a group in one partition. See docs/internals/models.md. The model has no
 * server rule: it generates every pair of histories, and records what a server can observe of each.
 * If equal observations require opposite decisions on the last commit, no server is right in both.
 */
#include "common.pml"

#define TIMELY_CLOSE 1    /* An assumption: a close arrives while the server delays the commit before it. */
#define STREAM_IDENTITY 2 /* An assumption: a commit has the leader epoch of the stream that was read. */

/* Bounds, from models/checks.txt: MAX_COMMITS. */

#define CONNECTION_COUNT 2
#define MAX_EVENTS (2 * CONNECTION_COUNT + MAX_COMMITS + 1)

/* The observable events. A client id is left out, since consumers and administrators may share one. */
#define RECREATION_EVENT 1
#define ACCEPT_EVENT(index) (2 + (index))
#define CLOSE_EVENT(index) (4 + (index))
#define COMMIT_EVENT(index, offset, stream_id) (8 * (offset) + 2 * (stream_id) + (index))

mtype = { UNUSED, OPEN, ABANDONED, CLOSED, EITHER, STORE, DISCARD };

typedef Connection {
  mtype phase;
  byte offset; /* of the commit in the network, or 0 */
  byte sequence;
  bit stream_id;
}

typedef History {
  byte events[MAX_EVENTS];
  byte event_count;
  mtype required_decision;
}
History histories[2];

/* False once the second history's events differ from the first's, which ends that search path. */
bool is_prefix = true;

#define NEXT_EVENT(history_index) histories[history_index].events[histories[run_index].event_count]
#define RECORD(event) NEXT_EVENT(run_index) = (event); is_prefix = NEXT_EVENT(0) == (event); \
  histories[run_index].event_count++
#define IS_AWAITED(index) (connections[index].phase == OPEN && connections[index].offset > 0)

Connection connections[CONNECTION_COUNT];
byte run_index, sent_count, newest_sequence, newest_offset, last_index;
bit current_stream_id, client_stream_id;

inline sendCommit(index, value) {
  sent_count++;
  connections[index].offset = value;
  connections[index].sequence = sent_count;
  connections[index].stream_id = client_stream_id;
  printf("a client sends offset %d of stream %d on connection %d\n", value, client_stream_id, index)
}

inline stepConnection(index) {
  if
  :: d_step { connections[index].phase == UNUSED ->
       connections[index].phase = OPEN;
       RECORD(ACCEPT_EVENT(index));
       printf("the server accepts connection %d\n", index)
     }
  :: atomic { connections[index].phase == OPEN && !IS_AWAITED(0) && !IS_AWAITED(1) &&
              sent_count < MAX_COMMITS ->
       if
       :: d_step { sendCommit(index, 1) }
       :: d_step { sendCommit(index, 2) }
       fi
     }
  :: d_step { IS_AWAITED(index) ->
       connections[index].phase = ABANDONED;
       printf("the client times out and closes connection %d\n", index)
     }
  /* OffsetCommitHandler.handleCommit */
  :: d_step { connections[index].offset > 0 ->
       RECORD(COMMIT_EVENT(index, connections[index].offset,
                           HAS_RULE(STREAM_IDENTITY) * connections[index].stream_id));
       if
       :: connections[index].stream_id != current_stream_id ||
          (connections[index].sequence < newest_sequence && connections[index].offset < newest_offset) ->
            histories[run_index].required_decision = DISCARD
       :: else -> histories[run_index].required_decision = (IS_AWAITED(index) -> STORE : EITHER)
       fi;
       if
       :: connections[index].sequence > newest_sequence ->
            newest_sequence = connections[index].sequence;
            newest_offset = connections[index].offset
       :: else
       fi;
       printf("the server receives offset %d on connection %d\n", connections[index].offset, index);
       connections[index].offset = 0;
       last_index = index
     }
  /* OffsetCommitHandler.handleSupersededCommit */
  :: d_step { connections[index].phase == ABANDONED && connections[index].offset == 0 ->
       connections[index].phase = CLOSED;
       RECORD(CLOSE_EVENT(index));
       printf("the server receives the close of connection %d\n", index)
     }
  fi
}

inline resetState() {
  FOR_EACH(i, CONNECTION_COUNT,
    connections[i].phase = UNUSED; connections[i].offset = 0;
    connections[i].sequence = 0; connections[i].stream_id = 0);
  sent_count = 0; newest_sequence = 0; newest_offset = 0; last_index = 0;
  current_stream_id = 0; client_stream_id = 0
}

active proctype compareHistories() provided (is_prefix) {
  byte i;
  d_step { resetState() };
end:
  do
  :: stepConnection(0)
  :: stepConnection(1)
  :: d_step { current_stream_id == 0 ->
       current_stream_id = 1;
       RECORD(RECREATION_EVENT);
       printf("the topic is created again, and gets 2 records\n")
     }
  :: d_step { client_stream_id != current_stream_id ->
       client_stream_id = current_stream_id;
       printf("the client chooses a position in the new topic\n")
     }
  /* The first history ends with a commit to discard, and the second with one to store. */
  :: d_step { run_index == 0 && histories[0].required_decision == DISCARD &&
              !(HAS_RULE(TIMELY_CLOSE) && connections[last_index].phase == ABANDONED) ->
       printf("that commit must be discarded; the second history begins\n");
       resetState();
       run_index = 1
     }
  :: d_step { run_index == 1 && histories[1].required_decision == STORE ->
       printf("that commit must be stored\n");
       assert(histories[1].event_count < histories[0].event_count)
     }
  od
}

/*
 * QoS 2 from a device with a persistent session to two stream shards. See docs/internals/models.md.
 * The device reuses one packet id for every message. Each connection has a gateway of its own,
 * which keeps running after the device has left it, so it may be frozen for any time.
 */
#include "common.pml"

#define HELD_ID 1            /* A held packet id suppresses the append. */
#define PUBREC_COMMIT 2      /* PUBREC waits for the commit. */
#define DUPLICATE_COMMIT 3   /* So does the PUBREC of a duplicate. */
#define PUBCOMP_COMMIT 4     /* PUBCOMP waits for the commit of the release. */
#define PUBLISH_FENCE 5      /* A shard refuses the publish of an older connection. */
#define RELEASE_FENCE 6      /* A shard refuses the release of an older connection. */
#define WRITER_SEQUENCE 7    /* A shard skips an operation whose sequence it has seen. */
#define OPEN_SHARD_COMMIT 8  /* The session records a shard as open before a gateway uses it. */
#define UNKNOWN_ID_RELEASE 9 /* An unknown packet id is released in every open shard. */
#define RESENT_ID_RELEASE 10 /* So is the id of a resent PUBLISH, whose topic may have moved. */
#define RESEND_PROBE 11      /* A resent PUBLISH is first looked for in the other open shard. */
#define PROBE_FENCE 12       /* A probe raises the fence. */

/* Bounds, from models/checks.txt: MESSAGE_COUNT, CONNECTION_COUNT, and TOPICS_MOVE (1 if a new
 * stream may take over a topic between a PUBLISH and its resend). */

#define SHARD_COUNT 2
#define NO_SHARD 2

mtype = { PUBLISH, PUBREL, PROBE };

/* StreamShardState for one session. */
typedef StreamShardState {
  byte records; /* a set of messages */
  bool is_id_held;
  byte fence;
  byte end_sequence[CONNECTION_COUNT];
  byte refused_probes; /* the connections whose probe found the id, or was fenced */
}
StreamShardState latest[SHARD_COUNT]; /* at the end of the leader's log */
StreamShardState committed[SHARD_COUNT];

/* stream.client.Channel. A copy of the previous operation may still be in the network. */
typedef Channel {
  byte end_sequence;
  bool is_pending;
  mtype type;
  byte message;
  mtype previous_type;
  byte previous_message;
}

/* InboundPublisher. The index of a connection is its epoch. */
typedef Connection {
  mtype packet; /* read from the socket and not yet handled */
  byte message;
  byte shard;
  bool is_resent;
  bool is_probed;
  byte used_shards;
  byte held_shard = NO_SHARD;
  Channel channels[SHARD_COUNT];
}
Connection connections[CONNECTION_COUNT];

/* The session's committed state. */
byte current;
byte open_shards;

/* The device. */
mtype unacknowledged_packet;
byte device_message;
byte device_shard;

hidden byte i;

#define CHANNEL(shard_index) connections[self].channels[shard_index]

inline copy_state(target, source) {
  target.records = source.records;
  target.is_id_held = source.is_id_held;
  target.fence = source.fence;
  target.refused_probes = source.refused_probes;
  FOR_EACH(i, CONNECTION_COUNT, target.end_sequence[i] = source.end_sequence[i])
}

inline send_packet(packet_type, is_duplicate) {
  printf("device: sends %e of message %d, shard %d, on connection %d\n",
    packet_type, device_message, device_shard, current);
  unacknowledged_packet = packet_type;
  connections[current].packet = packet_type;
  connections[current].message = device_message;
  connections[current].shard = device_shard;
  connections[current].is_resent = is_duplicate
}

inline submit_operation(shard_index, operation_type) {
  CHANNEL(shard_index).previous_type = CHANNEL(shard_index).type;
  CHANNEL(shard_index).previous_message = CHANNEL(shard_index).message;
  CHANNEL(shard_index).type = operation_type;
  CHANNEL(shard_index).message = connections[self].message;
  CHANNEL(shard_index).end_sequence++;
  CHANNEL(shard_index).is_pending = true
}

/* ShardBatchHandler.executeOperation. A fenced connection is not the device's, so no reply matters. */
inline execute_operation(shard_index, operation_type, operation_message) {
  printf("shard %d: gets %e of message %d from connection %d\n",
    shard_index, operation_type, operation_message, self);
  if
  :: operation_type == PROBE ->
    latest[shard_index].refused_probes = latest[shard_index].refused_probes |
      (latest[shard_index].is_id_held || self < latest[shard_index].fence -> BIT(self) : 0);
    latest[shard_index].fence = MAX(latest[shard_index].fence, (HAS_RULE(PROBE_FENCE) -> self : 0))
  :: operation_type != PROBE && self < latest[shard_index].fence &&
     (operation_type == PUBLISH -> HAS_RULE(PUBLISH_FENCE) : HAS_RULE(RELEASE_FENCE))
  :: else ->
    latest[shard_index].fence = MAX(latest[shard_index].fence, self);
    if
    :: operation_type == PUBLISH && !(latest[shard_index].is_id_held && HAS_RULE(HELD_ID)) ->
      /* P2, P3: each message is appended once, and in order. */
      assert(latest[shard_index].records < BIT(operation_message));
      assert(!CONTAINS(latest[1 - shard_index].records, operation_message));
      latest[shard_index].records = latest[shard_index].records | BIT(operation_message)
    :: else
    fi;
    latest[shard_index].is_id_held = (operation_type == PUBLISH)
  fi
}

inline send_pubcomp_if_ready() {
  if
  :: self == current && !CHANNEL(0).is_pending && !CHANNEL(1).is_pending ->
    printf("device: gets PUBCOMP\n");
    unacknowledged_packet = 0;
    device_message++
  :: else
  fi
}

/* AcknowledgmentQueue, and the device's reaction. */
inline complete_operation(shard_index) {
  CHANNEL(shard_index).is_pending = false;
  if
  :: self == current &&
     (CHANNEL(shard_index).type == PUBLISH ||
       (CHANNEL(shard_index).type == PROBE && CONTAINS(latest[shard_index].refused_probes, self))) ->
    connections[self].held_shard =
      (connections[self].is_resent &&
        HAS_RULE(RESENT_ID_RELEASE) -> NO_SHARD : connections[self].shard);
    printf("device: gets PUBREC\n");
    /* P1, P3: an acknowledged message is committed. */
    assert(CONTAINS(committed[0].records | committed[1].records, device_message));
    send_packet(PUBREL, false)
  :: CHANNEL(shard_index).type == PROBE && !CONTAINS(latest[shard_index].refused_probes, self) ->
    connections[self].packet = PUBLISH
  :: CHANNEL(shard_index).type == PUBREL -> send_pubcomp_if_ready()
  :: else
  fi
}

#define WAITS_FOR_COMMIT(shard_index) \
  (CHANNEL(shard_index).type == PUBREL -> HAS_RULE(PUBCOMP_COMMIT) : \
   (connections[self].is_resent -> HAS_RULE(DUPLICATE_COMMIT) : HAS_RULE(PUBREC_COMMIT)))
#define IS_EXECUTED(state, shard_index) \
  (state[shard_index].end_sequence[self] == CHANNEL(shard_index).end_sequence)

inline serve_channel(shard_index) {
  if
  /* The first send, or a resend to a new leader that lacks the operation. */
  :: d_step {
      CHANNEL(shard_index).is_pending && !IS_EXECUTED(latest, shard_index) ->
      latest[shard_index].end_sequence[self] = CHANNEL(shard_index).end_sequence;
      execute_operation(shard_index, CHANNEL(shard_index).type, CHANNEL(shard_index).message)
    }
  /* A late copy of the previous operation. */
  :: d_step {
      CHANNEL(shard_index).previous_type != 0 &&
      (latest[shard_index].end_sequence[self] < CHANNEL(shard_index).end_sequence - 1 ||
        !HAS_RULE(WRITER_SEQUENCE)) ->
      execute_operation(shard_index, CHANNEL(shard_index).previous_type,
        CHANNEL(shard_index).previous_message)
    }
  :: d_step {
      CHANNEL(shard_index).is_pending &&
      (WAITS_FOR_COMMIT(shard_index) ->
        IS_EXECUTED(committed, shard_index) : IS_EXECUTED(latest, shard_index)) ->
      complete_operation(shard_index)
    }
  fi
}

proctype run_gateway(byte self) {
end:
  do
  /* UsedShardManager: opening raises the fence; only the session's owner gets an answer. */
  :: d_step {
      connections[self].packet == PUBLISH &&
        !CONTAINS(connections[self].used_shards, connections[self].shard) ->
      i = connections[self].shard;
      latest[i].fence = MAX(latest[i].fence, self);
      if
      :: self == current ->
        connections[self].used_shards = connections[self].used_shards | BIT(i);
        open_shards = open_shards | (HAS_RULE(OPEN_SHARD_COMMIT) -> BIT(i) : 0)
      :: else
      fi
    }
  /* InboundPublisher.tryPublish */
  :: d_step {
      connections[self].packet == PUBLISH &&
        CONTAINS(connections[self].used_shards, connections[self].shard) ->
      connections[self].packet = 0;
      i = 1 - connections[self].shard;
      if
      :: TOPICS_MOVE && HAS_RULE(RESEND_PROBE) && connections[self].is_resent &&
         !connections[self].is_probed && CONTAINS(connections[self].used_shards, i) ->
        connections[self].is_probed = true;
        submit_operation(i, PROBE)
      :: else -> submit_operation(connections[self].shard, PUBLISH)
      fi
    }
  /* InboundPublisher.tryRelease */
  :: d_step {
      connections[self].packet == PUBREL ->
      connections[self].packet = 0;
      for (i : 0 .. SHARD_COUNT - 1) {
        if
        :: i == connections[self].held_shard ||
           (connections[self].held_shard == NO_SHARD &&
             CONTAINS(connections[self].used_shards, i) &&
            HAS_RULE(UNKNOWN_ID_RELEASE)) ->
          submit_operation(i, PUBREL)
        :: else
        fi
      }
      connections[self].held_shard = NO_SHARD;
      send_pubcomp_if_ready()
    }
  :: serve_channel(0)
  :: serve_channel(1)
  od
}

/* Replication: a commit, or a failover that loses what is not committed. */
proctype run_shard(byte self) {
end:
  do
  :: d_step { printf("shard %d: commits\n", self); copy_state(committed[self], latest[self]) }
  :: d_step { printf("shard %d: fails over\n", self); copy_state(latest[self], committed[self]) }
  od
}

proctype run_device() {
end:
  do
  :: atomic {
      unacknowledged_packet == 0 && device_message < MESSAGE_COUNT ->
      select (device_shard : 0 .. SHARD_COUNT - 1);
      send_packet(PUBLISH, false)
    }
  /* A reconnect at any step of the exchange. */
  :: atomic {
      current + 1 < CONNECTION_COUNT ->
      current++;
      connections[current].used_shards = open_shards;
      if
      :: TOPICS_MOVE && unacknowledged_packet == PUBLISH -> device_shard = 1 - device_shard
      :: true
      fi;
      send_packet(unacknowledged_packet, unacknowledged_packet == PUBLISH)
    }
  od
}

init {
  atomic {
    for (i : 0 .. CONNECTION_COUNT - 1) { run run_gateway(i) }
    run run_shard(0);
    run run_shard(1);
    run run_device()
  }
}

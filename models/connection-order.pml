/*
 * The connections of one client id, a session shard and a stream shard. See
 * docs/internals/models.md. The device closes each connection before it opens the next. Each has a
 * gateway of its own, which may be frozen for any time between any two steps. Every connection has a
 * will and pipelines publishes behind its CONNECT, and its session may end with it.
 */
#include "common.pml"

#define EPOCH_LIMIT 1      /* A CONNECT has no effect if a connection at or above its limit exists. */
#define ARRIVAL_LIMIT 2    /* The first limit dates from before the CONNECT's arrival. */
#define RENEWAL_CHECK 3    /* The limit is raised only if the socket is still open. */
#define CLOSED_CHECK 4     /* A closed client's CONNECT displaces no connection. */
#define ENDED_SESSION 5    /* A limit is also compared with the connections of ended sessions. */
#define RENEWAL_ORDER 6    /* It is raised only to what the gateway knew before that check. */
#define CLIENT_FENCE 7     /* A publish fences the older connections. */
#define FLOOR 8            /* A collected fence raises the floor. */
#define CONFIRMED_OWNER 9  /* An ownership epoch advances only while the connection owns the session. */
#define WILL_WAIT 10       /* A connection publishes only after its predecessors' wills. */
#define WILL_FENCE 11      /* A will fences its own connection. */
#define WILL_EPOCH 12      /* A will consumes an epoch. */
#define CLOSE_ARRIVES 13   /* An assumption: a close reaches its host before the next CONNECT does. */
#define CONNECT_ARRIVES 14 /* An assumption: so does the CONNECT itself. */
#define HELD_CHECK 15      /* A held CONNECT is compared with its limit again in its turn. */
#define DRAIN_WAIT 16      /* A will and later publishes wait for a connection's drain. */
#define LOGGED_DRAIN 17    /* A new leader knows the drains. */
#define SILENT_TIMEOUT 18  /* A gateway sends no negative CONNACK for an unanswered request. */

/* Bounds, from models/checks.txt: CONNECTION_COUNT. */

#define NO_CONNECTION CONNECTION_COUNT
/* ClientFences.getExcludingFence lies between two epochs. */
#define EPOCH_STEP 2

mtype = { IN_NETWORK, IN_SOCKET, READY, SENT, HELD, CONFLICT, ACCEPTED, ESTABLISHED, DRAINED, REFUSED };

typedef Connection {
  mtype phase;
  bool is_closed; /* as the gateway's host sees it */
  byte limit;     /* PendingConnect */
  bool is_client_waiting; /* in the request */
  bool has_refusal; /* the client has a negative CONNACK */
  byte conflict_epoch;
  byte epoch; /* 0 until the session shard accepts it */
  byte ownership_epoch;
  byte will_epoch; /* not 0 while the will is due */
}
Connection connections[CONNECTION_COUNT];
#define SELF connections[self]

byte opened_count;

/* The session shard's committed state. */
byte last_epoch, client_epoch;
byte owner = NO_CONNECTION;
bool has_session;
byte due_wills, drains;

/* The connections whose drain has ended because their gateway counted as lost. */
byte abandoned;

/* ClientFences, and the log as the rank of its last record. */
byte fence, fence_floor, floor_epoch, last_rank;

/* PublishDrains.startDrain, SessionLifecycle.logEnd and WillPublisher.triggerWill */
inline end_connection() {
  last_epoch = last_epoch + (HAS_RULE(WILL_EPOCH) -> EPOCH_STEP : 0);
  connections[owner].will_epoch = last_epoch;
  due_wills = due_wills | BIT(owner);
  drains = drains | BIT(owner);
  owner = NO_CONNECTION
}

inline append_record(rank) {
  assert(rank >= last_rank);
  last_rank = rank
}

inline raise_fence(min_epoch, later_floor) {
  fence = MAX(fence, min_epoch);
  fence_floor = MAX(fence_floor, later_floor)
}

#define IS_COMPARED (has_session || HAS_RULE(ENDED_SESSION))
#define IS_CONFLICT (HAS_RULE(EPOCH_LIMIT) && IS_COMPARED && client_epoch >= SELF.limit)
#define MAY_DISPLACE (SELF.is_client_waiting || !HAS_RULE(CLOSED_CHECK))
#define IS_ADMITTED ((SELF.phase == SENT && !IS_CONFLICT && owner == NO_CONNECTION) || \
  (SELF.phase == HELD && MAY_DISPLACE && !(HAS_RULE(HELD_CHECK) && IS_CONFLICT)))
#define AWAITS_DRAIN(end) (HAS_RULE(DRAIN_WAIT) && (drains & (BIT(end) - 1)) != 0)
#define HAS_EARLIER_WILL ((due_wills & (BIT(self) - 1)) != 0)

active [CONNECTION_COUNT] proctype run_connection() {
  byte self = _pid;
end:
  do
  :: d_step { opened_count == self ->
       printf("the device opens connection %d\n", self);
       opened_count++;
       if
       :: self > 0 && HAS_RULE(CLOSE_ARRIVES) -> connections[self - 1].is_closed = true
       :: else
       fi;
       SELF.limit = last_epoch + 1;
       SELF.phase = (HAS_RULE(CONNECT_ARRIVES) -> IN_SOCKET : IN_NETWORK) }
  :: d_step { SELF.phase != 0 && !SELF.is_closed ->
       printf("the close of %d reaches its host\n", self);
       SELF.is_closed = true }
  /* ConnectionEpochHistory.findEpochLimit */
  :: d_step { SELF.phase == IN_NETWORK || SELF.phase == IN_SOCKET ->
       printf("gateway %d reads CONNECT\n", self);
       SELF.limit = (SELF.phase == IN_SOCKET && HAS_RULE(ARRIVAL_LIMIT) -> SELF.limit : last_epoch + 1);
       SELF.phase = READY }
  :: d_step { SELF.phase == IN_SOCKET && SELF.limit > 1 ->
       printf("gateway %d has not heard of any connect\n", self);
       SELF.limit = 1 }
  /* SessionConnection.sendConnect */
  :: d_step { SELF.phase == READY ->
       printf("gateway %d sends Connect\n", self);
       SELF.is_client_waiting = !SELF.is_closed;
       SELF.phase = SENT }
  :: d_step { SELF.phase == SENT && !HAS_RULE(SILENT_TIMEOUT) ->
       printf("gateway %d answers a timeout with a refusal\n", self);
       SELF.has_refusal = true }
  :: d_step { SELF.phase == SENT || SELF.phase == HELD ->
       printf("gateway %d loses its channel, or is asked to repeat the request\n", self);
       SELF.phase = READY }
  :: d_step { SELF.phase == SENT && SELF.is_client_waiting && !HAS_RULE(RENEWAL_ORDER) ->
       printf("gateway %d reads the limit after the socket\n", self);
       SELF.limit = last_epoch + 1 }
  /* ConnectArbiter.judgeRequest */
  :: d_step { SELF.phase == SENT && !IS_CONFLICT && owner != NO_CONNECTION ->
       printf("Connect %d is held\n", self);
       SELF.phase = HELD }
  :: d_step { (SELF.phase == SENT || SELF.phase == HELD) && IS_CONFLICT ->
       printf("Connect %d conflicts\n", self);
       SELF.conflict_epoch = client_epoch;
       SELF.phase = CONFLICT }
  /* ConnectHandler.acceptConnect */
  :: d_step { IS_ADMITTED ->
       printf("Connect %d is accepted\n", self);
       assert(!SELF.has_refusal);
       if
       :: owner != NO_CONNECTION -> assert(owner < self && SELF.is_client_waiting); end_connection()
       :: else
       fi;
       last_epoch = last_epoch + EPOCH_STEP;
       client_epoch = last_epoch;
       SELF.epoch = last_epoch;
       SELF.phase = ACCEPTED;
       owner = self;
       has_session = true }
  /* PendingConnect.resolveConflict */
  :: d_step { SELF.phase == CONFLICT ->
       if
       :: SELF.conflict_epoch < SELF.limit -> SELF.phase = READY
       :: SELF.conflict_epoch >= SELF.limit && !(SELF.is_closed && HAS_RULE(RENEWAL_CHECK)) ->
          printf("gateway %d raises its limit\n", self);
          SELF.limit = SELF.conflict_epoch + 1;
          SELF.phase = READY
       :: else -> SELF.phase = REFUSED
       fi;
       SELF.conflict_epoch = 0 }
  :: d_step { SELF.phase == ACCEPTED ->
       printf("gateway %d gets Connected\n", self);
       SELF.ownership_epoch = SELF.epoch;
       SELF.limit = 0;
       SELF.phase = ESTABLISHED }
  /* OwnershipConfirmer.answerRequests */
  :: d_step { SELF.phase == ESTABLISHED && (owner == self || !HAS_RULE(CONFIRMED_OWNER)) ->
       printf("gateway %d gets OwnershipConfirmed\n", self);
       SELF.ownership_epoch = last_epoch }
  :: d_step { owner == self ->
       printf("the session of %d ends\n", self);
       end_connection();
       has_session = false }
  /* PublishDrains.completeDrain */
  :: d_step { SELF.phase == ESTABLISHED && CONTAINS(drains, self) ->
       printf("gateway %d reports that its publishes are committed\n", self);
       drains = drains & ~BIT(self);
       SELF.ownership_epoch = 0;
       SELF.phase = DRAINED }
  :: d_step { CONTAINS(drains, self) ->
       printf("gateway %d counts as lost\n", self);
       drains = drains & ~BIT(self);
       abandoned = abandoned | BIT(self) }
  :: d_step { drains != 0 && !HAS_RULE(LOGGED_DRAIN) ->
       printf("a new leader knows no drain\n");
       drains = 0 }
  :: d_step { SELF.phase == ESTABLISHED && fence > SELF.epoch ->
       printf("a publish of %d is fenced\n", self);
       assert(CONTAINS(abandoned, self)) }
  /* ConnectionOrderGuard.admitPublish. An older ownership epoch could only be refused sooner. */
  :: d_step { SELF.phase == ESTABLISHED && !(HAS_RULE(WILL_WAIT) && HAS_EARLIER_WILL) &&
              !AWAITS_DRAIN(self) && fence <= SELF.epoch && floor_epoch <= SELF.ownership_epoch ->
       printf("a publish of %d is appended\n", self);
       append_record(2 * self);
       if
       :: HAS_RULE(CLIENT_FENCE) && SELF.epoch > floor_epoch -> raise_fence(SELF.epoch, SELF.epoch)
       :: else
       fi; skip }
  /* ConnectionOrderGuard.admitWill */
  :: d_step { CONTAINS(due_wills, self) && !HAS_EARLIER_WILL && !AWAITS_DRAIN(self + 1) ->
       printf("the will of %d is appended\n", self);
       append_record(2 * self + 1);
       if
       :: HAS_RULE(WILL_FENCE) -> raise_fence(SELF.epoch + 1, SELF.will_epoch)
       :: else
       fi;
       SELF.will_epoch = 0;
       due_wills = due_wills & ~BIT(self) }
  :: d_step { CONTAINS(due_wills, self) ->
       printf("the will of %d is discarded\n", self);
       SELF.will_epoch = 0;
       due_wills = due_wills & ~BIT(self) }
  /* ClientFences.collectGeneration, at any time */
  :: d_step { self == 0 && fence != 0 ->
       printf("the fence is collected\n");
       floor_epoch = (HAS_RULE(FLOOR) -> MAX(floor_epoch, fence_floor) : 0);
       fence = 0;
       fence_floor = 0 }
  od
}

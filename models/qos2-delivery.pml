/*
 * QoS 2 from a session's inbox to a device. See docs/internals/models.md.
 * There are two packet ids, so they wrap. Messages come from two source shards, so a new leader may
 * give an uncommitted sequence to another message.
 */
#include "common.pml"

#define REFERENCE_COMMIT 1 /* PUBLISH waits for the commit of the reference that fixes its id. */
#define PUBREC_COMMIT 2    /* PUBREL waits for the commit of the PUBREC. */
#define INBOX_SPAN 3       /* An inbox spans no more sequences than there are packet ids. */
#define REPLAY_POSITION 4  /* Attach replays the next sequence. */
#define REPLAY_COMPLETE 5  /* Attach completes what is below it and not in flight. */
#define REPLAY_PUBREC 6    /* The gateway repeats each PUBREC that has no PUBREL yet. */
#define ATTACH_OWNER 7     /* Only the session's owner may attach. */
#define STARTED_UNKNOWN 8  /* Without an attachment, the whole inbox counts as started. */
#define STARTED_EXPIRY 9   /* An expired entry in doubt still gets its PUBREL. */
#define STARTED_DISCARD 10 /* It is also finished if it exceeds the new connection's packet size. */
#define SENT_EVIDENCE 11   /* An expired entry is sent only if a gateway has reported it as sent. */
#define FORMER_EXPIRY 12   /* An entry in doubt keeps the expiry that applied before a raise. */

/* Bounds, from models/checks.txt: MESSAGE_COUNT, CONNECTION_COUNT, MAX_FAILOVERS and MAX_DROPS. */

#define ID_COUNT 2
#define PACKET_ID(sequence) ((sequence) % ID_COUNT)
#define NO_MESSAGE 255

mtype = { PUBLISH, PUBREC, PUBREL, PUBCOMP, AWAIT_RELEASE, MARK_RECEIVED, COMPLETE };

/* Session and Inbox. The sets hold sequences. */
typedef Inbox {
  byte end_sequence;
  byte started_sequence;
  byte received;
  byte completed;
  byte sent; /* MarkSent */
  byte former_expiry; /* the entries that keep the expiry from before the raise */
  byte second_source; /* the entries that came from the second source shard */
}
Inbox latest; /* at the end of the leader's log */
Inbox committed;

/* Attachment, in the leader's memory. */
bool is_attached = true;
byte send_sequence;
byte pending_releases;

/* OutboundDeliveries, in the gateway's memory. */
byte next_sequence;
mtype steps[ID_COUNT];

/* The Attach that a frozen gateway sends when it wakes up after a takeover. */
bool has_frozen_gateway;
byte frozen_sequence;

chan events = [2 * ID_COUNT] of { mtype, byte, byte };  /* leader to gateway: type, sequence, message */
chan requests = [2 * ID_COUNT] of { mtype, byte };      /* gateway to leader: type, sequence */
chan device_packets = [ID_COUNT + 1] of { mtype, byte }; /* device to gateway: type, packet id */

/* The device: the message for which it holds each packet id. */
byte held_messages[ID_COUNT] = NO_MESSAGE;

/* History, for the bounds and the assertions. The sets hold messages. */
byte delivered, dropped, sent_on_connection, written, oversized;
byte expired; /* by the default expiry from before the raise */
bool is_expiry_raised;
byte delivered_end_sequence;
byte connection_count = 1;
byte failover_count, drop_count;

hidden byte i, message;
mtype type;
byte sequence, event_message;

#define IS_OPEN(inbox, entry) ((entry) < inbox.end_sequence && !CONTAINS(inbox.completed, entry))
#define OPEN_ENTRIES (~latest.completed & (BIT(latest.end_sequence) - 1))
/* PacketIds.toSequence */
#define TO_SEQUENCE(packet_id) \
  (PACKET_ID(next_sequence - 1) == (packet_id) -> next_sequence - 1 : next_sequence - 2)
#define IS_IN_FLIGHT(entry) \
  (steps[PACKET_ID(entry)] != 0 && TO_SEQUENCE(PACKET_ID(entry)) == (entry))

/* The first source supplies messages from 0 upwards, the second from the last one downwards. */
inline find_message(entry) {
  message = 0;
  FOR_EACH(i, entry, message =
    message + (CONTAINS(latest.second_source, i) == CONTAINS(latest.second_source, entry)));
  message = (CONTAINS(latest.second_source, entry) -> MESSAGE_COUNT - 1 - message : message)
}

inline copy_inbox(target, source) {
  target.end_sequence = source.end_sequence;
  target.started_sequence = source.started_sequence;
  target.received = source.received;
  target.completed = source.completed;
  target.sent = source.sent;
  target.former_expiry = source.former_expiry;
  target.second_source = source.second_source
}

inline complete_entry(entry) {
  latest.completed = latest.completed | BIT(entry);
  latest.received = latest.received & ~BIT(entry)
}

inline clear_variables() {
  type = 0;
  sequence = 0;
  event_message = 0
}

/* Ends the channel between gateway and leader, with everything that is on its way. */
inline close_channel() {
  do
  :: events ? _, _, _
  :: requests ? _, _
  :: empty(events) && empty(requests) -> break
  od;
  pending_releases = 0;
  send_sequence = 0;
  is_attached = false
}

/* OutboundDeliveries.requestRelease */
inline mark_received(packet_id) {
  steps[packet_id] = AWAIT_RELEASE;
  if
  :: is_attached -> requests ! MARK_RECEIVED, TO_SEQUENCE(packet_id)
  :: else
  fi
}

/* OutboundDeliveries.endExchange */
inline end_exchange(packet_id) {
  steps[packet_id] = 0;
  if
  :: is_attached -> requests ! COMPLETE, TO_SEQUENCE(packet_id)
  :: else
  fi
}

/* Method B of MQTT 3.1.1 section 4.3.3: deliver at PUBLISH, and hold the id until PUBREL. */
inline receive_publish() {
  printf("device: gets PUBLISH of message %d with id %d\n", event_message, PACKET_ID(sequence));
  /* P6: no failover repeats a PUBLISH on a connection. */
  assert(!CONTAINS(sent_on_connection, event_message));
  sent_on_connection = sent_on_connection | BIT(event_message);
  written = written | BIT(event_message);
  if
  :: held_messages[PACKET_ID(sequence)] == NO_MESSAGE ->
    /* P3: no duplicate. */
    assert(!CONTAINS(delivered, event_message));
    /* P2: a lost drop of an expired message does not reorder. */
    assert(sequence >= delivered_end_sequence || CONTAINS(oversized, event_message));
    delivered_end_sequence = MAX(delivered_end_sequence, sequence + 1);
    delivered = delivered | BIT(event_message);
    held_messages[PACKET_ID(sequence)] = event_message
  :: else ->
    /* P3: the device takes no new message for a resend. */
    assert(held_messages[PACKET_ID(sequence)] == event_message)
  fi;
  device_packets ! PUBREC, PACKET_ID(sequence)
}

#define CAN_ROUTE \
  (latest.end_sequence < MESSAGE_COUNT && \
   ((OPEN_ENTRIES << ID_COUNT) % BIT(latest.end_sequence + 1) == 0 || !HAS_RULE(INBOX_SPAN)))
#define CAN_DISPATCH \
  (is_attached && send_sequence < (HAS_RULE(REFERENCE_COMMIT) -> \
    committed.end_sequence : latest.end_sequence))
#define IS_UNRECEIVED(entry) (IS_OPEN(latest, entry) && !CONTAINS(latest.received, entry))
#define IS_IN_DOUBT(entry) ((entry) < latest.started_sequence && !CONTAINS(latest.sent, entry))
/* ExpiryResolver.resolveExpiry */
#define HAS_EXPIRED(entry, entry_message) \
  (CONTAINS(expired, entry_message) && (!is_expiry_raised || \
    (IS_IN_DOUBT(entry) && CONTAINS(latest.former_expiry, entry) && HAS_RULE(FORMER_EXPIRY))))
#define IS_RESEND_REQUIRED(entry) \
  (CONTAINS(latest.sent, entry) || (IS_IN_DOUBT(entry) && !HAS_RULE(SENT_EVIDENCE)))
#define CAN_RELEASE(entry) \
  (CONTAINS(pending_releases, entry) && \
    (CONTAINS(committed.received, entry) || !HAS_RULE(PUBREC_COMMIT)))

inline send_release(entry) {
  d_step {
    CAN_RELEASE(entry) ->
    pending_releases = pending_releases & ~BIT(entry);
    events ! PUBREL, entry, 0
  }
}

active proctype run_leader() {
end:
  do
  /* InboxRouter, from either source */
  :: d_step { CAN_ROUTE -> latest.end_sequence++ }
  :: d_step {
      CAN_ROUTE && latest.end_sequence + 1 < MESSAGE_COUNT ->
      latest.second_source = latest.second_source | BIT(latest.end_sequence);
      latest.end_sequence++
    }
  :: d_step {
      latest.end_sequence != committed.end_sequence || latest.received != committed.received ||
      latest.completed != committed.completed ->
      printf("leader: commits, end sequence %d\n", latest.end_sequence);
      copy_inbox(committed, latest)
    }
  /* Dispatcher.dispatchEntry */
  :: d_step {
      CAN_DISPATCH && !CONTAINS(latest.received & ~committed.received, send_sequence) &&
      nfull(events) ->
      find_message(send_sequence);
      if
      :: IS_UNRECEIVED(send_sequence) ->
        if
        :: HAS_EXPIRED(send_sequence, message) && !IS_RESEND_REQUIRED(send_sequence) ->
          printf("leader: drops expired message %d\n", message);
          dropped = dropped | BIT(message);
          if
          :: IS_IN_DOUBT(send_sequence) && HAS_RULE(STARTED_EXPIRY) ->
            latest.received = latest.received | BIT(send_sequence)
          :: else -> complete_entry(send_sequence)
          fi
        :: else ->
          /* P3: no message is first sent after its expiry. */
          assert(!CONTAINS(expired, message) || is_expiry_raised || CONTAINS(written, message));
          events ! PUBLISH, send_sequence, message;
          send_sequence++
        fi
      :: CONTAINS(latest.received, send_sequence) ->
        events ! PUBREL, send_sequence, 0;
        send_sequence++
      :: else -> send_sequence++
      fi
    }
  /* Time passes for the next entry. */
  :: d_step {
      CAN_DISPATCH && drop_count < MAX_DROPS && !is_expiry_raised ->
      find_message(send_sequence);
      expired = expired | BIT(message);
      drop_count++
    }
  /* DefaultExpiries.applyChange. A new leader repeats it if it was lost, so it counts as committed. */
  :: d_step {
      expired != 0 && !is_expiry_raised ->
      printf("operator: raises the default expiry\n");
      is_expiry_raised = true;
      latest.former_expiry = BIT(latest.end_sequence) - 1;
      committed.former_expiry = BIT(committed.end_sequence) - 1
    }
  /* Dispatcher.handleReceived and handleComplete */
  :: d_step {
      requests ? type, sequence ->
      if
      :: type == MARK_RECEIVED ->
        latest.received = latest.received | (BIT(sequence) & OPEN_ENTRIES);
        pending_releases = pending_releases | BIT(sequence)
      :: else -> complete_entry(sequence)
      fi;
      clear_variables()
    }
  :: send_release(0)
  :: send_release(1)
  :: send_release(2)
  :: send_release(3)
  :: send_release(4)
  /* ConnectHandler.handleAttach, from a gateway whose connection was taken over */
  :: d_step {
      has_frozen_gateway ->
      printf("frozen gateway: attaches\n");
      send_sequence = (HAS_RULE(ATTACH_OWNER) -> send_sequence : frozen_sequence);
      has_frozen_gateway = false;
      frozen_sequence = 0
    }
  /* Failover */
  :: d_step {
      failover_count < MAX_FAILOVERS ->
      printf("leader: fails over\n");
      failover_count++;
      copy_inbox(latest, committed);
      close_channel()
    }
  od
}

active proctype run_gateway() {
end:
  do
  /* OutboundDeliveries.handleDeliver and handleRelease, and the device's reaction */
  :: d_step {
      events ? type, sequence, event_message ->
      if
      :: type == PUBLISH ->
        next_sequence = sequence + 1;
        steps[PACKET_ID(sequence)] = PUBREC;
        receive_publish()
      :: type == PUBREL &&
         (sequence >= next_sequence || steps[PACKET_ID(sequence)] == AWAIT_RELEASE) ->
        next_sequence = MAX(next_sequence, sequence + 1);
        steps[PACKET_ID(sequence)] = PUBCOMP;
        printf("device: gets PUBREL with id %d\n", PACKET_ID(sequence));
        held_messages[PACKET_ID(sequence)] = NO_MESSAGE;
        device_packets ! PUBCOMP, PACKET_ID(sequence)
      :: else
      fi;
      clear_variables()
    }
  /* ClientSession.onDeliver, for a message above the connection's Maximum Packet Size */
  :: d_step {
      drop_count < MAX_DROPS && events ? [PUBLISH, _, _] ->
      events ? _, sequence, event_message;
      printf("gateway: drops oversized message %d\n", event_message);
      dropped = dropped | BIT(event_message);
      oversized = oversized | BIT(event_message);
      drop_count++;
      next_sequence = sequence + 1;
      if
      :: sequence < latest.started_sequence &&
         HAS_RULE(STARTED_DISCARD) -> mark_received(PACKET_ID(sequence))
      :: else -> end_exchange(PACKET_ID(sequence))
      fi;
      clear_variables()
    }
  /* OutboundDeliveries.handleDeliver, for a message that expires on its way */
  :: d_step {
      drop_count < MAX_DROPS && !is_expiry_raised && !IS_RESEND_REQUIRED(next_sequence) &&
      events ? [PUBLISH, eval(next_sequence), _] ->
      events ? _, sequence, event_message;
      printf("gateway: drops expired message %d\n", event_message);
      expired = expired | BIT(event_message);
      dropped = dropped | BIT(event_message);
      drop_count++;
      next_sequence = sequence + 1;
      if
      :: IS_IN_DOUBT(sequence) && HAS_RULE(STARTED_EXPIRY) -> mark_received(PACKET_ID(sequence))
      :: else -> end_exchange(PACKET_ID(sequence))
      fi;
      clear_variables()
    }
  /* SessionLifecycle.recordSentEntries. A reconnect need not wait for it. */
  :: d_step {
      connection_count < CONNECTION_COUNT && (steps[0] == PUBREC || steps[1] == PUBREC) ->
      FOR_EACH(i, next_sequence, latest.sent =
        latest.sent | (IS_IN_FLIGHT(i) && steps[PACKET_ID(i)] == PUBREC -> BIT(i) : 0));
      skip
    }
  :: d_step {
      device_packets ? type, sequence ->
      if
      :: type == PUBREC && steps[sequence] == PUBREC -> mark_received(sequence)
      :: type == PUBCOMP && steps[sequence] == PUBCOMP -> end_exchange(sequence)
      :: else
      fi;
      clear_variables()
    }
  /* OutboundDeliveries.replayPosition and Dispatcher.restorePosition */
  :: d_step {
      !is_attached ->
      is_attached = true;
      printf("gateway: attaches at sequence %d\n", next_sequence);
      send_sequence = (HAS_RULE(REPLAY_POSITION) -> next_sequence : 0);
      for (i : 0 .. next_sequence - 1) {
        if
        :: IS_OPEN(latest, i) && !IS_IN_FLIGHT(i) && HAS_RULE(REPLAY_COMPLETE) -> complete_entry(i)
        :: IS_IN_FLIGHT(i) && steps[PACKET_ID(i)] == AWAIT_RELEASE && HAS_RULE(REPLAY_PUBREC) ->
          requests ! MARK_RECEIVED, i
        :: else
        fi
      }
      skip
    }
  /* The device reconnects through another gateway. CONNACK follows the commit of the takeover. */
  :: d_step {
      connection_count < CONNECTION_COUNT ->
      printf("device: reconnects\n");
      connection_count++;
      latest.started_sequence = MAX(latest.started_sequence,
        (is_attached || !HAS_RULE(STARTED_UNKNOWN) -> send_sequence : latest.end_sequence));
      copy_inbox(committed, latest);
      has_frozen_gateway = true;
      frozen_sequence = (HAS_RULE(ATTACH_OWNER) -> 0 : next_sequence);
      close_channel();
      do
      :: device_packets ? _, _
      :: empty(device_packets) -> break
      od;
      FOR_EACH(i, ID_COUNT, steps[i] = 0);
      next_sequence = 0;
      sent_on_connection = 0;
      is_attached = true
    }
  /* P3, P4: when nothing is left to do, every exchange is finished and no message was skipped. */
  :: timeout ->
    assert((delivered | dropped) == BIT(MESSAGE_COUNT) - 1 && OPEN_ENTRIES == 0);
    assert(held_messages[0] == NO_MESSAGE && held_messages[1] == NO_MESSAGE);
    break
  od
}

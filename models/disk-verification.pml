/*
 * Three nodes verify their data directories at boot, and one directory loses writes once. See
 * docs/internals/models.md. Node sets and logs are bit masks; a log has one bit per commit.
 *
 * The search shows that a commit is lost, or a node isolated, only in a history that
 * IS_CRASH_EQUIVALENT describes. In such a history the answering nodes have exactly the identity
 * files of one in which the suspect lost power when it was copied, and for which the
 * availability assertions forbid waiting. So no rule has both properties: removing CRASH_EXEMPTION
 * prints the loss, and removing VOUCHER_SUFFICES prints the outage.
 */
#include "common.pml"

#define OLDER_GENERATION 1 /* A directory below a witnessed generation loses its vote. */
#define VOUCHER_REQUIRED 2 /* Without a voucher, a node waits for every absent node. */
#define VOUCHER_SUFFICES 3 /* With a voucher, it does not wait. */
#define RUNNING_VOUCHER 4  /* The voucher must have been verified itself. */
#define PAUSED_WITNESS 5   /* A witness that was paused must first hear another node again. */
#define RELAYED_VERSIONS 6 /* Nodes pass on the generations that they have witnessed. */
#define WAL_POSITION 7     /* The identity file records how far the log was durable. */
#define FORK_ISOLATION 8   /* Nodes with conflicting histories exchange nothing. */
#define DELAYED_WITNESS 9  /* An announcement that echoes an old generation counts as a pause. */
#define CRASH_EXEMPTION 10 /* No rule of the code: the assertions exempt IS_CRASH_EQUIVALENT. */

/* Bounds, from models/checks.txt: MAX_TICKS, MAX_COMMITS, MAX_STOPS, MAX_DELAYS, and WINDOW in generations. */
#define ALL_NODES 7
#define SUSPECT 1
#define RECEIVER 2 /* of delayed announcements; node 0 is symmetric */
#define SIZE(set) (CONTAINS(set, 0) + CONTAINS(set, 1) + CONTAINS(set, 2))
#define IS_SUBSET(set, superset) (((set) & ~(superset)) == 0)
#define WITNESSED(witness, node) witnessed[3 * (witness) + (node)]
#define GENERATION(node) WITNESSED(node, node)
#define STOPPED (ALL_NODES & ~(running | paused | diverged))

/* VouchingRule.isOlderCopy and isVouched, for a single answer. */
#define IS_OLDER(node, witness) (WITNESSED(witness, node) > GENERATION(node))
#define IS_RECENT(node, witness) (WITNESSED(witness, node) + WINDOW >= GENERATION(node))
#define IS_REFUTED(node, witness) (HAS_RULE(OLDER_GENERATION) && IS_OLDER(node, witness))
#define IS_VOUCHED(node, witness) \
  (IS_RECENT(node, witness) && !IS_REFUTED(node, witness) && \
   !(HAS_RULE(PAUSED_WITNESS) && CONTAINS(interrupted, witness)) && \
   !(HAS_RULE(DELAYED_WITNESS) && CONTAINS(saw_old_echo, witness)))
/* IdentityVerifier.decideRestart, while the third node is absent. */
#define MAY_START(node, witness) \
  (!HAS_RULE(VOUCHER_REQUIRED) || \
   (HAS_RULE(VOUCHER_SUFFICES) && IS_VOUCHED(node, witness) && \
    (!HAS_RULE(RUNNING_VOUCHER) || CONTAINS(running, witness))))
/* DiskVersion.conflictsWith */
#define IS_SEPARATED(set) (HAS_RULE(FORK_ISOLATION) && ((set) & informed) && ((set) & branch))

/*
 * The witness lost contact with the suspect within the window before the copy, has learned nothing
 * of it since, and runs without a pause.
 */
#define IS_CRASH_EQUIVALENT(witness) \
  (!CONTAINS(informed, witness) && IS_RECENT(SUSPECT, witness) && \
   CONTAINS(running, witness) && !CONTAINS((interrupted | learned_late), witness))

byte running = ALL_NODES;
byte paused;
byte diverged;
byte voting = ALL_NODES;
byte connected = ALL_NODES; /* the nodes that exchanged announcements in the last interval */
byte witnessed[9];
byte interrupted;  /* the nodes that have heard no other since a pause */
byte saw_old_echo; /* the same, since an announcement that they recognized as delayed */
byte logs[3];
byte recorded_log; /* the suspect's log when it last wrote its identity */

bool is_queued;
byte queued_witnessed[3];

bool has_copy;
byte copy_witnessed[3];
byte copy_log;
byte copy_recorded_log;

/* History variables, which no rule reads, except that IS_SEPARATED stands for the lists of runs. */
mtype = { INTACT, ROLLED_BACK, TAIL_LOST, RESTARTED }
mtype suspect_disk = INTACT;
byte committed;
byte informed; /* the nodes that a generation after the copy has reached, by any path */
byte branch;   /* the nodes that a generation after an undetected rollback has reached */
byte in_contact = ALL_NODES; /* as connected, but a stop does not remove a node */
byte learned_late; /* as saw_old_echo, but by the true age of the announcement */
byte queued_age;
bool is_queued_informed;
bool is_exempt;
byte tick_count, commit_count, stop_count, delay_count;

hidden byte i, j, merged;

/* IdentityWriter.writeNextGeneration on each running node, then DiskWitness.mergeVersions. */
inline run_interval(group) {
  d_step {
    tick_count < MAX_TICKS && IS_SUBSET(group, running) && !IS_SEPARATED(group) ->
    printf("an interval passes, with contact among the node set %d\n", group);
    tick_count++;
    FOR_EACH(i, 3, GENERATION(i) = GENERATION(i) + CONTAINS(running, i));
    if
    :: CONTAINS(running, SUSPECT) ->
      recorded_log = logs[SUSPECT];
      informed = informed | (has_copy && suspect_disk == INTACT -> BIT(SUSPECT) : 0)
    :: else
    fi;
    for (j : 0 .. 2) {
      merged = 0;
      FOR_EACH(i, 3, merged = (CONTAINS(group, i) && (i == j || HAS_RULE(RELAYED_VERSIONS))
                               -> MAX(merged, WITNESSED(i, j)) : merged));
      FOR_EACH(i, 3, WITNESSED(i, j) = (CONTAINS(group, i) && i != j
                                        -> MAX(merged, WITNESSED(i, j)) : WITNESSED(i, j)))
    };
    interrupted = interrupted & ~group;
    saw_old_echo = saw_old_echo & ~group;
    learned_late = learned_late & ~group;
    queued_age = queued_age + (is_queued && CONTAINS(running, RECEIVER));
    informed = (group & informed -> informed | group : informed);
    branch = (group & branch -> branch | group : branch);
    connected = group;
    in_contact = group
  }
}

inline queue_announcement(sender) {
  d_step {
    delay_count < MAX_DELAYS && !is_queued && suspect_disk == INTACT &&
    CONTAINS(running, sender) && CONTAINS((running | paused), RECEIVER) ->
    printf("an announcement of node %d is delayed\n", sender);
    delay_count++;
    is_queued = true;
    is_queued_informed = CONTAINS(informed, sender);
    FOR_EACH(i, 3, queued_witnessed[i] = WITNESSED(sender, i))
  }
}

inline clear_queue() {
  is_queued = false;
  is_queued_informed = false;
  queued_age = 0;
  FOR_EACH(i, 3, queued_witnessed[i] = 0)
}

/* DiskWitness.mergeVersions. The announcements that followed this one are lost. */
inline deliver_announcement() {
  d_step {
    is_queued && suspect_disk != RESTARTED && CONTAINS(running, RECEIVER) ->
    printf("the delayed announcement arrives\n");
    saw_old_echo = saw_old_echo |
      (queued_witnessed[RECEIVER] + WINDOW < GENERATION(RECEIVER)) << RECEIVER;
    learned_late = learned_late |
      (queued_age > WINDOW && queued_witnessed[SUSPECT] > WITNESSED(RECEIVER, SUSPECT)) << RECEIVER;
    informed = informed | is_queued_informed << RECEIVER;
    FOR_EACH(i, 3, WITNESSED(RECEIVER, i) = MAX(WITNESSED(RECEIVER, i), queued_witnessed[i]));
    clear_queue()
  }
}

/* An election and a commit by two nodes, as replication.pml and Raft establish them. */
inline commit_entry(a, b) {
  d_step {
    commit_count < MAX_COMMITS && IS_SUBSET(BIT(a) | BIT(b), connected & voting) ->
    printf("nodes %d and %d commit\n", a, b);
    assert(IS_SUBSET(committed, logs[a] | logs[b]) || is_exempt);
    committed = committed | BIT(commit_count);
    logs[a] = logs[a] | logs[b] | BIT(commit_count);
    logs[b] = logs[a];
    commit_count++
  }
}

/* The node takes the log of the other two, and regains its vote. */
inline follow_quorum(node, a, b) {
  d_step {
    connected == ALL_NODES && IS_SUBSET(BIT(a) | BIT(b), voting) ->
    printf("node %d follows the others\n", node);
    assert(IS_SUBSET(logs[node], logs[a] | logs[b]) || (is_exempt && !(branch && informed)));
    logs[node] = logs[a] | logs[b];
    voting = ALL_NODES
  }
}

/* IdentityManager.markDiverged */
inline isolate_node(node) {
  d_step {
    CONTAINS(informed & ~diverged & ~paused, node) && branch == ALL_NODES - BIT(node) ->
    printf("node %d has diverged, and keeps its log\n", node);
    diverged = diverged | BIT(node);
    running = running & ~BIT(node)
  }
}

inline finish_boot(node, is_older, is_equivalent) {
  if
  :: is_older ->
    printf("node %d is an older copy\n", node);
    assert(node == SUSPECT && suspect_disk != INTACT);
    voting = voting & ~BIT(node);
    GENERATION(node) = GENERATION(node) + MAX_TICKS
  :: else ->
    if
    :: node == SUSPECT && suspect_disk == ROLLED_BACK ->
      branch = BIT(SUSPECT);
      assert(!informed || is_equivalent);
      is_exempt = HAS_RULE(CRASH_EXEMPTION) && is_equivalent
    :: node == SUSPECT && suspect_disk == TAIL_LOST ->
      /* SharedStore.open. A tail that no generation has recorded equals a torn write. */
      is_exempt = HAS_RULE(CRASH_EXEMPTION) && IS_SUBSET(recorded_log, logs[node]);
      voting = (HAS_RULE(WAL_POSITION) && !IS_SUBSET(recorded_log, logs[node])
                -> voting & ~BIT(node) : voting)
    :: else
    fi
  fi;
  suspect_disk = (node == SUSPECT && suspect_disk != INTACT -> RESTARTED : suspect_disk);
  running = running | BIT(node)
}

inline boot_with_one(node, witness) {
  d_step {
    CONTAINS(STOPPED, node) && CONTAINS(STOPPED | running, witness) &&
    !IS_SEPARATED(BIT(node) | BIT(witness)) ->
    if
    :: MAY_START(node, witness) ->
      printf("node %d starts with the answer of node %d\n", node, witness);
      finish_boot(node, IS_REFUTED(node, witness), IS_CRASH_EQUIVALENT(witness))
    :: else ->
      printf("node %d waits in spite of the answer of node %d\n", node, witness);
      /* Availability: a node joins a survivor. */
      assert(suspect_disk != INTACT || CONTAINS((interrupted | saw_old_echo), witness) ||
             !CONTAINS(running, witness) || !IS_SUBSET(BIT(node) | BIT(witness), in_contact))
    fi
  }
}

/* Availability: with every answer no node waits, and only the suspect can lose its vote. */
inline boot_with_all(node, a, b) {
  d_step {
    CONTAINS(STOPPED, node) && !paused && !IS_SEPARATED(ALL_NODES) ->
    printf("node %d starts with all answers\n", node);
    finish_boot(node, (IS_REFUTED(node, a) || IS_REFUTED(node, b)), !informed);
    assert(SIZE(voting) >= 2)
  }
}

inline stop_node(node) {
  d_step {
    stop_count < MAX_STOPS && CONTAINS(running | paused, node) ->
    printf("node %d stops\n", node);
    stop_count++;
    running = running & ~BIT(node);
    paused = paused & ~BIT(node);
    connected = connected & ~BIT(node);
    interrupted = interrupted & ~BIT(node);
    if
    :: node == RECEIVER -> saw_old_echo = 0; learned_late = 0; clear_queue()
    :: else
    fi
  }
}

/* DiskWitness.detectOwnPause */
inline pause_node(node) {
  d_step {
    stop_count < MAX_STOPS && CONTAINS(running, node) ->
    printf("node %d is paused\n", node);
    stop_count++;
    interrupted = interrupted | BIT(node);
    running = running & ~BIT(node);
    paused = paused | BIT(node);
    connected = connected & ~BIT(node)
  }
}

inline resume_node(node) {
  d_step {
    CONTAINS(paused, node) ->
    printf("node %d resumes\n", node);
    paused = paused & ~BIT(node);
    running = running | BIT(node)
  }
}

#define NODE_STEPS(node, a, b) \
  :: run_interval((BIT(a) | BIT(b))) :: commit_entry(a, b) :: follow_quorum(node, a, b) \
  :: boot_with_one(node, a) :: boot_with_one(node, b) :: boot_with_all(node, a, b) \
  :: stop_node(node) \
  :: pause_node(node) :: resume_node(node) :: isolate_node(node)

active proctype cluster() {
end:
  do
  NODE_STEPS(0, 1, 2)
  NODE_STEPS(1, 0, 2)
  NODE_STEPS(2, 0, 1)
  :: run_interval(ALL_NODES)
  :: run_interval(0)
  :: queue_announcement(0) :: queue_announcement(SUSPECT) :: deliver_announcement()
  :: d_step {
      !has_copy ->
      printf("the suspect's directory is copied\n");
      has_copy = true;
      FOR_EACH(i, 3, copy_witnessed[i] = WITNESSED(SUSPECT, i));
      copy_log = logs[SUSPECT];
      copy_recorded_log = recorded_log
    }
  :: d_step {
      has_copy && suspect_disk == INTACT && CONTAINS(STOPPED, SUSPECT) ->
      printf("the copy is restored\n");
      suspect_disk = ROLLED_BACK;
      FOR_EACH(i, 3, WITNESSED(SUSPECT, i) = copy_witnessed[i]);
      logs[SUSPECT] = copy_log;
      recorded_log = copy_recorded_log;
      informed = informed & ~BIT(SUSPECT)
    }
  :: d_step {
      has_copy && suspect_disk == INTACT && CONTAINS(STOPPED, SUSPECT) ->
      printf("the suspect's log loses what followed the copy\n");
      suspect_disk = TAIL_LOST;
      logs[SUSPECT] = copy_log
    }
  od
}

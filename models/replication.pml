/*
 * One shard with three replicas, a fourth node if replicas may move, and the controller. See
 * docs/internals/models.md.
 * Node sets are bit masks. Every step is optional, so any node may be slow, paused or partitioned.
 */
#include "common.pml"

#define FOLLOWER_SYNC 1        /* A follower acknowledges only durable entries. */
#define LEADER_SYNC 2          /* The leader counts only its durable entries. */
#define EPOCH_START_COMMIT 3   /* Entries of earlier epochs commit only with the epoch start. */
#define PROPOSED_QUORUM 4      /* A commit needs a quorum of every open proposal. */
#define RECORDED_QUORUM 5      /* It still needs one of the recorded ISR. */
#define PROPOSAL_COMMIT 6      /* A quorum of a proposed ISR holds the commit index. */
#define PROPOSAL_EPOCH_START 7 /* It also holds the epoch start. */
#define PROPOSAL_EPOCH 8       /* The controller refuses a proposal of an earlier epoch. */
#define VOTE_COUNT 9           /* An election needs |ISR| - Q + 1 votes. */
#define LOG_ORDER 10           /* Only votes that do not exceed the winner's log count. */
#define VOTE_FENCE 11          /* A voter refuses earlier epochs. */
#define BOOT_EPOCH 12          /* A boot learns the epoch from the controller. */
#define BOOT_ELECTION 13       /* A boot voids the node's leadership or vote. */
#define DISK_ID 14             /* An erased disk is marked damaged. */
#define DISK_GENERATION 15     /* An older copy of a disk is marked damaged. */
#define DAMAGE_VERSION 16      /* Damage raises the ISR version, even outside the ISR. */
#define PROGRESS_RESET 17      /* A new ISR version voids the progress of non-voters. */
#define MOVE_PROPOSAL 18       /* A leaving replica stays until a proposal drops it from the ISR. */
#define MOVE_VERSION 19        /* A change of the replica set raises the ISR version. */
#define REMOVAL_BARRIER 20     /* A log is deleted only after an image newer than its last ack. */
#define LARGE_ISR_VOTES 21     /* Two votes do not suffice in an ISR of four. */
#define SURVIVOR_ISR_SIZE 22   /* A member continues alone only if every commit needed it. */
#define SURVIVOR_MEMBER 23     /* A replica outside the ISR never does. */
#define SURVIVOR_COMMITS 24    /* Without this exemption, the search prints a completed repair. */
#define SITE_QUORUM 25         /* A quorum obeys the site rule that is recorded with its set. */
#define SITE_VOTES 26          /* An election omits a whole site only under a recorded rule. */

/* Bounds, from models/checks.txt: QUORUM (3 is all of three replicas, 4 all of four), MAX_EPOCH and MAX_LENGTH (each at most 4),
 * MAX_ISR_CHANGES, MAX_DISK_LOSSES, and optionally MAX_MOVES, which counts changes of the target.
 * With SHARED_SITE, nodes 0 and 3 are in one site. */
#ifndef MAX_MOVES
#define MAX_MOVES 0
#endif

#if MAX_MOVES > 0
#define NODE_COUNT 4
#define SUM(term, argument) \
  (term(0, argument) + term(1, argument) + term(2, argument) + term(3, argument))
#else
#define NODE_COUNT 3
#define SUM(term, argument) (term(0, argument) + term(1, argument) + term(2, argument))
#endif
#define NO_NODE 4
#define FIRST_REPLICAS 7
#define IS_MEMBER(node, set) CONTAINS(set, node)
#define SIZE(set) SUM(IS_MEMBER, set)
#define IS_SUBSET(set, superset) (((set) & ~(superset)) == 0)

/* A proposal is a node set, or from 16 on a set with nodes 0 and 3 and their SiteRule. */
#define SHARED_SITE_NODES 9
#define WITH_SITE_RULE(set) (16 + (((set) >> 1) & 3))
#define HAS_SITE_RULE(proposal) ((proposal) >= 16)
#define MEMBERS(proposal) (HAS_SITE_RULE(proposal) -> SHARED_SITE_NODES | (((proposal) & 3) << 1) : (proposal))
#ifdef SHARED_SITE
#define LAST_PROPOSAL WITH_SITE_RULE(15)
#else
#define LAST_PROPOSAL (BIT(NODE_COUNT) - 1)
#endif

/* A log is an integer with the epoch of each entry in 3 bits. Indexes start at 1. */
#define PREFIX(log, length) ((log) & (BIT(3 * (length)) - 1))
#define LENGTH(log) (((log) > 0) + ((log) > 7) + ((log) > 63) + ((log) > 511))
#define EXTENDS(log, prefix) (PREFIX(log, LENGTH(prefix)) == (prefix))
#define AGREES(a, b, index) ((a) >> (3 * (index) - 3) > 0 && PREFIX(a, index) == PREFIX(b, index))
#define COMMON_LENGTH(a, b) (AGREES(a, b, 1) + AGREES(a, b, 2) + AGREES(a, b, 3) + AGREES(a, b, 4))
/* Orders logs by last epoch, then by last index. */
#define LOG_RANK(log) ((log) == 0 -> 0 : ((log) >> (3 * LENGTH(log) - 3)) * 8 + LENGTH(log))

/* The controller: ShardInfo and Election. */
byte epoch = 1;
byte leader = 0;
byte assigned = FIRST_REPLICAS;
byte source = FIRST_REPLICAS; /* equals target unless a move runs */
byte target = FIRST_REPLICAS;
byte isr = FIRST_REPLICAS;
bool is_site_rule_recorded;
#define RECORDED_ISR (is_site_rule_recorded -> WITH_SITE_RULE(isr) : isr)
byte damaged;
byte voters;
byte vote_rank[NODE_COUNT];

/* ReplicaRemover */
mtype = { SERVING, SUSPENDED, DELETING, ABSENT }

typedef Replica {
  mtype phase = SERVING;
  bool has_unseen_removal; /* An image without this replica may yet arrive. */
  short log;  /* in memory */
  short disk; /* what a power loss leaves */
  byte known_epoch = 1;
  /* Leadership and InSyncSet; zero on a follower. */
  bool is_leading;
  bool is_isr_version_stale;
  byte known_isr;
  int open_proposals; /* a set of node sets */
  byte epoch_start_index;
  byte commit_index;
  byte progress[NODE_COUNT];
}
Replica replicas[NODE_COUNT];

/* The network: every entry that the leader of an epoch has sent can arrive at any later time. */
short sent_log[MAX_EPOCH + 1];

/* History, for the bounds and the assertions. */
short committed_log;
byte isr_change_count;
byte disk_loss_count;
byte move_count;

hidden byte i, j, count, holders, held_index, leader_index, quorum_index, proposal, new_assigned;

#define IS_INTACT_MEMBER(node) CONTAINS(isr & ~damaged, node)
#define DURABLE_INDEX(node) COMMON_LENGTH(replicas[node].log, replicas[node].disk)
#define IS_SERVING(node) (replicas[node].phase == SERVING)
#define HOLDS_COMMITTED(node, set) \
  (CONTAINS(set, node) && EXTENDS(replicas[node].disk, committed_log))

/* RepairPlanner copies from a sole survivor that is the leader, or that its own vote can elect. */
#define ISR_SIZE (CONTAINS(isr, 0) + CONTAINS(isr, 1) + CONTAINS(isr, 2) + CONTAINS(isr, 3))
#define IS_ELECTED_ALONE(node) \
  ((ISR_SIZE <= QUORUM || !HAS_RULE(SURVIVOR_ISR_SIZE)) && \
   (IS_INTACT_MEMBER(node) || !HAS_RULE(SURVIVOR_MEMBER)))
#define IS_INCOMPLETE_SURVIVOR(node, set) \
  (CONTAINS(set, node) && IS_ELECTED_ALONE(node) && !HOLDS_COMMITTED(node, set))

inline check_promises() {
  assert(SUM(IS_INCOMPLETE_SURVIVOR, assigned) == 0);
  /* P1: what is committed is on the disks of two current replicas, less those that were lost. */
  assert(SUM(HOLDS_COMMITTED, assigned) + disk_loss_count >= 2);
  /* P1, P2: the elected leader has everything that is committed. */
  assert(leader == NO_NODE || EXTENDS(replicas[leader].log, committed_log))
}

inline end_leadership(node) {
  replicas[node].is_leading = false;
  replicas[node].is_isr_version_stale = false;
  replicas[node].known_isr = 0;
  replicas[node].open_proposals = 0;
  replicas[node].epoch_start_index = 0;
  replicas[node].commit_index = 0;
  FOR_EACH(i, NODE_COUNT, replicas[node].progress[i] = 0)
}

/* ReplicaRole.enterEpoch */
inline enter_epoch(node, new_epoch) {
  if
  :: new_epoch > replicas[node].known_epoch ->
    end_leadership(node);
    replicas[node].known_epoch = new_epoch
  :: else
  fi
}

inline clear_votes() {
  voters = 0;
  FOR_EACH(i, NODE_COUNT, vote_rank[i] = 0)
}

/* ShardInfo.withElection */
inline start_election() {
  epoch++;
  printf("controller: election in epoch %d\n", epoch);
  leader = NO_NODE;
  clear_votes()
}

/* The leader of an earlier epoch sees the new epoch with the version, so it needs no flag. */
inline raise_isr_version() {
  if
  :: leader != NO_NODE && replicas[leader].is_leading && replicas[leader].known_epoch == epoch ->
    replicas[leader].is_isr_version_stale = true
  :: else
  fi
}

inline append_entry(node) {
  replicas[node].log =
    replicas[node].log | (replicas[node].known_epoch << (3 * LENGTH(replicas[node].log)));
  printf("node %d: appends index %d in epoch %d\n",
    node, LENGTH(replicas[node].log), replicas[node].known_epoch);
  sent_log[replicas[node].known_epoch] = replicas[node].log
}

/* InSyncSet.findQuorumValue: sets held_index to the greatest index that Q of `proposed` hold. */
inline find_held_index(node, proposed) {
  leader_index = (HAS_RULE(LEADER_SYNC) -> DURABLE_INDEX(node) : LENGTH(replicas[node].log));
  held_index = 0;
  for (j : 1 .. MAX_LENGTH) {
    holders = 0;
    FOR_EACH(i, NODE_COUNT, holders = holders |
      ((CONTAINS(MEMBERS(proposed), i) && (i == node -> leader_index : replicas[node].progress[i]) >= j) << i));
    held_index = (SIZE(holders) >= MIN(QUORUM, SIZE(MEMBERS(proposed))) &&
      !(HAS_SITE_RULE(proposed) && HAS_RULE(SITE_QUORUM) && holders == SHARED_SITE_NODES) -> j : held_index)
  }
  skip
}

/* LeaderState.advanceCommit */
inline advance_commit(node) {
  find_held_index(node, replicas[node].known_isr);
  quorum_index = (HAS_RULE(RECORDED_QUORUM) || replicas[node].open_proposals == 0 ->
    held_index : MAX_LENGTH);
  for (proposal : 3 .. LAST_PROPOSAL) {
    if
    :: HAS_RULE(PROPOSED_QUORUM) && CONTAINS(replicas[node].open_proposals, proposal) ->
      find_held_index(node, proposal);
      quorum_index = MIN(quorum_index, held_index)
    :: else
    fi
  }
  if
  :: quorum_index > replicas[node].commit_index &&
     (quorum_index >= replicas[node].epoch_start_index || !HAS_RULE(EPOCH_START_COMMIT)) ->
    printf("node %d: commits index %d\n", node, quorum_index);
    replicas[node].commit_index = quorum_index;
    /* P2: all leaders commit prefixes of one log. */
    assert(EXTENDS(replicas[node].log, committed_log) ||
           EXTENDS(committed_log, PREFIX(replicas[node].log, quorum_index)));
    committed_log = MAX(committed_log, PREFIX(replicas[node].log, quorum_index));
    /* Node 0 has dropped node 2 from the ISR, both have stopped, and node 1 commits again. */
    assert(HAS_RULE(SURVIVOR_COMMITS) || node != 1 || replicas[0].open_proposals != BIT(3) ||
           replicas[0].known_epoch > 1 || replicas[2].known_epoch > 1);
    check_promises()
  :: else
  fi
}

/* InSyncSet.proposeChange. The proposal stays open until the leader sees a new version. */
inline propose_isr(node, members) {
  d_step {
    replicas[node].is_leading && CONTAINS(MEMBERS(members), node) && isr_change_count < MAX_ISR_CHANGES &&
    IS_SUBSET(MEMBERS(members), assigned) && !CONTAINS(replicas[node].open_proposals, members) &&
    (members != replicas[node].known_isr || (MEMBERS(members) & damaged) != 0) ->
    find_held_index(node, members);
    if
    :: (held_index >= replicas[node].commit_index || !HAS_RULE(PROPOSAL_COMMIT)) &&
       (held_index >= replicas[node].epoch_start_index || !HAS_RULE(PROPOSAL_EPOCH_START)) ->
      replicas[node].open_proposals = replicas[node].open_proposals | BIT(members);
      printf("node %d: proposes ISR mask %d\n", node, members);
      isr_change_count++
    :: else
    fi
  }
}

/* ShardInfo.withReplicas */
inline assign_replicas() {
  FOR_EACH(i, NODE_COUNT, replicas[i].has_unseen_removal =
    (replicas[i].has_unseen_removal || CONTAINS(assigned & ~new_assigned, i)));
  if
  :: new_assigned != assigned && HAS_RULE(MOVE_VERSION) -> raise_isr_version()
  :: else
  fi;
  assigned = new_assigned
}

/* ShardInfo.completeMoveIfDue. Without its rule, the controller drops the leaving replica itself. */
inline complete_move_if_due() {
  if
  :: (IS_SUBSET(isr, target) || (!HAS_RULE(MOVE_PROPOSAL) && CONTAINS(target, leader))) &&
     IS_SUBSET(target & ~source, isr & ~damaged) ->
    isr = isr & target;
    source = target;
    new_assigned = target;
    assign_replicas();
    check_promises()
  :: else
  fi
}

/* ShardInfo.withTarget: starts, redirects or turns back a move. */
inline set_target(members) {
  d_step {
    move_count < MAX_MOVES && members != target ->
    printf("controller: moves to mask %d\n", members);
    move_count++;
    target = members;
    new_assigned = source | isr | target;
    assign_replicas();
    complete_move_if_due()
  }
}

/* ShardRules.changeIsrs. Every damaged member of a proposal is named as repaired. */
inline accept_isr(node, members) {
  d_step {
    CONTAINS(replicas[node].open_proposals, members) && !replicas[node].is_isr_version_stale &&
    IS_SUBSET(MEMBERS(members), assigned) &&
    (replicas[node].known_epoch == epoch || !HAS_RULE(PROPOSAL_EPOCH)) ->
    printf("controller: records ISR mask %d\n", members);
    isr = MEMBERS(members);
    is_site_rule_recorded = HAS_SITE_RULE(members);
    damaged = 0;
    replicas[node].is_isr_version_stale = true;
    complete_move_if_due()
  }
}

inline change_isr(node, members) {
  if
  :: propose_isr(node, members)
  :: accept_isr(node, members)
  fi
}

/* FollowerState.onAppend: the log is cut only where an entry of the leader differs. */
inline receive_entry(node, sender_epoch) {
  d_step {
    IS_SERVING(node) && sender_epoch >= replicas[node].known_epoch &&
      !EXTENDS(replicas[node].log, sent_log[sender_epoch]) ->
    enter_epoch(node, sender_epoch);
    count = COMMON_LENGTH(replicas[node].log, sent_log[sender_epoch]);
    printf("node %d: receives index %d from the leader of epoch %d\n",
      node, count + 1, sender_epoch);
    replicas[node].log = PREFIX(sent_log[sender_epoch], count + 1)
  }
}

/* FollowerState.sendMatchedAck and FollowerLink.onMatched. An ack arrives at once or never. */
inline acknowledge_entries(node, leading_node) {
  d_step {
    IS_SERVING(node) && replicas[leading_node].is_leading &&
      replicas[node].known_epoch <= replicas[leading_node].known_epoch ->
    enter_epoch(node, replicas[leading_node].known_epoch);
    count = COMMON_LENGTH(replicas[node].log, replicas[leading_node].log);
    replicas[leading_node].progress[node] =
      (HAS_RULE(FOLLOWER_SYNC) -> MIN(count, DURABLE_INDEX(node)) : count);
    printf("node %d: acknowledges index %d to node %d\n",
      node, replicas[leading_node].progress[node], leading_node);
    advance_commit(leading_node)
  }
}

#define HAS_AUTHORITY(node) (leader == NO_NODE -> IS_INTACT_MEMBER(node) : leader == node)
#define CAN_RESTART(node) (epoch < MAX_EPOCH || !HAS_AUTHORITY(node))

/* A power loss, then NodeRules.registerNode. The node does nothing in between. */
inline restart_node(node, is_damage_detected) {
  printf("node %d: boots with %d entries, %d disks lost so far\n",
    node, LENGTH(replicas[node].disk), disk_loss_count);
  replicas[node].log = replicas[node].disk;
  replicas[node].phase =
    (CONTAINS(assigned, node) -> SERVING : (replicas[node].disk == 0 -> ABSENT : SUSPENDED));
  replicas[node].has_unseen_removal = false;
  end_leadership(node);
  if
  :: HAS_AUTHORITY(node) && HAS_RULE(BOOT_ELECTION) -> start_election()
  :: else
  fi;
  if
  :: is_damage_detected && (CONTAINS(isr, node) || HAS_RULE(DAMAGE_VERSION)) ->
    damaged = (damaged | BIT(node)) & isr;
    raise_isr_version()
  :: else
  fi;
  replicas[node].known_epoch = (HAS_RULE(BOOT_EPOCH) -> epoch : 1);
  check_promises()
}

/* Every earlier content of a disk is a prefix of what some leader sent. */
inline roll_back_disk(node) {
  atomic {
    disk_loss_count < MAX_DISK_LOSSES && CAN_RESTART(node) ->
    select (copy_epoch : 1 .. epoch);
    select (copy_length : 1 .. MAX_LENGTH);
    d_step {
      disk_loss_count++;
      replicas[node].disk = PREFIX(sent_log[copy_epoch], copy_length);
      restart_node(node, replicas[node].disk == 0 || HAS_RULE(DISK_GENERATION));
      copy_epoch = 0;
      copy_length = 0
    }
  }
}

#define SUPPORTS(voter, node) \
  (CONTAINS(voters, voter) && (vote_rank[voter] <= vote_rank[node] || !HAS_RULE(LOG_ORDER)))
#define COUNTED_MEMBERS (HAS_RULE(LARGE_ISR_VOTES) -> SIZE(isr) : MIN(3, SIZE(isr)))
#define REQUIRED_VOTES (HAS_RULE(VOTE_COUNT) -> MAX(1, COUNTED_MEMBERS - QUORUM + 1) : 1)
/* Quorums.canElect: every member outside the shared site supports `node`. */
#define LACKS_ONLY_SHARED_SITE(node) \
  ((is_site_rule_recorded || !HAS_RULE(SITE_VOTES)) && (isr & ~SHARED_SITE_NODES) != 0 && \
   (!CONTAINS(isr, 1) || SUPPORTS(1, node)) && (!CONTAINS(isr, 2) || SUPPORTS(2, node)))

proctype run_node(byte self) {
  byte copy_epoch, copy_length;
end:
  do
  /* Disk */
  :: d_step {
      replicas[self].disk != replicas[self].log ->
      printf("node %d: syncs\n", self);
      replicas[self].disk = replicas[self].log;
      check_promises();
      if
      :: replicas[self].is_leading -> advance_commit(self)
      :: else
      fi
    }
  :: d_step { CAN_RESTART(self) -> restart_node(self, false) }
  :: d_step {
      disk_loss_count < MAX_DISK_LOSSES && CAN_RESTART(self) ->
      disk_loss_count++;
      replicas[self].disk = 0;
      restart_node(self, HAS_RULE(DISK_ID))
    }
  :: roll_back_disk(self)

  /* Follower */
  :: receive_entry(self, 1)
#if MAX_EPOCH >= 2
  :: receive_entry(self, 2)
#endif
#if MAX_EPOCH >= 3
  :: receive_entry(self, 3)
#endif
#if MAX_EPOCH >= 4
  :: receive_entry(self, 4)
#endif
  :: acknowledge_entries(self, (self + 1) % NODE_COUNT)
  :: acknowledge_entries(self, (self + 2) % NODE_COUNT)
#if MAX_MOVES > 0
  :: acknowledge_entries(self, (self + 3) % NODE_COUNT)

  /* Each node may be the one that a new target leaves out. */
  :: set_target(15 - BIT(self))
  /* ReplicaRemover.suspendReplica */
  :: d_step {
      IS_SERVING(self) && replicas[self].has_unseen_removal ->
      printf("node %d: sees its removal\n", self);
      replicas[self].has_unseen_removal = false;
      replicas[self].phase = (HAS_RULE(REMOVAL_BARRIER) -> SUSPENDED : DELETING);
      end_leadership(self)
    }
  /* The barrier commits. Its result arrives at any later time. */
  :: d_step {
      replicas[self].phase == SUSPENDED ->
      replicas[self].has_unseen_removal = false;
      replicas[self].phase = (CONTAINS(assigned, self) -> SERVING : DELETING)
    }
  /* ReplicaRemover.deleteReplica */
  :: d_step {
      replicas[self].phase == DELETING ->
      printf("node %d: deletes its log\n", self);
      replicas[self].log = 0;
      replicas[self].disk = 0;
      replicas[self].phase = ABSENT;
      check_promises()
    }
  /* ReplicationService.openReplica, possibly from an image that is no longer true */
  :: d_step {
      replicas[self].phase == ABSENT &&
        (CONTAINS(assigned, self) || replicas[self].has_unseen_removal) ->
      replicas[self].phase = SERVING
    }
#endif

  /* ReplicaRole.voteIfDue */
  :: d_step {
      leader == NO_NODE && IS_INTACT_MEMBER(self) && !CONTAINS(voters, self) &&
      IS_SERVING(self) && replicas[self].disk == replicas[self].log ->
      if
      :: HAS_RULE(VOTE_FENCE) -> enter_epoch(self, epoch)
      :: else
      fi;
      printf("node %d: votes\n", self);
      voters = voters | BIT(self);
      vote_rank[self] = LOG_RANK(replicas[self].log)
    }
  /* Election.chooseLeader: any eligible voter, as a handover may name any. */
  :: d_step {
      CONTAINS(voters, self) && (SUM(SUPPORTS, self) >= REQUIRED_VOTES || LACKS_ONLY_SHARED_SITE(self)) ->
      printf("controller: elects node %d\n", self);
      leader = self;
      clear_votes();
      check_promises()
    }
  /* ReplicaRole.beginLeadership */
  :: d_step {
      leader == self && IS_SERVING(self) && LOG_RANK(replicas[self].log) / 8 < epoch &&
        LENGTH(replicas[self].log) < MAX_LENGTH &&
      !(replicas[self].is_leading && replicas[self].known_epoch == epoch) ->
      enter_epoch(self, epoch);
      replicas[self].is_leading = true;
      replicas[self].known_isr = RECORDED_ISR;
      append_entry(self);
      replicas[self].epoch_start_index = LENGTH(replicas[self].log)
    }

  /* Leader */
  :: d_step {
      replicas[self].is_leading &&
        replicas[self].commit_index >= replicas[self].epoch_start_index &&
      LENGTH(replicas[self].log) < MAX_LENGTH ->
      append_entry(self)
    }
  :: change_isr(self, 3)
  :: change_isr(self, 5)
  :: change_isr(self, 6)
  :: change_isr(self, 7)
#if MAX_MOVES > 0
  :: change_isr(self, 9)
  :: change_isr(self, 10)
  :: change_isr(self, 11)
  :: change_isr(self, 12)
  :: change_isr(self, 13)
  :: change_isr(self, 14)
  :: change_isr(self, 15)
#endif
#ifdef SHARED_SITE
  :: change_isr(self, WITH_SITE_RULE(11))
  :: change_isr(self, WITH_SITE_RULE(13))
  :: change_isr(self, WITH_SITE_RULE(15))
#endif
  /* InSyncSet.update */
  :: d_step {
      replicas[self].is_isr_version_stale && replicas[self].known_epoch == epoch ->
      printf("node %d: sees the new ISR version\n", self);
      replicas[self].is_isr_version_stale = false;
      replicas[self].known_isr = RECORDED_ISR;
      replicas[self].open_proposals = 0;
      FOR_EACH(i, NODE_COUNT, replicas[self].progress[i] =
          (IS_INTACT_MEMBER(i) || !HAS_RULE(PROGRESS_RESET) -> replicas[self].progress[i] : 0));
      advance_commit(self)
    }
  /* The failure detector may suspect the leader at any time, and the leader may resign. */
  :: d_step { leader == self && epoch < MAX_EPOCH -> start_election() }
  od
}

/* Node 0 leads epoch 1, whose start is committed everywhere and is left out of the logs. */
init {
  atomic {
    replicas[0].is_leading = true;
    replicas[0].known_isr = RECORDED_ISR;
    run run_node(0);
    run run_node(1);
    run run_node(2);
#if MAX_MOVES > 0
    replicas[3].phase = ABSENT;
    run run_node(3)
#endif
  }
}

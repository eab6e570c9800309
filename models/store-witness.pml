/*
 * Three nodes that may start as two after all have stopped, with the object store as the witness in
 * place of the third. One directory may be restored, undeclared, to a copy from any earlier time.
 * The store may be unreachable for any time, so a node's write to it is a step that need not happen.
 * Running nodes hear each other at once, which favors the witness.
 */
#include "common.pml"

#define STORE_CHECK 1      /* Two nodes start only if the store knows no later generation of either. */
#define MUTUAL_VOUCHING 2  /* Each of the two has heard the other's last generation. */
#define WITNESSED_ABSENCE 3 /* A commit waits until the store knows more than each stopped node does. */

#define NODE_COUNT 3
#define HEARD(listener, node) heard[(listener) * NODE_COUNT + (node)]
#define RUNNING_COUNT (CONTAINS(running, 0) + CONTAINS(running, 1) + CONTAINS(running, 2))

/* Each node's directory. HEARD(node, node) is its own generation. */
byte heard[NODE_COUNT * NODE_COUNT], log_length[NODE_COUNT];

/* The generation of each node that the store has. */
byte witnessed[NODE_COUNT];

/* The copy of node 0. */
byte copied_heard[NODE_COUNT], copied_length;
bool has_copy, is_restored;

byte running = 7, generation, commit_count;
hidden byte i, j, length;

#define IS_VOUCHED(node, other) \
  ((!HAS_RULE(MUTUAL_VOUCHING) || HEARD(other, node) == HEARD(node, node)) && \
   (!HAS_RULE(STORE_CHECK) || witnessed[node] <= HEARD(node, node)))
#define IS_WITNESSED_BEYOND(node, absent) \
  (!CONTAINS(running, node) || CONTAINS(running, absent) || witnessed[node] > HEARD(absent, node))
#define IS_ABSENCE_WITNESSED(absent) \
  (IS_WITNESSED_BEYOND(0, absent) && IS_WITNESSED_BEYOND(1, absent) && IS_WITNESSED_BEYOND(2, absent))
#define MAY_COMMIT \
  (!HAS_RULE(WITNESSED_ABSENCE) || \
   (IS_ABSENCE_WITNESSED(0) && IS_ABSENCE_WITNESSED(1) && IS_ABSENCE_WITNESSED(2)))

inline raise_generations() {
  generation++;
  FOR_EACH(i, NODE_COUNT, FOR_EACH(j, NODE_COUNT,
    HEARD(i, j) = (CONTAINS(running, i) && CONTAINS(running, j) -> generation : HEARD(i, j))))
}

/* The running nodes continue from the longest of their logs. */
inline start_nodes(nodes) {
  running = running | (nodes);
  length = 0;
  FOR_EACH(i, NODE_COUNT, length = (CONTAINS(running, i) -> MAX(length, log_length[i]) : length));
  printf("Nodes %d run with %d of %d commits\n", running, length, commit_count);
  assert(length == commit_count);
  FOR_EACH(i, NODE_COUNT, log_length[i] = (CONTAINS(running, i) -> length : log_length[i]));
  raise_generations()
}

#define NODE_STEPS(node, first_other, second_other) \
  :: d_step { CONTAINS(running, node) -> running = running & ~BIT(node); printf("Node %d stops\n", node) } \
  :: d_step { CONTAINS(running, node) && witnessed[node] < HEARD(node, node) -> \
       witnessed[node] = HEARD(node, node); printf("Node %d writes to the store\n", node) } \
  :: d_step { generation < MAX_GENERATION && running != 0 && !CONTAINS(running, node) -> \
       start_nodes(BIT(node)) } \
  :: d_step { generation < MAX_GENERATION && running == 0 && \
       IS_VOUCHED(first_other, second_other) && IS_VOUCHED(second_other, first_other) -> \
       start_nodes(BIT(first_other) | BIT(second_other)) }

init {
  end: do
  NODE_STEPS(0, 1, 2)
  NODE_STEPS(1, 0, 2)
  NODE_STEPS(2, 0, 1)
  :: d_step { generation < MAX_GENERATION && running == 0 -> start_nodes(7) }
  :: d_step { generation < MAX_GENERATION && running != 0 -> raise_generations() }
  :: d_step { generation < MAX_GENERATION && RUNNING_COUNT >= 2 && MAY_COMMIT ->
       commit_count++;
       printf("Nodes %d commit\n", running);
       FOR_EACH(i, NODE_COUNT, log_length[i] = (CONTAINS(running, i) -> commit_count : log_length[i]));
       raise_generations() }
  :: d_step { !has_copy ->
       has_copy = true;
       copied_length = log_length[0];
       printf("Node 0 is copied\n");
       FOR_EACH(i, NODE_COUNT, copied_heard[i] = HEARD(0, i)) }
  :: d_step { has_copy && !is_restored && !CONTAINS(running, 0) ->
       is_restored = true;
       log_length[0] = copied_length;
       printf("Node 0 is restored\n");
       FOR_EACH(i, NODE_COUNT, HEARD(0, i) = copied_heard[i]) }
  od
}

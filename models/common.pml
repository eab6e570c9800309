/*
 * Each model numbers its rules from 1. `spin -DREMOVED_RULE=NAME` removes one of them, and the
 * search must then find a counterexample.
 */
#ifndef REMOVED_RULE
#define REMOVED_RULE 0
#endif
#define HAS_RULE(rule) (REMOVED_RULE != (rule))

#define BIT(index) (1 << (index))
#define CONTAINS(set, index) (((set) >> (index)) & 1)
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* The final `skip` keeps the exit of the loop inside an enclosing d_step. */
#define FOR_EACH(index, size, statement) for (index : 0 .. (size) - 1) { statement }; skip

/*
 * Two time sources without the third, of which one clock is wrong by any amount. A message is
 * appended, and its expiry is checked later. Either both nodes have rebooted and have only their
 * wall clocks and the saved time, or they are in holdover and one monotonic clock has drifted.
 */
#include "common.pml"

#define SAVED_TIME 1          /* A clock before the last agreed time is ignored. */
#define LATER_CLOCK 2         /* After a reboot, the later clock is chosen. */
#define LATEST_APPEND 3       /* In holdover, expiry counts from the latest time that may be right. */
#define EARLIEST_EXPIRY 4     /* Expiry is checked against the earliest time that may be right. */
#define AMBIGUITY_EXEMPTION 5 /* A timestamp may be wrong if it is right in a history with equal evidence. */

#define LIFETIME 2

byte saved_time, true_time, clocks[2], wrong_index, earliest_time, latest_time;

/* Whether some history has this true time, at most one wrong clock, and the same evidence. */
#define IS_POSSIBLE(time) ((time) >= saved_time && ((time) == clocks[0] || (time) == clocks[1]))

/* TimeEstimator.updateClock */
inline read_clocks() {
  byte wrong_time;
  select (wrong_time : 0 .. MAX_TIME);
  clocks[wrong_index] = (is_holdover -> MAX(wrong_time, saved_time) : wrong_time);
  clocks[1 - wrong_index] = true_time;
  latest_time = MAX(clocks[0], clocks[1]);
  earliest_time = MIN(clocks[0], clocks[1]);
  earliest_time = (HAS_RULE(SAVED_TIME) && earliest_time < saved_time -> latest_time : earliest_time);
  /* Both bounds are possible, so no rule can narrow them. */
  assert(IS_POSSIBLE(earliest_time) && IS_POSSIBLE(latest_time))
}

init {
  byte is_holdover, timestamp, append_time, true_append_time;
  select (is_holdover : 0 .. 1);
  select (wrong_index : 0 .. 1);
  select (saved_time : 0 .. MAX_TIME);
  select (true_time : saved_time .. MAX_TIME);

  /* EntryAppender.startEntry, on node 0 */
  read_clocks();
  timestamp = (!is_holdover && HAS_RULE(LATER_CLOCK) -> latest_time : MAX(clocks[0], earliest_time));
  append_time = (is_holdover && HAS_RULE(LATEST_APPEND) -> latest_time : timestamp);
  true_append_time = true_time;
  printf("append: is_holdover=%d, saved_time=%d, clocks=%d and %d, true_time=%d, timestamp=%d\n",
         is_holdover, saved_time, clocks[0], clocks[1], true_time, timestamp);
  assert(timestamp == true_time || (HAS_RULE(AMBIGUITY_EXEMPTION) && IS_POSSIBLE(timestamp)));

  /* SourceMessage.hasExpired */
  select (true_time : true_append_time .. MAX_TIME);
  read_clocks();
  printf("expiry check: clocks=%d and %d, true_time=%d\n", clocks[0], clocks[1], true_time);
  assert((HAS_RULE(EARLIEST_EXPIRY) -> earliest_time : clocks[0]) - append_time <= LIFETIME ||
         true_time - true_append_time > LIFETIME)
}

/*
 * One storage node that serves reads by its saved users when it restarts alone, and one user who is
 * deleted. The node's directory may be restored to a copy that was taken at any time.
 */
#include "common.pml"

#define LONE_READS 1          /* A node that reaches no other node serves reads. */
#define SAVED_CONFIRMATION 2  /* A node confirms a deletion only once it has saved it. */
#define STOPPED_NODE 3        /* A deletion is pending while a storage node is stopped. */
#define RESTORE_EXEMPTION 4   /* A directory that a common power loss can leave may be served. */

/* A directory is a record count and a flag, which is all the evidence of a node that is alone. */
#define DIRECTORY (2 * record_count + has_saved_user)

bool is_running = true, is_deleted, is_confirmed, is_restored;
bool has_user = true, has_saved_user = true, has_copied_user = true;
byte record_count, copied_record_count;

/* The records that were committed before the deletion was confirmed. */
byte permitted_record_count;

/* The directories that a common power loss leaves before that. P5 requires their reads. */
int required_directories = BIT(1);

init {
  bool serves_user;
  do
  :: atomic { is_running && record_count < MAX_RECORDS ->
       record_count++;
       permitted_record_count = (is_confirmed -> permitted_record_count : record_count);
       required_directories = required_directories | (is_confirmed -> 0 : BIT(DIRECTORY));
       printf("commit: record_count=%d\n", record_count) }
  :: atomic { !is_deleted -> is_deleted = true; printf("delete the user\n") }
  :: atomic { is_running && is_deleted && has_user -> has_user = false }
  /* SavedImage */
  :: atomic { is_running && has_saved_user != has_user -> has_saved_user = has_user }
  :: atomic { is_deleted && !is_confirmed &&
       (is_running -> !(HAS_RULE(SAVED_CONFIRMATION) -> has_saved_user : has_user) : !HAS_RULE(STOPPED_NODE)) ->
       is_confirmed = true; printf("confirm the deletion\n") }
  :: atomic { copied_record_count = record_count; has_copied_user = has_saved_user; printf("copy\n") }
  :: atomic { is_running -> is_running = false; printf("stop\n") }
  :: atomic { !is_running ->
       record_count = copied_record_count; has_saved_user = has_copied_user; is_restored = true;
       printf("restore the copy\n") }
  :: !is_running -> break
  od;

  /* ReadOnlyReplicas */
  serves_user = HAS_RULE(LONE_READS) && has_saved_user;
  printf("start alone: serves_user=%d\n", serves_user);
  assert(serves_user || is_deleted || is_restored);
  if
  :: serves_user && is_confirmed ->
     assert(HAS_RULE(RESTORE_EXEMPTION) && is_restored && CONTAINS(required_directories, DIRECTORY));
     assert(record_count <= permitted_record_count)
  :: else
  fi
}

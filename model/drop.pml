/*
 * Model of rules 8, 10 and 27 in docs/protocol.md. A job ends in a table, which is dropped. A job with
 * the same id then runs in a new table at that location. A cleanup and an expiry of that id start at
 * any moment, and may pause at any request. Alternatively, a copy of the first table is restored there.
 * The record of the first table's pointer update may arrive at any later time.
 *
 * Checked: no file of the new job is deleted unless it was aborted, and it is COMMITTED only if it
 * was published; no file of the restored copy is deleted; no record contradicts the pointer;
 * a second drop deletes no later pointer.
 * Each d_step is one store request. Each OMIT flag removes one guard; check.sh expects a
 * violation.
 */
#define BIT(plan) (1 << (plan))

mtype = { MISSING, OPEN, COMMITTED, ABORTED };

/* Plan 1 is of the dropped table, and plan 2 of the new one. Each has its own files. */
mtype status = MISSING;
byte plan, revision;
byte published_plan; /* of the snapshot in the head; 0 without a head */
byte files;
byte restored_files; /* those that the head of a restored copy references */
bool is_expired;
byte pointer_number, tombstone_number;
byte pointer_records[3]; /* the plan whose update each number records */

#ifdef OMIT_NUMBERS_AFTER_TOMBSTONE
#define FIRST_NUMBER 1
#else
#define FIRST_NUMBER (tombstone_number + 1)
#endif

#ifdef OMIT_TOMBSTONE_IN_COPIED_KEYS
#define COPIED_FILES BIT(1)
#else
#define COPIED_FILES BIT(2 + tombstone_number)
#endif

inline run_job(new_plan) {
  d_step { status = OPEN; plan = new_plan; revision++ }
  files = files | BIT(new_plan);
  if
  :: d_step { status == OPEN -> status = ABORTED; revision++ }
  :: d_step { status == OPEN -> assert(files & BIT(new_plan)); published_plan = new_plan; pointer_number = FIRST_NUMBER }
     d_step { if :: status == OPEN -> status = COMMITTED; revision++ :: else fi }
  :: status != OPEN
  fi
}

active proctype user() {
  run_job(1);
  if :: d_step { status == COMMITTED -> is_expired = true; published_plan = 0 } :: skip fi;
  tombstone_number = 1;
  d_step { published_plan = 0; pointer_number = 0 }
  files = 0;
  d_step { status = MISSING; plan = 0; revision++; is_expired = false }
  if
  :: run_job(2)
  :: files = files | COPIED_FILES;
     d_step { published_plan = 1; restored_files = COPIED_FILES }
     d_step { status = COMMITTED; plan = 1; revision++ }
  fi
}

/* A delete of the pointer by a second drop of the first table, which may be delayed for any time. */
active proctype second_drop() {
  byte read_number;
end:
  d_step { tombstone_number == 1 && published_plan == 1 && restored_files == 0 -> read_number = pointer_number }
#ifndef OMIT_CONDITIONAL_DELETE
  d_step { if :: pointer_number == read_number && published_plan != 0 ->
#else
  d_step { if :: published_plan != 0 ->
#endif
    assert(published_plan == 1 && restored_files == 0); published_plan = 0; pointer_number = 0
  :: else fi }
}

active proctype recorder() {
  byte number;
end:
  d_step { published_plan == 1 && pointer_number != 0 -> number = pointer_number }
  d_step { pointer_records[number] = 1; assert(published_plan != 2 || pointer_records[pointer_number] != 1) }
}

active proctype cleanup() {
  mtype read_status; byte read_plan, referenced_files, listed_files; bool was_expired;
end:
  d_step { status == COMMITTED || status == ABORTED -> read_status = status; read_plan = plan; was_expired = is_expired }
  referenced_files = BIT(published_plan) | restored_files;
  if
  :: read_status == COMMITTED && !was_expired && referenced_files != BIT(read_plan) -> goto done /* rule 25 */
  :: else
  fi;
  listed_files = files;
#ifndef OMIT_STATE_AFTER_LISTING
  if :: status != read_status || plan != read_plan -> goto done :: else fi;
#endif
  /* A restored head does not descend from the one that was read. */
  if :: (restored_files & ~referenced_files) != 0 -> goto done :: else fi;
  d_step {
    assert((listed_files & ~referenced_files & BIT(2)) == 0 || status == ABORTED);
    assert((listed_files & ~referenced_files & restored_files) == 0);
    files = files & ~(listed_files & ~referenced_files)
  }
done:
}

active proctype expiry() {
  byte head, read_plan, read_revision; mtype read_status;
end:
  d_step { published_plan != 0 -> head = published_plan }
  d_step { read_status = status; read_plan = plan; read_revision = revision }
#ifndef OMIT_HEAD_AFTER_STATE
  head = published_plan;
#endif
  d_step {
    if
    :: read_status == OPEN && head != 0 && revision == read_revision ->
       assert(published_plan == plan || plan == 1); status = COMMITTED; revision++
    :: else
    fi
  }
}

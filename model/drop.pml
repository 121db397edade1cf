/*
 * Model of rules 8, 10 and 27 in docs/protocol.md. A job ends in a table, which is dropped. A job with
 * the same id then runs in a new table at that location. A cleanup and an expiry of that id start at
 * any moment, and may pause at any request.
 *
 * Checked: no file of the new job is deleted unless it was aborted, and it is COMMITTED only if it
 * was published. Each d_step is one store request. Each OMIT flag removes one guard; check.sh expects a
 * violation.
 */
#define BIT(plan) (1 << (plan))

mtype = { MISSING, OPEN, COMMITTED, ABORTED };

/* Plan 1 is of the dropped table, and plan 2 of the new one. Each has its own files. */
mtype status = MISSING;
byte plan, revision;
byte published_plan; /* of the snapshot in the head; 0 without a head */
byte files;

inline run_job(new_plan) {
  d_step { status = OPEN; plan = new_plan; revision++ }
  files = files | BIT(new_plan);
  if
  :: d_step { status == OPEN -> status = ABORTED; revision++ }
  :: d_step { status == OPEN -> assert(files & BIT(new_plan)); published_plan = new_plan }
     d_step { if :: status == OPEN -> status = COMMITTED; revision++ :: else fi }
  :: status != OPEN
  fi
}

active proctype user() {
  run_job(1);
  published_plan = 0; files = 0;
  d_step { status = MISSING; plan = 0; revision++ }
  run_job(2)
}

active proctype cleanup() {
  mtype read_status; byte read_plan, referenced_files, listed_files;
end:
  d_step { status == COMMITTED || status == ABORTED -> read_status = status; read_plan = plan }
  referenced_files = BIT(published_plan);
  if
  :: read_status == COMMITTED && referenced_files != BIT(read_plan) -> goto done /* rule 25 */
  :: else
  fi;
  listed_files = files;
#ifndef OMIT_STATE_AFTER_LISTING
  if :: status != read_status || plan != read_plan -> goto done :: else fi;
#endif
  d_step {
    assert((listed_files & ~referenced_files & BIT(2)) == 0 || status == ABORTED);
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

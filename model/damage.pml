/*
 * Model of rules 25 and 26 in docs/protocol.md. Two appends race to create a table, beside an expiry,
 * an abort and a cleanup of job 0, which is also run a second time. At most once, at any moment, the
 * pointer or the state of job 0 is deleted or restored to an earlier value.
 *
 * Checked: no contradiction is reported without damage; cleanup deletes no file of a job that was
 * confirmed; no version holds a job twice; and an update that starts after the damage reuses no
 * number of a confirmed update.
 * Each d_step is one store request. Each OMIT flag removes one guard; check.sh expects a violation.
 */
#define MAXIMUM_METADATA_COUNT 8
#define BIT(job) (1 << (job))
#define HAS_SNAPSHOT(metadata, job) ((snapshots[metadata] & BIT(job)) != 0)
#define HAS_FILES(metadata, job) ((files[metadata] & BIT(job)) != 0)

mtype = { MISSING, OPEN, COMMITTING, COMMITTED, ABORTED };
mtype = { GET_STATE, GET_POINTER, GET_RECORDS, CONFIRM_POINTER, DECIDE, CHECK_INTENT, CONFIRM_INTENT,
          PUT_POINTER, GET_OUTCOME, PUT_RECORD, PUT_STATE, CONFIRM_STATE, DONE };

/* Immutable metadata files. Index 0 is the absent table. The pointer's ETag is its value. */
byte number[MAXIMUM_METADATA_COUNT], uuid[MAXIMUM_METADATA_COUNT];
byte snapshots[MAXIMUM_METADATA_COUNT], files[MAXIMUM_METADATA_COUNT];
byte metadata_count = 1;
byte pointer;
byte pointer_history = 1; /* bit set of every value that the pointer had */
byte pointer_record[MAXIMUM_METADATA_COUNT];

mtype status[2] = MISSING;
byte revision[2], intent_base[2], intent_target[2], table_uuid[2];
bool is_expired[2];

bool is_damaged;
bool is_confirmed; /* job 0 was COMMITTED at some time */
byte confirmed_number;

inline report_contradiction() { assert(is_damaged); step = DONE }

inline set_status(target_job, next_status) {
  status[target_job] = next_status; revision[target_job]++;
  intent_base[target_job] = 0; intent_target[target_job] = 0
}

inline set_committed(target_job, metadata) {
  set_status(target_job, COMMITTED); table_uuid[target_job] = uuid[metadata];
  is_confirmed = is_confirmed || target_job == 0
}

inline create_record(metadata) {
  if :: pointer_record[number[metadata]] == 0 -> pointer_record[number[metadata]] = metadata :: else fi
}

inline create_metadata(new_snapshots, new_files) {
#ifndef OMIT_RECORD_OF_BASE
  create_record(head);
#endif
  target = metadata_count; metadata_count++;
  number[target] = number[head] + 1; uuid[target] = (head == 0 -> target : uuid[head]);
  snapshots[target] = new_snapshots; files[target] = new_files
}

inline update_pointer() {
  assert(!starts_after_damage || number[target] > confirmed_number);
  pointer = target; pointer_history = pointer_history | BIT(target)
}

/* Rule 25: the record after the head's number must not exist. */
inline check_next_record(confirming_step, next_step) {
#ifdef OMIT_POINTER_RECORD
  step = next_step
#else
  step = (pointer_record[number[head] + 1] != 0 -> confirming_step : next_step)
#endif
}

inline confirm_pointer(next_step) {
#ifdef OMIT_SECOND_POINTER_READ
  report_contradiction()
#else
  if :: pointer == head -> report_contradiction() :: else -> step = next_step fi
#endif
}

inline end_round() {
  step = (round_count > 0 -> GET_STATE : DONE); head = 0; target = 0; seen_revision = 0; seen_status = MISSING
}

/* Opens, commits or resolves a job, one of them in each round. */
proctype Runner(byte job; byte round_count) {
  mtype step = GET_STATE, seen_status = MISSING; byte seen_revision, head, target;
  bool starts_after_damage;
end:
  do
  :: d_step { step == GET_STATE && status[job] != COMMITTED && status[job] != ABORTED ->
       round_count--; seen_status = status[job]; seen_revision = revision[job];
       starts_after_damage = is_damaged; head = intent_base[job]; target = intent_target[job];
#ifdef OMIT_RECORD_CHECK_OF_INTENT
       step = (seen_status == COMMITTING -> PUT_POINTER : GET_POINTER) }
#else
       step = (seen_status == COMMITTING -> CHECK_INTENT : GET_POINTER) }
#endif
  :: d_step { step == GET_POINTER -> head = pointer; step = GET_RECORDS }
  :: d_step { step == GET_RECORDS -> check_next_record(CONFIRM_POINTER, DECIDE) }
  :: d_step { step == CONFIRM_POINTER -> confirm_pointer(DECIDE) }
  :: d_step { step == DECIDE ->
       if
       :: revision[job] != seen_revision -> end_round()
#ifndef OMIT_SNAPSHOT_CHECK
       :: revision[job] == seen_revision && HAS_SNAPSHOT(head, job) ->
            create_record(head); set_committed(job, head); end_round()
#endif
#ifndef OMIT_REFERENCE_CHECK_AT_OPEN
       :: revision[job] == seen_revision && seen_status == MISSING &&
            !HAS_SNAPSHOT(head, job) && HAS_FILES(head, job) -> report_contradiction()
#endif
#ifndef OMIT_REFERENCE_CHECK_AT_COMMIT
       :: revision[job] == seen_revision && seen_status == OPEN &&
            !HAS_SNAPSHOT(head, job) && HAS_FILES(head, job) -> report_contradiction()
#endif
       :: else ->
            if
            :: seen_status == MISSING -> assert(!HAS_FILES(head, job)); set_status(job, OPEN); end_round()
            :: else ->
                 assert(!HAS_FILES(head, job));
                 create_metadata(snapshots[head] | BIT(job), files[head] | BIT(job));
                 set_status(job, COMMITTING); intent_base[job] = head; intent_target[job] = target;
                 seen_revision = revision[job]; step = PUT_POINTER
            fi
       fi }
  :: d_step { step == CHECK_INTENT -> check_next_record(CONFIRM_INTENT, PUT_POINTER) }
  :: d_step { step == CONFIRM_INTENT -> confirm_pointer(PUT_POINTER) }
  :: d_step { step == PUT_POINTER -> if :: pointer == head -> update_pointer() :: else fi; step = GET_OUTCOME }
  :: d_step { step == GET_OUTCOME ->
       if :: pointer == head -> end_round() :: else -> head = pointer; target = 0; step = PUT_RECORD fi }
  :: d_step { step == PUT_RECORD ->
#ifndef OMIT_RECORD_BEFORE_CONFIRMATION
       create_record(head);
#endif
       step = PUT_STATE }
  :: d_step { step == PUT_STATE ->
       if
       :: revision[job] == seen_revision && HAS_SNAPSHOT(head, job) ->
            set_committed(job, head);
            confirmed_number = (!is_damaged && number[head] > confirmed_number -> number[head] : confirmed_number)
       :: revision[job] == seen_revision && !HAS_SNAPSHOT(head, job) -> set_status(job, OPEN)
       :: else
       fi;
       end_round() }
  /* A crash before or after the pointer update. */
  :: d_step { step == PUT_POINTER || step == GET_OUTCOME -> end_round() }
  od
}

/* Drops the snapshot of job 0. Its files stay in the version of job 1. */
proctype Expiry() {
  mtype step = GET_POINTER; byte head, target; bool starts_after_damage;
end:
  do
  :: d_step { step == GET_POINTER && snapshots[pointer] == 3 ->
       head = pointer; starts_after_damage = is_damaged; step = GET_RECORDS }
  :: d_step { step == GET_RECORDS -> check_next_record(CONFIRM_POINTER, PUT_STATE) }
  :: d_step { step == CONFIRM_POINTER -> confirm_pointer(PUT_STATE) }
  :: d_step { step == PUT_STATE ->
       if :: status[0] != COMMITTED && status[0] != ABORTED -> set_committed(0, head) :: else fi;
#ifndef OMIT_EXPIRY_MARK
       is_expired[0] = true; revision[0]++;
#endif
       create_metadata(BIT(1), files[head]); step = PUT_POINTER }
  :: d_step { step == PUT_POINTER ->
       if :: pointer == head -> update_pointer(); step = PUT_RECORD :: else -> step = DONE fi; head = 0 }
  :: d_step { step == PUT_RECORD -> create_record(target); target = 0; step = DONE }
  od
}

proctype Aborter() {
end:
  d_step { status[0] == OPEN && !HAS_SNAPSHOT(pointer, 0) -> set_status(0, ABORTED) }
}

proctype Cleaner() {
  mtype step = GET_STATE; byte seen_revision, seen_uuid, head; bool is_committed, has_mark;
end:
  do
  :: d_step { step == GET_STATE && (status[0] == COMMITTED || status[0] == ABORTED) ->
       is_committed = (status[0] == COMMITTED); seen_revision = revision[0];
       seen_uuid = table_uuid[0]; has_mark = is_expired[0]; step = GET_POINTER }
  :: d_step { step == GET_POINTER -> head = pointer; step = GET_RECORDS }
  :: d_step { step == GET_RECORDS ->
#ifdef OMIT_RECORD_CHECK_OF_CLEANUP
       step = DECIDE }
#else
       check_next_record(CONFIRM_POINTER, DECIDE) }
#endif
#ifdef OMIT_NEW_HEAD_AFTER_RECORD
  :: d_step { step == CONFIRM_POINTER -> confirm_pointer(DECIDE) }
#else
  :: d_step { step == CONFIRM_POINTER -> confirm_pointer(GET_POINTER) }
#endif
  :: d_step { step == DECIDE ->
       if
#ifndef OMIT_STATE_CHECK
       :: is_committed && (uuid[head] != seen_uuid || !(HAS_SNAPSHOT(head, 0) || has_mark)) -> step = CONFIRM_STATE
#endif
#ifdef OMIT_REFERENCES_OF_ABORTED_JOB
       :: !is_committed -> assert(!is_confirmed); step = DONE
#endif
       :: else -> assert(HAS_FILES(head, 0) || !is_confirmed); step = DONE
       fi;
       head = 0; seen_uuid = 0; is_committed = false; has_mark = false }
  :: d_step { step == CONFIRM_STATE ->
#ifdef OMIT_SECOND_STATE_READ
       seen_revision = revision[0];
#endif
       if :: revision[0] == seen_revision -> report_contradiction() :: else -> step = GET_STATE fi }
  :: d_step { step == DONE && seen_revision != 0 ->
       seen_revision = 0; head = 0; seen_uuid = 0; is_committed = false; has_mark = false }
  od
}

inline restore_pointer(value) {
  d_step { pointer != value && (pointer_history & BIT(value)) != 0 -> pointer = value; is_damaged = true }
}

inline restore_state(earlier_status) {
  d_step { status[0] == COMMITTED ->
    set_status(0, earlier_status); table_uuid[0] = 0; is_expired[0] = false; is_damaged = true }
}

proctype Damage() {
end:
  if
  :: restore_pointer(0) :: restore_pointer(1) :: restore_pointer(2) :: restore_pointer(3)
  :: restore_state(MISSING) :: restore_state(OPEN)
  fi
}

init {
  atomic {
    status[1] = OPEN;
    run Runner(0, 4); run Runner(1, 2); run Expiry(); run Aborter(); run Cleaner(); run Damage()
  }
}

/*
 * Model of rules 8, 10 and 27 in docs/protocol.md. A job ends in a table, which is dropped. A job with
 * the same id then runs in a new table at that location. A cleanup and an expiry of that id start at
 * any moment, and may pause at any request. Alternatively, a copy of the first table is restored there.
 * The record of the first table's pointer update may arrive at any later time.
 *
 * Checked: no file of the new job is deleted unless it was aborted, and it is COMMITTED only if it
 * was published; no file of the restored copy is deleted; no record contradicts the pointer;
 * a second drop deletes no later pointer.
 * Two further scenarios follow below: delayed and repeated requests, and a copy onto a live table.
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

proctype user() {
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
proctype second_drop() {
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

proctype recorder() {
  byte number;
end:
  d_step { published_plan == 1 && pointer_number != 0 -> number = pointer_number }
  d_step { pointer_records[number] = 1; assert(published_plan != 2 || pointer_records[pointer_number] != 1) }
}

proctype cleanup() {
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

proctype expiry() {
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

/*
 * Two processes drop table 1, and table 2 is created at its location. Each PUT of a marker, and the
 * first pointer update of table 1, may be applied again at any later time. That update is repeated
 * unchanged: a copy of its metadata file with a later time (rule 6) could be stored after the drop.
 *
 * Checked: table 2 can be created, is never refused, and keeps its pointer and its files.
 */
byte pointer_table;   /* the table that the pointer names; 0 without a pointer */
byte table_files;     /* one bit for the metadata and data of each table */
byte marker;          /* its drop id, or 0 */
byte marker_counts[3]; /* the drop count in each drop's marker */
byte drop_count;
bool is_numbered;     /* the tombstone's number covers table 1 */
bool is_created;

#ifdef OMIT_DROP_COUNT_IN_MARKER
#define IS_DROPPING (marker != 0)
#else
#define IS_DROPPING (marker != 0 && marker_counts[marker] == drop_count)
#endif

#ifdef OMIT_POINTER_OF_DROPPED_TABLE
#define HAS_NO_TABLE (pointer_table == 0)
#else
#define HAS_NO_TABLE (pointer_table == 0 || (pointer_table == 1 && is_numbered && !(table_files & BIT(1))))
#endif

proctype repeated_marker(byte drop_id) {
end:
  d_step { marker == 0 -> marker = drop_id }
}

proctype repeated_pointer() {
#ifdef OMIT_UNCHANGED_FIRST_INTENT
  table_files = table_files | BIT(1);
#endif
end:
  d_step { pointer_table == 0 -> pointer_table = 1 }
}

proctype dropper(byte drop_id) {
  byte read_count, read_marker, listed_pointer, listed_files;
  read_count = drop_count;
  if
  :: !IS_DROPPING ->
     if :: pointer_table != 1 || HAS_NO_TABLE -> goto done :: else fi;
     atomic { marker_counts[drop_id] = read_count; run repeated_marker(drop_id) }
     d_step { if :: marker == 0 -> marker = drop_id :: else fi }
  :: else
  fi;
  d_step { read_marker = marker; read_count = marker_counts[marker] }
#ifdef OMIT_DROP_COUNT_IN_MARKER
#define IS_SAME_DROP (marker != 0 && marker == read_marker)
#else
#define IS_SAME_DROP (marker != 0 && marker == read_marker && drop_count == read_count)
#endif
  if :: !IS_SAME_DROP -> goto done :: else fi;
  is_numbered = true;
  listed_pointer = pointer_table;
  if :: !IS_SAME_DROP -> goto done :: else fi;
  d_step { if :: pointer_table == listed_pointer -> pointer_table = 0 :: else fi }
  listed_files = table_files;
  if :: !IS_SAME_DROP -> goto done :: else fi;
  table_files = table_files & ~listed_files;
  d_step { if :: drop_count == read_count -> drop_count++ :: else fi }
  d_step { if :: marker == read_marker -> marker = 0 :: else fi }
done:
}

proctype creator() {
end:
  d_step { drop_count > 0 && !IS_DROPPING -> assert(HAS_NO_TABLE) }
  table_files = table_files | BIT(2);
  d_step { assert(HAS_NO_TABLE); pointer_table = 2; is_created = true }
}

proctype reader() {
end:
  d_step { is_created -> assert(!IS_DROPPING && pointer_table == 2 && (table_files & BIT(2))) }
}

/*
 * A table that was created after a drop has one file, of an ended job, and may have lost it. A copy
 * updates it from its backup, which may have a further update, while a cleanup runs.
 *
 * Checked: afterwards the head's file exists, no record is ahead of the pointer, and the record
 * that reveals a restore of the previous pointer exists.
 */
#define OWN_NAME BIT(0)
#define SUFFIXED_NAME BIT(1)
#define TOMBSTONE_NUMBER 2
#define PREVIOUS_NUMBER (TOMBSTONE_NUMBER + 1)

byte head_name = OWN_NAME, head_number = PREVIOUS_NUMBER, recorded_numbers = BIT(PREVIOUS_NUMBER);
bool is_collected;

proctype collector() {
  byte referenced_name, listed_files;
  referenced_name = head_name;
  listed_files = files;
  files = files & ~(listed_files & ~referenced_name);
  is_collected = true
}

proctype copier() {
  byte name, source_number, offset, number;
  if :: source_number = PREVIOUS_NUMBER :: source_number = PREVIOUS_NUMBER + 1 fi;
#ifdef OMIT_FILE_NAMES_OF_TARGET
  name = SUFFIXED_NAME;
#else
  name = head_name;
#endif
#ifdef OMIT_POINTER_NUMBERS_OF_TARGET
  offset = TOMBSTONE_NUMBER;
#else
  offset = head_number - PREVIOUS_NUMBER;
#endif
  files = files | name;
  if
  :: source_number != PREVIOUS_NUMBER -> d_step { head_name = name; head_number = source_number + offset }
  :: else
  fi;
  recorded_numbers = recorded_numbers | BIT(head_number);
  for (number : PREVIOUS_NUMBER .. source_number - 1) {
    recorded_numbers = recorded_numbers | BIT(number + offset)
  }
  is_collected;
  assert(files & head_name);
  assert(recorded_numbers < BIT(head_number + 1));
  assert(head_number == PREVIOUS_NUMBER || (recorded_numbers & BIT(PREVIOUS_NUMBER + 1)))
}

init {
  atomic {
    if
    :: run user(); run second_drop(); run recorder(); run cleanup(); run expiry()
    :: pointer_table = 1; table_files = BIT(1);
       run dropper(1); run dropper(2); run repeated_pointer(); run creator(); run reader()
    :: if :: files = OWN_NAME :: skip fi;
       run collector(); run copier()
    fi
  }
}

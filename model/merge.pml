/*
 * A merged exchange (docs/protocol.md rule 30), within one generation; stages.pml has generations and the commit.
 *
 *   producers 0 and 1 -> merge batches, one for each producer and partition -> a consumer of partition 0
 *
 * Each producer stands for one range of producers. The merge stage's record has no batches (DIRECT), or all four
 * (MERGED). A merge batch needs only its own range, and a range is released when its merge batches have records.
 * Rows are a decimal number with one digit for each producer, so that a gap, a repetition, another order and an
 * unrecorded attempt all change it. A process may pause before each write, which makes it a zombie.
 * Each OMIT flag removes one guard.
 */
#ifndef FAULT_LIMIT
#define FAULT_LIMIT 2 /* lost workers */
#endif
#define PRODUCER_COUNT 2
#define PARTITION_COUNT 2
#define MERGE(producer, partition) ((producer) * PARTITION_COUNT + (partition))
#define DIGIT(producer, variant) (1 + 2 * (producer) + (variant)) /* attempts of a producer have one of two results */
#define IS_RANGE_MERGED(producer) (merge_records[MERGE(producer, 0)] != 0 && merge_records[MERGE(producer, 1)] != 0)
#define IS_MERGE_COMPLETE (IS_RANGE_MERGED(0) && IS_RANGE_MERGED(1))
#define ARE_PRODUCERS_STAGED (producer_records[0] != 0 && producer_records[1] != 0)

#ifdef OMIT_ALL_PARTITIONS_BEFORE_RELEASE
#define CAN_RELEASE(producer) (merge_records[MERGE(producer, 0)] != 0)
#else
#define CAN_RELEASE(producer) IS_RANGE_MERGED(producer)
#endif

#ifdef OMIT_NEED_BY_RANGE
#define IS_NEEDED(producer) (choice == MERGED -> !IS_MERGE_COMPLETE : result == 0)
#elif defined(OMIT_NEED_OF_DIRECT_CONSUMERS)
#define IS_NEEDED(producer) (choice == MERGED && !IS_RANGE_MERGED(producer))
#else
#define IS_NEEDED(producer) (choice == MERGED -> !IS_RANGE_MERGED(producer) : result == 0)
#endif

#ifdef OMIT_RANGE_DEPENDENCY
#define IS_RANGE_STAGED(producer) true
#else
#define IS_RANGE_STAGED(producer) (producer_records[producer] != 0)
#endif

#ifdef OMIT_MERGE_DEPENDENCY
#define CAN_READ_MERGED (choice == MERGED)
#else
#define CAN_READ_MERGED (choice == MERGED && IS_MERGE_COMPLETE)
#endif

/* A merged object is on its worker and on two store nodes. A replicated one has at least these copies. */
#define ON_WORKER 1
#define ON_NODE(node) (2 << (node))
#if defined(OMIT_STORED_COPIES_OF_MERGED_OBJECTS)
#define NEW_COPIES ON_WORKER
#elif defined(OMIT_SEPARATE_STORE_NODES)
#define NEW_COPIES (ON_WORKER | ON_NODE(0))
#else
#define NEW_COPIES (ON_WORKER | ON_NODE(0) | ON_NODE(1))
#endif

mtype = { UNDECIDED, DIRECT, MERGED, IDLE, PUT_PRODUCER, PUT_REPLACEMENT, PUT_MERGE, PUT_RESULT };

mtype choice = UNDECIDED;
byte producer_records[PRODUCER_COUNT], producer_objects[PRODUCER_COUNT]; /* the rows, or 0 */
byte merge_records[PRODUCER_COUNT * PARTITION_COUNT], merged_objects[PRODUCER_COUNT * PARTITION_COUNT];
bool is_released[PRODUCER_COUNT], was_lost[PRODUCER_COUNT];
byte result, fault_count;
byte first_copies; /* the machines that have the object of MERGE(0, 0) */
bool is_store_node_lost;

inline end_attempt() { step = IDLE; index = 0; rows = 0 }

inline start_producer(producer, variant) {
  step == IDLE && producer_records[producer] == 0 ->
  step = PUT_PRODUCER; index = producer; rows = DIGIT(producer, variant)
}

inline start_recovery(producer, variant) {
  step == IDLE && producer_records[producer] != 0 && producer_objects[producer] == 0 && IS_NEEDED(producer) ->
  assert(was_lost[producer]);        /* a release alone causes no recomputation */
  assert(!IS_RANGE_MERGED(producer)); /* and a loss none of a merged range */
  step = PUT_REPLACEMENT; index = producer; rows = DIGIT(producer, variant)
}

/* A producer without a record has no object. With OMIT_RANGE_DEPENDENCY it counts as empty, which is the digit 9. */
inline start_merge(producer, partition) {
  step == IDLE && choice == MERGED && merge_records[MERGE(producer, partition)] == 0 && IS_RANGE_STAGED(producer) &&
    (producer_objects[producer] != 0 || producer_records[producer] == 0) ->
  step = PUT_MERGE; index = MERGE(producer, partition);
  rows = (producer_records[producer] == 0 -> 9 : producer_objects[producer])
}

proctype Worker() {
  mtype step = IDLE; byte index, rows;
end:
  do
  :: d_step { start_producer(0, 0) }
  :: d_step { start_producer(0, 1) }
  :: d_step { start_producer(1, 0) }
  :: d_step { start_recovery(0, 0) }
  :: d_step { start_recovery(0, 1) }
  :: d_step { start_recovery(1, 0) }
  :: d_step { start_merge(0, 0) }
  :: d_step { start_merge(0, 1) }
  :: d_step { start_merge(1, 0) }
  :: d_step { start_merge(1, 1) }
  :: d_step { step == IDLE && result == 0 && choice == DIRECT && producer_objects[0] != 0 && producer_objects[1] != 0 ->
       step = PUT_RESULT; rows = 10 * producer_objects[0] + producer_objects[1] }
  :: d_step { step == IDLE && result == 0 && CAN_READ_MERGED ->
       /* A lost merged object would need its producers again, and theirs: a cascade. */
       assert(merged_objects[MERGE(0, 0)] == merge_records[MERGE(0, 0)]);
       step = PUT_RESULT;
#ifdef OMIT_PRODUCER_ORDER
       rows = 10 * merged_objects[MERGE(1, 0)] + merged_objects[MERGE(0, 0)]
#else
       rows = 10 * merged_objects[MERGE(0, 0)] + merged_objects[MERGE(1, 0)]
#endif
     }
  :: d_step { step == PUT_PRODUCER ->
       if
       :: producer_records[index] == 0 -> producer_records[index] = rows; producer_objects[index] = rows
#ifdef OMIT_RECORDED_ATTEMPTS_ONLY /* producers push their rows to the merge */
       :: else -> producer_objects[index] = rows
#else
       :: else
#endif
       fi;
       end_attempt() }
  /* Other rows restart the stage, which stages.pml checks. Here the recovery runs again. */
  :: d_step { step == PUT_REPLACEMENT ->
#ifdef OMIT_DIGEST_COMPARISON
       producer_objects[index] = rows;
#else
       if :: rows == producer_records[index] -> producer_objects[index] = rows :: else fi;
#endif
       end_attempt() }
  :: d_step { step == PUT_MERGE ->
       if
       :: merge_records[index] == 0 ->
          merge_records[index] = rows; merged_objects[index] = rows;
          first_copies = (index == MERGE(0, 0) -> NEW_COPIES : first_copies)
       :: else
       fi;
       end_attempt() }
  :: d_step { step == PUT_RESULT ->
       assert(rows == 10 * producer_records[0] + producer_records[1]); /* P2, and the order of equal keys */
       result = rows; end_attempt() }
  od
}

/* Two coordinators see different slot counts, so they may choose differently. MERGED may precede the last producer. */
proctype Coordinator(mtype own_choice) {
end:
  choice == UNDECIDED && (own_choice == MERGED || ARE_PRODUCERS_STAGED);
#ifdef OMIT_CREATE_ONLY_STAGE_RECORD
  choice = own_choice
#else
  d_step { if :: choice == UNDECIDED -> choice = own_choice :: else fi }
#endif
}

proctype Cleaner(byte producer) {
end:
  choice == MERGED && CAN_RELEASE(producer);
  d_step { producer_objects[producer] = 0; is_released[producer] = true }
}

inline lose_copies(machine) {
  first_copies = first_copies & ~machine;
  if :: first_copies == 0 -> merged_objects[MERGE(0, 0)] = 0 :: else fi
}

/* Losing both nodes and the worker is a lost output, which stages.pml checks. */
inline lose_store_node(node) {
  !is_store_node_lost && first_copies != 0 -> is_store_node_lost = true; lose_copies(ON_NODE(node))
}

inline lose_worker(producer) {
  fault_count < FAULT_LIMIT && producer_objects[producer] != 0 ->
  fault_count++; producer_objects[producer] = 0; was_lost[producer] = true;
  lose_copies(ON_WORKER)
}

proctype FaultInjector() {
end:
  do
  :: d_step { lose_worker(0) }
  :: d_step { lose_worker(1) }
  :: d_step { lose_store_node(0) }
  :: d_step { lose_store_node(1) }
  od
}

init {
  atomic {
    run Worker(); run Worker(); run Coordinator(DIRECT); run Coordinator(MERGED);
    run Cleaner(0); run Cleaner(1); run FaultInjector()
  };
  timeout -> assert(result != 0 && (choice == DIRECT || (is_released[0] && is_released[1]))) /* no deadlock, no leak */
}

/*
 * Reads of a store leader that a later leader replaces without its knowledge. Reads share the requests that confirm its term.
 *
 * Safety: a read returns every write that was acknowledged before it began.
 *
 * Node 0 leads in term 0. The two followers may elect one of them at any time, as they do beside a slow leader, and then commit a write.
 * Each follower has at most one request in progress, whose response can be late or lost.
 *
 * Each guard can be omitted:
 *   OMIT_TERM_CHECK     Any response confirms the term.
 *   OMIT_LATER_REQUEST  A read shares a request that was sent before it began.
 */
#define READER_COUNT 2

byte term[2];
bool isWriteAcknowledged;
/* For each follower, bit sets of the reads that wait for the next request, and of those that share the current one. */
byte queuedReads[2];
byte sentReads[2];
byte confirmedReads;

active proctype Election() {
  term[0] = 1;
  term[1] = 1;
  isWriteAcknowledged = true
}

active [2] proctype Confirmer() {
  byte follower = _pid - 1;
  byte responseTerm;
end:
  do
  :: d_step { queuedReads[follower] != 0 -> sentReads[follower] = queuedReads[follower]; queuedReads[follower] = 0 };
     responseTerm = term[follower];
     if
#ifdef OMIT_TERM_CHECK
     :: confirmedReads = confirmedReads | sentReads[follower]
#else
     :: responseTerm == 0 -> confirmedReads = confirmedReads | sentReads[follower]
#endif
     :: skip
     fi;
     sentReads[follower] = 0
  od
}

inline submitRead(follower) {
  d_step {
    if
#ifdef OMIT_LATER_REQUEST
    :: sentReads[follower] != 0 -> sentReads[follower] = sentReads[follower] | mask
#else
    :: false
#endif
    :: else -> queuedReads[follower] = queuedReads[follower] | mask
    fi
  }
}

active [READER_COUNT] proctype Reader() {
  byte mask = 1 << (_pid - 3);
  bool needsWrite;
  needsWrite = isWriteAcknowledged;
  submitRead(0);
  submitRead(1);
end:
  (confirmedReads & mask) != 0;
  /* Node 0 lacks the write. */
  assert(!needsWrite)
}

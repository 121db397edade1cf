package dev.stagewrite.systemtests.promises;

/** A part of a history that contradicts a promise of docs/guarantees.md. */
record Violation(Promise promise, String description) {
  /** The promises that a history can contradict. */
  enum Promise {
    P1,
    P2,
    P3,
    P4,
    P5,
    P6,
    CATALOG_FRESHNESS,
    RETENTION,
    CHECKS,
    STATEMENT_ROWS,
    REPORT_ROWS,
    COMPLETION,
    RECLAMATION,
    DOCUMENTED_ERRORS
  }
}

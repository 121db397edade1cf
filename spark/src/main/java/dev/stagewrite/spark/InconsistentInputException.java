package dev.stagewrite.spark;

/** The tasks of one execution of a query may have read two computations of a shuffle or cache. */
final class InconsistentInputException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  InconsistentInputException(String source) {
    super(
        "The query may have read two computations of "
            + source
            + ", which may overlap or omit rows");
  }
}

package dev.stagewrite.sql.syntax;

/** The operators that are neither functions nor comparisons, by DuckDB's names. */
public enum OperationType {
  CONJUNCTION_AND,
  CONJUNCTION_OR,
  OPERATOR_NOT,
  OPERATOR_IS_NULL,
  OPERATOR_IS_NOT_NULL,
  OPERATOR_UNPACK,
  OPERATOR_NULLIF,
  OPERATOR_COALESCE,
  OPERATOR_TRY,
  COMPARE_IN,
  COMPARE_NOT_IN,
  GROUPING_FUNCTION,
  ARRAY_EXTRACT,
  ARRAY_SLICE,
  ARRAY_CONSTRUCTOR,
  STRUCT_EXTRACT,
  ARROW
}

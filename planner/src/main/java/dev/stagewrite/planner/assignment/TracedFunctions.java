package dev.stagewrite.planner.assignment;

/** The patterns of the function names that {@link OriginTracer} follows. */
final class TracedFunctions {
  /** These select by an order or an equality of their operand's values. */
  static final String COMPARING = "min|max|mode";

  /** These return a value of their first operand. */
  static final String SELECTING_OR_COMPARING =
      "first|last|any_value|arbitrary|arg_?(min|max)(_null.*)?|(min|max)_by|(first|last|nth)_value|lag|lead|"
          + COMPARING;

  static final String MAPPING = "((list|array)_)?(transform|apply)";
  static final String MAPPING_OR_FILTERING = MAPPING + "|((list|array)_)?filter";

  /** These return or count elements of their first operand, whatever their values are. */
  static final String ELEMENT_PRESERVING =
      "(list|array)_(slice|select|where|resize)|flatten|map_(values|extract)|element_at|len|(array_)?length";

  static final String EXTRACTING =
      "struct_extract(_at)?|(list|array)_(extract|element)|map_extract_value";

  static final String EQUALITY = "=|==|!=|<>|(?i)IS.(NOT.)?DISTINCT.FROM";
  static final String CONCATENATING = "\\|\\||concat(_ws)?";

  private TracedFunctions() {}
}

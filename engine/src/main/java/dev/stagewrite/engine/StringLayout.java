package dev.stagewrite.engine;

/**
 * The 16 bytes of a string in a DuckDB vector: a 4-byte length, then either the string padded with
 * zeros, or a 4-byte prefix and a pointer to the whole string.
 */
public final class StringLayout {
  /** The length up to which a string needs no pointer. */
  public static final int MAXIMUM_INLINE_BYTES = 12;

  private StringLayout() {}
}

package dev.stagewrite.query.engine;

/** An ENUM value in a DuckDB vector: the unsigned index of its label. */
public final class EnumLayout {
  private EnumLayout() {}

  /** Returns the size of a value of a type with {@code labelCount} labels. */
  public static int getWidthBytes(long labelCount) {
    return labelCount <= 0xff ? 1 : labelCount <= 0xffff ? 2 : 4;
  }
}

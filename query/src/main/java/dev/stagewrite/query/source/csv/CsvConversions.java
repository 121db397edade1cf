package dev.stagewrite.query.source.csv;

import dev.stagewrite.query.text.DirectoryValue;
import dev.stagewrite.query.type.SqlType;
import java.util.List;

/** Applies the conversion rules of CSV values to the values of {@code name=value} directories. */
public final class CsvConversions {
  /** The directory values, in lower case, below which a file may store NULL. */
  public static final List<String> NULL_DIRECTORY_TEXTS = DirectoryValue.NULL_TEXTS;

  private CsvConversions() {}

  /** Returns whether a cast of a directory's {@code text} to {@code type} may change its value. */
  public static boolean mayLoseInformation(String text, SqlType type) {
    return DirectoryValue.mayLoseInformation(text, type);
  }
}

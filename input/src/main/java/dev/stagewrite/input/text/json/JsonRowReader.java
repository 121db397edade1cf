package dev.stagewrite.input.text.json;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonParser;
import dev.stagewrite.engine.Column;
import dev.stagewrite.input.TextFormat;
import dev.stagewrite.input.text.DirectoryValue;
import dev.stagewrite.input.text.RowOutput;
import dev.stagewrite.input.text.RowReader;
import dev.stagewrite.input.text.TextFile;
import dev.stagewrite.input.text.TextOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads JSON lines in the types of a plan. A missing key is NULL, and an unknown one malformed. */
public final class JsonRowReader implements RowReader {
  private final TextFile file;
  private final TextOptions options;
  private final JsonLines lines;
  private final JsonValueConverter converter;
  private final Map<String, Field> fieldsByKey = new HashMap<>();
  private final List<Field> outputFields = new ArrayList<>();

  private static final class Field {
    final Column column;
    boolean isRead;
    @Nullable DirectoryValue directory;

    /** The offset of the latest row that has this key. */
    long rowOffset = -1;

    @Nullable String spelling;

    Field(Column column) {
      this.column = column;
    }
  }

  /** Reads {@code columns}, which are among those of {@code format}. */
  public JsonRowReader(TextFile file, TextFormat format, List<Column> columns) {
    this.file = file;
    options = file.getOptions();
    format.columns().forEach(column -> fieldsByKey.put(column.name(), new Field(column)));
    for (Column column : columns) {
      Field field = requireNonNull(fieldsByKey.get(column.name()));
      field.isRead = true;
      field.directory = DirectoryValue.findValue(file, column, format.timeZone());
      outputFields.add(field);
    }
    lines = new JsonLines(file);
    converter = new JsonValueConverter(file, lines, format);
  }

  @Override
  public boolean readRow() {
    return lines.readLine();
  }

  @Override
  public @Nullable String appendValues(RowOutput output) {
    String problem = lines.parseObject(this::readFields);
    if (problem != null) {
      if (lines.getText().contains("}\r{")) {
        // One error row would hide any number of rows.
        throw file.createFailure(
            lines.getOffset(), "its lines end with a carriage return alone; expected a line feed");
      }
      return problem;
    }
    for (Field field : outputFields) {
      if (field.rowOffset == lines.getOffset()) {
        appendSpelling(field.spelling, output);
      } else {
        String spelling = field.directory == null ? null : field.directory.getSpelling();
        checkDirectory(field, spelling);
        appendSpelling(spelling, output);
      }
    }
    return null;
  }

  private void readFields(JsonParser parser) throws IOException {
    for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
      Field field = fieldsByKey.get(key);
      if (field == null) {
        throw new JsonLines.MismatchException(
            "the key '%s' is no column, because the sample lacks it. Pass %s (or another type)"
                .formatted(key, options.formatTypeArgument(key, "JSON")));
      }
      if (field.rowOffset == lines.getOffset()) {
        throw new JsonLines.MismatchException("the object has the key '" + key + "' twice");
      }
      field.rowOffset = lines.getOffset();
      parser.nextToken();
      if (field.isRead) {
        field.spelling = converter.convertValue(parser, field.column, field.column.type());
        checkDirectory(field, field.spelling);
      } else {
        parser.skipChildren();
      }
    }
  }

  private void checkDirectory(Field field, @Nullable String spelling) {
    if (field.directory != null) {
      field.directory.checkValue(spelling, lines.getOffset());
    }
  }

  private static void appendSpelling(@Nullable String spelling, RowOutput output) {
    if (spelling == null) {
      output.appendNull();
    } else {
      output.appendText(spelling);
    }
  }

  @Override
  public String getRowText() {
    return lines.getText();
  }

  @Override
  public long getRowOffset() {
    return lines.getOffset();
  }

  @Override
  public void close() {
    lines.close();
  }
}

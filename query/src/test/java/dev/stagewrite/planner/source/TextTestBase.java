package dev.stagewrite.planner.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.LongStream;
import java.util.zip.GZIPOutputStream;

/** Reads text files as the planner's sample and as a worker's batch. */
abstract class TextTestBase extends InputTestBase {
  static byte[] compressGzip(String text) throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (GZIPOutputStream stream = new GZIPOutputStream(compressed)) {
      stream.write(text.getBytes(UTF_8));
    }
    return compressed.toByteArray();
  }

  InputFile writeFile(String name, byte[] content) {
    try {
      return new InputFile(Location.of(fixture.writeFile(name, content)), content.length, null);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  InputFile writeFile(String name, String text) {
    return writeFile(name, text.getBytes(UTF_8));
  }

  /** Plans an input of one file, of which a query reads every column. */
  PinnedInput pinFile(String name, String text, String... options) {
    writeFile(name, text);
    (name.contains(".csv") ? fixture.csvOptions : fixture.jsonOptions).put("t", List.of(options));
    InputSource source = fixture.openInput(name);
    PinnedInput input = source.pinInput(List.of());
    source.checkColumns(input.listColumnNames());
    return input;
  }

  /** Reads a file that the sample of {@code input} did not include. */
  List<String> readUnsampled(PinnedInput input, String text) {
    return fixture.readRows(
        input.withFiles(
            List.of(writeFile("later-" + input.files().get(0).location().getName(), text))));
  }

  /** Cuts {@code file} into ranges of {@code rangeBytes}, far smaller than a planner would. */
  static List<InputFile> cutFile(InputFile file, long rangeBytes) {
    return LongStream.iterate(0, start -> start < file.sizeBytes(), start -> start + rangeBytes)
        .mapToObj(
            start -> file.withByteRange(start, Math.min(rangeBytes, file.sizeBytes() - start)))
        .toList();
  }

  List<String> readInRanges(PinnedInput input, long rangeBytes) {
    return fixture.readRows(input.withFiles(cutFile(input.files().get(0), rangeBytes)));
  }

  static List<String> listTypes(PinnedInput input) {
    return input.columns().stream().map(column -> column.type().toString()).toList();
  }
}

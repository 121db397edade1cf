package dev.stagewrite.store.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** A small text file whose last line is the CRC32C of the lines before it. */
public final class ChecksummedFile {
  private static final String SEPARATOR = "\ncrc32c=";

  private ChecksummedFile() {}

  /** Replaces {@code file} durably. */
  public static void writeText(Path file, String text) throws IOException {
    DurableFiles.writeFile(file, appendChecksum(text));
  }

  /** Returns the text that was written, or throws if the file is damaged. */
  public static String readText(Path file) throws IOException {
    String content = new String(Files.readAllBytes(file), UTF_8);
    String text = content.substring(0, Math.max(0, content.lastIndexOf(SEPARATOR)));
    if (!content.equals(appendChecksum(text))) {
      throw new DamagedFileException(file + " is damaged: its content does not match its checksum");
    }
    return text;
  }

  private static String appendChecksum(String text) {
    CRC32C checksum = new CRC32C();
    checksum.update(text.getBytes(UTF_8));
    return text + SEPARATOR + Long.toHexString(checksum.getValue()) + "\n";
  }
}

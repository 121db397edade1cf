package dev.stagewrite.core.job;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Payload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.BiFunction;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;

/** Parses the footer of a Parquet file. */
public final class FooterReader {
  private static final int TRAILER_BYTES = 8;

  private FooterReader() {}

  /**
   * Refuses a file that is not Parquet as invalid input.
   *
   * @param rangeReader returns the bytes of the file for an offset and a length
   */
  public static FileMetaData readFooter(
      long sizeBytes, BiFunction<Long, Integer, Payload> rangeReader) {
    try {
      long trailerOffset = sizeBytes - TRAILER_BYTES;
      byte[] trailer =
          trailerOffset < 0
              ? new byte[0]
              : rangeReader
                  .apply(trailerOffset, TRAILER_BYTES)
                  .openStream()
                  .readNBytes(TRAILER_BYTES);
      if (!new String(trailer, US_ASCII).endsWith("PAR1")) {
        throw new IOException("it does not end with PAR1");
      }
      int length = ByteBuffer.wrap(trailer).order(ByteOrder.LITTLE_ENDIAN).getInt();
      if (length <= 0 || length > trailerOffset) {
        throw new IOException("its footer has length=" + length);
      }
      return Util.readFileMetaData(rangeReader.apply(trailerOffset - length, length).openStream());
    } catch (IOException e) {
      throw new StagewriteException(
          ErrorCode.INVALID_INPUT, "The payload is not a Parquet file: " + e.getMessage(), e);
    }
  }
}

package dev.stagewrite.query.input;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.RangeSink;
import dev.stagewrite.core.table.Environment;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;

/** Copies the footer and the needed column chunks of a Parquet object into a sparse local file. */
public final class ParquetFetcher {
  private static final int TAIL_BYTES = 64 * 1024;
  private static final int TRAILER_BYTES = 8;
  private static final int MAGIC = 0x31524150;

  private ParquetFetcher() {}

  /**
   * Writes {@code target}, in which only the top-level columns {@code columnNames} are readable.
   */
  public static void fetchColumns(
      Environment environment, InputFile file, Set<String> columnNames, Path target) {
    ObjectStore store = environment.store();
    try (FileChannel channel =
        FileChannel.open(
            target,
            StandardOpenOption.CREATE_NEW,
            StandardOpenOption.WRITE,
            StandardOpenOption.SPARSE)) {
      RangeSink sink = RangeSink.of(channel);
      int tailLength = (int) Math.min(TAIL_BYTES, file.sizeBytes());
      byte[] tail =
          store.readBytes(file.location(), file.etag(), file.sizeBytes() - tailLength, tailLength);
      sink.write(file.sizeBytes() - tailLength, ByteBuffer.wrap(tail));
      ByteBuffer trailer = ByteBuffer.wrap(tail).order(ByteOrder.LITTLE_ENDIAN);
      if (tailLength < TRAILER_BYTES || trailer.getInt(tailLength - 4) != MAGIC) {
        throw new IOException("it does not end with PAR1");
      }
      int footerLength = trailer.getInt(tailLength - TRAILER_BYTES);
      if (footerLength <= 0 || footerLength > file.sizeBytes() - TRAILER_BYTES) {
        throw new IOException("invalid footer length " + footerLength);
      }
      long footerOffset = file.sizeBytes() - TRAILER_BYTES - footerLength;
      byte[] footer =
          footerLength + TRAILER_BYTES <= tailLength
              ? Arrays.copyOfRange(
                  tail, tailLength - TRAILER_BYTES - footerLength, tailLength - TRAILER_BYTES)
              : store.readBytes(file.location(), file.etag(), footerOffset, footerLength);
      sink.write(footerOffset, ByteBuffer.wrap(footer));
      if (tailLength == file.sizeBytes()) {
        return;
      }
      FileMetaData metadata = Util.readFileMetaData(new ByteArrayInputStream(footer));
      List<Range> ranges = new ArrayList<>();
      for (RowGroup rowGroup : metadata.getRow_groups()) {
        for (ColumnChunk chunk : rowGroup.getColumns()) {
          ColumnMetaData column = chunk.getMeta_data();
          if (columnNames.contains(column.getPath_in_schema().get(0))) {
            ranges.add(
                new Range(
                    column.getDictionary_page_offset() > 0
                        ? column.getDictionary_page_offset()
                        : column.getData_page_offset(),
                    column.getTotal_compressed_size()));
            if (column.isSetBloom_filter_length()) {
              ranges.add(
                  new Range(column.getBloom_filter_offset(), column.getBloom_filter_length()));
            }
          }
        }
      }
      environment
          .parallelism()
          .withLimit(8)
          .forEach(
              ranges,
              range ->
                  store.readRange(
                      file.location(), file.etag(), range.offset(), range.length(), sink));
    } catch (IOException e) {
      throw StagewriteException.ofInvalidInput(
          "Cannot read %s as Parquet: %s", file.location(), e.getMessage());
    }
  }

  private record Range(long offset, long length) {}
}

package dev.stagewrite.input.fetch;

import dev.stagewrite.core.storage.RangeSink;
import dev.stagewrite.engine.ScratchFile;
import dev.stagewrite.parquet.CopiedRowGroup;
import dev.stagewrite.parquet.LocalFile;
import dev.stagewrite.parquet.ParquetAssembler;
import dev.stagewrite.parquet.ParquetFooter;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.parquet.format.RowGroup;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Concatenates the local files of an input with hundreds of small objects. Only DuckDB's reader can
 * scan several files, and it is slow on small pages (journal/corrections.md).
 */
final class LocalFileJoiner {
  private static final Logger LOGGER = LoggerFactory.getLogger(LocalFileJoiner.class);

  /** Larger inputs have larger pages, and would need much memory for their second copy. */
  private static final long MAXIMUM_BYTES = 256 << 20;

  record JoinedFile(ScratchFile file, List<CopiedRowGroup> rowGroups) {}

  private LocalFileJoiner() {}

  /** Returns empty unless there are several parts of one schema, whose copy fits in memory. */
  static Optional<JoinedFile> joinFiles(List<LocalFile> parts) {
    if (parts.size() < 2
        || parts.stream().map(LocalFile::schema).distinct().count() > 1
        || parts.stream().mapToLong(LocalFileJoiner::findDataEnd).sum() > MAXIMUM_BYTES) {
      return Optional.empty();
    }
    List<CopiedRowGroup> rowGroups = new ArrayList<>();
    long dataBytes = 0;
    for (LocalFile part : parts) {
      for (CopiedRowGroup rowGroup : part.rowGroups()) {
        rowGroups.add(relocateRowGroup(rowGroup, dataBytes));
      }
      dataBytes += findDataEnd(part);
    }
    try {
      byte[] footer = ParquetAssembler.encodeFooter(parts.get(0).schema(), rowGroups);
      Optional<ScratchFile> file = ScratchFile.allocateInMemory(dataBytes + footer.length);
      if (file.isPresent()) {
        writeFile(file.get(), parts, footer);
      }
      return file.map(written -> new JoinedFile(written, rowGroups));
    } catch (IOException e) {
      LOGGER.debug("Cannot join {} local files; scanning them separately", parts.size(), e);
      return Optional.empty();
    }
  }

  private static long findDataEnd(LocalFile part) {
    return part.rowGroups().stream()
        .flatMap(rowGroup -> rowGroup.metadata().getColumns().stream())
        .mapToLong(
            chunk ->
                ParquetFooter.getOffset(chunk.getMeta_data())
                    + chunk.getMeta_data().getTotal_compressed_size())
        .max()
        .orElseThrow();
  }

  private static CopiedRowGroup relocateRowGroup(CopiedRowGroup rowGroup, long shiftBytes) {
    RowGroup metadata = rowGroup.metadata().deepCopy();
    metadata
        .getColumns()
        .forEach(chunk -> ParquetAssembler.relocateColumn(chunk.getMeta_data(), shiftBytes));
    return new CopiedRowGroup(rowGroup.source(), rowGroup.firstRowIndex(), metadata);
  }

  private static void writeFile(ScratchFile file, List<LocalFile> parts, byte[] footer)
      throws IOException {
    try (FileChannel target = file.openChannel()) {
      for (LocalFile part : parts) {
        appendData(part, target);
      }
      // A reused file keeps its size.
      RangeSink.of(target)
          .write(
              Math.max(target.position(), target.size() - footer.length), ByteBuffer.wrap(footer));
    } catch (IOException | RuntimeException e) {
      file.deleteFile();
      throw e;
    }
  }

  private static void appendData(LocalFile part, FileChannel target) throws IOException {
    long end = findDataEnd(part);
    try (FileChannel source = FileChannel.open(part.path())) {
      for (long offset = 0; offset < end; ) {
        long count = source.transferTo(offset, end - offset, target);
        if (count == 0) {
          throw new EOFException(part.path() + " ends before offset " + end);
        }
        offset += count;
      }
    }
  }
}

package dev.stagewrite.core.table;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import java.util.function.Function;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/**
 * Lets Iceberg read metadata, one request for each whole file, and verifies the checksum of each
 * Avro file that has one. It refuses to write or delete.
 */
public final class StoreFileIo implements FileIO {
  private static final long serialVersionUID = 1L;
  private final transient Function<Location, byte[]> reader;

  public StoreFileIo(ObjectStore store) {
    this(
        location -> {
          byte[] content = store.readObject(location);
          if (location.getName().endsWith(".avro")) {
            AvroHeader.verifyChecksum(location, content);
          }
          return content;
        });
  }

  /** Takes the content of each file from {@code reader}, which must have verified it. */
  public StoreFileIo(Function<Location, byte[]> reader) {
    this.reader = reader;
  }

  @Override
  public InputFile newInputFile(String path) {
    return new InMemoryInputFile(path, reader.apply(Location.parse(path)));
  }

  @Override
  public OutputFile newOutputFile(String path) {
    throw new UnsupportedOperationException("Read-only FileIO cannot write " + path);
  }

  @Override
  public void deleteFile(String path) {
    throw new UnsupportedOperationException("Read-only FileIO cannot delete " + path);
  }
}

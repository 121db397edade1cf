package dev.stagewrite.core.table;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.deletes.DVFileWriter;
import org.apache.iceberg.deletes.Deletes;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.apache.iceberg.encryption.EncryptedFiles;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.puffin.Blob;
import org.apache.iceberg.puffin.BlobMetadata;
import org.apache.iceberg.puffin.Puffin;
import org.apache.iceberg.puffin.PuffinReader;
import org.apache.iceberg.puffin.PuffinWriter;
import org.apache.iceberg.puffin.StandardBlobTypes;
import org.apache.iceberg.util.ByteBuffers;
import org.apache.iceberg.util.Pair;

/**
 * A bitmap of row positions in one data file, stored as a blob of a Puffin file.
 *
 * @param sizeBytes the size of the whole Puffin file
 * @param offset the start of the blob
 * @param length the size of the blob
 * @param cardinality the number of positions
 */
public record DeletionVector(
    Location location, long sizeBytes, long offset, long length, long cardinality) {
  /** Ends the name of every Puffin file of a job. */
  public static final String FILE_SUFFIX = ".puffin";

  private static final String DATA_FILE_PROPERTY = "referenced-data-file";

  /** The content of a Puffin file, and its vectors by the path of their data file. */
  public record EncodedFile(Payload payload, Map<String, DeletionVector> vectors) {}

  /** Returns an empty bitmap that can be modified. */
  public static PositionDeleteIndex createBitmap() {
    return Deletes.toPositionIndex(CloseableIterable.empty());
  }

  /** Encodes the non-empty map {@code bitmapsByPath} as the Puffin file {@code location}. */
  public static EncodedFile encodeFile(
      Location location, Map<String, PositionDeleteIndex> bitmapsByPath) {
    InMemoryOutputFile output = new InMemoryOutputFile(location.uri());
    DVFileWriter writer =
        Deletes.writeDVs(EncryptedFiles.plainAsEncryptedOutput(output), path -> null);
    try (writer) {
      bitmapsByPath.forEach(
          (path, bitmap) -> writer.delete(path, bitmap, PartitionSpec.unpartitioned(), null));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new EncodedFile(
        Payload.of(output.toByteArray()),
        writer.result().deleteFiles().stream()
            .collect(Collectors.toMap(DeleteFile::referencedDataFile, DeletionVector::of)));
  }

  /** Returns the vector of a manifest entry whose format is Puffin. */
  public static DeletionVector of(DeleteFile file) {
    return new DeletionVector(
        Location.parse(file.location()),
        file.fileSizeInBytes(),
        file.contentOffset(),
        file.contentSizeInBytes(),
        file.recordCount());
  }

  /**
   * Throws CORRUPT_DATA unless the size and the footer of a Puffin file agree with its manifest
   * {@code entries}. The footer has no checksum, and pyiceberg takes a vector's data file from it.
   */
  public static void checkFooter(Location location, byte[] content, List<DeleteFile> entries) {
    try (PuffinReader reader = Puffin.read(new InMemoryInputFile(content)).build()) {
      Map<String, List<BlobMetadata>> blobsByDataFile =
          reader.fileMetadata().blobs().stream()
              .collect(
                  Collectors.groupingBy(
                      blob -> blob.properties().getOrDefault(DATA_FILE_PROPERTY, "")));
      for (DeleteFile entry : entries) {
        List<BlobMetadata> blobs =
            blobsByDataFile.getOrDefault(entry.referencedDataFile(), List.of());
        if (blobs.size() != 1 || !of(entry).matchesBlob(blobs.get(0))) {
          throw new IOException(
              "its footer does not have the vector of %s at offset=%d"
                  .formatted(entry.referencedDataFile(), entry.contentOffset()));
        }
        if (content.length != entry.fileSizeInBytes()) {
          throw new IOException(
              "it has sizeBytes=%d; expected %d"
                  .formatted(content.length, entry.fileSizeInBytes()));
        }
      }
    } catch (IOException | RuntimeException e) {
      throw SnapshotFiles.describeCorruption(location, e);
    }
  }

  /** Returns the data files of all vectors in a Puffin file, including those that are dead. */
  public static List<String> listDataFiles(Location location, byte[] content) {
    try (PuffinReader reader = Puffin.read(new InMemoryInputFile(content)).build()) {
      return reader.fileMetadata().blobs().stream()
          .map(blob -> blob.properties().getOrDefault(DATA_FILE_PROPERTY, ""))
          .toList();
    } catch (IOException | RuntimeException e) {
      throw SnapshotFiles.describeCorruption(location, e);
    }
  }

  private boolean matchesBlob(BlobMetadata blob) {
    return blob.type().equals(StandardBlobTypes.DV_V1)
        && blob.offset() == offset
        && blob.length() == length
        && blob.compressionCodec() == null
        && String.valueOf(cardinality).equals(blob.properties().get("cardinality"));
  }

  /**
   * Returns a Puffin file whose blobs name relocated data files. It verifies each blob. Only the
   * footer changes, so each blob keeps its offset.
   */
  public static byte[] relocateFile(
      Location location, byte[] content, UnaryOperator<String> relocateDataFile) {
    InMemoryOutputFile output = new InMemoryOutputFile(location.uri());
    try (PuffinReader reader = Puffin.read(new InMemoryInputFile(content)).build();
        PuffinWriter writer =
            Puffin.write(output).setAll(reader.fileMetadata().properties()).build()) {
      for (Pair<BlobMetadata, ByteBuffer> blob : reader.readAll(reader.fileMetadata().blobs())) {
        BlobMetadata metadata = blob.first();
        Map<String, String> properties = new TreeMap<>(metadata.properties());
        long cardinality = Long.parseLong(properties.getOrDefault("cardinality", ""));
        new DeletionVector(
                location, content.length, metadata.offset(), metadata.length(), cardinality)
            .decodeBitmap(ByteBuffers.toByteArray(blob.second()));
        properties.computeIfPresent(
            DATA_FILE_PROPERTY, (key, path) -> relocateDataFile.apply(path));
        Blob copy =
            new Blob(
                metadata.type(),
                metadata.inputFields(),
                metadata.snapshotId(),
                metadata.sequenceNumber(),
                blob.second(),
                null,
                properties);
        if (writer.write(copy).offset() != metadata.offset()) {
          throw new IOException("no blob ends at offset=" + metadata.offset());
        }
      }
    } catch (IOException | RuntimeException e) {
      throw SnapshotFiles.describeCorruption(location, e);
    }
    return output.toByteArray();
  }

  /** Reads the positions, and verifies their checksum and cardinality. */
  public PositionDeleteIndex readBitmap(ObjectStore store) {
    return decodeBitmap(store.readBytes(location, null, offset, Math.toIntExact(length)));
  }

  private PositionDeleteIndex decodeBitmap(byte[] blob) {
    try {
      return PositionDeleteIndex.deserialize(
          blob, toDeleteFile(PartitionSpec.unpartitioned(), "").build());
    } catch (RuntimeException e) {
      throw new StagewriteException(
          ErrorCode.CORRUPT_DATA, "Cannot read the deletion vector in " + location + ": " + e, e);
    }
  }

  /** Starts the manifest entry of this vector, which lacks the partition of its data file. */
  public FileMetadata.Builder toDeleteFile(PartitionSpec spec, String dataFilePath) {
    return FileMetadata.deleteFileBuilder(spec)
        .ofPositionDeletes()
        .withFormat(FileFormat.PUFFIN)
        .withPath(location.uri())
        .withFileSizeInBytes(sizeBytes)
        .withRecordCount(cardinality)
        .withReferencedDataFile(dataFilePath)
        .withContentOffset(offset)
        .withContentSizeInBytes(length);
  }
}

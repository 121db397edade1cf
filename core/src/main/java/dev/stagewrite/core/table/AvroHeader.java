package dev.stagewrite.core.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.Digests;
import dev.stagewrite.core.storage.Location;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;

/**
 * The properties in the header of a manifest or manifest list. Avro's deflate codec has no
 * checksum, so the first property is the CRC32C of all bytes that follow it (rule 24).
 */
public final class AvroHeader {
  static final String CHECKSUM_PROPERTY = "stagewrite.crc32c";
  private static final int MAGIC_LENGTH = DataFileConstants.MAGIC.length;

  private AvroHeader() {}

  /** Returns the Avro file {@code content} with {@code properties} and a checksum in its header. */
  public static byte[] addChecksum(byte[] content, Map<String, String> properties) {
    try {
      InputStream input = new ByteArrayInputStream(content, MAGIC_LENGTH, content.length);
      long propertyCount = DecoderFactory.get().directBinaryDecoder(input, null).readMapStart();
      ByteArrayOutputStream remainder = new ByteArrayOutputStream(content.length);
      BinaryEncoder encoder = EncoderFactory.get().directBinaryEncoder(remainder, null);
      for (Map.Entry<String, String> property : properties.entrySet()) {
        encoder.writeString(property.getKey());
        encoder.writeString(property.getValue());
      }
      input.transferTo(remainder);
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      encoder = EncoderFactory.get().directBinaryEncoder(output, encoder);
      encoder.writeFixed(DataFileConstants.MAGIC);
      encoder.writeLong(propertyCount + properties.size() + 1);
      encoder.writeString(CHECKSUM_PROPERTY);
      encoder.writeString(Digests.formatCrc32c(remainder.toByteArray(), 0));
      remainder.writeTo(output);
      return output.toByteArray();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Verifies the checksum of an Avro file, and returns false if it has none.
   *
   * @throws StagewriteException CORRUPT_DATA if the file is damaged
   */
  public static boolean verifyChecksum(Location location, byte[] content) {
    return readProperties(location, content).containsKey(CHECKSUM_PROPERTY);
  }

  /** Returns the properties of an Avro file, after verifying its checksum if it has one. */
  public static Map<String, String> readProperties(Location location, byte[] content) {
    Map<String, String> properties = new LinkedHashMap<>();
    InputStream input = new ByteArrayInputStream(content);
    try {
      BinaryDecoder decoder = DecoderFactory.get().directBinaryDecoder(input, null);
      if (!Arrays.equals(input.readNBytes(MAGIC_LENGTH), DataFileConstants.MAGIC)) {
        throw new IOException("it is not an Avro file");
      }
      for (long count = decoder.readMapStart(); count > 0; count--) {
        // Not readString, which allocates whatever a damaged length states.
        String name = new String(input.readNBytes(decoder.readInt()), UTF_8);
        String value = new String(input.readNBytes(decoder.readInt()), UTF_8);
        if (name.equals(CHECKSUM_PROPERTY)
            && !value.equals(Digests.formatCrc32c(content, content.length - input.available()))) {
          throw new IOException("its content does not have crc32c=" + value);
        }
        properties.put(name, value);
      }
      return properties;
    } catch (IOException | RuntimeException e) {
      throw SnapshotFiles.describeCorruption(location, e);
    }
  }
}

package dev.stagewrite.planner.source;

import com.google.flatbuffers.FlatBufferBuilder;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.NanoTime;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.Type;

/** Writes a file with parquet-java, with random flat columns, values, encodings and page sizes. */
final class RandomParquetFile {
  private static final List<String> NUMBER_TYPES =
      List.of(
          "boolean %s",
          "int32 %s",
          "int32 %s (INTEGER(8,true))",
          "int32 %s (INTEGER(16,true))",
          "int32 %s (DATE)",
          "int32 %s (DECIMAL(4,1))",
          "int32 %s (DECIMAL(9,9))",
          "int64 %s",
          "int64 %s (DECIMAL(7,2))",
          "int64 %s (DECIMAL(18,3))",
          "int64 %s (TIMESTAMP(MILLIS,true))",
          "int64 %s (TIMESTAMP(MILLIS,false))",
          "int64 %s (TIMESTAMP(MICROS,true))",
          "int64 %s (TIMESTAMP(MICROS,false))",
          "int64 %s (TIMESTAMP(NANOS,false))",
          "int96 %s",
          "float %s",
          "double %s");
  private static final List<String> BINARY_TYPES =
      List.of(
          "binary %s (STRING)",
          "binary %s (STRING)",
          "binary %s (STRING)",
          "binary %s (STRING)",
          "fixed_len_byte_array(2) %s (DECIMAL(4,0))",
          "fixed_len_byte_array(5) %s (DECIMAL(10,2))",
          "fixed_len_byte_array(8) %s (DECIMAL(18,2))",
          "fixed_len_byte_array(16) %s (DECIMAL(12,2))",
          "fixed_len_byte_array(9) %s (DECIMAL(20,4))",
          "fixed_len_byte_array(16) %s (DECIMAL(38,10))");

  /** Decides how INT96 is read. Without a key, fractions of a microsecond are refused. */
  enum FooterKey {
    NONE,
    SPARK_VERSION,
    ARROW_SCHEMA
  }

  private RandomParquetFile() {}

  /** The Arrow schema declares each INT96 column as a local time in microseconds. */
  private static Map<String, String> createMetadata(FooterKey key, MessageType schema) {
    if (key == FooterKey.NONE) {
      return Map.of();
    }
    if (key == FooterKey.SPARK_VERSION) {
      return Map.of("org.apache.spark.version", "4.0.0");
    }
    FlatBufferBuilder builder = new FlatBufferBuilder();
    return WriterMetadataTest.encodeSchema(
        builder,
        org.apache.arrow.flatbuf.Type.Timestamp,
        Timestamp.createTimestamp(builder, TimeUnit.MICROSECOND, 0),
        schema.getFields().stream()
            .filter(
                field ->
                    field.asPrimitiveType().getPrimitiveTypeName()
                        == PrimitiveType.PrimitiveTypeName.INT96)
            .map(Type::getName)
            .toList());
  }

  static <T> T chooseElement(RandomGenerator random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  static MessageType writeFile(Path path, Random random, int rowCount, FooterKey key)
      throws IOException {
    // Version 2 writes byte arrays without a dictionary in an encoding that the scan lacks.
    boolean isVersion2 = random.nextInt(3) == 0;
    StringBuilder fields = new StringBuilder();
    for (int index = 0; index < 6; index++) {
      fields
          .append(random.nextInt(4) == 0 ? "required " : "optional ")
          .append(
              chooseElement(random, isVersion2 || index > 2 ? NUMBER_TYPES : BINARY_TYPES)
                  .formatted("c" + index))
          .append(';');
    }
    MessageType schema = MessageTypeParser.parseMessageType("message row {" + fields + "}");
    Group[] rows = new Group[rowCount];
    Arrays.setAll(rows, row -> new SimpleGroup(schema));
    schema.getFields().forEach(field -> fillColumn(rows, field.asPrimitiveType(), random, key));
    try (ParquetWriter<Group> writer =
        ExampleParquetWriter.builder(new LocalOutputFile(path))
            .withExtraMetaData(createMetadata(key, schema))
            .withConf(new Configuration(false))
            .withWriteMode(ParquetFileWriter.Mode.OVERWRITE)
            .withType(schema)
            .withWriterVersion(isVersion2 ? WriterVersion.PARQUET_2_0 : WriterVersion.PARQUET_1_0)
            .withCompressionCodec(
                CompressionCodecName.valueOf(
                    chooseElement(random, List.of("UNCOMPRESSED", "SNAPPY", "ZSTD"))))
            .withDictionaryEncoding(random.nextInt(4) > 0)
            .withByteStreamSplitEncoding(random.nextBoolean())
            .withDictionaryPageSize(chooseElement(random, List.of(2000, 1 << 20)))
            .withPageSize(chooseElement(random, List.of(700, 30_000, 1 << 20)))
            .withRowGroupRowCountLimit(chooseElement(random, List.of(3001, 1 << 20)))
            .withPageWriteChecksumEnabled(false)
            .build()) {
      for (Group row : rows) {
        writer.write(row);
      }
    }
    return schema;
  }

  private static void fillColumn(Group[] rows, PrimitiveType type, Random random, FooterKey key) {
    double nullShare =
        type.isRepetition(Type.Repetition.REQUIRED)
            ? 0
            : chooseElement(random, List.of(0.0, 0.001, 0.3, 0.3, 0.9, 1.0));
    int distinctCount = chooseElement(random, List.of(1, 3, 40, 400, 3000, Integer.MAX_VALUE));
    int runLength = chooseElement(random, List.of(1, 1, 10, 5000));
    boolean isNull = false;
    int seed = 0;
    for (int row = 0; row < rows.length; row++) {
      if (row == 0 || random.nextInt(runLength) == 0) {
        isNull = random.nextDouble() < nullShare;
        seed = random.nextInt(distinctCount);
      }
      if (!isNull) {
        addValue(rows[row], type, new SplittableRandom(seed), key);
      }
    }
  }

  private static void addValue(
      Group row, PrimitiveType type, RandomGenerator random, FooterKey key) {
    String name = type.getName();
    long unitNanos = key == FooterKey.NONE ? 1000 : 1;
    switch (type.getPrimitiveTypeName()) {
      case BOOLEAN -> row.add(name, random.nextBoolean());
      case INT32 -> row.add(name, createNumber(type, random, 32).intValueExact());
      case INT64 -> row.add(name, createNumber(type, random, 64).longValueExact());
      case INT96 ->
          row.add(
              name,
              new NanoTime(
                  random.nextInt(3_000_000),
                  random.nextLong(86_400_000_000_000L) / unitNanos * unitNanos));
      case FLOAT -> row.add(name, Float.intBitsToFloat(random.nextInt()));
      case DOUBLE -> row.add(name, random.nextInt(9) == 0 ? Double.NaN : random.nextGaussian());
      case BINARY -> row.add(name, createString(random));
      case FIXED_LEN_BYTE_ARRAY -> {
        BigInteger number = createNumber(type, random, 128);
        byte[] bytes = new byte[type.getTypeLength()];
        for (int index = 0; index < bytes.length; index++) {
          bytes[bytes.length - 1 - index] = number.shiftRight(8 * index).byteValue();
        }
        row.add(name, Binary.fromConstantByteArray(bytes));
      }
    }
  }

  private static BigInteger createNumber(
      PrimitiveType type, RandomGenerator random, int storedBits) {
    LogicalTypeAnnotation annotation = type.getLogicalTypeAnnotation();
    int bitCount = storedBits;
    if (annotation instanceof LogicalTypeAnnotation.IntLogicalTypeAnnotation integer) {
      bitCount = integer.getBitWidth();
    } else if (annotation instanceof LogicalTypeAnnotation.DecimalLogicalTypeAnnotation decimal) {
      bitCount = BigInteger.TEN.pow(decimal.getPrecision()).bitLength();
    } else if (annotation != null) {
      bitCount = storedBits == 32 ? 20 : 44;
    }
    byte[] bytes = new byte[16];
    random.nextBytes(bytes);
    return new BigInteger(bytes)
        .shiftRight(128 - bitCount + (random.nextBoolean() ? 0 : random.nextInt(bitCount)));
  }

  private static Binary createString(RandomGenerator random) {
    int length = random.nextInt(random.nextInt(100) == 0 ? 300 : 18);
    StringBuilder text = new StringBuilder();
    while (text.length() < length) {
      text.append(
          chooseElement(
              random, random.nextInt(20) == 0 ? List.of("\0", "é", "港", "🚢") : List.of("a", "b")));
    }
    return Binary.fromString(text.toString());
  }
}

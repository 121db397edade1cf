package dev.stagewrite.parquet;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.apache.parquet.format.SchemaElement;

/**
 * A local file that holds adjacent rows of an input.
 *
 * @param mapping a prefix of the file, possibly empty, that is valid until the input is closed
 */
public record LocalFile(
    Path path, ByteBuffer mapping, List<SchemaElement> schema, List<CopiedRowGroup> rowGroups) {}

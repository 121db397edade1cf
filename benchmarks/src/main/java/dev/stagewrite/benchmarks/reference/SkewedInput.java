package dev.stagewrite.benchmarks.reference;

import dev.stagewrite.cli.demo.Workload;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.RangeSink;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.parquet.FileSelection;
import dev.stagewrite.parquet.ParquetAssembler;
import dev.stagewrite.parquet.ParquetFooter;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The reference input with the same row groups, of which the second half lies in one file. */
public final class SkewedInput {
  private SkewedInput() {}

  /**
   * Writes the skewed form of the {@code fileCount} files of {@code localInputs} below {@code
   * target}.
   */
  public static void writeInputs(
      Environment environment, Location localInputs, int fileCount, Location target)
      throws IOException {
    ObjectStore store = environment.store();
    uploadFile(
        store, localInputs.resolve("rates.parquet").toPath(), target.resolve("rates.parquet"));
    List<FileSelection> selections = new ArrayList<>();
    for (int index = 0; index < fileCount; index++) {
      Location file = Workload.getEventsFile(localInputs, index);
      if (index < fileCount / 2) {
        uploadFile(store, file.toPath(), Workload.getEventsFile(target, index));
      } else {
        ParquetFooter footer = ParquetFooter.read(store, file, null, Files.size(file.toPath()));
        selections.add(
            new FileSelection(
                footer,
                IntStream.range(0, footer.getMetadata().getRow_groupsSize()).boxed().toList(),
                footer.getFields().stream()
                    .map(
                        field ->
                            new FileSelection.CopiedField(
                                field,
                                field
                                    .node()
                                    .toElements(
                                        field.getName(), field.node().getType(SqlType.TIMESTAMP))))
                    .toList(),
                List.of()));
      }
    }
    Path path = localInputs.resolve("large.parquet").toPath();
    try (FileChannel channel =
        FileChannel.open(
            path,
            StandardOpenOption.CREATE_NEW,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE)) {
      new ParquetAssembler(selections)
          .writeFile(channel, RangeSink.of(channel), environment.parallelism().limitTo(4));
      uploadFile(store, path, Workload.getEventsFile(target, fileCount / 2));
      channel.truncate(0);
    }
  }

  private static void uploadFile(ObjectStore store, Path path, Location location) {
    store.putObject(location, Payload.ofFile(path), WriteCondition.NONE);
  }
}

package dev.stagewrite.exchange;

import dev.stagewrite.core.exchange.ExchangeDirectory;
import dev.stagewrite.core.exchange.ExchangeStorage;
import dev.stagewrite.core.exchange.RangeRead;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.RangeSink;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.engine.ScratchFile;
import dev.stagewrite.exchange.block.BlockFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * A local file that receives ranges of objects, and which of them it has. One thread uses it at a
 * time.
 */
final class PartialFetch implements AutoCloseable {
  private record Request(List<RangeRead> reads, boolean areAdopted) {}

  private final List<ObjectRange> recordedRanges;
  private final ScratchFile file;

  /** The copy of each range that was read last. */
  private final List<ObjectRange> copies;

  private final long[] offsets;
  private final BitSet missingIndexes = new BitSet();
  private final long allocatedBytes;
  private long endOffset;

  PartialFetch(List<ObjectRange> recordedRanges, Path scratchRoot) throws IOException {
    this.recordedRanges = recordedRanges;
    copies = new ArrayList<>(recordedRanges);
    offsets = new long[recordedRanges.size()];
    for (int index = 0; index < offsets.length; index++) {
      offsets[index] = endOffset;
      endOffset += recordedRanges.get(index).sumSizeBytes();
    }
    missingIndexes.set(0, offsets.length);
    allocatedBytes = endOffset;
    Optional<ScratchFile> memoryFile = ScratchFile.allocateInMemory(allocatedBytes);
    file =
        memoryFile.isPresent()
            ? memoryFile.get()
            : ScratchFile.allocateOnDisk(scratchRoot, allocatedBytes);
  }

  /** Returns the ranges that the file lacks, as their producers' records state them. */
  List<ObjectRange> listMissingRanges() {
    return missingIndexes.stream().mapToObj(recordedRanges::get).toList();
  }

  /**
   * Reads and verifies each missing range that has an entry in {@code copiesByBatch}. Returns the
   * failure of each copy that is lost or damaged.
   */
  Map<Location, String> readCopies(
      Table table,
      ExchangeDirectory.Owner owner,
      Map<Integer, ObjectRange> copiesByBatch,
      Predicate<Location> isAdoptedCopy,
      Runnable checkCancellation)
      throws IOException {
    Map<Integer, ObjectRange.Verifier> verifiers = new HashMap<>();
    Map<Location, String> lossCauses = new ConcurrentHashMap<>();
    try (FileChannel channel = file.openChannel()) {
      RangeSink sink = file.createSink(channel);
      List<RangeRead> reads = new ArrayList<>();
      for (int index : missingIndexes.stream().toArray()) {
        ObjectRange copy = copiesByBatch.get(recordedRanges.get(index).batchIndex());
        if (copy == null) {
          continue;
        }
        long offset = reserveSpace(index, copy);
        if (copy.content() != null) {
          sink.write(
              offset,
              ByteBuffer.wrap(
                  copy.content(),
                  (int) copy.segments().get(0).offset(),
                  (int) copy.sumSizeBytes()));
          missingIndexes.clear(index);
        } else {
          ObjectRange.Verifier verifier = copy.new Verifier();
          verifiers.put(index, verifier);
          reads.add(
              verifier.createRead(owner, (position, data) -> sink.write(offset + position, data)));
        }
      }
      Environment environment = table.getEnvironment();
      // Only a request for adopted copies has a deadline, so it includes no other object.
      List<Request> requests = new ArrayList<>();
      reads.stream()
          .collect(Collectors.partitioningBy(read -> isAdoptedCopy.test(read.location())))
          .forEach(
              (areAdopted, partition) ->
                  ExchangeStorage.groupReads(partition)
                      .forEach(group -> requests.add(new Request(group, areAdopted))));
      // Consumers start together. In one order, all of them would read from the same few workers.
      Collections.shuffle(requests, new Random(environment.random().nextLong()));
      environment
          .parallelism()
          .limitTo(environment.exchange().prepareFetch(reads))
          .forEach(
              requests,
              request -> {
                checkCancellation.run();
                lossCauses.putAll(
                    environment
                        .exchange()
                        .readRanges(table.getStore(), request.reads(), request.areAdopted()));
              });
    }
    Map<Location, String> failures = new HashMap<>();
    verifiers.forEach(
        (index, verifier) ->
            verifier
                .findFailure(lossCauses)
                .ifPresentOrElse(
                    failure -> failures.put(copies.get(index).location(), failure),
                    () -> missingIndexes.clear(index)));
    failures.keySet().forEach(table.getEnvironment().exchange()::evictObject);
    return failures;
  }

  /** Returns the offset of {@code copy}. The same rows in another order may need more space. */
  private long reserveSpace(int index, ObjectRange copy) {
    if (copy.sumSizeBytes() > copies.set(index, copy).sumSizeBytes()) {
      offsets[index] = endOffset;
      endOffset += copy.sumSizeBytes();
    }
    return offsets[index];
  }

  /** Returns the blocks in the order of their producers. No range may be missing. */
  BlockFile toBlockFile() {
    BlockFile.Builder extents = new BlockFile.Builder();
    for (int index = 0; index < offsets.length; index++) {
      long offset = offsets[index];
      for (Segment segment : copies.get(index).segments()) {
        extents.addExtent(segment.index(), offset, segment.length(), segment.rowCount());
        offset += segment.length();
      }
    }
    return extents.build(file.getPath());
  }

  void deleteFile() {
    file.deleteFile();
  }

  @Override
  public void close() {
    // The memory budget counts a reused file with its allocated size.
    if (endOffset > allocatedBytes) {
      file.deleteFile();
    } else {
      file.close();
    }
  }
}

package dev.stagewrite.core.maintenance;

import dev.stagewrite.core.job.PointerHistory;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.PointerRecord;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.table.Tombstone;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the source's updates in the target of a copy: they follow the update that both tables
 * share, or in a new table the tombstone. So the target's records have no gap, and none is ahead of
 * its pointer (rule 25).
 *
 * @param offset what the target's number of an update exceeds the source's by; it may be negative
 * @param firstNumber the lowest number that needs a record in the target
 */
record PointerRecordCopier(Table source, Table target, long offset, long firstNumber) {
  private static final int SEARCH_CHUNK_SIZE = 256;

  /** Returns empty if {@code previous}, the target's head, is no update of the source. */
  static Optional<PointerRecordCopier> find(
      Table source,
      TableHead head,
      Table target,
      Tombstone tombstone,
      @Nullable TableHead previous) {
    long droppedNumber = tombstone.lastPointerNumber();
    if (previous == null) {
      long sourceNumber = Tombstone.read(source).lastPointerNumber();
      long offset = droppedNumber - (sourceNumber < head.getNumber() ? sourceNumber : 0);
      return Optional.of(new PointerRecordCopier(source, target, offset, droppedNumber + 1));
    }
    // Release 0.4.0 could leave records ahead of a copy's pointer.
    long lastNumber =
        new PointerEvidence(target, new PointerHistory(target))
            .listRecordNumbers().stream().reduce(previous.getNumber(), Math::max);
    return findSourceNumber(source, head, previous)
        .map(
            number ->
                new PointerRecordCopier(
                    source,
                    target,
                    lastNumber - number,
                    Math.min(droppedNumber, previous.getNumber()) + 1));
  }

  private static Optional<Long> findSourceNumber(Table source, TableHead head, TableHead previous) {
    if (!head.metadata().uuid().equals(previous.metadata().uuid())) {
      return Optional.empty();
    }
    String updateId = TableHead.parseUpdateId(previous.pointerValue());
    Optional<Long> number =
        head.getMetadataFileNames().stream()
            .filter(name -> name.contains(updateId))
            .map(name -> Long.parseLong(name.split("-", 2)[0]))
            .findAny();
    for (long end = head.getNumber(); number.isEmpty() && end > 1; end -= SEARCH_CHUNK_SIZE) {
      List<Long> numbers =
          LongStream.range(Math.max(1, end - SEARCH_CHUNK_SIZE), end).boxed().toList();
      number =
          source
              .getEnvironment()
              .parallelism()
              .map(numbers, candidate -> findRecord(source, candidate))
              .stream()
              .flatMap(Optional::stream)
              .map(PointerRecord::pointerValue)
              .filter(value -> TableHead.parseUpdateId(value).equals(updateId))
              .map(PointerEvidence::parseNumber)
              .findAny();
    }
    return number;
  }

  private static Optional<PointerRecord> findRecord(Table table, long number) {
    Location location = table.getLayout().getPointerRecord(number);
    return table
        .getStore()
        .getObject(location)
        .flatMap(object -> PointerRecord.decodeRecord(location, object));
  }

  /** Returns the value that the source's {@code pointerValue} has in the target. */
  String renumberPointer(String pointerValue) {
    return TableHead.formatPointerValue(
        offset + PointerEvidence.parseNumber(pointerValue), TableHead.parseUpdateId(pointerValue));
  }

  /**
   * Creates the missing records before the target's {@code pointerValue}. As after a repair, a
   * number of which the source has no record gets the value that skipped it.
   */
  void copyRecords(String pointerValue) {
    Set<String> existingNames =
        new PrefixLister(target).listNames(target.getLayout().getPointerRecordPrefix());
    source
        .getEnvironment()
        .parallelism()
        .forEach(
            LongStream.range(firstNumber, PointerEvidence.parseNumber(pointerValue))
                .filter(number -> !existingNames.contains(String.valueOf(number)))
                .boxed()
                .toList(),
            number ->
                target.createPointerRecord(
                    number,
                    findRecord(source, number - offset)
                        .map(
                            record ->
                                new PointerRecord(
                                    renumberPointer(record.pointerValue()),
                                    record.publishedAtMillis()))
                        .orElse(new PointerRecord(pointerValue, null))));
  }
}

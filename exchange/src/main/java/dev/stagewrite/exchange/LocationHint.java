package dev.stagewrite.exchange;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.exchange.ExchangeStorage;
import dev.stagewrite.core.exchange.Replacement;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.RecordFormat;
import dev.stagewrite.core.storage.WriteCondition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Names an object that replaces the lost one of a batch's record (rule 16). A later recovery
 * overwrites the hint. It is trusted only if its rows are those of the record.
 */
public record LocationHint(Location location, ExchangeOutput output) {
  private static final Pattern NAME = Pattern.compile("hint-(\\d{1,10})");
  private static final RecordFormat<LocationHint> FORMAT =
      RecordFormat.of("location hint", LocationHint.class);

  /** Stores the hint for {@code record}, or throws if the attempt wrote other rows, or none. */
  public static void writeHint(
      Job job, Fragment record, @Nullable Location location, ExchangeOutput output) {
    if (!output.hasSameRows(ExchangeOutput.of(record))) {
      throw new ExchangeLostException(
          "The exchange data of batch "
              + record.batchIndex()
              + " is lost, and running it again gave other rows",
          List.of(record.batchIndex()),
          false);
    }
    if (location != null) {
      job.getTable()
          .getStore()
          .putObject(
              getKey(job, record.batchIndex()),
              Payload.of(FORMAT.encodeRecord(new LocationHint(location, output))),
              WriteCondition.NONE);
    }
  }

  /** Returns the hint of a lost object, if it names another object with the same rows. */
  static Optional<LocationHint> findHint(Job job, ObjectRange lost) {
    return readHint(job, lost.batchIndex())
        .filter(found -> !found.location.equals(lost.location()))
        .filter(
            found ->
                job.findFragment(lost.batchIndex(), null)
                    .map(ExchangeOutput::of)
                    .filter(found.output::hasSameRows)
                    .isPresent());
  }

  private static Optional<LocationHint> readHint(Job job, int batchIndex) {
    try {
      return FORMAT.findRecord(job.getTable().getStore(), getKey(job, batchIndex));
    } catch (StagewriteException e) {
      if (!ExchangeStorage.indicatesLoss(e)) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** Returns the replacements in a stage. One that a stale listing omits is computed again. */
  static List<Replacement> listReplacements(Job job, int stageIndex) {
    List<Integer> batchIndexes = new ArrayList<>();
    job.getTable()
        .getStore()
        .forEachPage(
            job.getStageLayout(stageIndex).getExchangeIndexPrefix(),
            ObjectStore.Depth.DESCENDANTS,
            page ->
                page.objects().stream()
                    .map(object -> NAME.matcher(object.location().getName()))
                    .filter(Matcher::matches)
                    .forEach(name -> batchIndexes.add(Integer.valueOf(name.group(1)))));
    return job
        .getTable()
        .getEnvironment()
        .parallelism()
        .map(
            batchIndexes,
            index ->
                readHint(job, index)
                    .flatMap(hint -> job.findFragment(index, null).flatMap(hint::toReplacement)))
        .stream()
        .flatMap(Optional::stream)
        .toList();
  }

  /** Returns whether a batch's object has been replaced before. */
  public static boolean hasHint(Job job, int batchIndex) {
    return job.getTable().getStore().headObject(getKey(job, batchIndex)).isPresent();
  }

  /**
   * Returns the announcement of this object, unless its rows differ from those of {@code record}.
   */
  public Optional<Replacement> toReplacement(Fragment record) {
    ExchangeOutput recorded = ExchangeOutput.of(record);
    return output.hasSameRows(recorded)
        ? Optional.of(
            new Replacement(
                record.batchIndex(),
                location,
                Arrays.equals(output.encodedSegments(), recorded.encodedSegments())))
        : Optional.empty();
  }

  /** Returns the segments of {@code lost} in its replacement. */
  ObjectRange relocateRange(ObjectRange lost) {
    List<Segment> segments = lost.segments();
    IndexRange indexes =
        new IndexRange(segments.get(0).index(), segments.get(segments.size() - 1).index() + 1);
    List<Segment> allSegments = output.decodeSegments();
    return new ObjectRange(
        lost.batchIndex(),
        location,
        indexes.selectSegments(allSegments),
        null,
        allSegments.stream().mapToLong(Segment::length).sum());
  }

  private static Location getKey(Job job, int batchIndex) {
    return job.getStageLayout(job.getPlan().getStageIndex(batchIndex))
        .getExchangeIndex("hint-" + batchIndex);
  }
}

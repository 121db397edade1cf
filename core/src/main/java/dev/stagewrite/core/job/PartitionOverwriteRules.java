package dev.stagewrite.core.job;

import dev.stagewrite.core.StagewriteException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** Refuses a partition overwrite that would remove other rows than the job replaces. */
final class PartitionOverwriteRules {
  private static final int SECONDS_PER_HOUR = 3600;

  private PartitionOverwriteRules() {}

  static void checkSpec(PartitionSpec spec) {
    if (spec.isUnpartitioned()) {
      throw StagewriteException.ofInvalidInput(
          "Mode overwrite-partitions needs a partitioned table. To replace all rows, use mode overwrite");
    }
    for (PartitionField field : spec.fields()) {
      if (field.transform().toString().startsWith("bucket")) {
        throw StagewriteException.ofInvalidInput(
            "Mode overwrite-partitions cannot write a table that is partitioned by %s: a bucket that receives no new row would keep its old rows. Use mode overwrite, with --where to replace only some rows, or mode upsert",
            describeField(spec, field));
      }
    }
  }

  static void checkTimeZone(PartitionSpec spec, ZoneId zone) {
    for (PartitionField field : spec.fields()) {
      boolean isAligned =
          switch (field.transform().toString()) {
            case "year", "month", "day" -> listOffsetSeconds(zone).allMatch(offset -> offset == 0);
            case "hour" ->
                listOffsetSeconds(zone).allMatch(offset -> offset % SECONDS_PER_HOUR == 0);
            default -> true;
          };
      if (!isAligned
          && Set.<Type>of(Types.TimestampType.withZone(), Types.TimestampNanoType.withZone())
              .contains(spec.schema().findType(field.sourceId()))) {
        throw StagewriteException.ofInvalidInput(
            "Mode overwrite-partitions cannot run in time zone %s: the partitions of %s are in UTC, so it would delete rows of the adjacent local %s. Use mode overwrite with --where, run the job in UTC, or partition by a DATE column that holds the local date",
            zone, describeField(spec, field), field.transform());
      }
    }
  }

  /** Returns every offset of {@code zone} since 1970. */
  private static IntStream listOffsetSeconds(ZoneId zone) {
    return Stream.concat(
            Stream.of(zone.getRules().getOffset(Instant.EPOCH)),
            zone.getRules().getTransitions().stream()
                .filter(transition -> transition.toEpochSecond() > 0)
                .map(ZoneOffsetTransition::getOffsetAfter))
        .mapToInt(ZoneOffset::getTotalSeconds);
  }

  private static String describeField(PartitionSpec spec, PartitionField field) {
    return field.transform() + "(" + spec.schema().findColumnName(field.sourceId()) + ")";
  }
}

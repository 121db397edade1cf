package dev.stagewrite.core.exchange;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a coordinator knows about lost exchange data. It only saves time: readers verify all data.
 *
 * @param lostInstanceIds all workers whose objects are lost; null if they have not changed
 * @param replacements those since the previous update
 */
public record LossUpdate(@Nullable Set<String> lostInstanceIds, List<Replacement> replacements) {}

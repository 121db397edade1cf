package dev.stagewrite.planner.refresh;

import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.planner.estimate.Estimate;
import dev.stagewrite.sql.syntax.SqlExpression;
import java.util.List;
import java.util.function.Function;

/**
 * An input of a refreshed query.
 *
 * @param estimate that of all current files
 * @param pinFilteredFiles returns the files that conditions on its columns keep
 */
public record RefreshInput(
    FileChanges changes,
    Estimate estimate,
    Clustering clustering,
    ChangeSpread spread,
    Function<List<SqlExpression>, PinnedInput> pinFilteredFiles) {}

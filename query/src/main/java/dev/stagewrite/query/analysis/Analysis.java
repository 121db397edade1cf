package dev.stagewrite.query.analysis;

import dev.stagewrite.query.input.InputFilter;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the planner needs to know about a query.
 *
 * @param reason why the query has its class
 * @param keyColumns for a key-local query, the columns of the split input that all its groupings
 *     share. Any non-empty subset is a valid key.
 * @param columnsRead the columns that the result depends on, for each scanned input
 * @param filters for each scanned input, conditions that every row that affects the result meets
 */
public record Analysis(
    QueryClass queryClass,
    String reason,
    List<String> keyColumns,
    Map<String, Set<String>> columnsRead,
    Map<String, List<InputFilter>> filters) {}

package dev.stagewrite.query.input.scan;

import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.input.InputFilter;
import java.util.List;

/**
 * A condition that the query itself applies, so the scan may leave out any row that fails it.
 *
 * @param values numbers as {@link java.math.BigDecimal} (for a date or timestamp, the seconds since
 *     the epoch), and strings as their UTF-8 bytes
 * @param acceptsNull whether a NULL passes
 */
public record RowFilter(
    Column column, InputFilter.Operator operator, List<Object> values, boolean acceptsNull) {}

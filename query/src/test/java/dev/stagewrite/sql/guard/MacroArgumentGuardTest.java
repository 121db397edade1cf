package dev.stagewrite.sql.guard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.engine.Engine;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MacroArgumentGuardTest {
  @Test
  void coversEveryMacroThatRepeatsAParameter(@TempDir Path directory) {
    Set<String> guardedNames = new HashSet<>(MacroArgumentGuard.SCALAR_MACROS);
    guardedNames.addAll(MacroArgumentGuard.AVERAGE_MACROS);
    guardedNames.addAll(MacroArgumentGuard.JSON_MACROS);
    String sql =
        """
        SELECT DISTINCT function_name FROM (SELECT *, unnest(parameters) AS parameter FROM duckdb_functions())
        WHERE function_type = 'macro' AND internal AND function_name NOT LIKE '%pg_%' AND (
          len(regexp_extract_all(regexp_replace(macro_definition, '"?\\w+"? :=', '', 'g'), '\\b' || parameter || '\\b')) > 1
          OR regexp_matches(macro_definition, '\\b(NAMES)"?\\('))"""
            .replace("NAMES", String.join("|", guardedNames));

    try (Engine engine = new Engine(directory, 1)) {
      assertThat(engine.query(sql, row -> row.getString(1)))
          .containsExactlyInAnyOrderElementsOf(guardedNames);
    }
  }
}

package dev.stagewrite.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.input.PinnedInput;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InputViewsTest {
  @Test
  void readingAColumnThatThePlanOmitsFails(@TempDir Path directory) {
    PinnedInput input =
        PinnedInput.ofParquet(
            "e", List.of(new Column("id", "BIGINT"), new Column("name", "VARCHAR")), List.of());
    String view = InputViews.formatSelect(input, Set.of("id"), "FROM range(3) t(id)");
    try (Engine engine = new Engine(directory, 1)) {
      assertThat(engine.query("SELECT sum(id) FROM (" + view + ")", row -> row.getInt(1)))
          .containsExactly(3);
      assertThatThrownBy(
              () ->
                  engine.query(
                      "SELECT id FROM (" + view + ") WHERE coalesce(name.trim(), '') = ''",
                      row -> row.getInt(1)))
          .hasMessageContaining("not fetched: name");
    }
  }
}

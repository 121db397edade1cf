package dev.stagewrite.engine.type;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.type.SqlType.Kind;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SqlTypeTest {
  @Test
  void printsTextThatDuckDbReadsAsTheSameType(@TempDir Path directory) {
    try (Engine engine = new Engine(directory, 1)) {
      Map.of(
              "TIMESTAMPTZ", Kind.TIMESTAMPTZ,
              "TIMETZ[3][]", Kind.LIST,
              "NUMERIC(7, 2)", Kind.DECIMAL,
              "ENUM('a,b', 'it''s)]')", Kind.ENUM,
              "MAP(TEXT, DECIMAL(38, 0)[])", Kind.MAP,
              "UNION(n INT, \"a b\" TEXT)", Kind.UNION,
              "STRUCT(\"a, \"\"b)\" ENUM('\"', '('), \"it's\" STRUCT(t TIMESTAMPTZ)[])",
                  Kind.STRUCT)
          .forEach(
              (text, expectedKind) -> {
                List<Column> expected = engine.describeQuery("SELECT NULL::" + text + " AS c");
                SqlType type = expected.get(0).type();
                assertThat(type.getKind()).isEqualTo(expectedKind);
                assertThat(engine.describeQuery("SELECT NULL::" + type + " AS c"))
                    .isEqualTo(expected);
                assertThat(SqlType.parse(type.toString())).isEqualTo(type);
              });
    }
  }

  @Test
  void exposesParametersAndChildren() {
    SqlType type = SqlType.parse("STRUCT(\"a \"\"b\" DECIMAL(7,2)[3], c GEOMETRY('x'))");
    assertThat(type.getChildren()).extracting(SqlType.Field::name).containsExactly("a \"b", "c");
    assertThat(type.getChildren().get(0).type())
        .isEqualTo(SqlType.ofArray(SqlType.ofDecimal(7, 2), 3));
    assertThat(type.getChildren().get(1).type().getKind()).isEqualTo(Kind.OTHER);
    assertThat(type.containsType(child -> child.getKind() == Kind.DECIMAL)).isTrue();
  }
}

package dev.stagewrite.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EngineVersionTest {
  @Test
  void compatibleVersionsHashEveryTypeAlike(@TempDir Path directory) {
    String sql =
        """
        SELECT version() || ' ' || hash(
          true, -1::TINYINT, -2::SMALLINT, -3::INTEGER, -4::BIGINT, -5::HUGEINT, 6::UBIGINT,
          -1.5::FLOAT, -2.5::DOUBLE, -1.25::DECIMAL(9,2), -1.25::DECIMAL(18,2), -1.25::DECIMAL(38,2),
          'a', 'a string that is not inlined', '\\x00\\xFF'::BLOB, DATE '1969-12-31', TIME '01:02:03',
          TIMESTAMP '2027-01-02 03:04:05', TIMESTAMP_NS '2027-01-02 03:04:05.000000001',
          TIMESTAMPTZ '2027-01-02 03:04:05Z', INTERVAL 40 DAY,
          '00000000-0000-0000-0000-0000000000ff'::UUID, [1, NULL], {'a': 1, 'b': 'x'}, MAP {1: 2}, NULL)
        """;
    try (Engine engine = new Engine(directory, 1)) {
      assertThat(engine.query(sql, row -> row.getString(1)))
          .containsExactly(EngineVersion.CURRENT + " 14853072177645147005");
    }
    assertThat(EngineVersion.isCompatible("v2.0.0")).isTrue();
    assertThat(EngineVersion.isCompatible("v1.5.1")).isFalse();
  }
}

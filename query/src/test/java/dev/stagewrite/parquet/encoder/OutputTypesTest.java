package dev.stagewrite.parquet.encoder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Sql;
import java.util.List;
import org.apache.iceberg.PartitionSpec;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutputTypesTest {
  private final OutputFixture fixture = new OutputFixture();

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      NULL | int | NULL::INT
      4294967295::UINTEGER | long | 4294967295
      18446744073709551615::UBIGINT | decimal(20, 0) | 18446744073709551615
      (SELECT sum(x) FROM (VALUES (9007199254740992), (1)) t(x)) | decimal(38, 0) | 9007199254740993
      -repeat('9', 38)::HUGEINT | decimal(38, 0) | -repeat('9', 38)::HUGEINT
      repeat('9', 38)::UHUGEINT | decimal(38, 0) | repeat('9', 38)::HUGEINT
      TIMESTAMP_S '1969-12-31 23:59:59' | timestamp | TIMESTAMP '1969-12-31 23:59:59'
      TIMESTAMP_MS '2027-01-07 01:02:03.456' | timestamp | TIMESTAMP '2027-01-07 01:02:03.456'
      TIMESTAMP_NS '1960-01-07 01:02:03.456789' | timestamp | TIMESTAMP '1960-01-07 01:02:03.456789'
      '2027-01-07 01:02:03.456789+02'::TIMESTAMPTZ_NS | timestamptz | TIMESTAMPTZ '2027-01-06 23:02:03.456789+00'
      '01:02:03.456789'::TIME_NS | time | TIME '01:02:03.456789'
      '[1,2]'::JSON | string | '[1,2]'
      ['[1]'::JSON] | list<string> | ['[1]']
      'Text' COLLATE nocase | string | 'Text'
      ['Text' COLLATE nocase] | list<string> | ['Text']
      ['a''),[']::ENUM('a''),[', 'b')[] | list<string> | ['a''),[']
      [] | list<int> | []::INT[]
      [[1, 2], NULL]::INT[2][] | list<list<int>> | [[1, 2], NULL]
      MAP {1.5: [NULL]} | map<decimal(2, 1), list<int>> | MAP {1.5: [NULL]}
      """)
  void mapsTypeWithoutLoss(String expression, String expectedType, String expectedValue) {
    String sql = "SELECT " + expression + " AS v";
    assertThat(fixture.startSpec(sql).build().schema().findType("v")).hasToString(expectedType);
    fixture.assertSameRows(fixture.encodeFiles(sql), "SELECT " + expectedValue + " AS v");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      INTERVAL 1 DAY AS v | Column 'v' has type INTERVAL
      TIMETZ '01:00:00+02' AS v | Column 'v' has type TIME WITH TIME ZONE
      '101'::BIT AS v | Column 'v' has type BIT
      1::BIGNUM AS v | Column 'v' has type BIGNUM
      1::VARIANT AS v | Column 'v' has type VARIANT
      union_value(a := 1) AS v | Column 'v' has type UNION
      (1, 'a') AS v | Column 'v' has type TUPLE
      {'a': [INTERVAL 1 DAY]} AS v | Column 'v.a.element' has type INTERVAL
      1 AS v, 2 AS v | Columns 'v' and 'v' have the same name
      1 AS v, 2 AS "V" | Columns 'v' and 'V' have the same name
      1 AS "É", 2 AS "é" | Columns 'É' and 'é' have the same name
      1 AS "a.b", {'b': 2} AS a | a.b
      """)
  void refusesColumnByName(String columns, String expectedMessage) {
    assertThatThrownBy(() -> OutputTypes.toSchema(fixture.engine, "SELECT " + columns))
        .isInstanceOf(StagewriteException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      'infinity'::DATE | an infinite value
      ['-infinity'::TIMESTAMPTZ] | an infinite value
      'infinity'::TIMESTAMP_NS | an infinite value
      '-infinity'::TIMESTAMP_S | an infinite value
      TIME '24:00:00' | the time 24:00:00
      TIMESTAMP_NS '2027-01-07 01:02:03.000000001' | a fraction of a microsecond
      concat('1', repeat('0', 38))::HUGEINT | more than 38 digits
      concat('-1', repeat('0', 38))::HUGEINT | more than 38 digits
      '340282366920938463463374607431768211455'::UHUGEINT | more than 38 digits
      """)
  void refusesValueByColumnName(String expression, String expectedMessage) {
    assertThatThrownBy(() -> fixture.encodeFiles("SELECT " + expression + " AS v"))
        .hasMessageStartingWith("Column 'v")
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void mapsOrRefusesEveryTypeOfDuckDb() {
    for (Column column :
        fixture.engine.describeQuery("FROM test_all_types(use_large_enum = true)")) {
      String sql =
          "SELECT "
              + Sql.quoteIdentifier(column.name())
              + " FROM test_all_types(use_large_enum = true)";
      List<EncodedFile> files;
      try {
        files = fixture.encodeFiles(sql);
      } catch (StagewriteException e) {
        assertThat(e).hasMessageStartingWith("Column '" + column.name());
        assertThat(column.type().toString())
            .containsPattern(
                "HUGEINT|BIGNUM|TIME|DATE|INTERVAL|BIT|UNION|GEOMETRY|VARIANT|TUPLE|^STRUCT(\\(\\))?$");
        continue;
      }
      fixture.assertSameRows(files, sql);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      (-5)::HUGEINT | (-5)::BIGINT
      7::UBIGINT | 7::INT
      -1.5 | (-1.5)::DECIMAL(9, 2)
      1.500 | 1.5::DECIMAL(18, 2)
      -12 | (-12)::DECIMAL(30, 2)
      18446744073709551615::UBIGINT | 18446744073709551615::DECIMAL(30, 2)
      -0.1 | -0.1::DOUBLE
      -3 | (-3)::FLOAT
      NULL | NULL::VARCHAR
      NULL | NULL::STRUCT(a INT[])
      [] | []::VARCHAR[]
      MAP {} | MAP {}::MAP(VARCHAR, DATE)
      [{'A': 1::HUGEINT}, {'A': NULL}] | [{'a': 1}, {'a': NULL}]
      """)
  void convertsValueToTheTableType(String expression, String expectedValue) {
    String expectedSql = "SELECT " + expectedValue + " AS v";
    fixture.assertSameRows(
        fixture.encodeFiles(
            "SELECT " + expression + " AS V", fixture.startSpec(expectedSql).build()),
        expectedSql);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      9223372036854775808 | BIGINT
      -2147483649 | INT
      1.505 | DECIMAL(9, 2)
      100.5 | DECIMAL(4, 2)
      9007199254740993 | DOUBLE
      """)
  void refusesNumberThatTheTableTypeCannotStore(String value, String type) {
    assertThatThrownBy(
            () ->
                fixture.encodeFiles(
                    "SELECT " + value + " AS v",
                    fixture.startSpec("SELECT NULL::" + type + " AS v").build()))
        .hasMessageStartingWith("Column 'v' has the value " + value);
  }

  @Test
  void storesNanosecondsInAFormatVersion3Column() {
    String sql = "SELECT TIMESTAMP_NS '1969-12-31 23:59:59.000000001' AS v";
    PartitionSpec spec =
        PartitionSpec.builderFor(OutputTypes.toSchema(fixture.engine, sql, true)).day("v").build();
    fixture.assertSameRows(fixture.encodeFiles(sql, spec), sql);
    String microseconds = "SELECT TIMESTAMP '2027-01-07 01:02:03.456789' AS v";
    fixture.assertSameRows(fixture.encodeFiles(microseconds, spec), microseconds);
    assertThatThrownBy(() -> fixture.encodeFiles("SELECT TIMESTAMP '9999-01-01' AS v", spec))
        .hasMessageContaining("beyond the 64-bit range");
  }
}

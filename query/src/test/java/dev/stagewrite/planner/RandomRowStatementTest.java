package dev.stagewrite.planner;

import dev.stagewrite.plan.SizingSettings;
import dev.stagewrite.planner.request.QueryRequest;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Applies seeded sequences of UPDATE, DELETE, MERGE and compactions to a table and in DuckDB. For
 * more of them, pass -Dstagewrite.statementSeeds=200.
 */
class RandomRowStatementTest {
  private static final int STATEMENT_COUNT = 5;
  private static final String ROWS =
      """
      SELECT CASE WHEN hash(range, %1$d) %% 29 > 0 THEN range END AS k, (hash(range, %1$d, 1) %% 5)::INTEGER AS g,
        CASE WHEN hash(range, %1$d, 2) %% 7 > 0 THEN hash(range, %1$d, 3) %% 10000 * 0.01 END::DECIMAL(18, 2) AS v,
        'w' || hash(range, %1$d, 4) %% 6 AS w, [range %% 3, NULL] AS l
      FROM range(%2$s)""";

  private final Random random = new Random();

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("stagewrite.firstStatementSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("stagewrite.statementSeeds", 2));
  }

  @AfterEach
  void clearSizeScale() {
    System.clearProperty(SizingSettings.SIZE_SCALE_PROPERTY);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void statementsGiveRowsOfDuckDb(long seed, @TempDir Path directory) throws SQLException {
    random.setSeed(new SplittableRandom(seed).nextLong());
    // Every third seed merges its exchanges.
    System.setProperty(SizingSettings.SIZE_SCALE_PROPERTY, seed % 3 == 1 ? "1000000000000" : "1");
    try (QueryFixture fixture = new QueryFixture(directory)) {
      fixture.addInput("e", ROWS.formatted(seed, "400"), 4);
      fixture.addInput("s", ROWS.formatted(seed + 1, "200, 600, 2"), 3);
      ChangedTable table =
          new ChangedTable(
              fixture,
              directory,
              "FROM e",
              request ->
                  request
                      .withProperties(
                          seed % 2 == 0
                              ? ChangedTable.MERGE_ON_READ
                              : Map.of("format-version", choose("2", "3")))
                      .withPartitionBy(choose(List.of(), List.of("g"), List.of("bucket(3, k)")))
                      .withSortBy(choose("", "", "k", "w, v desc")));
      for (int index = 0; index < STATEMENT_COUNT; index++) {
        String sql = choose(0, 1, 2, 2, 2) == 2 ? generateMerge() : generateUpdateOrDelete();
        table.runJob(
            table
                .createStatement(sql)
                .withBroadcastLimitBytes(choose(0L, 2000L, 1_000_000_000L))
                .withTargetFileSizeBytes(choose(2000L, 1_000_000L)));
        table.assertRowsAfter(sql);
        if (random.nextInt(6) == 0) {
          table.runJob(
              QueryRequest.ofCompaction("compact-" + index, table.getTable().getLocation()));
          table.assertRows(table.getTable(), "a compaction after " + sql);
        }
      }
    }
  }

  private String generateUpdateOrDelete() {
    boolean hasSource = random.nextBoolean();
    List<String> tables = hasSource ? List.of("t.", "s.") : List.of(choose("t.", ""));
    String where = " WHERE " + (hasSource ? "t.k = s.k AND " : "") + generateCondition(tables, 2);
    return random.nextInt(3) == 0
        ? "DELETE FROM stagewrite_target AS t" + (hasSource ? " USING s" : "") + where
        : "UPDATE stagewrite_target AS t SET "
            + generateAssignments(tables)
            + (hasSource ? " FROM s" : "")
            + where;
  }

  /** At most one source row matches a target row, so DuckDB makes no choice. */
  private String generateMerge() {
    String source =
        choose(
            "s",
            "(FROM s WHERE " + generateCondition(List.of(""), 1) + ") AS s",
            "(SELECT k // 3 AS k, min(g) AS g, sum(v) AS v, max(w) AS w, min(l) AS l FROM s GROUP BY 1) AS s",
            "(SELECT k + 7 AS k, max(g) AS g, max(v) AS v, min(w) AS w, max(l) AS l FROM stagewrite_target WHERE g < 2 GROUP BY 1) AS s");
    StringBuilder sql =
        new StringBuilder("MERGE INTO stagewrite_target AS t USING " + source + " ")
            .append(
                choose(
                    "ON t.k = s.k",
                    "USING (k)",
                    "USING (k, g)",
                    "ON t.k = s.k + 100 AND " + generateCondition(List.of("t.", "s."), 1),
                    "ON t.k IS NOT DISTINCT FROM s.k AND s.k IS NOT NULL",
                    "ON t.k BETWEEN s.k AND s.k"));
    List<String> matches =
        new ArrayList<>(List.of("MATCHED", "NOT MATCHED", "NOT MATCHED BY SOURCE"));
    Collections.shuffle(matches, random);
    for (String match : matches.subList(0, 1 + random.nextInt(3))) {
      List<String> tables =
          match.equals("MATCHED")
              ? List.of("t.", "s.")
              : List.of("", match.endsWith("SOURCE") ? "t." : "s.");
      for (int remainingCount = random.nextInt(3); remainingCount >= 0; remainingCount--) {
        boolean hasCondition =
            remainingCount > 0 || match.endsWith("SOURCE") || random.nextBoolean();
        sql.append(" WHEN ")
            .append(match)
            .append(hasCondition ? " AND " + generateCondition(tables, 1) : "")
            .append(" THEN ")
            .append(generateAction(match, tables));
      }
    }
    return sql.toString();
  }

  private String generateAction(String match, List<String> tables) {
    if (match.equals("NOT MATCHED")) {
      return choose(
          "INSERT *",
          "INSERT BY NAME",
          "DO NOTHING",
          "INSERT (v, k, w) VALUES (%s, k, %s)"
              .formatted(generateNumber(tables), generateText(tables)));
    }
    String update = "UPDATE SET " + generateAssignments(tables);
    return choose(
        "DELETE", "DO NOTHING", update, match.equals("MATCHED") ? "UPDATE SET *" : update);
  }

  private String generateAssignments(List<String> tables) {
    List<String> assignments =
        new ArrayList<>(
            List.of(
                "v = " + generateNumber(tables),
                "w = " + generateText(tables),
                "g = (" + chooseColumn(tables, "g") + " + 1) % 5",
                "k = " + chooseColumn(tables, "k") + " + 1",
                "l = list_transform("
                    + chooseColumn(tables, "l")
                    + ", lambda x: x + "
                    + chooseColumn(tables, "g")
                    + ")"));
    Collections.shuffle(assignments, random);
    return String.join(", ", assignments.subList(0, 1 + random.nextInt(3)));
  }

  private String generateNumber(List<String> tables) {
    return choose(
        chooseColumn(tables, "v") + " + " + chooseColumn(tables, "k"),
        "coalesce(" + chooseColumn(tables, "v") + ", 0) * 0.125",
        "NULL",
        "(SELECT max(o.v) FROM e AS o WHERE o.g = " + chooseQualified(tables, "g") + ")");
  }

  private String generateText(List<String> tables) {
    return choose("'x'", chooseColumn(tables, "w") + " || " + chooseColumn(tables, "g"), "DEFAULT");
  }

  private String generateCondition(List<String> tables, int depth) {
    if (depth > 0 && random.nextBoolean()) {
      return "(%s %s %s)"
          .formatted(
              generateCondition(tables, depth - 1),
              choose("AND", "OR", "AND NOT"),
              generateCondition(tables, depth - 1));
    }
    return "(%s)"
        .formatted(
            choose(
                chooseColumn(tables, "k") + " % 3 = " + random.nextInt(3),
                chooseColumn(tables, "k") + " < " + random.nextInt(500),
                chooseColumn(tables, "g") + " = " + random.nextInt(5),
                chooseColumn(tables, "v") + " IS NULL",
                chooseColumn(tables, "v") + " > " + random.nextInt(100),
                chooseColumn(tables, "w") + " IN ('w1', 'w2')",
                chooseColumn(tables, "k") + " IN (SELECT o.k * 2 FROM e AS o WHERE o.g = 1)"));
  }

  private String chooseColumn(List<String> tables, String name) {
    return tables.get(random.nextInt(tables.size())) + name;
  }

  /** In a subquery, a name without a table is the subquery's own column. */
  private static String chooseQualified(List<String> tables, String name) {
    return tables.get(tables.size() - 1) + name;
  }

  @SafeVarargs
  private <T> T choose(T... options) {
    return options[random.nextInt(options.length)];
  }
}

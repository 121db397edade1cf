package dev.stagewrite.flight;

import static dev.stagewrite.flight.FlightFixture.queryRows;
import static dev.stagewrite.flight.FlightFixture.readRows;
import static dev.stagewrite.flight.FlightFixture.runUpdate;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.cluster.coordinator.Coordinator;
import dev.stagewrite.core.maintenance.VersionManager;
import dev.stagewrite.query.inspect.InspectionCluster;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Path;
import java.sql.Array;
import java.sql.Connection;
import java.sql.Date;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Time;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.Calendar;
import java.util.List;
import java.util.Map;
import java.util.TimeZone;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The driver gives the right value or throws, in every time zone. */
class JdbcValueTest {
  private static final TimeZone ORIGINAL_ZONE = TimeZone.getDefault();

  private static FlightFixture fixture;
  private static String url;
  private static Connection connection;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws SQLException {
    fixture = new FlightFixture(directory);
    Coordinator coordinator = fixture.getCluster().startCoordinator();
    fixture.getCluster().startWorker(2);
    url = fixture.startServer(coordinator, InspectionCluster.MINIMUM_SIZE_BYTES);
    connection = DriverManager.getConnection(url);
    runUpdate(connection, "CREATE TABLE shop.lines AS FROM range(4) AS r(quantity)");
  }

  @AfterEach
  void restoreTimeZone() {
    TimeZone.setDefault(ORIGINAL_ZONE);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    connection.close();
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"America/New_York", "Asia/Kathmandu", "Pacific/Kiritimati"})
  void storesAndReadsTimesInTheZoneOfTheJvm(String zone) throws SQLException {
    TimeZone.setDefault(TimeZone.getTimeZone(zone));
    String table = "shop." + zone.replace('/', '_');
    runUpdate(
        connection,
        "CREATE TABLE %s (sent TIMESTAMPTZ, due TIMESTAMP, day DATE, hour TIME)".formatted(table));
    Timestamp sent = Timestamp.from(Instant.parse("2027-11-07T06:30:00.123456Z"));
    Timestamp due = Timestamp.valueOf("0001-01-01 23:59:59.999999");
    try (PreparedStatement insert =
        connection.prepareStatement("INSERT INTO " + table + " VALUES (?, ?, ?, ?)")) {
      insert.setTimestamp(1, sent);
      insert.setTimestamp(2, due);
      insert.setDate(3, Date.valueOf("9999-12-31"));
      insert.setTime(4, Time.valueOf("23:30:00"));
      insert.executeUpdate();
    }

    assertThat(queryRows(connection, "SELECT COLUMNS(*)::VARCHAR FROM " + table))
        .containsExactly(
            "2027-11-07 06:30:00.123456+00|0001-01-01 23:59:59.999999|9999-12-31|23:30:00");
    try (PreparedStatement query =
        connection.prepareStatement("FROM " + table + " WHERE sent = ? AND due = ?")) {
      query.setTimestamp(1, sent);
      query.setTimestamp(2, due);
      ResultSet result = query.executeQuery();
      assertThat(result.next()).isTrue();
      assertThat(List.of(result.getObject(1), result.getObject("due"))).containsExactly(sent, due);
      assertThat(result.getDate(3)).isEqualTo(Date.valueOf("9999-12-31"));
      assertThat(result.getTime(4)).isEqualTo(Time.valueOf("23:30:00"));
      assertThat(result.getObject(1, OffsetDateTime.class).toInstant()).isEqualTo(sent.toInstant());
      assertThat(result.getMetaData().getColumnType(1)).isEqualTo(Types.TIMESTAMP_WITH_TIMEZONE);
    }
  }

  @Test
  void refusesTimesThatTheZoneOfTheJvmMakesAmbiguous() throws SQLException {
    TimeZone.setDefault(TimeZone.getTimeZone("Europe/Berlin"));
    try (PreparedStatement query = connection.prepareStatement("SELECT ?")) {
      assertThatThrownBy(() -> query.setTimestamp(1, Timestamp.valueOf("2027-01-09 12:00:00")))
          .hasMessageContaining("could be the local time");
      query.setObject(1, LocalDateTime.parse("2027-03-28T02:30:00.000000001"));
      ResultSet result = query.executeQuery();
      result.next();

      assertThatThrownBy(() -> result.getTimestamp(1)).hasMessageContaining("Europe/Berlin");
      assertThat(result.getTimestamp(1, Calendar.getInstance(TimeZone.getTimeZone("UTC"))))
          .isEqualTo(Timestamp.from(Instant.parse("2027-03-28T02:30:00.000000001Z")));
    }
  }

  @Test
  void returnsEveryParameterUnchanged() throws SQLException {
    for (Object value :
        List.of(
            "it's\u00a0\\ ?\n,",
            "",
            Long.MIN_VALUE,
            new BigInteger("9".repeat(38)),
            new BigDecimal("-0.000000000000000000000000000000000001"),
            Double.MIN_VALUE,
            Float.NaN,
            true,
            new byte[] {0, -1},
            LocalDate.of(-43, 3, 15),
            LocalDate.of(200_000, 1, 1),
            LocalTime.MAX,
            LocalDateTime.parse("1969-12-31T23:59:59.999999"),
            Instant.parse("2027-01-09T12:00:00.000001Z"))) {
      try (PreparedStatement query = connection.prepareStatement("SELECT ?")) {
        query.setObject(1, value);
        ResultSet result = query.executeQuery();
        result.next();

        assertThat(result.getObject(1, value.getClass())).isEqualTo(value);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"1.5, 2", "10000000000000000000, 0", "-1E+3, 4"})
  void comparesAnIntegerColumnWithTheWholeParameter(BigDecimal value, String expectedCount)
      throws SQLException {
    try (PreparedStatement query =
        connection.prepareStatement("SELECT count(*) FROM shop.lines WHERE quantity >= ?")) {
      query.setBigDecimal(1, value);

      assertThat(readRows(query.executeQuery())).containsExactly(expectedCount);
    }
  }

  @Test
  void bindsAnOperandAndAVersion() throws SQLException {
    new VersionManager(fixture.getCluster().getTable("shop/lines")).createTag("night", null, false);
    try (PreparedStatement product =
            connection.prepareStatement("SELECT max(quantity * ?) FROM shop.lines");
        PreparedStatement tagged =
            connection.prepareStatement("SELECT count(*) FROM shop.lines AT (VERSION => ?)")) {
      assertThat(product.getParameterMetaData().getParameterType(1)).isEqualTo(Types.NULL);
      product.setBigDecimal(1, new BigDecimal("2.50"));
      tagged.setString(1, "night");

      assertThat(readRows(product.executeQuery())).containsExactly("7.50");
      assertThat(readRows(tagged.executeQuery())).containsExactly("4");
    }
  }

  @Test
  void bindsMidnightOfAnyDayAndDescribesTheExecutedQuery() throws SQLException {
    try (PreparedStatement query = connection.prepareStatement("SELECT ?, ?")) {
      query.setTime(1, new Time(86_400_000), Calendar.getInstance(TimeZone.getTimeZone("UTC")));
      query.setInt(2, 5);

      ResultSet result = query.executeQuery();

      assertThat(query.getMetaData().getColumnType(2)).isEqualTo(Types.INTEGER);
      assertThat(readRows(result)).containsExactly("00:00:00|5");
    }
  }

  @Test
  void largestQueryTimeoutDoesNotExpire() throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setQueryTimeout(Integer.MAX_VALUE);

      assertThat(readRows(statement.executeQuery("SELECT count(*) FROM range(50000000)")))
          .containsExactly("50000000");
    }
  }

  @Test
  void decimalParameterBelowOneKeepsItsZeroAsText() throws SQLException {
    try (PreparedStatement query = connection.prepareStatement("SELECT ?::VARCHAR")) {
      for (String text : List.of("0.19", "-0.05", "0.00", "1.19", "0." + "1".repeat(37))) {
        query.setBigDecimal(1, new BigDecimal(text));

        assertThat(readRows(query.executeQuery())).containsExactly(text);
      }
    }
  }

  /** An expected failure: the query should return 1.3. */
  @Test
  void knownIssueLongParameterIsRefusedForAnInteger() throws SQLException {
    try (PreparedStatement query = connection.prepareStatement("SELECT round(1.25::DOUBLE, ?)")) {
      query.setLong(1, 1);

      assertThatThrownBy(query::executeQuery).hasMessageContaining("BIGINT");
    }
  }

  @Test
  void failedBatchSaysHowManyStatementsAreCommitted() throws SQLException {
    runUpdate(connection, "CREATE TABLE shop.counter AS SELECT 0 AS total");
    try (PreparedStatement update =
        connection.prepareStatement("UPDATE shop.counter SET total = total + CAST(? AS INTEGER)")) {
      for (String amount : List.of("1", "10", "invalid", "100")) {
        update.setString(1, amount);
        update.addBatch();
      }

      assertThatThrownBy(update::executeBatch)
          .hasMessageContainingAll("The first 2 of the batch's 4", "published nothing");
    }
    assertThat(queryRows(connection, "FROM shop.counter")).containsExactly("11");
  }

  @Test
  void gettersRefuseAValueThatTheirTypeLacks() throws SQLException {
    try (Statement statement = connection.createStatement()) {
      ResultSet result =
          statement.executeQuery(
              "SELECT 4294967297, 1.5, 'infinity'::DATE, TIME '24:00:00', to_hours(3000000), NULL::DATE");
      result.next();

      assertThatThrownBy(() -> result.getInt(1)).hasMessageContaining("4294967297");
      assertThatThrownBy(() -> result.getLong(2)).hasMessageContaining("1.5");
      assertThatThrownBy(() -> result.getDate(3)).hasMessageContaining("infinity");
      assertThatThrownBy(() -> result.getLong(3)).isInstanceOf(SQLException.class);
      assertThatThrownBy(() -> result.getTime(4)).hasMessageContaining("24:00:00");
      assertThat(result.getString(5)).isEqualTo("3000000:00:00");
      assertThat(result.getDate(6)).isNull();
      assertThat(result.wasNull()).isTrue();
    }
  }

  @Test
  void nestedValuesHaveClassesOfTheJdkAndOutlastTheirRow() throws SQLException {
    try (Statement statement = connection.createStatement()) {
      ResultSet result =
          statement.executeQuery(
              "SELECT [range::VARCHAR, NULL], MAP {'kg': ['a']} FROM range(20000)");
      result.next();
      Array first = result.getArray(1);
      assertThat(result.getObject(2)).isEqualTo(Map.of("kg", List.of("a")));
      while (result.next()) {
        assertThat(result.getObject(1)).isInstanceOf(Array.class);
      }

      assertThat((Object[]) first.getArray()).containsExactly("0", null);
      assertThat((Object[]) first.getArray(2, 5)).hasSize(1);
    }
  }

  @Test
  void timeParameterHasThePrecisionOfItsColumn() throws SQLException {
    runUpdate(connection, "CREATE TABLE shop.periods AS SELECT TIMESTAMP '9999-12-31' AS valid_to");
    LocalDateTime endOfMonth = LocalDate.of(2027, 1, 31).atTime(LocalTime.MAX);
    try (PreparedStatement insert =
            connection.prepareStatement("INSERT INTO shop.periods VALUES (?)");
        PreparedStatement query =
            connection.prepareStatement("FROM shop.periods WHERE valid_to >= ? ORDER BY 1")) {
      insert.setTimestamp(1, Timestamp.valueOf(endOfMonth));
      insert.executeUpdate();
      query.setObject(1, endOfMonth);

      assertThat(readRows(query.executeQuery()))
          .containsExactly("2027-01-31 23:59:59.999999", "9999-12-31 00:00:00");
    }
  }

  @Test
  void longParameterIsABigintAndNamesAVersion() throws SQLException {
    try (PreparedStatement query =
        connection.prepareStatement(
            "SELECT max(quantity::INTEGER * ?) FROM shop.lines AT (VERSION => ?) LIMIT ?")) {
      query.setLong(1, 2_000_000_000);
      query.setLong(2, 1);
      query.setLong(3, 1);

      assertThat(readRows(query.executeQuery())).containsExactly("6000000000");
    }
  }

  @Test
  void acceptsCallsThatChangeNoResult() throws SQLException {
    try (Connection client = DriverManager.getConnection(url + "&time-zone=utc");
        Statement statement =
            client.createStatement(
                ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_READ_ONLY, client.getHoldability())) {
      client.beginRequest();
      statement.setFetchDirection(ResultSet.FETCH_FORWARD);
      statement.closeOnCompletion();

      assertThat(readRows(statement.executeQuery("SELECT 1"))).containsExactly("1");
      assertThat(statement.isClosed()).isTrue();
    }
  }

  @Test
  void timedOutQueryDoesNotBlockTheNext() throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setQueryTimeout(1);
      assertThatThrownBy(
              () -> statement.executeQuery("SELECT sum(hash(range)) FROM range(1_000_000_000_000)"))
          .hasStackTraceContaining("timed out");

      assertThat(queryRows(connection, "SELECT 1")).containsExactly("1");
    }
  }

  @Test
  void emptyResultHasEachColumnOnce() throws SQLException {
    try (Statement statement = connection.createStatement()) {
      assertThat(
              statement.executeQuery("FROM shop.lines WHERE false").getMetaData().getColumnCount())
          .isEqualTo(1);
    }
  }

  @Test
  void batchesWriteEachRowOnce() throws SQLException {
    runUpdate(connection, "CREATE TABLE shop.flushed (id BIGINT)");
    try (PreparedStatement insert =
            connection.prepareStatement("INSERT INTO shop.flushed VALUES (?)");
        PreparedStatement constant =
            connection.prepareStatement("INSERT INTO shop.flushed VALUES (2)");
        Statement plain = connection.createStatement()) {
      insert.setInt(1, 1);
      for (int repetition = 0; repetition < 2; repetition++) {
        insert.addBatch();
        assertThat(insert.executeBatch()).containsExactly(1);
        assertThat(insert.executeBatch()).isEmpty();
        constant.addBatch();
      }
      constant.executeBatch();
      plain.addBatch("INSERT INTO shop.flushed VALUES (3), (4)");
      assertThat(plain.executeBatch()).containsExactly(2);
    }

    assertThat(queryRows(connection, "FROM shop.flushed ORDER BY id"))
        .containsExactly("1", "1", "2", "2", "3", "4");
  }

  @Test
  void refusesAWriteThatItCannotRunAsAsked() throws SQLException {
    String delete = "DELETE FROM shop.lines";
    try (Connection client = DriverManager.getConnection(url);
        PreparedStatement update =
            client.prepareStatement("UPDATE shop.lines SET quantity = ? + ?")) {
      assertThatThrownBy(() -> client.setSchema("staging")).hasMessageContaining("Qualify");
      assertThatThrownBy(() -> queryRows(client, delete)).hasMessageContaining("was not run");
      update.setInt(2, 1);
      assertThatThrownBy(update::executeUpdate).hasMessageContaining("Parameter 1 has no value");
      update.clearParameters();
      update.setInt(1, 1);
      assertThatThrownBy(update::executeUpdate).hasMessageContaining("has 2 parameters");
      client.setReadOnly(true);
      assertThatThrownBy(() -> runUpdate(client, delete)).hasMessageContaining("readOnly=true");
      client.setReadOnly(false);
      client.setAutoCommit(false);
      assertThatThrownBy(() -> runUpdate(client, delete)).hasMessageContaining("autoCommit=false");

      assertThat(queryRows(client, "SELECT sum(quantity) FROM shop.lines")).containsExactly("6");
    }
  }

  @Test
  void refusesArrowsDriverWhatItHandlesWrongly() throws SQLException {
    try (Connection client =
        DriverManager.getConnection(url.replace("jdbc:stagewrite", "jdbc:arrow-flight-sql"))) {
      for (String sql :
          List.of(
              "DELETE FROM shop.lines", "SELECT ?", "SELECT [TIMESTAMP '2027-01-09 12:00:00']")) {
        assertThatThrownBy(() -> client.prepareStatement(sql))
            .hasStackTraceContaining("jdbc:stagewrite://");
      }

      assertThat(queryRows(client, "SELECT sum(quantity) FROM shop.lines")).containsExactly("6");
    }
  }
}

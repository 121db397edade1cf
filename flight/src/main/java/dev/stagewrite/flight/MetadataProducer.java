package dev.stagewrite.flight;

import com.google.protobuf.Any;
import com.google.protobuf.Message;
import dev.stagewrite.cluster.concurrent.ThreadPools;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Release;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.sql.analysis.SelectStatement;
import dev.stagewrite.sql.statement.Statement.ObjectKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.arrow.flight.FlightDescriptor;
import org.apache.arrow.flight.FlightEndpoint;
import org.apache.arrow.flight.FlightProducer.ServerStreamListener;
import org.apache.arrow.flight.Ticket;
import org.apache.arrow.flight.sql.BasicFlightSqlProducer;
import org.apache.arrow.flight.sql.SqlInfoBuilder;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetCrossReference;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetDbSchemas;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetExportedKeys;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetImportedKeys;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetPrimaryKeys;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetSqlInfo;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetTables;
import org.apache.arrow.flight.sql.impl.FlightSql.SqlOuterJoinsSupportLevel;
import org.apache.arrow.flight.sql.impl.FlightSql.SqlSupportedCaseSensitivity;
import org.apache.arrow.flight.sql.impl.FlightSql.SqlSupportedGroupBy;
import org.apache.arrow.flight.sql.impl.FlightSql.SqlSupportedResultSetType;
import org.apache.arrow.flight.sql.impl.FlightSql.SqlSupportedTransaction;
import org.apache.arrow.flight.sql.impl.FlightSql.SqlSupportedUnions;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/** Describes the server and the warehouse. A namespace is a schema, and there is no catalog. */
abstract class MetadataProducer extends BasicFlightSqlProducer {
  private static final SqlInfoBuilder SERVER_INFO =
      new SqlInfoBuilder()
          .withFlightSqlServerName("Stagewrite")
          .withFlightSqlServerVersion(Release.readVersion())
          .withFlightSqlServerReadOnly(false)
          .withFlightSqlServerSql(true)
          .withFlightSqlServerSubstrait(false)
          .withFlightSqlServerTransaction(SqlSupportedTransaction.SQL_SUPPORTED_TRANSACTION_NONE)
          .withFlightSqlServerCancel(false)
          .withSqlDdlCatalog(false)
          .withSqlDdlSchema(true)
          .withSqlDdlTable(true)
          .withSqlIdentifierQuoteChar("\"")
          .withSqlIdentifierCase(SqlSupportedCaseSensitivity.SQL_CASE_SENSITIVITY_LOWERCASE)
          .withSqlSearchStringEscape("\\")
          .withSqlSchemaTerm("namespace")
          .withSqlCatalogTerm("catalog")
          .withSqlCatalogAtStart(true)
          .withSqlMaxStatementLength(SelectStatement.MAXIMUM_LENGTH)
          .withSqlNullPlusNullIsNull(true)
          .withSqlSupportsColumnAliasing(true)
          .withSqlSupportsTableCorrelationNames(true)
          .withSqlSupportsExpressionsInOrderBy(true)
          .withSqlSupportsOrderByUnrelated(true)
          .withSqlSupportsLikeEscapeClause(true)
          .withSqlSupportsNonNullableColumns(true)
          .withSqlCorrelatedSubqueriesSupported(true)
          .withSqlSupportedGroupBy(
              SqlSupportedGroupBy.SQL_GROUP_BY_UNRELATED,
              SqlSupportedGroupBy.SQL_GROUP_BY_BEYOND_SELECT)
          .withSqlSupportedUnions(SqlSupportedUnions.SQL_UNION, SqlSupportedUnions.SQL_UNION_ALL)
          .withSqlOuterJoinSupportLevel(
              SqlOuterJoinsSupportLevel.SQL_LIMITED_OUTER_JOINS,
              SqlOuterJoinsSupportLevel.SQL_FULL_OUTER_JOINS)
          .withSqlSupportedResultSetTypes(
              SqlSupportedResultSetType.SQL_RESULT_SET_TYPE_FORWARD_ONLY)
          .withSqlBatchUpdatesSupported(true)
          .withSqlTransactionsSupported(false);

  /** Each stream has an engine, and a few batches in this process. Further ones wait. */
  private static final int STREAM_LIMIT = 64;

  private final BufferAllocator allocator;
  private final StatementExecutor statements;
  private final Semaphore wideRowBudget = new Semaphore(MessageChunks.BUDGET_BYTES, true);
  private final Executor streamThreads =
      ThreadPools.createBoundedExecutor("stagewrite-flight-stream", STREAM_LIMIT);

  MetadataProducer(BufferAllocator allocator, StatementExecutor statements) {
    this.allocator = allocator;
    this.statements = statements;
  }

  @Override
  public final void close() {}

  /**
   * Runs {@code action} on another thread, because gRPC reports a client's readiness on this one.
   */
  final void startStream(ServerStreamListener listener, Consumer<ResultSender> action) {
    ResultSender sender = new ResultSender(allocator, listener, wideRowBudget);
    streamThreads.execute(
        () -> {
          try (sender) {
            sender.runStream(action);
            listener.completed();
          } catch (RuntimeException | Error e) {
            listener.error(FlightErrors.toFlightException(e));
          }
        });
  }

  @Override
  protected <T extends Message> List<FlightEndpoint> determineEndpoints(
      T request, FlightDescriptor descriptor, Schema schema) {
    return List.of(new FlightEndpoint(new Ticket(Any.pack(request).toByteArray())));
  }

  @Override
  public void getStreamSqlInfo(
      CommandGetSqlInfo command, CallContext context, ServerStreamListener listener) {
    SERVER_INFO.send(command.getInfoList(), listener);
  }

  /** ADBC lists only the schemas of a listed catalog, so it gets one without a name. */
  @Override
  public void getStreamCatalogs(CallContext context, ServerStreamListener listener) {
    List<List<String>> rows =
        ClientCall.of(context).getKind() == ClientKind.OTHER ? List.of(List.of("")) : List.of();
    startStream(listener, sender -> sender.sendRows(Schemas.GET_CATALOGS_SCHEMA, rows));
  }

  @Override
  public void getStreamPrimaryKeys(
      CommandGetPrimaryKeys command, CallContext context, ServerStreamListener listener) {
    sendNoRows(Schemas.GET_PRIMARY_KEYS_SCHEMA, listener);
  }

  @Override
  public void getStreamImportedKeys(
      CommandGetImportedKeys command, CallContext context, ServerStreamListener listener) {
    sendNoRows(Schemas.GET_IMPORTED_KEYS_SCHEMA, listener);
  }

  @Override
  public void getStreamExportedKeys(
      CommandGetExportedKeys command, CallContext context, ServerStreamListener listener) {
    sendNoRows(Schemas.GET_EXPORTED_KEYS_SCHEMA, listener);
  }

  @Override
  public void getStreamCrossReference(
      CommandGetCrossReference command, CallContext context, ServerStreamListener listener) {
    sendNoRows(Schemas.GET_CROSS_REFERENCE_SCHEMA, listener);
  }

  private void sendNoRows(Schema schema, ServerStreamListener listener) {
    startStream(listener, sender -> sender.sendRows(schema, List.of()));
  }

  @Override
  public void getStreamTableTypes(CallContext context, ServerStreamListener listener) {
    startStream(
        listener,
        sender ->
            sender.sendRows(
                Schemas.GET_TABLE_TYPES_SCHEMA,
                List.of(List.of(ObjectKind.TABLE), List.of(ObjectKind.VIEW))));
  }

  @Override
  public void getStreamSchemas(
      CommandGetDbSchemas command, CallContext context, ServerStreamListener listener) {
    ClientCall call = ClientCall.of(context);
    Predicate<String> filter =
        compilePattern(command.hasDbSchemaFilterPattern(), command.getDbSchemaFilterPattern());
    startStream(
        listener,
        sender ->
            sender.sendRows(
                Schemas.GET_SCHEMAS_SCHEMA,
                listNamespaces(call, command.getCatalog(), sender)
                    .filter(filter)
                    .map(name -> Arrays.asList(null, name))
                    .toList()));
  }

  @Override
  public void getStreamTables(
      CommandGetTables command, CallContext context, ServerStreamListener listener) {
    ClientCall call = ClientCall.of(context);
    startStream(
        listener,
        sender ->
            sender.sendRows(
                command.getIncludeSchema()
                    ? Schemas.GET_TABLES_SCHEMA
                    : Schemas.GET_TABLES_SCHEMA_NO_SCHEMA,
                listTables(call, command, sender)));
  }

  private Stream<String> listNamespaces(ClientCall call, String catalog, ResultSender sender) {
    return catalog.isEmpty()
        ? statements.readListing(call, "SHOW SCHEMAS", sender::isCancelled).rows().stream()
            .map(row -> String.valueOf(row.get("name")))
        : Stream.empty();
  }

  private List<List<@Nullable Object>> listTables(
      ClientCall call, CommandGetTables command, ResultSender sender) {
    List<List<@Nullable Object>> tables = new ArrayList<>();
    if (!command.getCatalog().isEmpty()) {
      return tables;
    }
    Predicate<String> namespaceFilter =
        compilePattern(command.hasDbSchemaFilterPattern(), command.getDbSchemaFilterPattern());
    Predicate<String> nameFilter =
        compilePattern(command.hasTableNameFilterPattern(), command.getTableNameFilterPattern());
    for (Map<String, @Nullable Object> row :
        statements.readListing(call, "SHOW TABLES", sender::isCancelled).rows()) {
      String namespace = String.valueOf(row.get("namespace"));
      String name = String.valueOf(row.get("name"));
      String type = String.valueOf(row.get("type"));
      if (namespaceFilter.test(namespace)
          && nameFilter.test(name)
          && (command.getTableTypesCount() == 0 || command.getTableTypesList().contains(type))) {
        List<@Nullable Object> table = new ArrayList<>(Arrays.asList(null, namespace, name, type));
        if (command.getIncludeSchema()) {
          String nameSql = Sql.quoteIdentifier(namespace) + "." + Sql.quoteIdentifier(name);
          table.add(
              describeTable(call, nameSql, ObjectKind.valueOf(type), sender).serializeAsMessage());
        }
        tables.add(table);
      }
    }
    return tables;
  }

  /** A view that no longer binds, or a table that was just dropped, has no columns. */
  private Schema describeTable(
      ClientCall call, String nameSql, ObjectKind kind, ResultSender sender) {
    try {
      return kind == ObjectKind.VIEW
          ? ArrowTypes.toSchema(
              statements.describeStatement(call, "FROM " + nameSql, sender::isCancelled).columns())
          : new Schema(
              statements
                  .readListing(call, "DESCRIBE " + nameSql, sender::isCancelled)
                  .rows()
                  .stream()
                  .map(MetadataProducer::toField)
                  .toList());
    } catch (StagewriteException e) {
      if (e.getCode() != ErrorCode.INVALID_INPUT) {
        throw e;
      }
      return new Schema(List.of());
    }
  }

  private static Field toField(Map<String, @Nullable Object> row) {
    return ArrowTypes.toField(
        new Column(String.valueOf(row.get("column_name")), String.valueOf(row.get("column_type"))),
        "YES".equals(row.get("null")),
        (String) row.get("extra"));
  }

  /** Converts a LIKE pattern, whose escape character is a backslash. */
  private static Predicate<String> compilePattern(boolean isPresent, String pattern) {
    if (!isPresent) {
      return name -> true;
    }
    String regex =
        Pattern.compile("%+|\\\\?(.)", Pattern.DOTALL)
            .matcher(pattern)
            .replaceAll(
                match ->
                    match.group(1) == null
                        ? ".*"
                        : match.group().equals("_")
                            ? "."
                            : Matcher.quoteReplacement(Pattern.quote(match.group(1))));
    return Pattern.compile(regex, Pattern.DOTALL).asMatchPredicate();
  }
}

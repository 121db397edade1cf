package dev.stagewrite.flight;

import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.statement.SqlRequest;
import dev.stagewrite.query.statement.StatementDescriber;
import dev.stagewrite.sql.statement.StatementParser;
import java.util.List;
import java.util.function.Supplier;
import org.apache.arrow.flight.FlightDescriptor;
import org.apache.arrow.flight.FlightEndpoint;
import org.apache.arrow.flight.FlightInfo;
import org.apache.arrow.flight.FlightProducer.ServerStreamListener;
import org.apache.arrow.flight.FlightStream;
import org.apache.arrow.flight.PutResult;
import org.apache.arrow.flight.Result;
import org.apache.arrow.flight.SchemaResult;
import org.apache.arrow.flight.Ticket;
import org.apache.arrow.flight.sql.impl.FlightSql.ActionClosePreparedStatementRequest;
import org.apache.arrow.flight.sql.impl.FlightSql.ActionCreatePreparedStatementRequest;
import org.apache.arrow.flight.sql.impl.FlightSql.ActionCreatePreparedStatementResult;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandPreparedStatementQuery;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandPreparedStatementUpdate;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandStatementQuery;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandStatementUpdate;
import org.apache.arrow.flight.sql.impl.FlightSql.DoPutPreparedStatementResult;
import org.apache.arrow.flight.sql.impl.FlightSql.DoPutUpdateResult;
import org.apache.arrow.flight.sql.impl.FlightSql.TicketStatementQuery;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.memory.BufferAllocator;

/** Runs statements. A handle is a {@link StatementHandle}, and a ticket is a query's text. */
final class StatementProducer extends MetadataProducer {
  private final BufferAllocator allocator;
  private final StatementExecutor statements;

  StatementProducer(BufferAllocator allocator, StatementExecutor statements) {
    super(allocator, statements);
    this.allocator = allocator;
    this.statements = statements;
  }

  private static StatementHandle createHandle(CallContext context, String text) {
    return StatementHandle.parseText(ClientCall.of(context).getKind(), text);
  }

  @Override
  public void createPreparedStatement(
      ActionCreatePreparedStatementRequest request,
      CallContext context,
      StreamListener<Result> listener) {
    StatementHandle handle =
        FlightErrors.convertFailure(() -> createHandle(context, request.getQuery()));
    StatementDescriber.Description description = describeStatement(context, () -> handle);
    ActionCreatePreparedStatementResult result =
        ActionCreatePreparedStatementResult.newBuilder()
            .setPreparedStatementHandle(handle.encode())
            .setDatasetSchema(
                ByteString.copyFrom(
                    ArrowTypes.toSchema(description.columns(), ClientCall.of(context).getKind())
                        .serializeAsMessage()))
            .setParameterSchema(
                ByteString.copyFrom(
                    ArrowTypes.toParameterSchema(description.parameterTypes())
                        .serializeAsMessage()))
            .build();
    listener.onNext(new Result(Any.pack(result).toByteArray()));
    listener.onCompleted();
  }

  @Override
  public void closePreparedStatement(
      ActionClosePreparedStatementRequest request,
      CallContext context,
      StreamListener<Result> listener) {
    listener.onCompleted();
  }

  @Override
  public SchemaResult getSchemaStatement(
      CommandStatementQuery command, CallContext context, FlightDescriptor descriptor) {
    return new SchemaResult(
        ArrowTypes.toSchema(
            describeStatement(context, () -> createHandle(context, command.getQuery())).columns()));
  }

  @Override
  public SchemaResult getSchemaPreparedStatement(
      CommandPreparedStatementQuery command, CallContext context, FlightDescriptor descriptor) {
    return new SchemaResult(
        ArrowTypes.toSchema(
            describeStatement(
                    context, () -> StatementHandle.decode(command.getPreparedStatementHandle()))
                .columns()));
  }

  private StatementDescriber.Description describeStatement(
      CallContext context, Supplier<StatementHandle> handle) {
    return FlightErrors.convertFailure(
        () ->
            statements.describeStatement(
                ClientCall.of(context), handle.get().formatFirstStatement(), context::isCancelled));
  }

  @Override
  public FlightInfo getFlightInfoStatement(
      CommandStatementQuery command, CallContext context, FlightDescriptor descriptor) {
    return FlightErrors.convertFailure(
        () -> createInfo(createHandle(context, command.getQuery()), context, descriptor));
  }

  @Override
  public FlightInfo getFlightInfoPreparedStatement(
      CommandPreparedStatementQuery command, CallContext context, FlightDescriptor descriptor) {
    return FlightErrors.convertFailure(
        () ->
            createInfo(
                StatementHandle.decode(command.getPreparedStatementHandle()), context, descriptor));
  }

  /**
   * A query runs when its ticket is read, which is the call that JDBC can cancel. A write runs now,
   * because a client may read its ticket twice or never.
   */
  private FlightInfo createInfo(
      StatementHandle handle, CallContext context, FlightDescriptor descriptor) {
    List<String> queries =
        StatementParser.isWrite(handle.sql())
            ? List.of("SELECT CAST(" + runUpdates(handle, context) + " AS BIGINT) AS row_count")
            : handle.listStatements();
    List<FlightEndpoint> endpoints =
        queries.stream()
            .map(
                sql ->
                    TicketStatementQuery.newBuilder()
                        .setStatementHandle(ByteString.copyFromUtf8(sql))
                        .build())
            .map(ticket -> new FlightEndpoint(new Ticket(Any.pack(ticket).toByteArray())))
            .toList();
    return FlightInfo.builder(null, descriptor, endpoints).setOrdered(true).build();
  }

  @Override
  public void getStreamStatement(
      TicketStatementQuery ticket, CallContext context, ServerStreamListener listener) {
    ClientCall call = ClientCall.of(context);
    startStream(
        listener,
        sender ->
            statements.streamRows(
                call,
                StatementExecutor.selectStatement(ticket.getStatementHandle().toStringUtf8()),
                sender));
  }

  @Override
  public Runnable acceptPutPreparedStatementQuery(
      CommandPreparedStatementQuery command,
      CallContext context,
      FlightStream stream,
      StreamListener<PutResult> listener) {
    return createPutTask(
        listener,
        () ->
            DoPutPreparedStatementResult.newBuilder()
                .setPreparedStatementHandle(
                    bindParameters(command.getPreparedStatementHandle(), stream).encode())
                .build());
  }

  @Override
  public Runnable acceptPutPreparedStatementUpdate(
      CommandPreparedStatementUpdate command,
      CallContext context,
      FlightStream stream,
      StreamListener<PutResult> listener) {
    return createUpdateTask(
        context, listener, () -> bindParameters(command.getPreparedStatementHandle(), stream));
  }

  @Override
  public Runnable acceptPutStatement(
      CommandStatementUpdate command,
      CallContext context,
      FlightStream stream,
      StreamListener<PutResult> listener) {
    return createUpdateTask(context, listener, () -> createHandle(context, command.getQuery()));
  }

  private static StatementHandle bindParameters(ByteString handle, FlightStream stream) {
    return StatementHandle.decode(handle).withParameterRows(ParameterLiterals.readRows(stream));
  }

  private Runnable createUpdateTask(
      CallContext context, StreamListener<PutResult> listener, Supplier<StatementHandle> handle) {
    return createPutTask(
        listener,
        () ->
            DoPutUpdateResult.newBuilder()
                .setRecordCount(runUpdates(handle.get(), context))
                .build());
  }

  /** Returns the update count, or to a staging call of the JDBC driver, the statement count. */
  private long runUpdates(StatementHandle handle, CallContext context) {
    List<String> updates = handle.listStatements();
    ClientCall call = ClientCall.of(context);
    String scriptId = handle.scriptId();
    if (scriptId != null) {
      SqlRequest first = call.createRequest(scriptId, updates.get(0));
      if (handle.isCommit()) {
        return statements.commitUpdate(call, first, context::isCancelled);
      }
      statements.stageUpdate(call, first, context::isCancelled);
      return updates.size();
    }
    long rowCount = 0;
    for (int index = 0; index < updates.size(); index++) {
      try {
        rowCount += statements.runUpdate(call, updates.get(index), context::isCancelled);
      } catch (StagewriteException e) {
        throw index == 0
            ? e
            : new StagewriteException(
                e.getCode(),
                "The first %d of the batch's %d statements are committed. The next failed: %s"
                    .formatted(index, updates.size(), e.getMessage()),
                e);
      }
    }
    return rowCount;
  }

  private Runnable createPutTask(StreamListener<PutResult> listener, Supplier<Message> action) {
    return () -> {
      byte[] result = FlightErrors.convertFailure(action).toByteArray();
      try (ArrowBuf buffer = allocator.buffer(result.length)) {
        buffer.writeBytes(result);
        listener.onNext(PutResult.metadata(buffer));
      }
      listener.onCompleted();
    };
  }
}

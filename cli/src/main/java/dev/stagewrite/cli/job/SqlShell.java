package dev.stagewrite.cli.job;

import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobService;
import dev.stagewrite.cluster.api.StatementResult;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.sql.statement.SqlLexer;
import dev.stagewrite.sql.statement.Token;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jline.reader.EOFError;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.ParsedLine;
import org.jline.reader.UserInterruptException;
import org.jline.reader.impl.DefaultParser;
import org.jline.reader.impl.completer.StringsCompleter;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;

/** Reads statements from a terminal, and continues after a failure. */
final class SqlShell {

  private static final List<String> KEYWORDS =
      List.of(
          "ALTER",
          "CREATE",
          "DELETE",
          "DESCRIBE",
          "DROP",
          "EXPLAIN",
          "FROM",
          "INSERT",
          "MERGE",
          "SCHEMAS",
          "SELECT",
          "SHOW",
          "SUMMARIZE",
          "TABLE",
          "TABLES",
          "UPDATE",
          "WHERE");

  /** Runs a script, and reports each state to {@code listener}. */
  @FunctionalInterface
  interface ScriptRunner {
    void runScript(String script, Consumer<StatementResult> listener);
  }

  /** Asks for another line until the text ends with a semicolon outside quotes and comments. */
  private static final class StatementEndParser extends DefaultParser {
    @Override
    public ParsedLine parse(String line, int cursor, ParseContext context) {
      List<Token> tokens = SqlLexer.listTokens(line);
      if (context == ParseContext.ACCEPT_LINE
          && !tokens.isEmpty()
          && !isExit(line)
          && !tokens.get(tokens.size() - 1).matches(";")) {
        throw new EOFError(-1, cursor, "The statement has no semicolon");
      }
      return super.parse(line, cursor, context);
    }
  }

  private SqlShell() {}

  static void runShell(JobService jobs, ScriptRunner runner) throws IOException {
    try (Terminal terminal = TerminalBuilder.builder().system(true).build()) {
      runShell(
          terminal, Path.of(System.getProperty("user.home"), ".stagewrite_history"), jobs, runner);
    }
  }

  static void runShell(Terminal terminal, Path historyFile, JobService jobs, ScriptRunner runner) {
    LineReader reader =
        LineReaderBuilder.builder()
            .terminal(terminal)
            .parser(new StatementEndParser().escapeChars(null))
            .completer(new StringsCompleter(KEYWORDS))
            .variable(LineReader.HISTORY_FILE, historyFile)
            .variable(LineReader.SECONDARY_PROMPT_PATTERN, "%P > ")
            .option(LineReader.Option.CASE_INSENSITIVE, true)
            // An exclamation mark and a backslash are SQL.
            .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
            .build();
    reader.printAbove(
        "End each statement with a semicolon. Ctrl-C cancels it, and Ctrl-D or exit ends the shell.");
    for (String script = readScript(reader); !isExit(script); script = readScript(reader)) {
      if (!SqlLexer.splitScript(script).isEmpty()) {
        runScript(terminal, script, jobs, runner);
      }
    }
  }

  private static String readScript(LineReader reader) {
    try {
      return reader.readLine("stagewrite> ");
    } catch (UserInterruptException e) {
      return "";
    } catch (EndOfFileException e) {
      return "exit";
    }
  }

  private static boolean isExit(String text) {
    return text.matches("(?i)\\s*(exit|quit)\\s*;?\\s*");
  }

  /** Ctrl-C aborts the running job, and no later statement of the script starts. */
  private static void runScript(
      Terminal terminal, String script, JobService jobs, ScriptRunner runner) {
    AtomicBoolean isCancelled = new AtomicBoolean();
    Terminal.SignalHandler previousHandler =
        terminal.handle(Terminal.Signal.INT, signal -> isCancelled.set(true));
    try {
      runner.runScript(
          script,
          state -> {
            if (isCancelled.get() && !state.isLast()) {
              throw describeCancellation(state, jobs);
            }
          });
    } catch (StagewriteException e) {
      terminal.writer().println("error: " + StagewriteException.describeFailure(e));
      terminal.flush();
    } finally {
      terminal.handle(Terminal.Signal.INT, previousHandler);
    }
  }

  private static StagewriteException describeCancellation(StatementResult state, JobService jobs) {
    JobProgress job = state.job();
    if (job == null) {
      return StagewriteException.of(
          ErrorCode.FAILURE,
          "The script was cancelled. A statement that had started to write continues");
    }
    CommitResult commit = jobs.abortJob(job.key()).result();
    return StagewriteException.of(
        ErrorCode.FAILURE,
        "The script was cancelled. Job '%s' %s",
        job.key().jobId(),
        commit == null ? "was aborted" : "had published version " + commit.version());
  }
}

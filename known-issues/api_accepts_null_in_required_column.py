"""FileMetrics.ofParquet accepts a NULL in a required column, so readers disagree.

Control: the file has no NULL.
"""

import subprocess

from support.commands import build_environment, run_checked
from support.scenario import IS_CONTROL, ROOT, directory, require_setup
from support.tables import connection

SOURCE = """
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.*;
import dev.stagewrite.core.storage.*;
import dev.stagewrite.core.table.*;
import java.nio.file.Path;
import java.util.*;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;

public class Program {
  public static void main(String[] arguments) {
    Schema schema = new Schema(Types.NestedField.required(1, "id", Types.LongType.get()));
    Table table = Table.at(Environment.fromVariables(System.getenv()), Location.parse(arguments[0]));
    Job job = new JobOpener(table).openJob("nightly", Map.of(), head -> JobDefinition.of(
        WriteMode.APPEND, SchemaAssigner.assignDefinition(schema, List.of(), WriteMode.APPEND, head), 1)).job();
    Attempt attempt = job.startAttempt(0);
    Payload file = Payload.ofFile(Path.of(arguments[1]));
    attempt.writeFile(file, FileMetrics.ofParquet(file, job.getSpec()));
    attempt.stageFragment();
    new Committer(job).commitJob();
    System.exit(0);
  }
}
"""

table, path = directory / "table", directory / "0.parquet"
connection.execute(
    f"COPY (SELECT unnest([{4 if IS_CONTROL else 'NULL'}, 5::BIGINT]) AS id) TO '{path}' (FIELD_IDS {{id: 1}})"
)
(directory / "Program.java").write_text(SOURCE)
result = subprocess.run(
    ["java", "-cp", f"{ROOT}/.cache/lib/*", directory / "Program.java", table, path],
    env=build_environment(None, "512m"),
    capture_output=True,
    text=True,
    check=False,
)
if "StagewriteException" not in result.stderr:
    require_setup(result.returncode == 0, result.stderr)
    rows = run_checked("query", "--table", table, "--sql", "FROM t WHERE id IS NULL")[
        "rows"
    ]
    assert not rows, "the NULL was committed"

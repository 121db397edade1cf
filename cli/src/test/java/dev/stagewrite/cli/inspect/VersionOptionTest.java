package dev.stagewrite.cli.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.cli.Main;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VersionOptionTest {
  @Test
  void refusesTagThatIsNumberOfOtherVersion(@TempDir Path directory) {
    String table = "--table=" + directory.resolve("invoices");
    String[] overwrite = {"run", table, "--slots=1", "--sql=SELECT 1 AS id"};
    String[] query = {"query", table, "--version=2", "--sql=FROM t"};
    assertThat(Main.runCommand(overwrite)).isZero();
    assertThat(Main.runCommand("tag", table, "--name=2")).isZero();
    assertThat(Main.runCommand(query)).isZero();

    assertThat(Main.runCommand(overwrite)).isZero();

    assertThat(Main.runCommand(query)).isEqualTo(2);
  }
}

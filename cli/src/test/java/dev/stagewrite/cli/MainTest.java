package dev.stagewrite.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

final class MainTest {
  @ParameterizedTest
  @ValueSource(strings = {"--version", "help", "help job stage"})
  void answersWithoutRequiredOptions(String command) {
    assertThat(Main.runCommand(command.split(" "))).isZero();
  }

  @Test
  void showsExampleInHelpOfEveryCommand() {
    assertExamples(Main.createCommandLine());
  }

  private static void assertExamples(CommandLine command) {
    assertThat(command.getUsageMessage()).contains("Example");
    command.getSubcommands().values().forEach(MainTest::assertExamples);
  }
}

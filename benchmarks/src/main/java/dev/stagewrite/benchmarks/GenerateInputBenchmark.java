package dev.stagewrite.benchmarks;

import dev.stagewrite.cli.demo.Workload;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Writes a share of the reference input to the store that the environment variables name. */
@Command(name = "generate-input", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class GenerateInputBenchmark implements Runnable {
  @Option(names = "--input", description = "The prefix of the input.")
  private String input = "s3://warehouse/input";

  @Option(names = "--first", description = "The index of the first file.")
  private int firstIndex;

  @Option(names = "--files", description = "The number of files.")
  private int fileCount = 32;

  @Option(names = "--rows", description = "The rows in each file.")
  private int rowsPerFile = Workload.REFERENCE_ROWS_PER_FILE;

  /** Runs the generator. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new GenerateInputBenchmark()).execute(arguments));
  }

  @Override
  public void run() {
    Workload.generateInputs(
        Environment.fromVariables(System.getenv()),
        Location.parse(input),
        firstIndex,
        fileCount,
        rowsPerFile);
  }
}

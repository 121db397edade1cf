package dev.stagewrite.cluster.process;

import java.util.List;

/** The JIT options of the processes that run many jobs. */
public final class CompilerOptions {
  /**
   * Starts the first compiler after 8 calls in place of 200, or 1,000 loop iterations in place of
   * 60,000. Code that runs once for each job or stage would otherwise be interpreted for hundreds
   * of jobs. A process that runs one job would only start more slowly (journal/cold-code.md).
   */
  public static final List<String> EARLY_COMPILATION =
      List.of(
          "-XX:Tier3InvocationThreshold=8",
          "-XX:Tier3MinInvocationThreshold=2",
          "-XX:Tier3CompileThreshold=200",
          "-XX:Tier3BackEdgeThreshold=1000",
          "-XX:Tier0InvokeNotifyFreqLog=3",
          "-XX:Tier0BackedgeNotifyFreqLog=7");

  private CompilerOptions() {}
}

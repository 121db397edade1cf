package dev.stagewrite.core.simulation;

import java.util.random.RandomGenerator;

/**
 * The probability of each fault at one store request. Each seed draws its own profile, with some
 * faults off.
 */
record FaultProfile(
    double longPause,
    double crash,
    double refusal,
    double lostResponse,
    double lateWrite,
    double staleListing) {
  static final FaultProfile NONE = new FaultProfile(0, 0, 0, 0, 0, 0);

  static FaultProfile generateProfile(RandomGenerator random) {
    return new FaultProfile(
        drawRate(random, 0.1),
        drawRate(random, 0.02),
        drawRate(random, 0.1),
        drawRate(random, 0.2),
        drawRate(random, 0.2),
        drawRate(random, 0.5));
  }

  private static double drawRate(RandomGenerator random, double maximum) {
    return random.nextInt(4) == 0 ? 0 : random.nextDouble(maximum);
  }
}

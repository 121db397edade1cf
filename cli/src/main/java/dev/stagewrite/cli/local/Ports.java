package dev.stagewrite.cli.local;

import dev.stagewrite.store.PortReservation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Chooses free loopback ports. */
public final class Ports {
  /** The garbage collector would close the sockets of an unreachable reservation. */
  private static final Queue<PortReservation> RESERVATIONS = new ConcurrentLinkedQueue<>();

  private Ports() {}

  /** Returns the first of {@code count} consecutive ports, reserved until this process ends. */
  public static int findFreeRange(int count) {
    try {
      PortReservation reservation = new PortReservation(count);
      RESERVATIONS.add(reservation);
      return reservation.getFirstPort();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

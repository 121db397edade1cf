package dev.stagewrite.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PortReservationTest {
  private static final int PORT_COUNT = 3;

  @Test
  void reservationsDoNotOverlapWhileNoNodeListens() throws IOException {
    List<PortReservation> reservations = new ArrayList<>();
    try {
      // Among 200 random ranges of this size, about five pairs overlap.
      for (int index = 0; index < 200; index++) {
        reservations.add(new PortReservation(PORT_COUNT));
      }

      assertThat(
              reservations.stream()
                  .mapToInt(PortReservation::getFirstPort)
                  .flatMap(first -> IntStream.range(first, first + PORT_COUNT)))
          .doesNotHaveDuplicates();
      new ServerSocket(reservations.get(0).getFirstPort(), 1, InetAddress.getLoopbackAddress())
          .close();
    } finally {
      reservations.forEach(PortReservation::close);
    }
  }
}

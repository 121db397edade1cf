package dev.stagewrite.store.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopologyTest {
  @Test
  void spreadsKeysAndReplicasOverThirtyNodes() {
    List<String> addresses =
        IntStream.range(0, 30).mapToObj(node -> "host" + node + ":9100").toList();
    Topology topology = Topology.parseAddresses(addresses, 0);
    assertThat(
            IntStream.range(0, 30_000)
                .mapToObj(batch -> topology.getGroupIndex("table/fragments/" + batch))
                .collect(Collectors.groupingBy(group -> group, Collectors.counting()))
                .values())
        .hasSize(30)
        .allMatch(count -> count > 850 && count < 1150);
    assertThat(topology.getLocalGroups()).containsExactly(0, 28, 29);
    assertThat(topology.getMembers(29)).containsExactly(29, 0, 1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "a:1,b:1|0|at least 3",
        "a:1,b:1,c:1|3|--node-index 3",
        "a:1,a:2,c:1|0|overlaps",
        "a,b:1,c:1|0|'a' is not host:port",
        "a:1,b:1,c:65535|0|is not host:port"
      },
      quoteCharacter = '"')
  void refusesInvalidPeers(String addresses, int nodeIndex, String expectedMessage) {
    assertThatThrownBy(() -> Topology.parseAddresses(List.of(addresses.split(",")), nodeIndex))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }
}

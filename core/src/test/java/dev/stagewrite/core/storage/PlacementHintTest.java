package dev.stagewrite.core.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.storage.PlacementHint.Role;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PlacementHintTest {
  private static List<Role> listRoles(String header) {
    return IntStream.range(4, 8).mapToObj(PlacementHint.parseHeader(header)::getRole).toList();
  }

  @Test
  void derivesRoleFromGroupOfKey() {
    assertThat(listRoles("v1 groups=4 holds=0,2,3 leads=2"))
        .containsExactly(Role.REPLICA, Role.FORWARDER, Role.LEADER, Role.REPLICA);
    assertThat(listRoles("v1 groups=4 holds=0,2,3 leads="))
        .containsExactly(Role.REPLICA, Role.FORWARDER, Role.REPLICA, Role.REPLICA);
  }

  @Test
  void ignoresInvalidHeaders() {
    for (String header :
        List.of(
            "",
            "v2 groups=4 holds=0 leads=0",
            "v1 groups=0 holds=0 leads=0",
            "v1 groups=-4 holds=0 leads=0",
            "v1 groups=99999999999 holds=0 leads=0")) {
      assertThat(listRoles(header)).as(header).containsOnly(Role.REPLICA);
    }
  }

  @Test
  void consecutiveOrdinalsCoverEveryGroupOnce() {
    for (int groupCount = 1; groupCount <= 40; groupCount++) {
      PlacementHint hint = PlacementHint.parseHeader("v1 groups=" + groupCount + " holds= leads=");
      for (int group = 0; group < groupCount; group++) {
        int keyHash = group;
        assertThat(
                LongStream.range(-7, groupCount - 7)
                    .filter(ordinal -> hint.isBalanced(keyHash, ordinal)))
            .hasSize(1);
      }
    }
  }

  @Test
  void groupsAreSeparateExactlyIfTheyShareNoMember() {
    assertThat(PlacementHint.ABSENT.hasSeparateNodes(0, 3)).isFalse();
    for (int nodeCount = 1; nodeCount <= 9; nodeCount++) {
      PlacementHint hint = PlacementHint.predictHint(0, nodeCount);
      for (int firstHash = 0; firstHash < 20; firstHash++) {
        for (int secondHash = 0; secondHash < 20; secondHash++) {
          boolean hasCommonNode = false;
          for (int nodeIndex = 0; nodeIndex < nodeCount; nodeIndex++) {
            PlacementHint node = PlacementHint.predictHint(nodeIndex, nodeCount);
            hasCommonNode |=
                node.getRole(firstHash) != Role.FORWARDER
                    && node.getRole(secondHash) != Role.FORWARDER;
          }
          assertThat(hint.hasSeparateNodes(firstHash, secondHash)).isEqualTo(!hasCommonNode);
        }
      }
    }
  }
}

package io.stillframe.meta.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class PossibleCopiesTest {
    @Test
    void aMinorityOfARangeMayBeCopies() {
        assertThat(mostAmong(List.of(1, 2, 3), List.of(List.of(1, 2, 3)))).isEqualTo(1);
        assertThat(mostAmong(List.of(1, 2, 3, 4), List.of(List.of(1, 2, 3, 4, 5))))
                .isEqualTo(2);
    }

    @Test
    void soMayAWholeZone() {
        assertThat(mostAmong(List.of(1, 2, 3, 4), List.of(List.of(1, 4, 9), List.of(2, 4, 9), List.of(3, 4, 9))))
                .isEqualTo(3);
    }

    @Test
    void aRangeThatOnlyOneNodeStillBelievesInProvesNothing() {
        assertThat(PossibleCopies.mostAmong(Map.of(1, List.of(List.of(1, 2, 3)), 2, List.of(List.of(2, 3, 4)))))
                .isEqualTo(2);
    }

    private static int mostAmong(List<Integer> nodes, List<List<Integer>> ranges) {
        return PossibleCopies.mostAmong(nodes.stream()
                .collect(Collectors.toMap(
                        node -> node,
                        node -> ranges.stream()
                                .filter(voters -> voters.contains(node))
                                .toList())));
    }
}

package io.stillframe.environment;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.environment.NodeMemory.Share;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NodeMemoryTest {
    @Test
    void aNodesSharesLeaveRoomForTheCollector() {
        NodeMemory memory = new NodeMemory(1000);
        assertThat(Stream.of(Share.values())
                        .filter(Share::isOnHeap)
                        .mapToLong(share -> memory.budget(share).limitBytes())
                        .sum())
                .isLessThanOrEqualTo(850);
    }
}

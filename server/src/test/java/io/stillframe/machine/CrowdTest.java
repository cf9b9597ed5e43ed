package io.stillframe.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CrowdTest {
    private final Crowd crowd = new Crowd();
    private final List<Runnable> connections =
            Stream.generate(crowd::newCounter).limit(170).toList();

    @Test
    void manyBusyConnectionsAreACrowdForAsLongAsTheySend() {
        assertThat(isCrowd(170, 30)).isTrue();
        assertThat(isCrowd(170, 30)).isTrue();
        assertThat(isCrowd(0, 0)).isFalse();
    }

    @Test
    void aFewClientsAreServedAtOnceHoweverFastTheyAsk() {
        assertThat(isCrowd(8, 5000)).isFalse();
    }

    @Test
    void soAreManyThatSendLittle() {
        assertThat(isCrowd(170, 2)).isFalse();
    }

    @Test
    void aNodeNearItsPeakDoesNotRest() {
        assertThat(isCrowd(170, 150)).isFalse();
    }

    private boolean isCrowd(int sending, int framesEach) {
        for (int frame = 0; frame < framesEach; frame++) {
            connections.subList(0, sending).forEach(Runnable::run);
        }
        crowd.review();
        return crowd.isPresent();
    }
}

package io.stillframe.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.net.Threads;
import io.stillframe.protocol.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class FuturesTest {
    private static final Duration MOMENT = Duration.ofMillis(1);

    @AutoClose
    private final Threads threads = new Threads(Threads::logFailure);

    private final Loop loop = threads.newLoop("test");

    @Test
    void retriesStopAtTheFirstFailureThatIsNotWorthIt() {
        Queue<ErrorCode> codes = new ConcurrentLinkedQueue<>(
                List.of(ErrorCode.UNKNOWN, ErrorCode.NOT_HERE, ErrorCode.TOOOLD, ErrorCode.ERR));
        CompletableFuture<Object> result = Futures.retry(
                loop, Duration.ofMinutes(1), MOMENT, Futures::isTransient, () -> Futures.failed(codes.remove(), "no"));

        assertThat(result.handle((_, failure) -> Futures.codeOf(failure)).join())
                .isEqualTo(ErrorCode.TOOOLD);
    }

    @Test
    void retriesEndWithTheLastFailureOnceTimeIsUp() {
        CompletableFuture<Object> result = Futures.retry(
                loop, MOMENT, MOMENT, Futures::isTransient, () -> Futures.failed(ErrorCode.UNAVAILABLE, "still down"));

        assertThatThrownBy(() -> Futures.await(result)).hasMessage("still down");
    }

    @Test
    void aTimeoutNamesWhatWasAwaited() {
        assertThatThrownBy(
                        () -> Futures.await(Futures.withTimeout(loop, new CompletableFuture<>(), MOMENT, "the split")))
                .hasMessage("the split did not finish within 1 ms");
    }
}

package io.stillframe.storage.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class ReadBatcherTest {
    private final Queue<Runnable> readers = new ArrayDeque<>();
    private final List<Integer> answered = new ArrayList<>();
    private long nowNanos;
    private final ReadBatcher batcher = new ReadBatcher(readers::add, () -> nowNanos);

    @Test
    void quickLookupsShareOneReader() {
        submit(3, 1_000);

        readers.remove().run();

        assertThat(answered).containsExactly(0, 1, 2);
        assertThat(readers).isEmpty();
    }

    @Test
    void thoseBehindASlowLookupGetAReaderEach() {
        submit(3, 5_000_000);

        readers.remove().run();
        assertThat(answered).containsExactly(0);
        assertThat(readers).hasSize(2);

        readers.forEach(Runnable::run);
        assertThat(answered).containsExactly(0, 1, 2);
    }

    @Test
    void aLookupThatArrivesDuringABatchAsksForAnotherReader() {
        batcher.execute(() -> submit(1, 0));

        readers.remove().run();
        readers.remove().run();

        assertThat(answered).containsExactly(0);
    }

    private void submit(int count, long nanosEach) {
        for (int i = 0; i < count; i++) {
            int number = i;
            batcher.execute(() -> {
                nowNanos += nanosEach;
                answered.add(number);
            });
        }
    }
}

package io.stillframe.storage;

import static io.stillframe.storage.TestStore.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.storage.TestStore.Kind;
import io.stillframe.storage.row.Interval;
import io.stillframe.storage.row.RowSource;
import io.stillframe.storage.run.RunRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Bulk scans share what was read ahead, and hand their buffers on to each other. */
class SharedBuffersTest {
    private static final int KEYS = 20_000;

    private static final class Scan {
        final RowSource rows;
        int next;

        Scan(MvccStore store, int first) {
            rows = RunRows.merged(store.runs(), Interval.of(Span.ALL.withStart(key(first))));
            next = first;
        }
    }

    @Test
    void scansThatOvertakeEachOtherAndEndAnywhereReadTheirOwnRows() {
        SplittableRandom random = new SplittableRandom(1);
        List<Version> stored = IntStream.range(0, KEYS)
                .mapToObj(number -> new Version(key(number), 1, TestStore.noise(random, 300)))
                .toList();
        try (TestStore subject = new TestStore(Kind.ROCKS)) {
            subject.put(stored);
            subject.store.flush();
            subject.runtime.runFor(Duration.ofSeconds(1));
            MvccStore store = (MvccStore) subject.store;
            List<Scan> scans = new ArrayList<>(List.of(new Scan(store, 0)));
            for (int turn = 0; turn < 5000; turn++) {
                Scan scan = scans.get(random.nextInt(scans.size()));
                for (int left = random.nextInt(40); left > 0 && scan.next < KEYS; left--) {
                    assertThat(scan.rows.version(scan.rows.key())).isEqualTo(stored.get(scan.next++));
                    scan.rows.next();
                }
                if (random.nextInt(8) == 0) {
                    scans.add(new Scan(store, scan.next % KEYS));
                }
                if (scans.size() > 5) {
                    RowSource ended = scans.remove(random.nextInt(scans.size())).rows;
                    for (int closings = random.nextInt(3); closings > 0; closings--) {
                        ended.close();
                    }
                }
            }
        }
    }
}

package io.stillframe.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Version;
import io.stillframe.storage.row.Interval;
import io.stillframe.storage.row.MergedRows;
import io.stillframe.storage.row.RowSource;
import io.stillframe.storage.run.Access;
import io.stillframe.storage.run.RunRows;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compactions, copies, exports and scans all merge the runs, of which there may be over a hundred. */
class LargeValueMergeTest {
    private static final int RUNS = 8;
    private static final int VALUE_BYTES = 1 << 20;

    private final TestStore test = new TestStore(TestStore.Kind.MEMORY);
    private final List<WeakReference<byte[]>> arrays = new ArrayList<>();

    @AfterEach
    void close() {
        test.close();
    }

    @ParameterizedTest
    @EnumSource(Access.class)
    void aMergeKeepsNoLargeValueThatItHasPassedOrHasYetToReach(Access access) {
        SplittableRandom random = new SplittableRandom(1);
        for (int run = 1; run <= RUNS; run++) {
            test.put(List.of(
                    new Version(TestStore.key(1), run, new byte[10]),
                    new Version(TestStore.key(2), run, TestStore.noise(random, VALUE_BYTES)),
                    new Version(TestStore.key(3), run, new byte[VALUE_BYTES])));
            test.store.flush();
        }
        assertThat(test.runs()).isEqualTo(RUNS);
        test.folder().onEachBuffer(this::watch);

        MergedRows rows = new MergedRows(((MvccStore) test.store)
                .runs().stream()
                        .<RowSource>map(run -> RunRows.of(run, Interval.ALL, access))
                        .toList());
        for (int key = 1; key <= 3; key++) {
            for (int run = 1; run <= RUNS; run++) {
                assertThat(rows.key()).isEqualTo(TestStore.key(key));
                watch(rows.whole().data());
                rows.next();
            }
            assertThat(largeArraysKept()).as("after key %d", key).isZero();
        }
        assertThat(rows.hasRow()).isFalse();
    }

    private void watch(byte[] array) {
        if (array.length >= VALUE_BYTES) {
            arrays.add(new WeakReference<>(array));
        }
    }

    private long largeArraysKept() {
        System.gc();
        return arrays.stream().filter(array -> !array.refersTo(null)).count();
    }
}

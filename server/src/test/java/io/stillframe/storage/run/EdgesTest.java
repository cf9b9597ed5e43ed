package io.stillframe.storage.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Key;
import io.stillframe.storage.row.Interval;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EdgesTest {
    private static final byte[] AWKWARD_BYTES = {0, 1, 0x7f, (byte) 0x80, (byte) 0xff};

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void theyCompareLikeTheirKeysAtAnyLengthAndAfterAnySplice() {
        List<Slice> slices = new ArrayList<>();
        Edges edges = Edges.NONE;
        for (int step = 0; step < 2000; step++) {
            int first = random.nextInt(slices.size() + 1);
            int count = random.nextInt(Math.min(4, slices.size() - first) + 1);
            List<Slice> added =
                    Stream.generate(this::randomSlice).limit(random.nextInt(4)).toList();
            edges = edges.spliced(first, count, added);
            slices.subList(first, first + count).clear();
            slices.addAll(first, added);

            Key key = randomKey();
            for (int index = 0; index < slices.size(); index++) {
                Interval interval = slices.get(index).interval();
                assertThat(Integer.signum(edges.compareFirst(index, Edges.Sought.of(key))))
                        .isEqualTo(Integer.signum(interval.start().key().compareTo(key)));
                assertThat(Integer.signum(edges.compareLast(index, Edges.Sought.of(key))))
                        .isEqualTo(Integer.signum(interval.end().key().compareTo(key)));
            }
        }
    }

    private Slice randomSlice() {
        return new Slice(
                null, Interval.of(randomKey()).upTo(Interval.of(randomKey()).end()), 0);
    }

    /** Mostly zeros, which a head's padding must not be taken for. */
    private Key randomKey() {
        byte[] bytes = new byte[1 + random.nextInt(40)];
        bytes[random.nextInt(bytes.length)] = AWKWARD_BYTES[random.nextInt(AWKWARD_BYTES.length)];
        return Key.of(bytes);
    }
}

package io.stillframe.storage.row;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.mvcc.Cursor;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keys here are prefixes of each other, and differ by a zero or a high byte at every place around a digit's edge. */
class MergedRowsTest {
    private static final byte[] ALPHABET = {0, 1, (byte) 0x80, (byte) 0xff};
    private static final Comparator<Version> ORDER =
            Comparator.comparing(Version::key).thenComparingLong(Version::timestamp);

    /** Like a real source, it overwrites a row when it moves on. Each row ends with its array. */
    private static final class Listed extends RowSource {
        private final List<Version> versions;
        private final byte[] buffer = new byte[9000];
        private int index = -1;

        Listed(List<Version> versions) {
            this.versions = versions;
            next();
        }

        @Override
        public void next() {
            Arrays.fill(buffer, (byte) 0x55);
            if (++index == versions.size()) {
                exhaust();
                return;
            }
            int at = buffer.length - Row.bytesOf(versions.get(index));
            Row.write(buffer, at, versions.get(index));
            land(buffer, at);
        }

        @Override
        public void skipTo(Cursor position) {
            while (isBehind(position)) {
                next();
            }
        }

        @Override
        public long skipOverwritten(long bound) {
            while (index + 1 < versions.size() && isUpTo(versions.get(index + 1), key(), bound)) {
                next();
            }
            return 0;
        }
    }

    /** All its rows lie in one array. */
    private static final class Adjacent extends RowSource {
        private final Bytes rows = new Bytes();

        Adjacent(List<Version> versions) {
            for (Version version : versions) {
                int at = rows.extend(Row.bytesOf(version));
                Row.write(rows.array(), at, version);
            }
            landOrEnd(0);
        }

        @Override
        public void next() {
            landOrEnd(at() + rowBytes());
        }

        @Override
        public void skipTo(Cursor position) {
            throw new UnsupportedOperationException();
        }

        @Override
        public int endOfAdjacentRows() {
            return rows.size();
        }

        private void landOrEnd(int rowAt) {
            if (rowAt < rows.size()) {
                land(rows.array(), rowAt);
            } else {
                exhaust();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 7, 16, 45})
    void anyWalkAgreesWithASortedList(int sources) {
        for (int seed = 0; seed < 100; seed++) {
            Random random = new Random(seed);
            List<Version> all = versions(random, seed % 10 == 0 ? 8170 : seed % 13);
            List<List<Version>> dealt = IntStream.range(0, sources)
                    .<List<Version>>mapToObj(_ -> new ArrayList<>())
                    .toList();
            all.forEach(version -> dealt.get(random.nextInt(sources)).add(version));

            walk(new MergedRows(dealt.stream().<RowSource>map(Listed::new).toList()), all, random);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 7, 16})
    void takingLoneRowsLosesNoneAndLeavesTheMergeSound(int sources) {
        int taken = 0;
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            List<Version> all = versions(random, seed % 13);
            int largest = seed % sources;
            List<List<Version>> dealt = Stream.<List<Version>>generate(ArrayList::new)
                    .limit(sources)
                    .toList();
            all.forEach(version -> dealt.get(random.nextInt(4) > 0 ? largest : random.nextInt(sources))
                    .add(version));
            MergedRows rows =
                    new MergedRows(dealt.stream().<RowSource>map(Adjacent::new).toList());

            List<Version> seen = new ArrayList<>();
            while (rows.hasRow()) {
                int before = seen.size();
                long keyNumber = rows.keyNumber();
                rows.offerLoneRows(
                        (data, at) -> random.nextInt(8) > 0 && seen.add(Row.version(data, at, Row.key(data, at))));
                for (int index = before; index < seen.size(); index++) {
                    assertThat(all.get(index + 1).key())
                            .isNotEqualTo(all.get(index).key());
                }
                assertThat(rows.keyNumber() == keyNumber).isEqualTo(seen.size() == before);
                taken += seen.size() - before;
                seen.add(rows.version(rows.key()));
                rows.next();
            }
            assertThat(seen).isEqualTo(all);
        }
        assertThat(taken).isGreaterThan(1000);
    }

    private static void walk(MergedRows rows, List<Version> all, Random random) {
        for (int index = 0; index < all.size(); ) {
            Version expected = all.get(index);
            assertThat(rows.version(rows.key())).isEqualTo(expected);
            long keyNumber = rows.keyNumber();
            index = move(rows, all, index, random);
            if (index < all.size()) {
                assertThat(rows.keyNumber() == keyNumber)
                        .isEqualTo(all.get(index).key().equals(expected.key()));
            }
        }
        assertThat(rows.hasRow()).isFalse();
    }

    /** Gives the index of the version that the rows should now be at. */
    private static int move(MergedRows rows, List<Version> all, int from, Random random) {
        int to = from;
        switch (random.nextInt(8)) {
            case 0 -> {
                to = Math.min(all.size() - 1, from + random.nextInt(4));
                rows.skipTo(new Cursor(all.get(to).key(), all.get(to).timestamp()));
                to++;
            }
            case 1, 2 -> {
                long bound = rows.timestamp() + random.nextInt(all.size());
                rows.skipOverwritten(bound);
                while (to + 1 < all.size()
                        && isUpTo(all.get(to + 1), all.get(from).key(), bound)) {
                    to++;
                }
            }
            default -> {
                rows.next();
                to++;
            }
        }
        return to;
    }

    private static boolean isUpTo(Version version, Key key, long bound) {
        return version.key().equals(key) && version.timestamp() <= bound;
    }

    private static List<Version> versions(Random random, int sharedBytes) {
        List<Version> versions = new ArrayList<>();
        byte[] key = new byte[sharedBytes];
        for (int timestamp = 1; timestamp <= 300; timestamp++) {
            if (random.nextInt(3) == 0) {
                key = Arrays.copyOf(key, sharedBytes + random.nextInt(15));
                if (key.length > sharedBytes) {
                    key[random.nextInt(sharedBytes, key.length)] = ALPHABET[random.nextInt(ALPHABET.length)];
                }
            }
            versions.add(new Version(Key.of(key), timestamp, null));
        }
        versions.sort(ORDER);
        return versions;
    }
}

package io.stillframe.storage.memtable;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import io.stillframe.storage.row.Row;
import java.lang.reflect.Field;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keys whose hashes begin alike are all found, and make no search of the index long. */
class CrowdedKeysTest {
    private static final int SHARED_BITS = 7;
    private static final int KEYS = 10_000;

    /** The last homes wrap round to the index's start. */
    @ParameterizedTest
    @ValueSource(ints = {0, (1 << SHARED_BITS) - 1})
    void theyKeepEveryVersionAndFillNoLongStretch(int start) throws ReflectiveOperationException {
        List<Key> keys = IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> Key.of("k" + number))
                .filter(key -> Row.hash(key) >>> (Long.SIZE - SHARED_BITS) == start)
                .limit(KEYS + 1)
                .toList();
        List<Key> written = keys.subList(1, keys.size());
        OpenMemtable open = new OpenMemtable();
        written.forEach(key -> open.put(new Version(key, 10, key.bytes())));
        MemtableView earlier = open.present();
        written.forEach(key -> open.put(new Version(key, 20, key.bytes())));
        MemtableView view = open.present();

        for (Key key : written) {
            assertThat(view.find(key, Row.hash(key), 30)).isEqualTo(new Version(key, 20, key.bytes()));
            assertThat(view.find(key, Row.hash(key), 15)).isEqualTo(new Version(key, 10, key.bytes()));
            assertThat(earlier.find(key, Row.hash(key), 30)).isEqualTo(new Version(key, 10, key.bytes()));
        }
        assertThat(view.find(keys.getFirst(), Row.hash(keys.getFirst()), 30)).isNull();
        assertThat(view.table().keys()).isEqualTo(KEYS);
        assertThat(filledSlots(view.table())).isLessThan(KEYS / 20);
    }

    private static long filledSlots(Memtable table) throws ReflectiveOperationException {
        Field field = Memtable.class.getDeclaredField("slots");
        field.setAccessible(true);
        AtomicLongArray slots = (AtomicLongArray) field.get(table);
        return IntStream.range(0, slots.length())
                .filter(slot -> slots.get(slot) != 0)
                .count();
    }
}

package io.stillframe.storage.memtable;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import io.stillframe.storage.row.Interval;
import io.stillframe.storage.row.Row;
import io.stillframe.storage.row.RowSource;
import java.lang.reflect.Field;
import java.util.concurrent.atomic.AtomicLongArray;
import org.junit.jupiter.api.Test;

/** Bits flip in what has been applied, and not flushed yet. */
class ChangedMemoryTest {
    private static final String NOTICED = "Check this machine's memory";
    private static final Key KEY = Key.of("balance");
    private static final Version NEWEST = new Version(KEY, 20, new byte[] {1, 2, 3}, 99);

    private final OpenMemtable open = new OpenMemtable();

    @Test
    void noFlippedBitOfARowIsReadScannedOrFlushed() {
        MemtableView view = withTwoVersions();
        byte[] data = view.table().arena().data(view.lastAddress());
        int at = Arena.offset(view.lastAddress());

        for (int bit = (at - Seals.BYTES) * 8; bit < (at + Row.bytesOf(NEWEST)) * 8; bit++) {
            data[bit / 8] ^= (byte) (1 << (bit % 8));
            assertThatThrownBy(() -> view.find(KEY, Row.hash(KEY), 20)).hasMessageContaining(NOTICED);
            assertThatThrownBy(() -> view.sources(_ -> Interval.ALL, Selection.EVERYTHING))
                    .hasMessageContaining(NOTICED);
            assertThatThrownBy(view::allRows).hasMessageContaining(NOTICED);
            data[bit / 8] ^= (byte) (1 << (bit % 8));
        }

        assertThat(view.find(KEY, Row.hash(KEY), 20)).isEqualTo(NEWEST);
    }

    @Test
    void norIsAValueThatChangesAfterItsRowWasSorted() {
        RowSource rows = withTwoVersions().allRows();

        rows.data()[Arena.offset(open.present().lastAddress()) + Row.HEADER_BYTES + KEY.length()]++;

        assertThatThrownBy(rows::next).hasMessageContaining(NOTICED);
    }

    @Test
    void norIsASystemRow() {
        byte[] value = {1};
        open.change(new Change.SetSystem(KEY, value));

        value[0]++;

        assertThatThrownBy(() -> SystemChange.effectOf(open.present().system())).hasMessageContaining(NOTICED);
    }

    @Test
    void aFlippedBitOfTheIndexHidesNoRow() throws ReflectiveOperationException {
        MemtableView view = withTwoVersions();
        AtomicLongArray slots = (AtomicLongArray) fieldOf(view, "slots");

        for (int bit = 0; bit < Long.SIZE; bit++) {
            flipInEach(slots, 1L << bit);
            assertThatThrownBy(() -> view.find(KEY, Row.hash(KEY), 20)).hasMessageContaining(NOTICED);
            flipInEach(slots, 1L << bit);
        }

        assertThat(view.find(KEY, Row.hash(KEY), 20)).isEqualTo(NEWEST);
    }

    @Test
    void aFlippedBitOfAnAddressDropsNoRowFromAFlush() throws ReflectiveOperationException {
        MemtableView view = withRowsOf32Bytes();
        int[] addresses = (int[]) fieldOf(view, "addresses");

        for (int row = 0; row < view.rows(); row++) {
            for (int bit = 0; bit < Integer.SIZE; bit++) {
                addresses[row] ^= 1 << bit;
                assertThatThrownBy(view::allRows).hasMessageContaining(NOTICED);
                addresses[row] ^= 1 << bit;
            }
        }
    }

    @Test
    void aKeyThatChangesAfterItWasSortedHidesNoRowFromAScan() {
        MemtableView view = withRowsOf32Bytes();
        Interval wanted = Interval.of(Key.of("c"));
        view.sources(_ -> wanted, Selection.EVERYTHING);
        int middle = view.table().address(view.rows() / 2);

        view.table().arena().data(middle)[Arena.offset(middle) + Row.HEADER_BYTES] ^= 0x40;

        assertThatThrownBy(() -> view.sources(_ -> wanted, Selection.EVERYTHING))
                .hasMessageContaining(NOTICED);
    }

    @Test
    void aTimestampThatChangesHidesNoRowFromAScan() {
        withRowsOf32Bytes();
        open.put(NEWEST);
        MemtableView view = open.present();

        Row.stamp(view.table().arena().data(view.lastAddress()), Arena.offset(view.lastAddress()), 21);

        assertThatThrownBy(() -> view.sources(_ -> Interval.ALL, Selection.stateAt(20)))
                .hasMessageContaining(NOTICED);
    }

    private static void flipInEach(AtomicLongArray slots, long bit) {
        for (int slot = 0; slot < slots.length(); slot++) {
            slots.set(slot, slots.get(slot) ^ bit);
        }
    }

    private static Object fieldOf(MemtableView view, String name) throws ReflectiveOperationException {
        Field field = Memtable.class.getDeclaredField(name);
        field.setAccessible(true);
        return field.get(view.table());
    }

    private MemtableView withRowsOf32Bytes() {
        for (char key = 'a'; key <= 'p'; key++) {
            open.put(new Version(Key.of(String.valueOf(key)), 10, new byte[32 - Seals.BYTES - Row.HEADER_BYTES - 1]));
        }
        return open.present();
    }

    private MemtableView withTwoVersions() {
        open.put(new Version(KEY, 10, new byte[1]));
        open.put(NEWEST);
        return open.present();
    }
}

package io.stillframe.storage.memtable;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.KnownIssue;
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
        Field field = Memtable.class.getDeclaredField("slots");
        field.setAccessible(true);
        AtomicLongArray slots = (AtomicLongArray) field.get(view.table());

        for (int slot = 0; slot < slots.length(); slot++) {
            slots.updateAndGet(slot, entry -> entry == 0 ? 0 : entry ^ (1L << 40));
        }

        String reason = "the newest version";
        KnownIssue.expectedToFail(
                reason,
                () -> assertThat(view.find(KEY, Row.hash(KEY), 20)).as(reason).isEqualTo(NEWEST));
    }

    private MemtableView withTwoVersions() {
        open.put(new Version(KEY, 10, new byte[1]));
        open.put(NEWEST);
        return open.present();
    }
}

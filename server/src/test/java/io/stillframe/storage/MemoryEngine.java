package io.stillframe.storage;

import io.stillframe.storage.base.Engine;
import io.stillframe.storage.base.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** An engine without threads or files. It remembers each state since its last flush, for a crash to go back to. */
final class MemoryEngine implements Engine {
    /** Like a full write buffer, this many writes flush themselves. */
    private static final int UNFLUSHED_WRITES_MAX = 512;

    private final SplittableRandom priorities;

    /** The durable state, and then each later one. */
    private final List<State> states = new ArrayList<>();

    private volatile State current;

    /** The root of each table. */
    record State(long sequence, Treap[] roots) {
        static final State EMPTY = new State(0, new Treap[Table.values().length]);
    }

    MemoryEngine(State durable) {
        priorities = new SplittableRandom(durable.sequence());
        current = durable;
        states.add(durable);
    }

    /** The states that a crash could leave, oldest first. */
    synchronized List<State> survivableStates() {
        return List.copyOf(states);
    }

    @Override
    public Writes writes() {
        Treap[] roots = current.roots().clone();
        return new Writes() {
            @Override
            public void put(Table table, byte[] row, byte[] header, byte[] body) {
                byte[] value = ByteBuffer.allocate(header.length + body.length)
                        .put(header)
                        .put(body)
                        .array();
                roots[table.ordinal()] = Treap.put(roots[table.ordinal()], row, value, priorities.nextLong());
            }

            @Override
            public void delete(Table table, byte[] row) {
                deleteRange(table, new Bounds(row, Treap.successor(row)));
            }

            @Override
            public void deleteRange(Table table, Bounds bounds) {
                roots[table.ordinal()] = Treap.remove(roots[table.ordinal()], bounds.start(), bounds.end());
            }

            @Override
            public void commit() {
                install(roots);
            }
        };
    }

    @Override
    public View live() {
        return new MemoryView(null);
    }

    @Override
    public View snapshot() {
        return new MemoryView(current);
    }

    @Override
    public synchronized void flush() {
        states.subList(0, states.size() - 1).clear();
    }

    @Override
    public void compact(Table table, Bounds bounds) {}

    @Override
    public long headroomBytes() {
        return 0;
    }

    @Override
    public void shrink(long roomBytes) {}

    @Override
    public void close() {
        flush();
    }

    private synchronized void install(Treap[] roots) {
        if (states.size() > UNFLUSHED_WRITES_MAX) {
            flush();
        }
        current = new State(current.sequence() + 1, roots);
        states.add(current);
    }

    private final class MemoryView implements View {
        private final State pinned;

        MemoryView(State pinned) {
            this.pinned = pinned;
        }

        @Override
        public byte[] get(Table table, byte[] row) {
            Treap found = Treap.atOrAfter(root(table), row);
            return found != null && Arrays.equals(found.row(), row) ? found.value() : null;
        }

        @Override
        public Scanner scan(Table table, Bounds bounds) {
            return new MemoryScanner(root(table), bounds);
        }

        @Override
        public void close() {}

        private Treap root(Table table) {
            return (pinned == null ? current : pinned).roots()[table.ordinal()];
        }
    }

    private static final class MemoryScanner implements Scanner {
        private final Treap root;
        private final Bounds bounds;
        private Treap position;

        MemoryScanner(Treap root, Bounds bounds) {
            this.root = root;
            this.bounds = bounds;
        }

        @Override
        public byte[] seekAtOrAfter(byte[] row) {
            return land(Treap.atOrAfter(root, Arrays.compareUnsigned(row, bounds.start()) < 0 ? bounds.start() : row));
        }

        @Override
        public byte[] next() {
            return seekAtOrAfter(Treap.successor(position.row()));
        }

        @Override
        public ByteBuffer value() {
            return ByteBuffer.wrap(position.value());
        }

        @Override
        public void close() {}

        private byte[] land(Treap node) {
            position = node != null && !node.isBefore(bounds.start()) && node.isBefore(bounds.end()) ? node : null;
            return position == null ? null : position.row();
        }
    }
}

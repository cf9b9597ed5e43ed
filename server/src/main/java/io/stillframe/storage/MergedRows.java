package io.stillframe.storage;

import java.util.List;

/** Several sources as one. Closing it closes them. */
final class MergedRows extends RowSource {
    private final List<RowSource> sources;

    /** A binary heap. A priority queue cannot replace its top in one step, which is all that a merge does. */
    private final RowSource[] heap;

    private int size;

    MergedRows(List<RowSource> sources) {
        this.sources = sources;
        this.heap = new RowSource[sources.size()];
        rebuild();
    }

    static MergedRows of(List<Run> runs) {
        return new MergedRows(runs.stream()
                .<RowSource>map(run -> new RunRows(run, Stretch.ALL, Selection.EVERYTHING))
                .toList());
    }

    @Override
    void next() {
        heap[0].next();
        if (!heap[0].hasRow()) {
            heap[0] = heap[--size];
        }
        sink(0);
        landOnTop();
    }

    @Override
    void skipTo(Cursor position) {
        sources.forEach(source -> source.skipTo(position));
        rebuild();
    }

    /** Each source passes its own versions of the key, so the heap is used once for each source and not for each row. */
    @Override
    long skipOverwritten(Cursor position) {
        long passedBytes = heap[0].skipOverwritten(position);
        while (size > 1 && runnerUp().isBehind(position)) {
            if (runnerUp().precedes(heap[0])) {
                sink(0);
            } else {
                passedBytes += heap[0].scannedBytes();
                next();
            }
            passedBytes += heap[0].skipOverwritten(position);
        }
        landOnTop();
        return passedBytes;
    }

    @Override
    RowSource whole() {
        return heap[0].whole();
    }

    /** The source of the present row. */
    RowSource leader() {
        return heap[0];
    }

    /** The position before the first row that any source but the leader has. */
    Cursor endOfLead() {
        if (size < 2) {
            return Stretch.END;
        }
        return runnerUp().position();
    }

    @Override
    public void close() {
        sources.forEach(RowSource::close);
    }

    private RowSource runnerUp() {
        return size > 2 && heap[2].precedes(heap[1]) ? heap[2] : heap[1];
    }

    private void rebuild() {
        size = 0;
        for (RowSource source : sources) {
            if (source.hasRow()) {
                heap[size++] = source;
            }
        }
        for (int parent = size / 2 - 1; parent >= 0; parent--) {
            sink(parent);
        }
        landOnTop();
    }

    private void sink(int from) {
        int parent = from;
        for (int child = 2 * parent + 1; child < size; child = 2 * parent + 1) {
            if (child + 1 < size && heap[child + 1].precedes(heap[child])) {
                child++;
            }
            if (!heap[child].precedes(heap[parent])) {
                return;
            }
            RowSource risen = heap[child];
            heap[child] = heap[parent];
            heap[parent] = risen;
            parent = child;
        }
    }

    private void landOnTop() {
        if (size == 0) {
            exhaust();
        } else {
            landOn(heap[0]);
        }
    }
}

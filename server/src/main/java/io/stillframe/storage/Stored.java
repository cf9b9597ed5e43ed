package io.stillframe.storage;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** One state of all that is outside the memory tables. Its files stay for as long as anyone has it pinned. */
final class Stored {
    private final List<Run> runs;
    private final Engine.View engine;

    /** Starts with the pin of the {@link Catalog}, which holds it until there is a newer state. */
    private final AtomicInteger pins = new AtomicInteger(1);

    Stored(List<Run> runs, Engine.View engine) {
        this.runs = runs;
        this.engine = engine;
    }

    /** Oldest first. */
    List<Run> runs() {
        return runs;
    }

    Engine.View engine() {
        return engine;
    }

    Version find(Key key, long hash, long asOf) {
        Cursor target = new Cursor(key, asOf);
        for (int i = runs.size() - 1; i >= 0; i--) {
            Version version = runs.get(i).find(target, hash);
            if (version != null) {
                return version;
            }
        }
        byte[] inBase = engine.get(Table.BASE, Rows.of(key));
        return inBase == null ? Version.absent(key) : Rows.fromBase(key, ByteBuffer.wrap(inBase));
    }

    boolean tryPin() {
        return pins.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    void unpin() {
        if (pins.decrementAndGet() == 0) {
            engine.close();
        }
    }

    boolean isPinned() {
        return pins.get() > 0;
    }
}

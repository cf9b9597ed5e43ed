package io.stillframe.range.copy;

import io.stillframe.disk.DiskFailureException;
import io.stillframe.range.peer.PeerMessage.CopyFile;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.storage.Store;
import io.stillframe.storage.run.Parcel;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file of a copy, from its first part until the store adopts it. A restart deletes one that it has not adopted. */
final class IncomingFile {
    private static final Logger LOG = LoggerFactory.getLogger(IncomingFile.class);

    final long id;
    private final LocalNode node;
    private final Store store;
    private final Executor background;

    IncomingFile(LocalNode node, Store store, Executor background) {
        this.node = node;
        this.store = store;
        this.background = background;
        this.id = Parcel.newId(node.random());
    }

    /** Tells, on the range loop, whether the part was written. With its last part the file is durable. */
    void write(CopyFile part, Consumer<Boolean> then) {
        node.offLoop(background, () -> tryWrite(part), then);
    }

    /** Only while no part is being written. */
    void delete() {
        background.execute(() -> store.parcels().delete(id));
    }

    private boolean tryWrite(CopyFile part) {
        try {
            store.parcels().write(id, part.offset(), ByteBuffer.wrap(part.bytes()), part.finished() != null);
            return true;
        } catch (DiskFailureException failure) {
            LOG.warn("A copy of range {} will start again. {}", part.rangeId(), failure.getMessage());
            return false;
        }
    }
}

package io.stillframe.range.copy;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.disk.DiskFailureException;
import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Version;
import io.stillframe.range.apply.StoreWriter;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.storage.Store;
import io.stillframe.storage.row.Fields;
import io.stillframe.storage.run.CopiedSlice;
import io.stillframe.storage.run.Parcel;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The parts of a copy that wait beside the older keys which they will replace. They are files that the store does not list, so a restart
 * deletes them. Callbacks run on the range loop, and one call is made at a time.
 */
final class StagedParts {
    private static final Logger LOG = LoggerFactory.getLogger(StagedParts.class);

    private sealed interface Part {
        long fileId();
    }

    private record Segment(long fileId, CopiedSlice slice) implements Part {}

    private record Rows(long fileId, int bytes, int checksum) implements Part {}

    private final LocalNode node;
    private final Store store;
    private final StoreWriter writer;
    private final Executor background;
    private final RangeDescriptor range;
    private final long gcThreshold;
    private final Deque<Part> parts = new ArrayDeque<>();

    StagedParts(
            LocalNode node,
            Store store,
            StoreWriter writer,
            Executor background,
            RangeDescriptor range,
            long gcThreshold) {
        this.node = node;
        this.store = store;
        this.writer = writer;
        this.background = background;
        this.range = range;
        this.gcThreshold = gcThreshold;
    }

    boolean isEmpty() {
        return parts.isEmpty();
    }

    void add(CopiedSlice slice, long fileId) {
        parts.add(new Segment(fileId, slice));
    }

    /** Tells whether they were written. */
    void add(List<Version> versions, Consumer<Boolean> then) {
        long fileId = Parcel.newId(node.random());
        node.offLoop(background, () -> write(fileId, versions), rows -> {
            rows.ifPresentOrElse(parts::add, () -> delete(fileId));
            then.accept(rows.isPresent());
        });
    }

    private Optional<Rows> write(long fileId, List<Version> versions) {
        byte[] bytes = new ByteWriter(1 << 10)
                .writeList(versions, ByteWriter::writeVersion)
                .toBytes();
        try {
            store.parcels().write(fileId, 0, ByteBuffer.wrap(bytes), true);
            return Optional.of(new Rows(fileId, bytes.length, Fields.checksum(bytes, 0, bytes.length)));
        } catch (DiskFailureException failure) {
            return startAgain(failure.getMessage());
        }
    }

    /** Adds them in their order to the hollow replica, for as long as that is there. Tells whether all were added. */
    void moveIntoStore(BooleanSupplier isWanted, Consumer<Boolean> then) {
        if (parts.isEmpty() || !isWanted.getAsBoolean()) {
            then.accept(isWanted.getAsBoolean());
            return;
        }
        Runnable next = () -> moveIntoStore(isWanted, then);
        switch (parts.remove()) {
            case Segment(long fileId, CopiedSlice slice) ->
                writer.run(stored -> stored.fill(slice, fileId, gcThreshold), next);
            case Rows rows ->
                node.offLoop(background, () -> read(rows), versions -> {
                    delete(rows.fileId());
                    if (versions.isPresent() && isWanted.getAsBoolean()) {
                        writer.run(stored -> stored.fill(range, versions.get(), gcThreshold), next);
                    } else {
                        then.accept(false);
                    }
                });
        }
    }

    private Optional<List<Version>> read(Rows rows) {
        try {
            byte[] bytes = store.parcels().read(rows.fileId(), rows.bytes());
            return Fields.checksum(bytes, 0, bytes.length) == rows.checksum()
                    ? Optional.of(new ByteReader(bytes).readList(ByteReader::readVersion))
                    : startAgain("Some of its rows were damaged on the disk");
        } catch (DiskFailureException | DamagedStoreException failure) {
            return startAgain(failure.getMessage());
        }
    }

    private <T> Optional<T> startAgain(@Nullable String reason) {
        LOG.warn("A copy of range {} will start again. {}", range.id(), reason);
        return Optional.empty();
    }

    void deleteAll() {
        parts.forEach(part -> delete(part.fileId()));
        parts.clear();
    }

    private void delete(long fileId) {
        background.execute(() -> store.parcels().delete(fileId));
    }
}

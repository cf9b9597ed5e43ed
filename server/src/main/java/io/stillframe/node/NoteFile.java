package io.stillframe.node;

import io.stillframe.gateway.cuts.Note;
import io.stillframe.gateway.cuts.NoteStore;
import io.stillframe.runtime.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Notes of Redis transactions on the node's disk. Other nodes keep them too, so a failure is only logged. */
record NoteFile(NodeFiles files, NodeDisk disk) implements NoteStore {
    private static final Logger LOG = LoggerFactory.getLogger(NoteFile.class);
    private static final int FORMAT = 1;

    record Saved(int format, List<Note> notes) {}

    @Override
    public CompletableFuture<List<Note>> load() {
        return files.<List<Note>>run(() -> {
                    byte[] content = disk.read(NodeDisk.Item.TRANSACTIONS);
                    return content == null
                            ? List.of()
                            : CheckedFile.decode(content, Saved.class).notes();
                })
                .exceptionally(failure -> {
                    LOG.warn("The notes of Redis transactions cannot be read: {}", Futures.messageOf(failure));
                    return List.of();
                });
    }

    @Override
    public CompletableFuture<Void> save(List<Note> notes) {
        return files.run(() -> {
                    disk.write(NodeDisk.Item.TRANSACTIONS, CheckedFile.encode(new Saved(FORMAT, notes)));
                    return this;
                })
                .exceptionally(failure -> {
                    LOG.warn("The notes of Redis transactions cannot be saved: {}", Futures.messageOf(failure));
                    return this;
                })
                .thenAccept(_ -> {});
    }
}

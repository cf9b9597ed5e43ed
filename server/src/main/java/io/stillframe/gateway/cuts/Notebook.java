package io.stillframe.gateway.cuts;

import io.stillframe.environment.Feature;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.meta.Cluster;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A keeper's notes. A topic is on its disk before it answers, so notes outlast a restart of all nodes. */
final class Notebook {
    /** A topic that comes back within this time costs no write. */
    private static final long SETTLING_NANOS = Duration.ofSeconds(5).toNanos();

    /** All notes are written whenever one changes. */
    private static final long PRINT_BYTES_MAX = 8 << 20;

    private static final byte[] WITHHELD = {};

    /** With {@code isLast}, the node is stopping. */
    record KeepNote(Note note, boolean isLast) implements Call<Call.Ok> {}

    record FetchNotes() implements Call<Notes> {}

    /** A keeper that {@code isNew} has started within the last minute, perhaps on an old or empty disk. */
    record Notes(List<Note> notes, boolean isNew) {}

    private static final class Entry {
        Note note;
        byte @Nullable [] prints;
        long heardNanos;
        long changedNanos;

        /** The note's topics, and those that it has had lately. */
        List<Topic> onDisk;

        CompletableFuture<?> saved = CompletableFuture.allOf();

        Entry(Note note, List<Topic> onDisk, long heardNanos) {
            this.note = withoutPrints(note);
            this.onDisk = onDisk;
            this.heardNanos = heardNanos;
            changedNanos = heardNanos;
        }
    }

    private final Cluster cluster;
    private final MemoryBudget budget;
    private final Rounds<Call.Ok> saves;
    private final Map<Long, Entry> byRun = new LinkedHashMap<>();
    private long printBytes;

    Notebook(Cluster cluster, NoteStore store, MemoryBudget budget) {
        this.cluster = cluster;
        this.budget = budget;
        long startNanos = cluster.loop().nanoTime();
        saves = new Rounds<>(() -> store.save(toSave()).thenApply(_ -> new Call.Ok()));
        CompletableFuture<Void> loaded = store.load().thenAccept(notes -> {
            for (Note note : notes) {
                Entry entry = new Entry(note, note.topics(), cluster.loop().nanoTime());
                byRun.put(note.run(), entry);
                setPrints(entry, note.prints());
            }
        });
        cluster.handle(KeepNote.class, Role.NODE, call -> loaded.thenCompose(_ -> keep(call)));
        cluster.handle(
                FetchNotes.class,
                Role.NODE,
                _ -> loaded.thenApply(_ -> new Notes(
                        byRun.values().stream().map(entry -> entry.note).toList(),
                        cluster.loop().nanoTime() - startNanos < Cuts.MEMORY.toNanos())));
    }

    /** Those that the process left when it stopped, if they are here. */
    byte @Nullable [] printsOf(long run) {
        Entry entry = byRun.get(run);
        return entry == null ? null : entry.prints;
    }

    /** A node that no longer renews its note is gone, and a minute later so is the doubt about its transactions. */
    void tidy() {
        long nowNanos = cluster.loop().nanoTime();
        for (Entry entry : List.copyOf(byRun.values())) {
            // A former source's note comes before the opening, and is needed for a minute after it.
            int minutes = entry.note.node() == Note.FORMER_SOURCE ? 2 : 1;
            if (nowNanos - entry.heardNanos > minutes * Cuts.MEMORY.toNanos()) {
                byRun.remove(entry.note.run());
                setPrints(entry, null);
                setOnDisk(entry, List.of());
            } else if (nowNanos - entry.changedNanos > SETTLING_NANOS) {
                setOnDisk(entry, entry.note.topics());
            }
        }
    }

    private CompletableFuture<Call.Ok> keep(KeepNote call) {
        Note note = call.note();
        long nowNanos = cluster.loop().nanoTime();
        Entry entry = byRun.computeIfAbsent(note.run(), _ -> new Entry(note, List.of(), nowNanos));
        if (entry.note.sequence() <= note.sequence()) {
            if (!entry.note.topics().equals(note.topics())) {
                entry.changedNanos = nowNanos;
            }
            entry.note = withoutPrints(note);
            entry.heardNanos = nowNanos;
            setPrints(entry, note.prints());
            if (note.prints() != null) {
                // So that it is saved even if its topics are the same.
                entry.onDisk = List.of();
            }
            setOnDisk(
                    entry,
                    call.isLast()
                            ? note.topics()
                            : Stream.concat(entry.onDisk.stream(), note.topics().stream())
                                    .distinct()
                                    .toList());
        }
        return entry.saved.thenApply(_ -> new Call.Ok());
    }

    /** Without room for them, any transaction passes for a repeat. */
    private void setPrints(Entry entry, byte @Nullable [] prints) {
        if (entry.prints != null) {
            budget.release(entry.prints.length);
            printBytes -= entry.prints.length;
            entry.prints = null;
        }
        if (prints != null
                && printBytes + prints.length <= PRINT_BYTES_MAX
                && budget.heldBytes() + prints.length <= budget.limitBytes()) {
            budget.take(prints.length);
            printBytes += prints.length;
            entry.prints = prints;
        }
    }

    private static Note withoutPrints(Note note) {
        return note.prints() == null ? note : note.withPrints(WITHHELD);
    }

    private void setOnDisk(Entry entry, List<Topic> topics) {
        if (cluster.has(Feature.TRANSACTION_NOTES)
                && !(topics.containsAll(entry.onDisk) && entry.onDisk.containsAll(topics))) {
            entry.onDisk = topics;
            entry.saved = saves.join();
        }
    }

    private List<Note> toSave() {
        return byRun.values().stream()
                .filter(entry -> !entry.onDisk.isEmpty())
                .map(entry -> new Note(entry.note.node(), entry.note.run(), Note.UNORDERED, entry.onDisk, entry.prints))
                .toList();
    }
}

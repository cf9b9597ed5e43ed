package io.stillframe.backup.readback;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.archive.prune.Evidence;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.tasks.Crew;
import io.stillframe.backup.tasks.Spread;
import io.stillframe.backup.tasks.Task;
import io.stillframe.backup.work.JobRate;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.Trouble;
import io.stillframe.meta.Changes;
import io.stillframe.meta.MetaTable;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the {@link Evidence} for one kind of deletion of one schedule.
 *
 * <p>A backup replaces others only once every byte of it has been read and checked, and that happens when they are due
 * to go, not when it was written, since a month may lie between. One node would need a day for a full of 40 TB. So all
 * nodes share it, each as fast as it writes a backup, and a row says how far they have come. A new coordinator goes on
 * from there, and so does the next try after damage, which therefore costs little. journal/safe-deletion.md has the
 * options that lost.
 */
public final class ReadBacks implements AutoCloseable {
    /** Enough that an incremental is still known when the round that reaches into the next one is folded. */
    private static final int REMEMBERED_MAX = 128;

    private static final Duration SAVE_EVERY = Duration.ofSeconds(5);

    /** A worker's answer takes seconds however small the backup, and rounds can be folded more often than that. */
    private static final int BACKUPS_AT_ONCE_WITH_WORKERS = 16;

    /** How long readings count once no other follows them, as when the store refuses the deletion. */
    private static final Duration SHELF_LIFE = Duration.ofDays(1);

    /** @param at when the reading came that far */
    record Progress(Key readUpTo, long at) {}

    private final Term term;
    private final Crew crew;
    private final MetaTable<Progress> rows;
    private final String prefix;
    private final SequencedSet<String> sound = new LinkedHashSet<>();
    private final Map<Spread, CompletableFuture<Void>> readings = new LinkedHashMap<>();
    private @Nullable String trouble;
    private long lastReadAt;
    private boolean closed;

    public ReadBacks(Term term, Crew crew, long schedule, String purpose) {
        this.crew = crew;
        this.term = term;
        this.rows = table(term);
        this.prefix = prefixOf(schedule) + purpose + ".";
    }

    /** Adds to the commit that drops the schedule. */
    public static void forget(Term term, long schedule, Changes changes) {
        MetaTable<Progress> rows = table(term);
        rows.rows(prefixOf(schedule)).keySet().forEach(key -> changes.delete(rows, key));
    }

    public Evidence evidence() {
        if (isStale(lastReadAt)) {
            spend();
        }
        return new Evidence(sound);
    }

    /** The deletion is done, or is no longer due. The next may be days away, and must not rest on these readings. */
    public void spend() {
        sound.clear();
    }

    /** Reads what a deletion has asked for, and says whether there is more evidence now. It never fails. */
    public CompletableFuture<Boolean> supply(Location location, Evidence asked) {
        List<String> wanted = asked.wanted();
        if (wanted.isEmpty()) {
            // A running job or a reader's hold may only have put the deletion off, so progress stays.
            trouble = null;
            return completedFuture(false);
        }
        forgetOldest(asked);
        keepProgressOf(wanted);
        List<String> troubles = new ArrayList<>();
        return readAll(location, wanted, troubles).thenApply(_ -> {
            trouble = troubles.isEmpty() ? null : troubles.getFirst();
            keepProgressOf(wanted.stream().filter(id -> !sound.contains(id)).toList());
            boolean more = troubles.size() < wanted.size();
            lastReadAt = more ? term.time() : lastReadAt;
            return more;
        });
    }

    /** Why the last that was asked for could not all be supplied. */
    public @Nullable String trouble() {
        return trouble;
    }

    @Override
    public void close() {
        closed = true;
        List.copyOf(readings.values()).forEach(reading -> reading.cancel(false));
    }

    private CompletableFuture<Void> readAll(Location location, List<String> ids, List<String> troubles) {
        CompletableFuture<Void> done = CompletableFuture.allOf();
        int atOnce = crew.liveWorkers() > 0 ? BACKUPS_AT_ONCE_WITH_WORKERS : 1;
        for (List<String> some :
                ids.stream().gather(Gatherers.windowFixed(atOnce)).toList()) {
            done = done.thenCompose(_ -> CompletableFuture.allOf(some.stream()
                    .map(id -> Futures.attempt(() -> read(location, id))
                            .handle((_, failure) -> failure == null
                                    ? sound.add(id)
                                    : troubles.add(Trouble.of(failure).reason())))
                    .toArray(CompletableFuture[]::new)));
        }
        return done;
    }

    private CompletableFuture<Void> read(Location location, String id) {
        Key from = readUpTo(id);
        int nodes = term.leader().nodes().size();
        return term.archives()
                .call(location, archive -> archive.deletions().readBack(id).spans(from, nodes))
                .thenCompose(spans -> {
                    if (isOver()) {
                        return Futures.failed(ErrorCode.UNAVAILABLE, "the reading was stopped");
                    }
                    return spread(id, spans);
                });
    }

    private CompletableFuture<Void> spread(String id, List<Span> spans) {
        Spread spread = new Spread(
                crew, spans.stream().map(span -> new Task.ReadBack(id, span)).toList(), JobRate.USUAL, (_, _) -> {});
        Runnable saveProgress = () -> {
            if (!isOver() && term.leader().isLeading() && spread.firstUnanswered() < spans.size()) {
                save(id, spans.get(spread.firstUnanswered()).start());
            }
        };
        Loop.Timer saving = term.cluster().loop().repeat(SAVE_EVERY, saveProgress);
        CompletableFuture<Void> reading = spread.start();
        readings.put(spread, reading);
        reading.whenComplete((_, _) -> readings.remove(spread));
        return reading.whenComplete((_, _) -> saving.cancel()).exceptionally(failure -> {
            saveProgress.run();
            Trouble why = Trouble.of(failure);
            throw new StillframeException(
                    ErrorCode.ERR,
                    why.fatal()
                            ? Evidence.refusal(id, why.reason())
                            : "backup " + id + " could not be read back: " + why.reason());
        });
    }

    /** Keeps all that one deletion needs, however many, or it would never have them together. */
    private void forgetOldest(Evidence asked) {
        List<String> spare = sound.stream().filter(id -> !asked.wasAskedFor(id)).toList();
        spare.subList(0, Math.max(0, spare.size() - REMEMBERED_MAX)).forEach(sound::remove);
    }

    private void save(String id, Key reached) {
        if (!reached.isEmpty() && !reached.equals(readUpTo(id))) {
            term.leader()
                    .changes()
                    .put(rows, prefix + id, new Progress(reached, term.time()))
                    .commit();
        }
    }

    private Key readUpTo(String id) {
        Progress progress = rows.get(prefix + id);
        return progress == null || isStale(progress.at()) ? Key.EMPTY : progress.readUpTo();
    }

    private boolean isStale(long readAt) {
        return term.time() - readAt > SHELF_LIFE.toNanos();
    }

    private void keepProgressOf(List<String> ids) {
        for (String key :
                isOver() ? List.<String>of() : List.copyOf(rows.rows(prefix).keySet())) {
            if (!ids.contains(key.substring(prefix.length()))) {
                term.leader().changes().delete(rows, key).commit();
            }
        }
    }

    private boolean isOver() {
        return closed || term.leader().ended().isDone();
    }

    private static MetaTable<Progress> table(Term term) {
        return term.leader().table("read-backs.1", Progress.class);
    }

    private static String prefixOf(long schedule) {
        return Term.rowKey(schedule) + ".";
    }
}

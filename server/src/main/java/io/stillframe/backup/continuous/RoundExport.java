package io.stillframe.backup.continuous;

import io.stillframe.archive.ChainBroken;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.Piece;
import io.stillframe.backup.export.DestinationCheck;
import io.stillframe.backup.jobs.LoadedRows;
import io.stillframe.backup.jobs.Portion;
import io.stillframe.backup.jobs.ReadTimes;
import io.stillframe.backup.jobs.Term;
import io.stillframe.backup.work.Extent;
import io.stillframe.backup.work.ExtentDispatcher;
import io.stillframe.backup.work.OpenCollection;
import io.stillframe.backup.work.Output;
import io.stillframe.backup.work.Work;
import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes one round: an ordinary incremental, exported by the same workers under the same admission as a job's. But it
 * leaves out the ranges that did not change, and has no row and no checkpoints. If it is cut short, the next round
 * starts from the same time.
 */
final class RoundExport {
    /** It holds no key, since none is empty. */
    private static final Span ANCHOR = new Span(Key.EMPTY, Key.EMPTY.next());

    private final Term term;
    private final ReadTimes times;
    private final OpenCollection collection;
    private final String id;
    private final LongSupplier serials;
    private final Setbacks setbacks;
    private final List<Piece> pieces = new ArrayList<>();
    private @Nullable ExtentDispatcher dispatcher;
    private @Nullable LoadedRows ahead;
    private long advancedAtNanos;
    private boolean stopped;

    RoundExport(
            Term term, ReadTimes times, OpenCollection collection, String id, LongSupplier serials, Setbacks setbacks) {
        this.term = term;
        this.times = times;
        this.collection = collection;
        this.id = id;
        this.serials = serials;
        this.setbacks = setbacks;
    }

    /** Exports the rows ahead of the rest. The window must then start after they were loaded, and end as they appear. */
    CompletableFuture<Void> beginWith(LoadedRows rows, long stream) {
        ahead = rows;
        advancedAtNanos = nowNanos();
        return mark(new SplittableRandom(term.random().nextLong()))
                .thenCompose(_ -> dispatch(stream, rows.selection(), List.of(rows.span()), pieces));
    }

    /**
     * Completes once the manifest is stored. Its time must have been {@linkplain ReadTimes#useForRound committed}. A
     * round that has nothing to follow could not be restored, so it calls {@code onGap} and fails instead.
     *
     * @param stream stands in for a job's number on the nodes, which keep one assignment for each
     */
    CompletableFuture<Void> run(long from, long asOf, long stream, Configuration configuration, Runnable onGap) {
        RandomGenerator random = new SplittableRandom(term.random().nextLong());
        List<Portion> portions = times.portions(Selection.changes(from, asOf));
        BackupSpec spec = new BackupSpec(
                id,
                term.cluster().clusterId(),
                Kind.INCREMENTAL,
                from,
                asOf,
                times.restoresDuring(from, asOf),
                configuration);
        CompletableFuture<List<Span>> changed =
                ChangeSurvey.changedSpans(term, from, asOf).thenApply(RoundExport::withAnchor);
        return (ahead == null ? mark(random) : requireUnchanged(ahead, asOf, stream))
                .thenCompose(_ -> changed)
                .thenCompose(spans -> export(from, stream, portions, spans))
                .thenCompose(_ -> collection.run(archive -> archive.publishInChain(spec, List.of(), pieces, random)))
                .exceptionallyCompose(failure -> {
                    if (!(Futures.unwrap(failure) instanceof ChainBroken)) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    onGap.run();
                    return Futures.failed(
                            ErrorCode.UNAVAILABLE, "a backup to replace those that were deleted or damaged");
                });
    }

    /** Whether none of the rows that it began with have been stored for so long. */
    boolean hasStalledFor(Duration time) {
        return ahead != null && nowNanos() - advancedAtNanos > time.toNanos();
    }

    /** The time of the rows that it began with, if any. */
    LongStream loadTime() {
        return Stream.ofNullable(ahead).mapToLong(LoadedRows::at);
    }

    @Nullable
    String waitingFor() {
        return dispatcher == null ? null : dispatcher.waitingFor();
    }

    /** Its files go once a wider backup covers its window. */
    void stop() {
        stopped = true;
        if (dispatcher != null) {
            dispatcher.stop();
        }
    }

    private CompletableFuture<Void> mark(RandomGenerator random) {
        String clusterId = term.cluster().clusterId();
        return collection.run(archive -> {
            DestinationCheck.requireCollection(archive, collection.location());
            archive.marks().markInExisting(clusterId, id, random);
        });
    }

    /** A load that a frozen node repeats gets in for as long as the fence stands. */
    private CompletableFuture<Void> requireUnchanged(LoadedRows rows, long asOf, long stream) {
        List<Piece> since = new ArrayList<>();
        return dispatch(stream, Selection.changes(rows.at(), asOf), List.of(rows.span()), since)
                .thenRun(() -> {
                    if (since.stream().anyMatch(piece -> piece.section() != null)) {
                        throw new StillframeException(
                                ErrorCode.UNAVAILABLE, "the rows of job " + rows.job() + " to be exported again");
                    }
                });
    }

    private CompletableFuture<Void> export(long from, long stream, List<Portion> portions, List<Span> changed) {
        Map<Selection, List<Span>> passes = new LinkedHashMap<>();
        List<Span> read = new ArrayList<>();
        for (Portion portion : portions) {
            if (ahead != null && ahead.span().contains(portion.span())) {
                read.add(portion.span());
            } else if (portion.selection() != null) {
                List<Span> spans = toRead(from, portion.span(), portion.selection(), changed);
                passes.computeIfAbsent(portion.selection(), _ -> new ArrayList<>())
                        .addAll(spans);
                read.addAll(spans);
            }
        }
        ChangeSurvey.outside(read)
                .forEach(span -> pieces.add(new Piece(Cursor.at(span.start()), Cursor.at(span.end()), null)));
        CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
        for (Map.Entry<Selection, List<Span>> pass : passes.entrySet()) {
            done = done.thenCompose(_ -> dispatch(stream, pass.getKey(), pass.getValue(), pieces));
        }
        return done;
    }

    /**
     * Quiet ranges get no log entry, so nothing in them keeps a later write above the round's time. Cluster time does,
     * and after every node has restarted it resumes above each range's log. So every round seals one range.
     */
    private static List<Span> withAnchor(List<Span> changed) {
        return !changed.isEmpty() && changed.getFirst().start().isEmpty()
                ? changed
                : Stream.concat(Stream.of(ANCHOR), changed.stream()).toList();
    }

    /** After a restore, its keys are read whole, however early they were loaded. */
    private static List<Span> toRead(long from, Span portion, Selection selection, List<Span> changed) {
        return selection.withBase() || selection.from() < from
                ? List.of(portion)
                : changed.stream()
                        .filter(portion::overlaps)
                        .map(portion::intersect)
                        .toList();
    }

    private CompletableFuture<Void> dispatch(long stream, Selection selection, List<Span> spans, List<Piece> into) {
        CompletableFuture<Void> finished = new CompletableFuture<>();
        if (stopped) {
            return finished;
        }
        dispatcher = new ExtentDispatcher(
                term.cluster(),
                term.leader(),
                stream,
                new Work.Export(collection.location(), id, selection),
                spans.stream().map(Extent::of).toList(),
                serials,
                new ExtentDispatcher.Listener() {
                    @Override
                    public void onOutputs(List<Output> outputs) {
                        advancedAtNanos = nowNanos();
                        into.addAll(Output.piecesOf(outputs));
                    }

                    @Override
                    public void onSetback(int node) {
                        setbacks.add(node);
                    }

                    @Override
                    public long distrustOf(int node) {
                        return setbacks.distrustOf(node);
                    }

                    @Override
                    public void onFinished() {
                        finished.complete(null);
                    }

                    @Override
                    public void onFailed(String reason) {
                        finished.completeExceptionally(new StillframeException(ErrorCode.ERR, reason));
                    }
                });
        return finished;
    }

    private long nowNanos() {
        return term.cluster().loop().nanoTime();
    }
}

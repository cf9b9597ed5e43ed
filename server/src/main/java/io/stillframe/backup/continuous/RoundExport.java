package io.stillframe.backup.continuous;

import io.stillframe.archive.ChainBroken;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.Piece;
import io.stillframe.archive.format.RoundId;
import io.stillframe.backup.export.DestinationCheck;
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
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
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
    private final RoundId id;
    private final long stream;
    private final LongSupplier serials;
    private final Setbacks setbacks;
    private final List<Piece> pieces = new ArrayList<>();
    private @Nullable ExtentDispatcher dispatcher;
    private boolean stopped;

    /** {@code stream} stands in for a job's number on the nodes, which keep one assignment for each. */
    RoundExport(
            Term term,
            ReadTimes times,
            OpenCollection collection,
            RoundId id,
            long stream,
            LongSupplier serials,
            Setbacks setbacks) {
        this.term = term;
        this.times = times;
        this.collection = collection;
        this.id = id;
        this.stream = stream;
        this.serials = serials;
        this.setbacks = setbacks;
    }

    RoundId id() {
        return id;
    }

    /**
     * Completes once the manifest is stored. Its time must have been {@linkplain ReadTimes#useForRound committed}. A
     * round that has nothing to follow could not be restored, so it calls {@code onGap} and fails instead.
     */
    CompletableFuture<Void> run(Configuration configuration, Runnable onGap) {
        RandomGenerator random = new SplittableRandom(term.random().nextLong());
        List<Portion> portions = times.portions(Selection.changes(id.from(), id.asOf()));
        BackupSpec spec = new BackupSpec(
                id.toString(),
                id.clusterId(),
                Kind.INCREMENTAL,
                id.from(),
                id.asOf(),
                times.restoresDuring(id.from(), id.asOf()),
                configuration);
        CompletableFuture<List<Span>> changed =
                ChangeSurvey.changedSpans(term, id.from(), id.asOf()).thenApply(RoundExport::withAnchor);
        return collection
                .run(archive -> {
                    DestinationCheck.requireCollection(archive, collection.location());
                    archive.marks().markInExisting(id.clusterId(), spec.id(), random);
                })
                .thenCompose(_ -> changed)
                .thenCompose(spans -> export(portions, spans))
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

    private CompletableFuture<Void> export(List<Portion> portions, List<Span> changed) {
        Map<Selection, List<Span>> passes = new LinkedHashMap<>();
        List<Span> read = new ArrayList<>();
        for (Portion portion : portions) {
            if (portion.selection() != null) {
                List<Span> spans = toRead(portion.span(), portion.selection(), changed);
                passes.computeIfAbsent(portion.selection(), _ -> new ArrayList<>())
                        .addAll(spans);
                read.addAll(spans);
            }
        }
        ChangeSurvey.outside(read)
                .forEach(span -> pieces.add(new Piece(Cursor.at(span.start()), Cursor.at(span.end()), null)));
        CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
        for (Map.Entry<Selection, List<Span>> pass : passes.entrySet()) {
            done = done.thenCompose(_ -> dispatch(pass.getKey(), pass.getValue()));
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
    private List<Span> toRead(Span portion, Selection selection, List<Span> changed) {
        return selection.withBase() || selection.from() < id.from()
                ? List.of(portion)
                : changed.stream()
                        .filter(portion::overlaps)
                        .map(portion::intersect)
                        .toList();
    }

    private CompletableFuture<Void> dispatch(Selection selection, List<Span> spans) {
        CompletableFuture<Void> finished = new CompletableFuture<>();
        if (stopped) {
            return finished;
        }
        dispatcher = new ExtentDispatcher(
                term.cluster(),
                term.leader(),
                stream,
                new Work.Export(collection.location(), id.toString(), selection),
                spans.stream().map(Extent::of).toList(),
                serials,
                new ExtentDispatcher.Listener() {
                    @Override
                    public void onOutputs(List<Output> outputs) {
                        pieces.addAll(Output.piecesOf(outputs));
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
}

package io.stillframe.backup.continuous;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.archive.ChainBroken;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.Piece;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.format.RunningRestore;
import io.stillframe.backup.export.DestinationCheck;
import io.stillframe.backup.jobs.ledger.ReadTimes;
import io.stillframe.backup.jobs.state.Portion;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.Extent;
import io.stillframe.backup.work.ExtentDispatcher;
import io.stillframe.backup.work.OpenCollection;
import io.stillframe.backup.work.Output;
import io.stillframe.backup.work.RoundNumbers;
import io.stillframe.backup.work.Work;
import io.stillframe.environment.Feature;
import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import java.util.ArrayList;
import java.util.Comparator;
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
 *
 * <p>Keys open as soon as a restore or an import has loaded them, and no later moment can be restored without those
 * rows. So the shortest round reads such keys in a pass of their own, which may go as fast as their loading could. So may all of a
 * recovered cluster's first rounds.
 */
final class RoundExport {
    /** It holds no key, since none is empty. */
    private static final Span ANCHOR = new Span(Key.EMPTY, Key.EMPTY.next());

    /** @param stream stands in for a job's number on the nodes, which keep one assignment for each */
    private record Pass(long stream, Selection selection) {}

    private final Term term;
    private final ReadTimes times;
    private final OpenCollection collection;
    private final long schedule;
    private final RoundId id;
    private final boolean hasHeadStart;
    private final LongSupplier serials;
    private final Setbacks setbacks;
    private final List<Piece> pieces = new ArrayList<>();
    private @Nullable ExtentDispatcher dispatcher;
    private boolean stopped;
    private boolean savedAsEmpty;

    RoundExport(
            Term term,
            ReadTimes times,
            OpenCollection collection,
            long schedule,
            RoundId id,
            boolean hasHeadStart,
            LongSupplier serials,
            Setbacks setbacks) {
        this.hasHeadStart = hasHeadStart;
        this.term = term;
        this.times = times;
        this.collection = collection;
        this.schedule = schedule;
        this.id = id;
        this.serials = serials;
        this.setbacks = setbacks;
    }

    /**
     * Completes once the manifest is stored. Its time must have been {@linkplain ReadTimes#useForRound committed}. A
     * round that has nothing to follow could not be restored, so it calls {@code onGap} and fails instead.
     *
     * @param ifEmpty what to publish in its place if nothing has changed. Nothing did between the two rounds' starts
     */
    CompletableFuture<Void> run(Configuration configuration, @Nullable RoundId ifEmpty, Runnable onGap) {
        CompletableFuture<List<Span>> changed = ChangeSurvey.changedSpans(term, id.from(), id.asOf());
        if (ifEmpty == null) {
            return run(configuration, changed, onGap);
        }
        return changed.thenCompose(
                        spans -> spans.isEmpty() ? publishEmpty(ifEmpty, configuration) : completedFuture(false))
                .exceptionally(_ -> false)
                .thenCompose(published -> {
                    savedAsEmpty = published;
                    return published || stopped ? CompletableFuture.allOf() : run(configuration, changed, onGap);
                });
    }

    /** Whether it is complete, under the id that it was given for that case. */
    boolean savedAsEmpty() {
        return savedAsEmpty;
    }

    /** Of one that is complete. */
    boolean foundChanges() {
        return pieces.stream().anyMatch(piece -> piece.section() != null) || overlapsRestore(id);
    }

    /** A read of the first key seals its range, as the export of the {@linkplain #withAnchor anchor} does. */
    private CompletableFuture<Boolean> publishEmpty(RoundId empty, Configuration configuration) {
        if (overlapsRestore(empty) || stopped) {
            return completedFuture(false);
        }
        BackupSpec spec = specOf(empty, configuration);
        RandomGenerator random = new SplittableRandom(term.random().nextLong());
        return term.sender()
                .apply(new Request.Get(List.of(ANCHOR.end()), empty.asOf()))
                .thenComposeAsync(
                        answer -> answer instanceof Response.Values && !stopped
                                ? collection.call(archive -> archive.emptyRounds()
                                        .publish(spec, collection.location().id(), random))
                                : completedFuture(false),
                        term.cluster().loop());
    }

    private boolean overlapsRestore(RoundId round) {
        return Idleness.overlapsRestore(times, round.from(), round.asOf());
    }

    private BackupSpec specOf(RoundId round, Configuration configuration) {
        return new BackupSpec(
                round.toString(),
                round.clusterId(),
                Kind.INCREMENTAL,
                round.from(),
                round.asOf(),
                times.restoresDuring(round.from(), round.asOf()),
                configuration);
    }

    private CompletableFuture<Void> run(
            Configuration configuration, CompletableFuture<List<Span>> changed, Runnable onGap) {
        long from = id.from();
        long asOf = id.asOf();
        RandomGenerator random = new SplittableRandom(term.random().nextLong());
        List<Portion> portions = times.portions(Selection.changes(from, asOf));
        BackupSpec spec = specOf(id, configuration);
        boolean leavesTrace = term.cluster().has(Feature.REACH_NOTES);
        return mark(random)
                .thenCompose(_ -> changed)
                .thenCompose(spans -> export(portions, withAnchor(spans), spec.restoresRunning()))
                .thenCompose(_ -> collection.run(archive -> {
                    archive.publishInChain(spec, List.of(), pieces, random);
                    if (leavesTrace) {
                        archive.traces().noteListed(spec);
                    }
                }))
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

    private CompletableFuture<Void> mark(RandomGenerator random) {
        String clusterId = term.cluster().clusterId();
        return collection.run(archive -> {
            DestinationCheck.requireCollection(archive, collection.location());
            archive.marks().markInExisting(clusterId, id.toString(), random);
        });
    }

    private CompletableFuture<Void> export(List<Portion> portions, List<Span> changed, List<RunningRestore> restores) {
        List<Span> loaded = restores.stream()
                .filter(restore -> id.level() == 0 && restore.window().last() >= id.from())
                .map(RunningRestore::span)
                .sorted(Comparator.comparing(Span::start))
                .toList();
        List<Span> notLoaded = hasHeadStart ? List.of() : ChangeSurvey.outside(loaded);
        Map<Pass, List<Span>> passes = new LinkedHashMap<>();
        List<Span> read = new ArrayList<>();
        for (Portion portion : portions) {
            if (portion.selection() != null) {
                List<Span> spans = toRead(portion.span(), portion.selection(), changed);
                passes.computeIfAbsent(
                                new Pass(RoundNumbers.of(schedule, id.level()), portion.selection()),
                                _ -> new ArrayList<>())
                        .addAll(within(notLoaded, spans));
                passes.computeIfAbsent(
                                new Pass(RoundNumbers.ofLoadedRows(schedule), portion.selection()),
                                _ -> new ArrayList<>())
                        .addAll(within(ChangeSurvey.outside(notLoaded), spans));
                read.addAll(spans);
            }
        }
        passes.values().removeIf(List::isEmpty);
        ChangeSurvey.outside(read)
                .forEach(span -> pieces.add(new Piece(Cursor.at(span.start()), Cursor.at(span.end()), null)));
        CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
        for (Map.Entry<Pass, List<Span>> pass : passes.entrySet()) {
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
                : within(List.of(portion), changed);
    }

    private static List<Span> within(List<Span> bounds, List<Span> spans) {
        return spans.stream()
                .flatMap(span -> bounds.stream().filter(span::overlaps).map(span::intersect))
                .toList();
    }

    private CompletableFuture<Void> dispatch(Pass pass, List<Span> spans) {
        CompletableFuture<Void> finished = new CompletableFuture<>();
        if (stopped) {
            return finished;
        }
        dispatcher = new ExtentDispatcher(
                term.cluster(),
                term.leader(),
                pass.stream(),
                new Work.Export(collection.location(), id.toString(), pass.selection()),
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

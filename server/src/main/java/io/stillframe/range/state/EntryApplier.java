package io.stillframe.range.state;

import static io.stillframe.runtime.Invariants.check;
import static java.util.Objects.requireNonNull;

import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FailureKind;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.raft.Entry;
import io.stillframe.raft.Membership;
import io.stillframe.range.hold.Holds;
import io.stillframe.storage.Store;
import io.stillframe.storage.row.Clearing;
import io.stillframe.storage.run.Parcel;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Applies one {@link ApplyTask} to its range's state and to a batch.
 *
 * <p>Every replica must reach the same result, so nothing here may depend on the node: not its clock, its cache, or how
 * far its GC has come. An entry that was valid when proposed may no longer be, after a split or a freeze, and then has
 * no effect. A write whose keys are not in memory stops the task, since the writer never waits for the disk. See
 * {@code journal/at-most-once-writes.md}.
 */
final class EntryApplier {
    private static final WriteOutcome FENCED = new WriteOutcome.Answer(Fences.REFUSAL);
    private static final WriteOutcome EXPIRED_UNLOADED =
            new WriteOutcome.Answer(FailureKind.EXPIRED_UNLOADED.failure());

    /** Its client makes the write in another cluster. The receipt keeps a late attempt from landing here too, after the way back. */
    private static final Outcome TURNED_AWAY = new Outcome.Failed(
            ErrorCode.UNAVAILABLE, FailureKind.CLUSTER_CLOSED.failure().message());

    /** It leaves no receipt, and the coordinator tries again. */
    private static final WriteOutcome VOTE_OUTDATED = new WriteOutcome.Answer(
            new Response.Failure(ErrorCode.KEYS_HELD, "a deadline passed between a vote and the decision"));

    private final ApplyTask task;
    private final RangeState state;
    private final Store.Batch batch;
    private final JournalPage journal;
    private final ReplyRoom replies;
    private final LongPredicate diskRoom;
    private final Function<Key, Version> latest = this::latest;
    private final Consumer<Version> put = this::put;
    private @Nullable TransactionApplier transactions;
    private RunningHash effects;
    private @Nullable RangeState born;
    private long timestamp;

    /** What was read for the task before it began, while that still holds. */
    private Map<Key, Version> fetched;

    /** What was last found for the entry in hand. Each look at the cache is a copy, and most writes read one key. */
    private @Nullable Version lastFound;

    /** What the entry in hand does, if that is known without reading its keys. */
    private @Nullable LargeWrite known;

    EntryApplier(ApplyTask task, Store.Batch batch, JournalPage journal, ReplyRoom replies, LongPredicate diskRoom) {
        this.task = task;
        this.state = task.state();
        this.fetched = task.fetched();
        this.batch = batch;
        this.journal = journal;
        this.replies = replies;
        this.diskRoom = diskRoom;
        this.effects = new RunningHash(state.hash);
    }

    /** Most tasks have one write, to a range without holds, and need none. */
    private TransactionApplier transactions() {
        if (transactions == null) {
            transactions = new TransactionApplier(state, journal, this::evaluate, this::tryOut, put);
        }
        return transactions;
    }

    Applied run() {
        List<Entry> entries = task.entries();
        List<WriteOutcome> outcomes = new ArrayList<>(entries.size());
        long[] hashes = new long[entries.size()];
        if (state.parked && entries.getFirst().index() > state.applied.index() + 1) {
            // This task was on its way when the one before it stopped. Its entries will be handed over again.
            return new Applied(state.shape, state.applied, outcomes, hashes, null, List.of(), 0);
        }
        long lackedBytes = 0;
        List<Key> keysRead = List.of();
        for (Entry entry : entries) {
            check(entry.index() == state.applied.index() + 1, "entries are applied in order");
            check(entry.timestamp() > state.applied.timestamp(), "timestamps rise in log order");
            LogCommand command = commandIn(entry);
            known = task.large() == null ? state.unreadable.failureOf(entry, command) : task.large();
            keysRead = known == null ? keysRead(command) : List.of();
            boolean cold = known == null && !areAtHand(keysRead);
            lackedBytes = cold ? 0 : takeDiskRoom(command);
            state.parked = cold || lackedBytes > 0;
            if (state.parked) {
                break;
            }
            state.applied = LogPosition.of(entry);
            timestamp = entry.timestamp();
            outcomes.add(applyAndHash(entry, command));
            hashes[outcomes.size() - 1] = state.hash;
        }
        // A frozen range's later entries may be stamped long after the merge that takes its receipts.
        state.sweep(state.shape.sealedAt(state.applied));
        List<Key> coldKeys =
                state.parked && lackedBytes == 0 ? coldKeysOf(keysRead, entries, outcomes.size() + 1) : List.of();
        return new Applied(state.shape, state.applied, outcomes, hashes, born, coldKeys, lackedBytes);
    }

    /** Returns 0, or the bytes for which there is no room. That decides only when the entry is applied, never what it does. */
    private long takeDiskRoom(@Nullable LogCommand command) {
        WriteCost cost =
                known == null ? WriteCost.of(command, key -> latest(key).logicalBytes()) : known.cost;
        long bytes = cost.rewrittenBytes();
        return bytes == 0 || diskRoom.test(bytes) ? 0 : bytes;
    }

    private WriteOutcome applyAndHash(Entry entry, @Nullable LogCommand command) {
        if (state.form == LogForm.POSITIONAL && command != null && turnsTagged(entry)) {
            state.form = LogForm.TAGGED;
            effects = new RunningHash(0);
        }
        RangeShape before = state.shape;
        WriteOutcome outcome = command == null ? applyBare(entry) : apply(command, entry);
        if (state.shape != before) {
            effects.addReshaped(state.shape, timestamp);
        }
        if (known != null && !known.unreadable.keys().isEmpty()) {
            state.unreadable = known.unreadable;
        } else if (state.shape != before || timestamp > state.unreadable.until()) {
            state.unreadable = UnreadableKeys.NONE;
        }
        state.hash = state.form == LogForm.TAGGED ? effects.value() : 0;
        if (born != null) {
            born.form = state.form;
            born.hash = state.hash;
        }
        return outcome;
    }

    /** A frozen range keeps its form and its hash, since its replicas may be at different entries when they are merged. */
    private boolean turnsTagged(Entry entry) {
        RangeState absorbed = task.absorbed();
        return (LogCommand.formOf(entry.payload()) == LogForm.TAGGED && !state.shape.isFrozen())
                || (absorbed != null && absorbed.form == LogForm.TAGGED);
    }

    private void put(Version version) {
        if (state.form == LogForm.TAGGED) {
            effects.addVersion(version);
        }
        batch.put(version);
        state.unreadable = state.unreadable.without(version.key());
        replies.countVersion(version);
    }

    private @Nullable LogCommand commandIn(Entry entry) {
        LargeWrite large = task.large();
        return switch (entry.kind()) {
            case EMPTY, MEMBERSHIP -> null;
            case DATA, CONTROL -> large == null ? LogCommand.decode(entry.payload()) : large.command;
        };
    }

    static List<Key> keysRead(@Nullable LogCommand command) {
        return command instanceof LogCommand.OfWrite writing ? WriteEvaluator.keysRead(writing.write()) : List.of();
    }

    private boolean areAtHand(List<Key> keys) {
        lastFound = null;
        if (replies.isFullOfVersions()) {
            return keys.isEmpty();
        }
        if (keys.size() <= 1) {
            return keys.isEmpty() || isAtHand(keys.getFirst());
        }
        for (Key key : new LinkedHashSet<>(keys)) {
            if (!isAtHand(key)) {
                return false;
            }
        }
        return true;
    }

    private boolean isAtHand(Key key) {
        lastFound = atHand(key);
        return lastFound != null;
    }

    /**
     * What the stopped entry and those from the position on lack. The stopped one's keys all count, so that it is sure to be
     * applied next time, whatever the cache drops.
     */
    private List<Key> coldKeysOf(List<Key> ofStopped, List<Entry> entries, int following) {
        if (following == entries.size() && ofStopped.size() == 1) {
            return ofStopped;
        }
        Set<Key> seen = new LinkedHashSet<>(ofStopped);
        List<Key> cold = new ArrayList<>(seen);
        for (Entry entry : entries.subList(following, entries.size())) {
            LogCommand command = commandIn(entry);
            if (state.unreadable.failureOf(entry, command) != null) {
                continue;
            }
            for (Key key : keysRead(command)) {
                if (seen.add(key) && atHand(key) == null) {
                    cold.add(key);
                }
            }
        }
        return cold;
    }

    /** The batch comes first, since it holds what this task has changed. */
    private @Nullable Version atHand(Key key) {
        Version cached = batch.cachedLatest(key);
        return cached != null ? cached : fetched.get(key);
    }

    /** It waits for the disk only if the cache has dropped the key in the instant since it was found there. */
    private Version latest(Key key) {
        Version version = lastFound != null && lastFound.key().equals(key) ? lastFound : atHand(key);
        return version != null ? version : batch.latest(key);
    }

    private WriteOutcome applyBare(Entry entry) {
        if (entry.kind() == Entry.Kind.MEMBERSHIP) {
            state.shape = state.shape.with(Membership.decode(entry.payload()));
        }
        return done();
    }

    private WriteOutcome apply(LogCommand command, Entry entry) {
        switch (command) {
            case LogCommand.Routed routed -> {
                return serve(routed, entry);
            }
            case LogCommand.Ingest ingest -> {
                if (!ingest.fits(state.shape)) {
                    return new WriteOutcome.NotServed();
                }
                ingest(ingest);
            }
            case LogCommand.SetRows(List<Version> rows) -> {
                MetaRows.write(rows, batch);
                rows.forEach(effects::addVersion);
            }
            case LogCommand.Split split -> split(split);
            case LogCommand.TakeRole(MergeRole role) -> takeRole(role);
            case LogCommand.Merge merge -> merge(requireNonNull(task.absorbed()), merge.joinsFences());
        }
        return done();
    }

    private WriteOutcome serve(LogCommand.Routed command, Entry entry) {
        Span span = state.shape.span();
        if (state.shape.isFrozen() || !liesIn(command, span)) {
            return new WriteOutcome.NotServed();
        }
        Fences fences = state.shape.fences();
        return switch (command) {
            case LogCommand.Attempt attempt -> write(attempt, null);
            case LogCommand.HoldSpan hold -> holdSpan(hold, span.intersect(hold.span()));
            case LogCommand.Decide decide -> write(decide.attempt(), decide);
            case LogCommand.Prepare prepare -> {
                Response refusal = refusalOf(prepare.write());
                yield refusal != null
                        ? new WriteOutcome.Answer(refusal)
                        : transactions().prepare(prepare, effects, replies);
            }
            case LogCommand.Resolve _, LogCommand.Raise _, LogCommand.Forget _ -> {
                TransactionApplier.settle(state.openHolds(), command, put);
                journal.addSettlement(state, entry.payload());
                yield done();
            }
            case LogCommand.Load load -> load(load);
            case LogCommand.Supply supply -> supply(span.intersect(supply.span()), supply.rows());
            case LogCommand.Fence fence -> fence(fence.job(), span.intersect(fence.span()));
            case LogCommand.Discard discard -> discard(discard.job(), span.intersect(discard.span()));
            case LogCommand.TakeBack back -> takeBack(back.job(), span.intersect(back.span()), back.after());
            case LogCommand.Unfence lift ->
                setFences(fences.lift(lift.job(), span.intersect(lift.span()), lift.visibleAt()));
        };
    }

    private static boolean liesIn(LogCommand.Routed command, Span span) {
        return span.contains(command.routingKey())
                && !(command instanceof LogCommand.OfWrite writing
                        && writing.write().crossesGroups()
                        && !writing.write().liesIn(span));
    }

    private WriteOutcome holdSpan(LogCommand.HoldSpan hold, Span part) {
        Response refusal = state.shape.fences().refusalOf(part, Request.LATEST, Request.NO_JOB);
        if (refusal != null) {
            return new WriteOutcome.Answer(refusal);
        }
        return transactions().holdSpan(hold, part, effects) ? done() : new WriteOutcome.Held();
    }

    /** The fence stops new prepares at once. Its job hears of it only once the old ones have ended, and asks again until then. */
    private WriteOutcome fence(long job, Span part) {
        boolean held = state.peekAtHolds().isAnyHeld(part);
        WriteOutcome raised = setFences(state.shape.fences().raise(job, part, held ? Fences.DRAINING : timestamp));
        return raised instanceof WriteOutcome.TookEffect && held ? new WriteOutcome.NotServed() : raised;
    }

    private WriteOutcome write(LogCommand.Attempt attempt, LogCommand.@Nullable Decide decide) {
        Sessions sessions = state.sessions(timestamp);
        WriteOutcome screened = sessions.screen(attempt, timestamp);
        if (screened != null) {
            // Keys never close again, so no earlier attempt got past them.
            return Sessions.isExpired(attempt.issuedAt(), timestamp)
                            && attempt.write().anyKey(state.shape.fences().unloaded()::contains)
                    ? EXPIRED_UNLOADED
                    : screened;
        }
        Response refusal = refusalOf(attempt.write());
        Outcome outcome;
        if (refusal == null ? followsOneTurnedAway(attempt, sessions) : FailureKind.CLUSTER_CLOSED.matches(refusal)) {
            outcome = TURNED_AWAY;
        } else if (refusal != null) {
            return new WriteOutcome.Answer(refusal);
        } else if (decide != null && timestamp >= decide.validBefore()) {
            return VOTE_OUTDATED;
        } else if (decide != null) {
            outcome = transactions().decide(decide);
        } else {
            outcome = state.holds == null
                    ? evaluate(attempt.write(), put)
                    : transactions().write(null, attempt.write());
        }
        if (outcome == null) {
            return new WriteOutcome.Held();
        }
        effects.addOutcome(outcome);
        // A decider knows only its own part's results.
        Outcome kept =
                decide != null && outcome instanceof Outcome.Written ? new Outcome.ResultsDropped(timestamp) : outcome;
        Receipt receipt = sessions.add(Receipt.of(attempt, kept), timestamp);
        journal.addReceipt(state, receipt);
        return receipt.hasLostItsReply() ? replies.admit(outcome) : outcome.forProposer();
    }

    private Outcome evaluate(Write write, Consumer<Version> versions) {
        return known == null ? WriteEvaluator.apply(write, timestamp, latest, versions) : known.trial.applyTo(versions);
    }

    private Trial tryOut(Write write) {
        return known == null ? WriteEvaluator.tryOut(write, timestamp, latest) : known.trial;
    }

    /** That one will be made again, and this one must come after it. */
    private boolean followsOneTurnedAway(LogCommand.Attempt attempt, Sessions sessions) {
        return !state.shape.fences().isEmpty() && sessions.followsOutcome(attempt, TURNED_AWAY, timestamp);
    }

    private @Nullable Response refusalOf(Write write) {
        Fences fences = state.shape.fences();
        if (fences.isEmpty()) {
            return null;
        }
        for (Step step : write.steps()) {
            if (fences.hide(step.key(), Request.LATEST)) {
                return fences.refusalOf(step.key(), Request.LATEST);
            }
        }
        for (Condition condition : write.conditions()) {
            if (fences.hide(condition.key(), Request.LATEST)) {
                return fences.refusalOf(condition.key(), Request.LATEST);
            }
        }
        return null;
    }

    /** Loads the rows that lie in this range. The reply's span tells the sender which those were. */
    private WriteOutcome load(LogCommand.Load load) {
        Span span = state.shape.span();
        Fences fences = state.shape.fences();
        List<Version> rows =
                load.rows().stream().takeWhile(row -> span.endsAfter(row.key())).toList();
        if (!rows.stream().allMatch(row -> fences.admitLoad(load.job(), row.key()))) {
            return FENCED;
        }
        for (Version row : rows) {
            put(new Version(row.key(), timestamp, row.value(), row.expires()));
        }
        return done();
    }

    private WriteOutcome supply(Span part, List<Version> rows) {
        Unloaded missing = state.shape.fences().unloaded().within(part);
        for (Version row : rows) {
            if (missing.contains(row.key())) {
                put(new Version(row.key(), missing.birth(), row.value(), row.expires()));
            }
        }
        return missing.isEmpty() ? done() : setFences(state.shape.fences().afterLoading(part));
    }

    private void ingest(LogCommand.Ingest ingest) {
        Parcel parcel = ingest.parcel();
        if (ingest.isOnline()) {
            Unloaded missing = state.shape.fences().unloaded().within(parcel.span());
            batch.ingest(parcel, missing.spans(), missing.birth());
            state.shape = state.shape.with(state.shape.fences().afterLoading(parcel.span()));
        } else {
            batch.ingest(parcel, timestamp);
        }
        effects.addIngested(parcel, timestamp);
    }

    private WriteOutcome discard(long job, Span part) {
        if (!isUndoing(job, part)) {
            return FENCED;
        }
        batch.clear(part);
        effects.addCleared(part);
        return done();
    }

    private WriteOutcome takeBack(long job, Span part, long after) {
        if (!isUndoing(job, part)) {
            return FENCED;
        }
        List<Clearing> loaded = state.shape.fences().within(part).tentative().stream()
                .map(fenced -> new Clearing(fenced.span(), Math.max(fenced.after(), after)))
                .toList();
        loaded.forEach(effects::addTakenBack);
        FencePieces.fewest(loaded).forEach(batch::clear);
        fetched = Map.of();
        return done();
    }

    private boolean isUndoing(long job, Span part) {
        return FenceToken.undoes(job) && state.shape.fences().admitLoad(job, part);
    }

    private WriteOutcome setFences(@Nullable Fences fences) {
        if (fences == null) {
            return FENCED;
        }
        state.shape = state.shape.with(fences);
        return done();
    }

    private void split(LogCommand.Split split) {
        RangeShape whole = state.shape;
        Span span = whole.span();
        Membership members = whole.membership();
        check(span.contains(split.key()) && whole.merge() instanceof MergeRole.None, "a split is valid");
        if (split.key().equals(span.start())) {
            state.shape = whole.next(whole.id(), whole.generation(), span, members, true);
            return;
        }
        boolean pinned = whole.descriptor().pinned();
        state.shape = whole.next(whole.id(), whole.generation(), span.withEnd(split.key()), members, pinned);
        RangeShape right =
                whole.next(split.rightId(), whole.generation(), span.withStart(split.key()), members, split.pinned());
        born = new RangeState(right, LogPosition.first(timestamp), state.divideSessions(right.span(), timestamp));
        List<Holds> holds = List.of(state.peekAtHolds());
        born.holds = Holds.within(right.span(), holds);
        state.holds = Holds.within(state.shape.span(), holds);
    }

    /** Freezing keeps the generation that the left range asked for. Any other step outdates requests still in flight. */
    private void takeRole(MergeRole role) {
        if (role instanceof MergeRole.Frozen frozen) {
            long index = state.applied.index();
            state.shape =
                    state.shape.with(new MergeRole.Frozen(frozen.leftId(), frozen.leftGeneration(), index, timestamp));
        } else {
            state.shape = state.shape.renewed().with(role);
        }
    }

    private void merge(RangeState right, boolean joinsFences) {
        RangeShape left = state.shape;
        check(
                right.shape.isFrozen()
                        && left.span().end().equals(right.shape.span().start()),
                "a merge is valid");
        check(timestamp > right.shape.sealedAt(right.applied), "a merge is stamped above the freeze");
        long generation = Math.max(left.generation(), right.shape.generation());
        Span span = left.span().withEnd(right.shape.span().end());
        Fences both = left.fences().plus(right.shape.fences());
        state.shape = left.with(new MergeRole.None())
                .with(joinsFences ? FencePieces.withStandingJoined(both) : both)
                .next(
                        left.id(),
                        generation,
                        span,
                        left.membership(),
                        left.descriptor().pinned());
        effects.addMerged(right.hash);
        state.holds = Holds.within(span, List.of(state.peekAtHolds(), right.peekAtHolds()));
        state.sessions(timestamp).addAll(right.sessions(timestamp), timestamp);
    }

    private WriteOutcome done() {
        return new WriteOutcome.TookEffect(timestamp, state.shape.span());
    }
}

package io.stillframe.repair;

import io.stillframe.backup.jobs.ledger.Ledger;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.schedule.SchedulesInRepair;
import io.stillframe.history.Break;
import io.stillframe.meta.Changes;
import io.stillframe.meta.MetaTable;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Timestamps;
import io.stillframe.range.RepairPort.Closed;
import io.stillframe.range.RepairPort.Founded;
import io.stillframe.range.RepairPort.Past;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has every unfinished {@link Rebuild} carried out, in this term of the metadata leader, whether or not a command waits. */
final class Rebuilds {

    private static final Logger LOG = LoggerFactory.getLogger(Rebuilds.class);
    private static final Duration TICK = Duration.ofMillis(500);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);
    private static final int PER_NODE_MAX = 4;

    /** A backup that is pruned while it is read fails an attempt for good, and the next one takes another chain. */
    private static final int REFUSALS_MAX = 3;

    /** How long the report can be had again, once its period has left the retained history. */
    private static final Duration KEPT_FOR = Duration.ofDays(30);

    private record Setback(String reason, int refusals) {}

    private final Term term;
    private final SchedulesInRepair schedules;
    private final MetaTable<Rebuild> table;
    private final Refoundings refoundings;
    private final long refoundedAt;
    private final LostTime lostTime;
    private final Map<String, Integer> asked = new HashMap<>();
    private final SortedMap<String, Setback> setbacks = new TreeMap<>();

    Rebuilds(Term term, SchedulesInRepair schedules, Refoundings refoundings, LostTime lostTime) {
        this.term = term;
        this.schedules = schedules;
        table = term.leader().table(Ledger.REBUILDS, Rebuild.class);
        this.refoundings = refoundings;
        this.refoundedAt = refoundings.latest();
        this.lostTime = lostTime;
        term.leader().repeat(TICK, this::advance);
        term.leader().repeat(TICK, this::forgetOld);
        term.leader()
                .addWarnings(() ->
                        unfinished().isEmpty() ? List.of() : List.of("`range repair` is waiting for " + waitingFor()));
    }

    List<Rebuild> all() {
        return List.copyOf(table.rows().values());
    }

    List<Rebuild> unfinished() {
        return all().stream().filter(row -> !row.isFinished()).toList();
    }

    String waitingFor() {
        List<Integer> nodes =
                unfinished().stream().map(Rebuild::node).distinct().sorted().toList();
        return "nodes " + nodes + " to build the new ranges"
                + (setbacks.isEmpty()
                        ? ""
                        : ": " + setbacks.firstEntry().getValue().reason());
    }

    /** Why some row cannot be carried out as it stands. */
    Optional<String> refusal() {
        return setbacks.values().stream()
                .filter(setback -> setback.refusals() >= REFUSALS_MAX)
                .map(Setback::reason)
                .findFirst();
    }

    /** All in one commit, since each row relies on the others' being known. */
    void save(List<Rebuild> rows) {
        Changes changes = term.leader().changes();
        for (Rebuild row : rows) {
            long until = row.isFinished() ? row.outcome().openedAt() : Break.UNENDED;
            long exactThrough = row.outcome().exactThrough();
            boolean backupsAreForgotten = refoundedAt > exactThrough || refoundings.followedLossOf(row.lost());
            boolean mayBeInBackups = backupsAreForgotten || schedules.jobs().haveReadAfter(exactThrough);
            schedules
                    .jobs()
                    .noteWindow(
                            row.key(),
                            exactThrough,
                            until,
                            row.historyFrom(),
                            mayBeInBackups ? row.supply().read() : null,
                            backupsAreForgotten,
                            changes.put(table, row.key(), row.namingRestores(schedules.jobs())));
            schedules.jobs().ledger().noteRestores(row.supply().restores());
            if (row.isFinished() && row.outcome().lacksRows()) {
                // It is committed first, so that no failure leaves the keys without a job.
                schedules.jobs().loadAgain(row.spans());
            }
            setbacks.remove(row.key());
        }
        schedules.unchainBefore(
                rows.stream().mapToLong(Rebuild::historyFrom).max().orElse(0), changes);
        changes.commit().thenRunAsync(this::advance, term.cluster().loop());
    }

    /**
     * Closes the rows of banned nodes. Their ranges may have been copied first, so they stay in the report as planned.
     */
    void giveUpOn(List<Integer> banned) {
        for (Rebuild row : unfinished()) {
            if (banned.contains(row.node())) {
                Founded planned = row.outcome();
                save(List.of(row.with(
                        new Founded(
                                planned.historyFrom(),
                                planned.keptThrough(),
                                planned.exactThrough(),
                                term.time(),
                                planned.fromSurvivor(),
                                planned.fromBackup(),
                                List.of(),
                                List.of(),
                                planned.lacksRows()),
                        false)));
            }
        }
    }

    private void advance() {
        List<Rebuild> open = unfinished();
        for (Rebuild row : open) {
            if (term.leader().isLeading()
                    && !asked.containsKey(row.key())
                    && Collections.frequency(asked.values(), row.node()) < PER_NODE_MAX
                    && open.stream().noneMatch(row::mustFollow)) {
                ask(row);
            }
        }
    }

    private void ask(Rebuild row) {
        asked.put(row.key(), row.node());
        Builder.BuildRanges order = new Builder.BuildRanges(
                row.ranges(), row.survivor(), row.supply(), term.leader().gcThreshold(), pastOf(row.spans()));
        // An empty commit waits for the earlier ones. The next leader must know of the row before its ranges exist.
        term.leader()
                .changes()
                .commit()
                .thenCompose(_ -> term.cluster().call(row.node(), order, CALL_TIMEOUT))
                .thenAccept(founded -> onFounded(row.key(), founded))
                .exceptionallyCompose(failure -> {
                    onFailure(row, failure);
                    return Futures.delay(term.cluster().loop(), RETRY_PAUSE);
                })
                .whenComplete((_, _) -> asked.remove(row.key()));
    }

    Past pastOf(List<Span> spans) {
        List<Closed> losses = all().stream()
                .filter(Rebuild::isFinished)
                .flatMap(row -> row.spans().stream().flatMap(span -> row.outcome().lossesIn(span).stream()))
                .filter(loss -> spans.stream().anyMatch(loss.span()::overlaps))
                .toList();
        return new Past(
                schedules.jobs().fatesIn(spans),
                losses,
                refoundedAt,
                schedules.jobs().isGated(),
                schedules.jobs().birth(),
                schedules.jobs().isLoadingOnline(),
                schedules.jobs().ledger().clusterFence().tokenForNewRanges());
    }

    private void onFounded(String key, Founded founded) {
        Rebuild row = table.get(key);
        if (row != null && !row.isFinished()) {
            LOG.warn(
                    "The keys {} were repaired on node {}. They are exact through {}",
                    row.spans(),
                    row.node(),
                    Timestamps.format(founded.exactThrough()));
            save(List.of(row.with(founded, lostTime.isBoundedFor(row.lost()))));
        }
    }

    /** A call that times out only shows that the work takes longer. */
    private void onFailure(Rebuild row, Throwable failure) {
        if (Futures.codeOf(failure) == ErrorCode.UNKNOWN || !row.equals(table.get(row.key()))) {
            setbacks.remove(row.key());
        } else {
            Setback last = new Setback(
                    "on node " + row.node() + ", " + Futures.messageOf(failure), Futures.isTransient(failure) ? 0 : 1);
            setbacks.merge(
                    row.key(), last, (earlier, _) -> new Setback(last.reason(), earlier.refusals() + last.refusals()));
        }
    }

    private void forgetOld() {
        all().stream()
                .filter(row -> row.isFinished()
                        && row.outcome().openedAt() + KEPT_FOR.toNanos()
                                < term.leader().gcThreshold())
                .forEach(row -> schedules
                        .jobs()
                        .ledger()
                        .forgetLoss(row.key(), term.leader().changes())
                        .delete(table, row.key())
                        .commit());
    }
}

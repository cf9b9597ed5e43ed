package io.stillframe.sim.history;

import static java.util.stream.Collectors.partitioningBy;

import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.StepResult;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.sim.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * What clients asked and were told. Answers are judged only at the end, against the final ledger, so that a write that
 * later slips in beneath an answer is caught too.
 */
public final class History {
    private final Simulator simulator;
    private final Ledger ledger;
    private final List<WriteCall> writes = new ArrayList<>();
    private final List<Runnable> checks = new ArrayList<>();
    private final List<Hidden> hidden = new ArrayList<>();

    /** For each key, the newest version that any client has been told of. */
    private final Map<Key, Long> newestSeen = new TreeMap<>();

    private long newestAcknowledged;

    /** The newest write, to any key, that an answer has told of. No moment may hold a later write without it. */
    private long newestRevealed;

    /** A restore is partial from {@code from} up to {@code until}, and has ended some time up to {@code endedBy}. */
    private record Hidden(Span span, long from, long until, long endedBy) {
        boolean isPartialAt(long timestamp) {
            return from <= timestamp && timestamp < until;
        }

        boolean mayRunAt(long timestamp) {
            return from <= timestamp && timestamp < endedBy;
        }
    }

    public History(Simulator simulator, Ledger ledger) {
        this.simulator = simulator;
        this.ledger = ledger;
    }

    public long newestAcknowledged() {
        return newestAcknowledged;
    }

    public WriteCall beginWrite(String client, Write write, long seenByClient) {
        long floor = Math.max(seenByClient, newestRevealed);
        WriteCall call = new WriteCall(client, write, simulator.nowNanos(), floor);
        writes.add(call);
        return call;
    }

    public void endWrite(WriteCall call, Response.Written answer) {
        call.answer = answer;
        newestRevealed = Math.max(newestRevealed, answer.timestamp());
        call.endNanos = simulator.nowNanos();
        simulator.log(call::toString);
        for (int i = 0; i < answer.results().size(); i++) {
            Step step = call.write.steps().get(i);
            if (!(step instanceof Step.Read) && answer.results().get(i).status() == StepResult.Status.DONE) {
                newestSeen.merge(step.key(), answer.timestamp(), Math::max);
                newestAcknowledged = Math.max(newestAcknowledged, answer.timestamp());
            }
        }
    }

    public void failWrite(WriteCall call, ErrorCode code) {
        call.refusal = code;
        simulator.log(call::toString);
    }

    /** Begins a read of the newest versions, and returns what takes its answer. */
    public Consumer<List<Version>> beginRead(List<Key> keys) {
        List<Long> floors = keys.stream().map(this::newestSeen).toList();
        String what = "A read begun at %.6f s".formatted(simulator.nowNanos() / 1e9);
        return versions -> {
            show(versions);
            checks.add(() -> {
                require(
                        versions.stream().map(Version::key).toList().equals(keys),
                        what,
                        "has the wrong keys",
                        versions);
                for (int i = 0; i < keys.size(); i++) {
                    require(isFresh(versions.get(i), floors.get(i)), what, "is older than " + floors, versions);
                }
                requireOneSnapshot(what, versions);
            });
        };
    }

    public void readAsOf(long timestamp, List<Version> versions) {
        show(versions);
        checks.add(() -> {
            for (Version version : versions) {
                Version expected = ledger.at(version.key(), timestamp);
                boolean right = expected.equals(version) || (!expected.isLive() && !version.isLive());
                require(right, "A read as of " + timestamp, "missed " + Ledger.describe(expected), versions);
            }
        });
    }

    /** Begins a call that picks a timestamp, which must cover every write so far to the span. */
    public LongConsumer beginNow(String what, Span span) {
        long floor = newestSeen.entrySet().stream()
                .filter(entry -> span.contains(entry.getKey()))
                .mapToLong(Map.Entry::getValue)
                .max()
                .orElse(0);
        long startNanos = simulator.nowNanos();
        return timestamp -> checks.add(() -> {
            if (timestamp < floor) {
                throw new AssertionError("%s begun at %.6f s chose %d, below the earlier write at %d"
                        .formatted(what, startNanos / 1e9, timestamp, floor));
            }
        });
    }

    /** Records versions that must be exactly what the selection picks. */
    public void sawExactly(String what, List<Version> versions, Span span, Selection selection) {
        reveal(versions);
        checks.add(() -> {
            ledger.requireExactly(what, versions, span, selection);
            for (Hidden period : hidden) {
                boolean inside = period.isPartialAt(selection.to());
                require(
                        !inside || !span.overlaps(period.span()),
                        what,
                        "saw half of a restore, in " + period,
                        versions);
            }
        });
    }

    /**
     * Records a backup of all keys. It has none of a restore that was running at its end, and all of one that was
     * running at its start and has ended since. All restores must have had the same span.
     */
    public void backedUp(String what, List<Version> versions, Selection selection) {
        checks.add(() -> {
            Span restored = hidden.isEmpty() ? Span.ALL : hidden.getFirst().span();
            Map<Boolean, List<Version>> found =
                    versions.stream().collect(partitioningBy(each -> restored.contains(each.key())));
            List<Version> others = ledger.select(Span.ALL, selection).stream()
                    .filter(each -> !restored.contains(each.key()))
                    .toList();
            if (!others.equals(found.get(false)) || hidden.isEmpty()) {
                ledger.requireExactly(what, versions, Span.ALL, selection);
            }
            List<List<Version>> allowed = allowedBesideRestores(restored, selection);
            require(
                    allowed.contains(found.get(true)),
                    what,
                    "is wrong for " + selection + " beside " + hidden,
                    found.get(true));
        });
    }

    private List<List<Version>> allowedBesideRestores(Span span, Selection selection) {
        List<Long> ends = new ArrayList<>();
        List<Boolean> bases = new ArrayList<>();
        for (Hidden restore : hidden) {
            if (restore.mayRunAt(selection.to())) {
                ends.add(restore.from() - 1);
            }
            if (restore.mayRunAt(selection.from())) {
                bases.add(true);
            }
        }
        if (hidden.stream().noneMatch(restore -> restore.isPartialAt(selection.to()))) {
            ends.add(selection.to());
        }
        if (hidden.stream().noneMatch(restore -> restore.isPartialAt(selection.from()))) {
            bases.add(selection.withBase());
        }
        return ends.stream()
                .flatMap(to -> bases.stream()
                        .map(withBase -> to < selection.from()
                                ? List.<Version>of()
                                : ledger.select(span, new Selection(selection.from(), to, withBase))))
                .toList();
    }

    /**
     * Records that a restore has ended, and that the span's versions above {@code after} are its work. Nobody may have
     * read the span as of a time between the first of them and the last that changed a value. A repeated request may
     * write a value again, which leaves the restore whole.
     */
    public void endRestore(Span span, long after, long endedBy) {
        List<Version> written = ledger.select(span, Selection.changes(after, Long.MAX_VALUE));
        long first = written.stream().mapToLong(Version::timestamp).min().orElse(0);
        long lastChange = written.stream()
                .filter(ledger::changesValue)
                .mapToLong(Version::timestamp)
                .max()
                .orElse(0);
        if (!written.isEmpty()) {
            hidden.add(new Hidden(span, first, Math.max(first, lastChange), endedBy));
        }
    }

    /** Only client writes may have made the versions in {@code clientKeys}. */
    public void check(List<Span> clientKeys) {
        ledger.requireNoConflicts();
        new WriteCheck(ledger).run(writes, clientKeys);
        checks.forEach(Runnable::run);
    }

    /** Records versions that a client has read, and that no later read of the newest state may lack. */
    public void show(List<Version> versions) {
        reveal(versions);
        versions.forEach(version -> newestSeen.merge(version.key(), version.timestamp(), Math::max));
    }

    private void reveal(List<Version> versions) {
        versions.forEach(version -> newestRevealed = Math.max(newestRevealed, version.timestamp()));
    }

    private long newestSeen(Key key) {
        return newestSeen.getOrDefault(key, 0L);
    }

    /** A delete that has been collected reads as a key that never was. */
    private boolean isFresh(Version version, long floor) {
        if (version.timestamp() == 0 && floor > 0) {
            return ledger.versionsOf(version.key()).tailMap(floor, true).values().stream()
                    .anyMatch(each -> !each.isLive());
        }
        return version.timestamp() >= floor
                && ledger.at(version.key(), version.timestamp()).equals(version);
    }

    /** Two versions belong to one snapshot if some timestamp sees both. */
    private void requireOneSnapshot(String what, List<Version> versions) {
        for (Version older : versions) {
            Map.Entry<Long, Version> next = ledger.versionsOf(older.key()).higherEntry(older.timestamp());
            for (Version newer : versions) {
                boolean replaced = older.timestamp() > 0 && next != null && next.getKey() <= newer.timestamp();
                require(!replaced, what, "is not one snapshot", versions);
            }
        }
    }

    private static void require(boolean holds, String what, String fault, List<Version> versions) {
        if (!holds) {
            throw new AssertionError(what + " " + fault + ": "
                    + versions.stream().map(Ledger::describe).toList());
        }
    }
}

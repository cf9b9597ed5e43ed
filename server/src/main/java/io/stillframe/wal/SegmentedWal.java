package io.stillframe.wal;

import io.stillframe.environment.Environment;
import io.stillframe.raft.RaftLog;
import io.stillframe.runtime.Invariants;
import io.stillframe.runtime.Loop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Recovers the log, and connects its parts.
 *
 * <p>All of a node's ranges share one stream of records, so that one fsync serves them all. {@link GroupCommit} writes
 * it, {@link LogIndex} finds a range's entries in it, and {@link Cleaner} keeps a quiet range from pinning old files.
 * See {@code journal/write-ahead-log.md}.
 */
final class SegmentedWal implements Wal, GroupCommit.Listener {
    private static final int READ_BYTES_MAX = 1 << 20;

    private final Map<Long, RangeLog> logs = new HashMap<>();
    private final PeerPositions witnesses;
    private final NodeNote note;
    private final @Nullable String skippedDamage;
    private final long skippedBefore;
    private final RecentEntries.Usage cacheUsage = new RecentEntries.Usage();
    private final long cacheBytesMax;
    private final long firstLocation;
    private final long budgetBytes;
    private final Loop loop;
    private final LogThreads threads;
    private final GroupCommit commits;
    private final OldEntries oldEntries;
    private final Cleaner cleaner;
    private final LogDirectory directory;
    private List<LogRecord.State> checkpointed = List.of();
    private boolean markedAsMended;

    SegmentedWal(Environment environment, Loop loop, LogDirectory directory, WalOptions options, Past past)
            throws IOException {
        SegmentFiles files = new SegmentFiles(directory, environment.newRandom(), options);
        Replay replay = new Replay();
        List<SegmentFile> all = files.openAll();
        SyncedEnd.Found endFound = SyncedEnd.Found.in(directory);
        if (endFound.copy() != null) {
            endFound.copy().mend(directory, all);
        }
        Recovery.Result recovered;
        try {
            recovered = new Recovery(files, replay).run(all, past);
        } catch (DamagedLogException damage) {
            if (!SectorMender.mend(directory, all)) {
                throw damage;
            }
            replay = new Replay();
            recovered = new Recovery(files, replay).run(all, past);
        }
        endFound.requireReached(directory, recovered, past);
        for (LogIndex index : replay.indexes.values()) {
            index.requireNoGaps();
        }
        SyncedEnd syncedEnd = new SyncedEnd(directory, options, endFound, recovered.end());
        Recovery.Result found = withNewSegment(recovered, files.prepare(options.segmentBytesMin()), syncedEnd);

        witnesses = replay.witnesses;
        note = replay.note;
        this.directory = directory;
        markedAsMended = SectorMender.hasMended(directory);
        skippedDamage = markedAsMended ? "a bad sector had to be mended" : replay.skippedDamage();
        skippedBefore = markedAsMended ? recovered.end() : replay.damagedBefore();
        cacheBytesMax = options.cacheBytes();
        budgetBytes = options.budgetBytes();
        firstLocation = found.segments().getFirst().start();
        this.loop = loop;
        Loop strand = loop.newStrand();
        threads = new LogThreads(environment, loop, strand, directory);
        LogSegments segments = new LogSegments(found.segments(), files, threads, options);
        commits = new GroupCommit(loop, strand, threads, segments, syncedEnd, found, this);
        EntryReader reader = new EntryReader(threads, segments, Math.clamp(cacheBytesMax / 16, 1, READ_BYTES_MAX));
        oldEntries = new OldEntries(reader, commits, cacheBytesMax / 4);
        cleaner = new Cleaner(logs, witnesses, note, segments, commits, reader);
        replay.indexes.forEach((rangeId, index) -> logs.put(rangeId, newLog(index)));
        if (skippedDamage != null) {
            // The raised bases must outlive the damaged segment and its checkpoint.
            logs.values().forEach(RangeLog::restate);
        }
    }

    @Override
    public RaftLog log(long rangeId) {
        return logs.computeIfAbsent(rangeId, id -> newLog(new LogIndex(id)));
    }

    @Override
    public void forget(long rangeId) {
        RangeLog log = logs.remove(rangeId);
        Invariants.check(log == null || log.lastIndex() == 0, "only an empty log is forgotten");
    }

    @Override
    public Set<Long> rangeIds() {
        Set<Long> rangeIds = new TreeSet<>();
        logs.forEach((rangeId, log) -> {
            if (log.wasWritten()) {
                rangeIds.add(rangeId);
            }
        });
        return rangeIds;
    }

    @Override
    public void sync(Runnable whenDurable) {
        commits.sync(whenDurable);
    }

    @Override
    public void syncOnStrand(Runnable whenDurable) {
        commits.syncOnStrand(whenDurable);
    }

    @Override
    public void checkpoint() {
        if (markedAsMended) {
            markedAsMended = false;
            threads.manageFiles(() -> {
                SectorMender.forget(directory);
                return () -> {};
            });
        }
        List<RangeLog> written =
                logs.values().stream().filter(RangeLog::wasWritten).toList();
        List<LogRecord.State> states =
                written.stream().map(RangeLog::stateWithoutReleased).toList();
        if (!states.equals(checkpointed)) {
            checkpointed = states;
            long neededFrom = written.stream()
                    .mapToLong(RangeLog::firstUnreleasedLocation)
                    .reduce(commits.end(), Math::min);
            witnesses.rewriteAll();
            note.carryForward(commits);
            commits.add(new LogRecord.Checkpoint(neededFrom, states));
            commits.sync(() -> {});
        }
    }

    @Override
    public @Nullable String skippedDamage() {
        return skippedDamage;
    }

    @Override
    public boolean hasSkipped(long location) {
        return location < skippedBefore;
    }

    @Override
    public void keepParity() {
        commits.keepParity();
    }

    @Override
    public void keepCopyOnce(BooleanSupplier allowed) {
        commits.keepCopyOnce(allowed);
    }

    @Override
    public long durablePosition() {
        return commits.durableChanges();
    }

    @Override
    public void advancePosition(long changes) {
        commits.addEmptyChanges(changes);
    }

    @Override
    public long witnessed(int node) {
        synchronized (commits) {
            return witnesses.get(node);
        }
    }

    @Override
    public byte[] note() {
        synchronized (commits) {
            return note.content();
        }
    }

    @Override
    public void saveNote(byte[] content) {
        synchronized (commits) {
            note.save(content, commits);
        }
    }

    @Override
    public void witness(int node, long position) {
        synchronized (commits) {
            witnesses.note(node, position);
        }
    }

    @Override
    public void forgetWitnessed(int firstNode, int lastNode) {
        synchronized (commits) {
            witnesses.forget(firstNode, lastNode);
        }
    }

    @Override
    public long pendingBytes() {
        return commits.end() - commits.durableEnd();
    }

    @Override
    public long budgetBytes() {
        return budgetBytes;
    }

    @Override
    public long writtenBytes() {
        return commits.end() - firstLocation;
    }

    @Override
    public void close() {
        threads.close();
    }

    @Override
    public void beforeBatch() {
        witnesses.writeChanged(commits);
    }

    @Override
    public void afterBatch() {
        if (cacheUsage.bytes() > cacheBytesMax || cleaner.isDue()) {
            loop.dispatch(this::makeRoom);
        }
    }

    /** It changes the logs of all ranges. */
    private void makeRoom() {
        while (cacheUsage.bytes() > cacheBytesMax) {
            logs.values().forEach(RangeLog::evictOlderHalf);
        }
        cleaner.maybeDropOldest();
    }

    private RangeLog newLog(LogIndex index) {
        return new RangeLog(index, commits, new RecentEntries(cacheUsage), oldEntries);
    }

    /**
     * Each run writes to a new segment, so the remains of a torn batch are never mixed with new ones. Its first batch,
     * which is empty, records where the old segment ends.
     */
    private static Recovery.Result withNewSegment(Recovery.Result found, SegmentFile file, SyncedEnd syncedEnd)
            throws IOException {
        LogSegment segment = new LogSegment(file, found.end());
        ByteBuffer batch = ByteBuffer.allocate(BatchHeader.BYTES);
        segment.seal(batch, found.end(), found.changes(), found.keptFrom());
        syncedEnd.writeFirst(segment, found.end(), batch);
        List<LogSegment> segments = new ArrayList<>(found.segments());
        segments.add(segment);
        return new Recovery.Result(segments, found.end() + BatchHeader.BYTES, found.changes(), found.keptFrom());
    }
}

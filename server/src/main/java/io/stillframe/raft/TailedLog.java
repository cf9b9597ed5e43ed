package io.stillframe.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A log whose newest entries may be <i>tentative</i>: the leader has stamped them ahead of its clock, and no follower has yet
 * found that they were not stamped too low. They are sent, but stay off this node's disk, as does all that follows them. A
 * follower logs one only if it arrives in time by the follower's own clock. So whatever is on any disk has a sound stamp.
 */
public final class TailedLog implements RaftLog {
    /** For entries that need no follower's judgement. */
    public static final long NO_DEADLINE = Long.MAX_VALUE;

    private static final long DRIFT_ONE_IN = 640;

    /** A plain entry has no round. */
    private record Held(Entry entry, long round, long stampedNanos) {
        /** The stamp was not in the past when it was made, if cluster time is not beyond this at that later moment. */
        long deadlineAt(long nanos) {
            long elapsed = Math.max(0, nanos - stampedNanos);
            return round == 0 ? NO_DEADLINE : entry.timestamp() + elapsed - elapsed / DRIFT_ONE_IN;
        }
    }

    private final RaftLog disk;
    private final List<Held> tail = new ArrayList<>(0);
    private long nextRound;
    private long nextStampedNanos;

    public TailedLog(RaftLog disk) {
        this.disk = disk;
    }

    /** Makes the next entry tentative. Questions of this round and later ones left after its write arrived. */
    public void holdNext(long round, long steadyNanos) {
        nextRound = round;
        nextStampedNanos = steadyNanos;
    }

    /** A follower had this upper bound when it answered a question that left at that reading. Returns whether that freed entries. */
    public boolean onTimeTold(long round, long askedNanos, long latest) {
        int sound = 0;
        while (sound < tail.size()
                && tail.get(sound).round() <= round
                && tail.get(sound).deadlineAt(askedNanos) >= latest) {
            sound++;
        }
        saveThrough(disk.lastIndex() + sound);
        return sound > 0;
    }

    public boolean hasTail() {
        return !tail.isEmpty();
    }

    /** A follower has logged these, and so has judged them. */
    void saveThrough(long index) {
        int count = 0;
        while (count < tail.size()
                && (tail.get(count).entry().index() <= index || tail.get(count).round() == 0)) {
            disk.append(tail.get(count++).entry());
        }
        tail.subList(0, count).clear();
    }

    /** By when a follower must have these entries, if they leave now. */
    long deadlineOf(List<Entry> entries, long steadyNanos) {
        long deadline = NO_DEADLINE;
        for (Entry entry : entries) {
            long place = entry.index() - disk.lastIndex() - 1;
            if (place >= 0) {
                deadline = Math.min(deadline, tail.get((int) place).deadlineAt(steadyNanos));
            }
        }
        return deadline;
    }

    long oldestAgeNanos(long steadyNanos) {
        return tail.isEmpty() ? 0 : steadyNanos - tail.getFirst().stampedNanos();
    }

    /** As a crash would. The leader's term must be over. */
    boolean dropTail() {
        boolean had = hasTail();
        tail.clear();
        return had;
    }

    long savedIndex() {
        return disk.lastIndex();
    }

    @Override
    public void append(Entry entry) {
        if (tail.isEmpty() && nextRound == 0) {
            disk.append(entry);
        } else {
            tail.add(new Held(entry, nextRound, nextStampedNanos));
            nextRound = 0;
        }
    }

    @Override
    public long lastIndex() {
        return disk.lastIndex() + tail.size();
    }

    @Override
    public long lastTimestamp() {
        return tail.isEmpty() ? disk.lastTimestamp() : tail.getLast().entry().timestamp();
    }

    @Override
    public long termAt(long index) {
        return index > disk.lastIndex() && hasTail() ? tail.getLast().entry().term() : disk.termAt(index);
    }

    @Override
    public List<Entry> entries(long from, long to, int bytesMax, Runnable whenLoaded) {
        long saved = disk.lastIndex();
        if (from <= saved || tail.isEmpty()) {
            return disk.entries(from, hasTail() ? Math.min(to, saved) : to, bytesMax, whenLoaded);
        }
        List<Entry> entries = new ArrayList<>();
        for (long index = from, bytes = 0; index <= Math.min(to, lastIndex()) && bytes < bytesMax; index++) {
            entries.add(tail.get((int) (index - saved - 1)).entry());
            bytes += entries.getLast().payload().length;
        }
        return entries;
    }

    @Override
    public List<Entry> membershipEntries() {
        return Stream.concat(
                        disk.membershipEntries().stream(),
                        tail.stream().map(Held::entry).filter(entry -> entry.kind() == Entry.Kind.MEMBERSHIP))
                .toList();
    }

    @Override
    public void reset(long index, long term, long timestamp) {
        tail.clear();
        disk.reset(index, term, timestamp);
    }

    @Override
    public long baseIndex() {
        return disk.baseIndex();
    }

    @Override
    public long bytesAfter(long index) {
        return disk.bytesAfter(Math.min(index, disk.lastIndex()));
    }

    @Override
    public long term() {
        return disk.term();
    }

    @Override
    public int votedFor() {
        return disk.votedFor();
    }

    @Override
    public void saveVote(long term, int votedFor) {
        disk.saveVote(term, votedFor);
    }

    @Override
    public long savedCommit() {
        return disk.savedCommit();
    }

    @Override
    public void saveCommit(long index) {
        disk.saveCommit(index);
    }

    @Override
    public void evictThrough(long index) {
        disk.evictThrough(index);
    }

    @Override
    public void releaseThrough(long index) {
        disk.releaseThrough(index);
    }
}

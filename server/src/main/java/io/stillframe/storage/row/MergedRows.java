package io.stillframe.storage.row;

import io.stillframe.mvcc.Cursor;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Several sources as one. Closing it closes them.
 *
 * <p>The sources play a tournament, and each match remembers its loser with a {@link KeyCode} against its winner. When
 * the leader moves on, it plays only those that it beat, and nearly every match is decided by the codes alone.
 */
public final class MergedRows extends RowSource {
    private final RowSource[] sources;
    private final long[] codes;

    /** Match m is between the winners of 2m and 2m + 1, and source s stands at {@code sources.length + s}. */
    private final int[] losers;

    private int leader;

    /** A copy of the present row as far as its key, since the leader's own is gone once it moves. */
    private final Bytes head = new Bytes();

    private long keyNumber;

    /** Takes a whole {@link Row}, or says that it does not. */
    public interface Taker {
        boolean take(byte[] rows, int at);
    }

    public MergedRows(List<RowSource> sources) {
        this.sources = sources.toArray(RowSource[]::new);
        this.codes = new long[sources.size()];
        this.losers = new int[sources.size()];
        playAll();
    }

    @Override
    public void next() {
        leader().next();
        afterLeaderMoved();
    }

    /**
     * Offers rows from the present one on, and moves past those that are taken. It offers only those that need no match:
     * they lie back to back in the leader, and are the last of their keys in every source. In a store that is mostly one
     * old run, that is nearly all of them.
     */
    public void offerLoneRows(Taker taker) {
        RowSource source = leader();
        int end = source.endOfAdjacentRows();
        if (end == 0) {
            return;
        }
        RowSource rival = runnerUp();
        byte[] rows = source.data();
        int at = source.at();
        for (int following = at + Row.bytes(rows, at); following < end; following += Row.bytes(rows, following)) {
            boolean lone = Row.hasLowerKey(rows, at, rows, following)
                    && (rival == null || Row.hasLowerKey(rows, at, rival.data(), rival.at()));
            if (!lone || !taker.take(rows, at)) {
                break;
            }
            at = following;
        }
        if (at != source.at()) {
            source.moveToAdjacent(at);
            afterLeaderMoved();
        }
    }

    @Override
    public void skipTo(Cursor position) {
        for (RowSource source : sources) {
            source.skipTo(position);
        }
        playAll();
    }

    /** Each source passes its own versions of the key, so matches are played for each source and not for each row. */
    @Override
    public long skipOverwritten(long bound) {
        long passedBytes = 0;
        while (true) {
            RowSource source = leader();
            long before = source.timestamp();
            passedBytes += source.skipOverwritten(bound);
            if (!hasRivalUpTo(bound)) {
                landOn(source);
                return passedBytes;
            }
            if (source.timestamp() == before) {
                passedBytes += source.scannedBytes();
                next();
            } else {
                codes[leader] = KeyCode.SAME;
                replay();
            }
        }
    }

    @Override
    public RowSource whole() {
        return leader().whole();
    }

    /** Changes whenever the key does, which saves comparing keys. */
    public long keyNumber() {
        return keyNumber;
    }

    /** The source of the present row. */
    public RowSource leader() {
        return sources[leader];
    }

    /** The position before the first row that any source but the leader has. */
    public Cursor endOfLead() {
        Cursor end = Interval.END;
        for (int match = firstMatchOfLeader(); match > 0; match /= 2) {
            Cursor position = sources[losers[match]].position();
            end = Interval.isBefore(position, end) ? position : end;
        }
        return end;
    }

    @Override
    public void close() {
        Arrays.stream(sources).forEach(RowSource::close);
    }

    /** Whether another source has the present key at or before the bound. The runner-up has lost to the leader. */
    private boolean hasRivalUpTo(long bound) {
        for (int match = firstMatchOfLeader(); match > 0; match /= 2) {
            int rival = losers[match];
            if (codes[rival] == KeyCode.SAME && sources[rival].timestamp() <= bound) {
                return true;
            }
        }
        return false;
    }

    /** The source with the lowest key but for the leader, if any has a row. Those that it beat are all coded against it. */
    private @Nullable RowSource runnerUp() {
        RowSource best = null;
        long bestCode = KeyCode.EXHAUSTED;
        for (int match = firstMatchOfLeader(); match > 0; match /= 2) {
            RowSource rival = sources[losers[match]];
            long code = codes[losers[match]];
            if (code < bestCode
                    || (code == bestCode
                            && best != null
                            && Row.hasLowerKey(rival.data(), rival.at(), best.data(), best.at()))) {
                best = rival;
                bestCode = code;
            }
        }
        return best;
    }

    private void afterLeaderMoved() {
        RowSource source = leader();
        codes[leader] = source.hasRow() ? codeAgainstHead(source) : KeyCode.EXHAUSTED;
        replay();
        landOnLeader();
    }

    private int firstMatchOfLeader() {
        return (sources.length + leader) / 2;
    }

    private void replay() {
        int winner = leader;
        for (int match = firstMatchOfLeader(); match > 0; match /= 2) {
            int rival = losers[match];
            if (beats(rival, winner)) {
                losers[match] = winner;
                winner = rival;
            }
        }
        leader = winner;
    }

    private void playAll() {
        if (sources.length == 0) {
            return;
        }
        Arrays.setAll(codes, source -> sources[source].hasRow() ? KeyCode.UNKNOWN : KeyCode.EXHAUSTED);
        leader = play(1);
        if (leader().hasRow() && head.size() > 0) {
            codes[leader] = codeAgainstHead(leader());
        }
        landOnLeader();
    }

    private int play(int match) {
        if (match >= sources.length) {
            return match - sources.length;
        }
        int left = play(2 * match);
        int right = play(2 * match + 1);
        boolean rightWins = beats(right, left);
        losers[match] = rightWins ? left : right;
        return rightWins ? right : left;
    }

    /** Both must be coded against one key. Afterwards the loser's code holds against the winner. */
    private boolean beats(int one, int other) {
        long code = codes[one];
        if (code != codes[other] || code == KeyCode.EXHAUSTED) {
            return code < codes[other];
        }
        RowSource a = sources[one];
        RowSource b = sources[other];
        int mismatch = code == KeyCode.SAME ? -1 : KeyCode.mismatch(a.data(), a.at(), b.data(), b.at());
        long codeOfOne = KeyCode.of(a.data(), a.at(), mismatch);
        long codeOfOther = KeyCode.of(b.data(), b.at(), mismatch);
        boolean wins = mismatch < 0 ? a.timestamp() < b.timestamp() : codeOfOne < codeOfOther;
        codes[wins ? other : one] = wins ? codeOfOther : codeOfOne;
        return wins;
    }

    private long codeAgainstHead(RowSource source) {
        return KeyCode.of(source.data(), source.at(), KeyCode.mismatch(source.data(), source.at(), head.array(), 0));
    }

    private void landOnLeader() {
        RowSource source = leader();
        landOn(source);
        if (hasRow() && codes[leader] != KeyCode.SAME) {
            keyNumber++;
            head.truncate(0);
            head.append(data(), at(), Row.HEADER_BYTES + Row.keyLength(data(), at()));
        }
    }
}

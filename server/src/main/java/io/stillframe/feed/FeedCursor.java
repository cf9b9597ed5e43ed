package io.stillframe.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stillframe.mvcc.Cursor;
import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.ReadChanges;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import java.util.Base64;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Where a consumer is. A feed goes through its span in passes, in key order, and each pass takes the {@link Frontier} up
 * to one time. Keys that a restore has closed are left behind for a later pass.
 */
final class FeedCursor {
    private static final int FORMAT = 2;

    /** That of version 0.7.0, which lacks {@link #startedAt}, {@link #resolved} and {@link #repairs}. */
    private static final int FIRST_FORMAT = 1;

    private static final int FIRST_REACH = 64;
    private static final long NOT_STARTED = Long.MAX_VALUE;

    final Frontier frontier;

    /** For each key, its {@link Stretch#unknownRepairsFrom}. */
    private final Frontier repairs;

    /** The time of the present pass, or between passes of the last. */
    private long to;

    /** The time of the first pass. See {@link Stretch#startedAt}. */
    private long startedAt;

    /** The time of the last pass that left no keys behind. That of any other lies in the middle of a restore. */
    private long resolved;

    /** Where the pass goes on. Null between passes. */
    private @Nullable Key position;

    /** Whether this pass has given some versions of the key at its position. */
    private boolean begun;

    /** How many ranges are likely to fill a page. Only speed depends on it. */
    int reach = FIRST_REACH;

    FeedCursor(Span span, long from) {
        this(new Frontier(span, from), new Frontier(span, 0), from);
        startedAt = NOT_STARTED;
    }

    private FeedCursor(Frontier frontier, Frontier repairs, long to) {
        this.repairs = repairs;
        this.frontier = frontier;
        this.to = to;
        resolved = frontier.lowest();
    }

    /** One of the first format counts as having met no repair. */
    static FeedCursor parse(String text, String clusterId, Span span) {
        ByteReader in = new ByteReader(checkedContents(text));
        long format = in.readVarint();
        if (format != FORMAT && format != FIRST_FORMAT) {
            throw refusal("the cursor is from a later release of Stillframe");
        }
        if (in.readVarint() != checksum(clusterId.getBytes(UTF_8))) {
            throw refusal("the cursor is from another cluster; scan the keys, and start a feed from the scan's time");
        }
        if (in.readVarint() != checksum(span)) {
            throw refusal("the cursor is for other keys; give the start and end with which its feed began");
        }
        long to = in.readLong();
        long reach = in.readVarint();
        Key position = in.readBoolean() ? Key.of(in.readBytes()) : null;
        boolean begun = position != null && in.readBoolean();
        long startedAt = format == FORMAT ? in.readLong() : 0;
        long resolved = format == FORMAT ? in.readLong() : to;
        Frontier repairs =
                format == FORMAT ? Frontier.read(new ByteReader(in.readBytes()), span) : new Frontier(span, 1);
        FeedCursor cursor = new FeedCursor(Frontier.read(in, span), repairs, to);
        if ((position != null && !span.contains(position)) || cursor.frontier.highest() > to) {
            throw damaged();
        }
        cursor.position = position;
        cursor.begun = begun;
        cursor.startedAt = startedAt;
        cursor.resolved = Math.min(resolved, cursor.frontier.lowest());
        cursor.reach = Math.clamp(reach, 1, PageDraft.REACH_MAX);
        return cursor;
    }

    String toText(String clusterId) {
        ByteWriter out = new ByteWriter(64)
                .writeVarint(FORMAT)
                .writeVarint(checksum(clusterId.getBytes(UTF_8)))
                .writeVarint(checksum(frontier.span()))
                .writeLong(to)
                .writeVarint(reach)
                .writeBoolean(position != null);
        if (position != null) {
            out.writeBytes(position.bytes()).writeBoolean(begun);
        }
        ByteWriter ofRepairs = new ByteWriter(16);
        repairs.write(ofRepairs);
        out.writeLong(startedAt).writeLong(resolved()).writeBytes(ofRepairs.toBytes());
        frontier.write(out);
        byte[] contents = out.toBytes();
        byte[] checked = new ByteWriter(contents.length + 16)
                .writeBytes(contents)
                .writeVarint(checksum(contents))
                .toBytes();
        String mark = frontier.highest() > resolved() ? ReadChanges.UNRESOLVED_MARK : "";
        return Base64.getUrlEncoder().withoutPadding().encodeToString(checked) + mark;
    }

    long to() {
        return to;
    }

    @Nullable
    Key position() {
        return position;
    }

    long resolved() {
        return frontier.lowest() == to ? to : resolved;
    }

    /** The keys from this one on of which the consumer knows as much. */
    Span keysLike(Key key) {
        return frontier.stretchFrom(key).intersect(repairs.stretchFrom(key));
    }

    /** The keys must be {@linkplain #keysLike alike}. */
    Stretch stretchOf(Span keys) {
        boolean halfRead = begun && position != null && keys.equals(new Span(position, position.next()));
        return new Stretch(keys, frontier.timeAt(keys.start()), halfRead, startedAt, repairs.timeAt(keys.start()));
    }

    /** Does nothing unless time has moved on since the last pass. */
    void beginPass(long now) {
        if (now > to) {
            resolved = resolved();
            startedAt = Math.min(startedAt, now);
            to = now;
            begun = false;
            position = frontier.span().start();
        }
    }

    /** Moves past keys whose versions have been given: all of them, or those before {@code resume}. */
    void advance(Span keys, @Nullable Cursor resume, long unknownRepairsFrom) {
        if (resume == null || !keys.endsAfter(resume.key())) {
            raise(keys, to, unknownRepairsFrom);
            movePast(keys);
            return;
        }
        Key key = resume.key();
        begun = (begun && key.equals(position)) || resume.afterTimestamp() > frontier.timeAt(key);
        raise(keys.withEnd(key), to, unknownRepairsFrom);
        raise(new Span(key, key.next()), Math.min(resume.afterTimestamp(), to), unknownRepairsFrom);
        position = key;
    }

    /** Once one range of a repair has been read, its lost nodes answer for no other. That keeps the cursor short. */
    private void raise(Span keys, long time, long unknownRepairsFrom) {
        if (time > frontier.timeAt(keys.start())) {
            frontier.raise(keys, time);
            repairs.raise(keys, Math.max(unknownRepairsFrom, repairs.highest()));
        }
    }

    /** Keys that are closed are left behind, so the limit on unfinished jobs bounds the cursor's size. */
    void movePast(Span keys) {
        begun = false;
        position = keys.endsBefore(frontier.span()) ? keys.end() : null;
    }

    private static byte[] checkedContents(String text) {
        try {
            ByteReader in = new ByteReader(
                    Base64.getUrlDecoder().decode(text.strip().replace(ReadChanges.UNRESOLVED_MARK, "")));
            byte[] contents = in.readBytes();
            if (in.readVarint() == checksum(contents) && !in.hasMore()) {
                return contents;
            }
        } catch (IllegalArgumentException | StillframeException _) {
            throw damaged();
        }
        throw damaged();
    }

    private static long checksum(Span span) {
        return checksum(new ByteWriter(64)
                .writeBytes(span.start().bytes())
                .writeBytes(span.end().bytes())
                .toBytes());
    }

    private static long checksum(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return crc.getValue();
    }

    private static StillframeException damaged() {
        return refusal("that is not a cursor of a change feed; pass one exactly as a page gave it");
    }

    private static StillframeException refusal(String reason) {
        return new StillframeException(ErrorCode.ERR, reason);
    }
}

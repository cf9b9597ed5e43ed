package io.stillframe.gateway;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import java.security.SecureRandom;
import java.util.LinkedHashMap;

/**
 * Where the latest {@code SCAN} cursors stand. Clients parse a cursor as a number, some as a double, and no key fits
 * in one. All of a node's connections share them, since a pool may ask for each page on another connection.
 *
 * <p>The oldest cursor is always the one dropped. A cache that favours frequent entries would drop the newest, which
 * is the one about to be used.
 */
final class ScanCursors {
    private static final int OVERHEAD_BYTES = 160;
    private static final Position START = new Position(Key.EMPTY, Request.LATEST);

    private final LinkedHashMap<Long, Position> positions = new LinkedHashMap<>();
    private final long bytesMax;
    private long bytes;

    /** Cursors are random, so that none is taken for another node's, and no user finds another's. */
    private final SecureRandom random = new SecureRandom();

    record Position(Key resume, long asOf) {
        private int heldBytes() {
            return resume.length() + OVERHEAD_BYTES;
        }
    }

    ScanCursors(long bytesMax) {
        this.bytesMax = bytesMax;
    }

    synchronized long add(Position position) {
        long cursor;
        do {
            cursor = random.nextLong(1, 1L << 53);
        } while (positions.putIfAbsent(cursor, position) != null);
        bytes += position.heldBytes();
        while (bytes > bytesMax) {
            bytes -= positions.pollFirstEntry().getValue().heldBytes();
        }
        return cursor;
    }

    synchronized Position find(long cursor) {
        Position position = cursor == 0 ? START : positions.get(cursor);
        if (position == null) {
            throw new Refusal(
                    ErrorCode.ERR, "invalid cursor: it has expired or comes from another node; start again from 0");
        }
        return position;
    }
}

package io.stillframe.archive.format;

/** The part of one chain reader's memory for fetched bytes that none of its backups has a use for. Any thread may call. */
public final class SpareBytes {
    private long bytes;

    public SpareBytes(long bytes) {
        this.bytes = bytes;
    }

    synchronized void give(long more) {
        bytes += more;
    }

    synchronized boolean tryTake(long wanted) {
        boolean enough = wanted <= bytes;
        bytes -= enough ? wanted : 0;
        return enough;
    }
}

package io.stillframe.storage;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.storage.Engine.Caching;
import org.jspecify.annotations.Nullable;

/**
 * A position in one sorted run of versions: the base, or one bucket. Runs sort by their present key and then by age.
 * Each row that a run leaves is charged to the page.
 */
final class Run implements Comparable<Run>, AutoCloseable {
    private final Engine.Scanner scanner;
    private final long section;
    private final int age;
    private final PageBuilder page;

    private boolean exhausted;
    private Key key = Key.EMPTY;
    private long timestamp;

    /** Opens the base, if the section is the main one, or else that bucket. A lower age is an older run. */
    Run(Engine.View view, long section, int age, Span span, Caching caching, PageBuilder page) {
        this.section = section;
        this.age = age;
        this.page = page;
        this.scanner = view.scan(isBase() ? Table.BASE : Table.LOG, Rows.bounds(section, span), caching);
    }

    void seek(Key target, long atOrAfter) {
        byte[] keyRow = Rows.of(target);
        land(scanner.seekAtOrAfter(isBase() ? keyRow : Rows.inLog(section, keyRow, atOrAfter)));
    }

    boolean isExhausted() {
        return exhausted;
    }

    Key key() {
        return key;
    }

    /** Whether the present row is a version of this key, stamped at or before the bound. The base's always are. */
    boolean isAt(Key wanted, long bound) {
        return !exhausted && timestamp <= bound && key.equals(wanted);
    }

    /** Returns the present version and moves on. */
    Version take() {
        Version version =
                isBase() ? Rows.fromBase(key, scanner.value()) : Rows.fromLog(key, timestamp, scanner.value());
        page.charge(version.logicalBytes());
        land(scanner.next());
        return version;
    }

    /** Returns the present key's newest version at or before the bound, which must exist, and moves past it. */
    Version takeNewest(long bound) {
        Version version = take();
        if (!isAt(version.key(), bound)) {
            return version;
        }
        land(scanner.seekAtOrBefore(Rows.inLog(section, Rows.of(key), bound)));
        return take();
    }

    /** Moves past the key's versions at or before the bound. However many there are, it costs one seek. */
    void skip(Key skipped, long bound) {
        if (!isAt(skipped, bound)) {
            return;
        }
        page.charge(key.length() + scanner.value().remaining());
        land(scanner.next());
        if (isAt(skipped, bound)) {
            // Rows sort by unsigned bytes, so this is right even if it overflows.
            seek(skipped, bound + 1);
        }
    }

    @Override
    public int compareTo(Run other) {
        int byKey = key.compareTo(other.key);
        return byKey != 0 ? byKey : Integer.compare(age, other.age);
    }

    @Override
    public void close() {
        scanner.close();
    }

    private boolean isBase() {
        return section == Rows.MAIN_SECTION;
    }

    private void land(byte @Nullable [] row) {
        exhausted = row == null;
        if (row != null) {
            key = Rows.key(row);
            timestamp = isBase() ? 0 : Rows.timestamp(row);
        }
    }
}

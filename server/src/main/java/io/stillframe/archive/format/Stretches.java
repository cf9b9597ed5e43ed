package io.stillframe.archive.format;

import java.util.Collections;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Hands some sections to their reader in stretches, each as much as one request brings. The first is asked for at once,
 * so that the backups of a chain open side by side.
 *
 * <p>One fetch runs at a time, and it is the only one to use {@code sections} and {@code rest}. It never waits for another
 * task of the executor, so that may have any bound. Its failure is thrown when its stretch is due.
 */
final class Stretches implements BackupReader.Sections {
    /** Fetched blocks, which only the reading thread may give to their section's reader. */
    interface Stretch {
        VersionSource open();
    }

    private final Supplier<@Nullable SectionReader> sections;
    private final Executor executor;
    private final boolean early;
    private Iterator<Stretch> rest = Collections.emptyIterator();
    private @Nullable CompletableFuture<@Nullable Stretch> underWay;

    /** The supplier opens the sections in order, and gives null from the last on. */
    Stretches(Supplier<@Nullable SectionReader> sections, Executor executor, boolean early) {
        this.sections = sections;
        this.executor = executor;
        this.early = early;
        fetchInBackground();
    }

    @Override
    public @Nullable VersionSource next() {
        Stretch stretch = underWay == null ? fetch() : Parallel.await(underWay);
        underWay = null;
        if (stretch == null) {
            return null;
        }
        VersionSource source = stretch.open();
        if (early) {
            fetchInBackground();
        }
        return source;
    }

    private void fetchInBackground() {
        underWay = CompletableFuture.supplyAsync(this::fetch, executor);
    }

    private @Nullable Stretch fetch() {
        while (!rest.hasNext()) {
            rest = Collections.emptyIterator();
            SectionReader section = sections.get();
            if (section == null) {
                return null;
            }
            rest = section.stretches();
        }
        return rest.next();
    }
}

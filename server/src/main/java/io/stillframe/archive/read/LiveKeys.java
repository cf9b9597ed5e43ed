package io.stillframe.archive.read;

import static java.util.Objects.requireNonNull;

import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.chain.Manifests;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.BackupReader;
import io.stillframe.archive.format.DataFiles;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.ReadAhead;
import io.stillframe.archive.format.RunningRestore;
import io.stillframe.archive.format.SpareBytes;
import io.stillframe.archive.format.VersionSource;
import io.stillframe.mvcc.VersionView;
import io.stillframe.protocol.Span;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Merges a chain into each key's newest version at the chain's time, leaving out deleted and expired keys. Overlaps do no harm:
 * every incremental reaches further than the backups before it, so it also holds any delete of what it repeats.
 */
public final class LiveKeys implements VersionSource {
    private record Head(VersionView key, VersionSource backup) {}

    /**
     * The memory that it may use beside {@link ReadAheadShares#bytesOfOpen}, and where backups are opened.
     *
     * @param paidFor how many open backups that other memory has room for
     */
    public record Fetching(long bytes, Executor executor, int paidFor) {
        public Fetching(long bytes, Executor executor) {
            this(bytes, executor, ReadAheadShares.OPEN_BACKUPS);
        }
    }

    /** Keys that are all read as of one time. */
    private record Part(Span span, long asOf) {}

    private final PriorityQueue<Head> heads =
            new PriorityQueue<>((a, b) -> a.key().compareKey(b.key()));
    private final DataFiles files;
    private final Chain chain;
    private final Fetching fetching;
    private final Iterator<Part> parts;
    private final Predicate<VersionView> wanted;
    private final VersionView newest = new VersionView();
    private long asOf;
    private boolean peeked;
    private @Nullable RuntimeException failure;

    /** Of the backup that has one version of each key, while it has keys left. Most come from it, so it is not in the queue. */
    private @Nullable Head full;

    /** The restores that run at the chain's time count for nothing. They are in key order, and do not overlap. */
    public LiveKeys(DataFiles files, Chain chain, Span span, List<RunningRestore> restores, Fetching fetching) {
        this(files, chain, span, restores, fetching, null);
    }

    /** The same merge, for a caller that says which newest versions it wants. Deletes need a chain of incrementals. */
    public LiveKeys(
            DataFiles files,
            Chain chain,
            Span span,
            List<RunningRestore> restores,
            Fetching fetching,
            @Nullable Predicate<VersionView> wanted) {
        this.fetching = fetching;
        this.wanted = wanted == null ? this::isLive : wanted;
        this.files = files;
        this.chain = chain;
        this.parts = partsOf(span, chain.asOf(), restores).iterator();
    }

    @Override
    public @Nullable VersionView peek() {
        // A backup that failed has left the queue, and going on without it would lose keys.
        if (failure != null) {
            throw failure;
        }
        try {
            while (!peeked && hasKeysLeft()) {
                mergeNextKey();
                // A key whose versions all come later has none to give, not even a delete.
                peeked = newest.timestamp() > 0 && wanted.test(newest);
            }
        } catch (ArchiveException e) {
            failure = e;
            throw e;
        }
        return peeked ? newest : null;
    }

    @Override
    public VersionView take() {
        requireNext();
        peeked = false;
        return newest;
    }

    @Override
    public void offerTo(Predicate<VersionView> taker) {
        while (hasNext() && taker.test(newest)) {
            peeked = false;
            if (full != null) {
                offerUnchanged(full.backup(), taker);
            }
        }
    }

    /** Up to the next key of another backup, a full one's versions need neither merging nor copying. */
    private void offerUnchanged(VersionSource backup, Predicate<VersionView> taker) {
        VersionView changed = heads.isEmpty() ? null : heads.element().key();
        try {
            backup.offerTo(version -> (changed == null || version.compareKey(changed) < 0)
                    && isLive(version)
                    && version.timestamp() <= asOf
                    && taker.test(version));
            full = headOf(backup);
        } catch (RuntimeException e) {
            failure = e;
            throw e;
        }
    }

    /** Keys that a rollback keeps at their old values still reach their deadlines. */
    private boolean isLive(VersionView version) {
        return version.isLiveAt(chain.asOf());
    }

    private static List<Part> partsOf(Span span, long asOf, List<RunningRestore> restores) {
        List<Part> parts = new ArrayList<>();
        Span rest = span;
        for (RunningRestore restore :
                restores.stream().filter(each -> span.overlaps(each.span())).toList()) {
            Span restored = restore.span();
            if (rest.start().isBefore(restored.start())) {
                parts.add(new Part(rest.withEnd(restored.start()), asOf));
            }
            if (restore.replaces()) {
                parts.add(new Part(rest.intersect(restored), restore.window().first() - 1));
            }
            if (!restored.endsBefore(rest)) {
                return parts;
            }
            rest = rest.withStart(restored.end());
        }
        parts.add(new Part(rest, asOf));
        return parts;
    }

    private boolean hasKeysLeft() {
        while (full == null && heads.isEmpty() && parts.hasNext()) {
            Part part = parts.next();
            asOf = part.asOf();
            open(part.span());
        }
        return full != null || !heads.isEmpty();
    }

    private void open(Span span) {
        Manifest first = chain.backups().getFirst();
        List<Manifest> stored =
                chain.backups().subList(first.borrows() ? 1 : 0, chain.backups().size());
        int fulls = first.startsChain() && !first.borrows() ? 1 : 0;
        long bytes = first.borrows()
                ? ReadAheadShares.partFor(stored, chain.withLent(), fetching.bytes())
                : fetching.bytes();
        long ifAllOpen = ReadAheadShares.leftIfAllAreOpen(stored.size(), fetching.paidFor(), bytes);
        List<VersionSource> readers;
        if (ifAllOpen >= bytes / 2) {
            readers = readersOf(stored, span, ifAllOpen);
        } else {
            long ofFull = fulls * bytes / 4;
            readers = readersOf(stored.subList(0, fulls), span, ofFull);
            readers.add(new IncrementalsInPasses(
                    files,
                    stored.subList(fulls, stored.size()),
                    span,
                    asOf,
                    new Fetching(bytes - ofFull, fetching.executor())));
        }
        // Only now, since this waits for each.
        if (first.borrows()) {
            int paidFor = Math.max(0, fetching.paidFor() - readers.size());
            full = headOf(lent(span, new Fetching(fetching.bytes() - bytes, fetching.executor(), paidFor)));
        } else if (first.kind() == Kind.FULL) {
            full = headOf(readers.removeFirst());
        }
        readers.forEach(this::enqueue);
    }

    private VersionSource lent(Span span, Fetching share) {
        Chain lender = requireNonNull(chain.lender(), "a borrowed full is read with its lender's chain");
        List<RunningRestore> restores = Manifests.restoresAt(lender.backups().getLast(), lender.asOf(), files.keys());
        return new LentRows(
                new LiveKeys(files, lender, span, restores, share),
                chain.backups().getFirst().asOf());
    }

    private List<VersionSource> readersOf(List<Manifest> backups, Span span, long bytes) {
        List<ReadAhead> shares = ReadAheadShares.of(backups, bytes);
        SpareBytes spare = new SpareBytes(
                bytes - shares.stream().mapToLong(ReadAhead::heldBytes).sum());
        List<VersionSource> readers = new ArrayList<>();
        for (Manifest backup : backups) {
            // Most of the bytes come from the first.
            readers.add(new BackupReader(
                    files, backup, span, shares.get(readers.size()), fetching.executor(), spare, readers.isEmpty()));
        }
        return readers;
    }

    private void mergeNextKey() {
        Head first = heads.peek();
        if (first == null || (full != null && full.key().compareKey(first.key()) < 0)) {
            first = requireNonNull(full);
        }
        newest.copyKey(first.key());
        while (full != null && full.key().compareKey(newest) == 0) {
            takeFrom(full.backup());
            full = headOf(full.backup());
        }
        while (!heads.isEmpty() && heads.element().key().compareKey(newest) == 0) {
            VersionSource backup = heads.remove().backup();
            takeFrom(backup);
            enqueue(backup);
        }
    }

    private void takeFrom(VersionSource backup) {
        VersionView version = backup.take();
        if (version.timestamp() <= asOf && version.timestamp() > newest.timestamp()) {
            newest.copy(version);
        }
    }

    private void enqueue(VersionSource backup) {
        Head head = headOf(backup);
        if (head != null) {
            heads.add(head);
        }
    }

    private static @Nullable Head headOf(VersionSource backup) {
        VersionView key = backup.peek();
        return key == null ? null : new Head(key, backup);
    }
}

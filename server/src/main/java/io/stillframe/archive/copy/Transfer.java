package io.stillframe.archive.copy;

import static java.util.Objects.requireNonNull;

import io.stillframe.archive.Archive;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Downloads;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.Mounts;
import io.stillframe.archive.format.DataFiles;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.Parallel;
import io.stillframe.archive.format.Piece;
import io.stillframe.archive.format.PieceIndex;
import io.stillframe.archive.format.Positions;
import io.stillframe.archive.format.RoundReplaced;
import io.stillframe.archive.format.Section;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies the files of one span of a backup, some at a time, and reads each piece back from the copy as a restore would. A file
 * that is there already is only read back, so a new transfer goes on where a killed one was. One thread at a time may use it.
 */
public final class Transfer {
    private final Archive source;
    private final Archive copy;
    private final Manifest backup;
    private final Span span;
    private final Executor executor;
    private final LongConsumer onCopied;
    private final Set<String> stored = new HashSet<>();

    private @Nullable PieceIndex catalog;

    /** The pieces that end before this key have been read back. */
    private Key checkedTo;

    private boolean done;

    /** @param onCopied is given the size of each file that has been written */
    Transfer(Archive source, Archive copy, Manifest backup, Span span, Executor executor, LongConsumer onCopied) {
        this.source = source;
        this.copy = copy;
        this.backup = backup;
        this.span = span;
        this.executor = executor;
        this.onCopied = onCopied;
        checkedTo = span.start();
    }

    /** For one span of a copier's {@linkplain Copier.Delegation delegation}. It holds one file at a time. */
    public static Transfer of(Archive source, Archive copy, String id, Span span) {
        CopyIdentity.requireCopy(copy.inventory().log().identity());
        return new Transfer(source, copy, source.manifest(id), span, Runnable::run, _ -> {});
    }

    Manifest backup() {
        return backup;
    }

    public boolean isDone() {
        return done;
    }

    /**
     * Does about this many stored bytes, and says how many. It may be called again after a failure that may pass. Any other
     * means, as a rule, that the source's backup is damaged or gone, and then no span counts as done.
     */
    public long advance(long bytesWanted) {
        PieceIndex pieces =
                catalog != null ? catalog : new PieceIndex(filesIn(source), backup, span.withStart(checkedTo));
        catalog = null;
        List<Piece> batch = new ArrayList<>();
        Set<String> files = new HashSet<>();
        long bytes = 0;
        Piece piece;
        do {
            piece = pieces.nextStored();
            if (piece != null) {
                Section section = sectionOf(piece);
                batch.add(piece);
                boolean lacking = !stored.contains(section.file()) && files.add(section.file());
                bytes += lacking ? section.fileBytes() : section.storedBytes();
            }
        } while (piece != null && bytes < bytesWanted);
        store(batch.stream().map(Transfer::sectionOf).toList());
        readBack(batch);
        done = piece == null;
        if (piece != null) {
            checkedTo = piece.start().key().isBefore(checkedTo)
                    ? checkedTo
                    : piece.start().key();
            catalog = pieces;
        }
        return bytes;
    }

    /** Once every span is done. */
    void copyCatalog() {
        store(List.of(backup.catalog()));
        if (!passes(this::checkCatalog)) {
            replace(backup.catalog(), this::checkCatalog);
        }
    }

    /** It replaces none, since another copier may have read that one back. */
    private void store(List<Section> sections) {
        Destination place = copy.destination();
        Set<String> files = new HashSet<>();
        Parallel<Long> uploads = new Parallel<>(executor, onCopied::accept);
        for (Section section : sections) {
            if (!stored.contains(section.file()) && files.add(section.file())) {
                uploads.submit(() -> place.read(section.file(), 0, 1) == null
                                && place.putIfAbsent(section.file(), download(section), Layout.LOG)
                        ? section.fileBytes()
                        : 0);
            }
        }
        uploads.awaitAll();
        stored.addAll(files);
    }

    private void readBack(List<Piece> batch) {
        List<Piece> failed = new ArrayList<>();
        Parallel<Optional<Piece>> checks = new Parallel<>(executor, piece -> piece.ifPresent(failed::add));
        batch.forEach(piece -> checks.submit(() -> Optional.of(piece).filter(_ -> !passes(in -> check(piece, in)))));
        checks.awaitAll();
        Set<String> replaced = new HashSet<>();
        for (Piece piece : failed) {
            Section section = sectionOf(piece);
            if (replaced.add(section.file())) {
                replace(section, in -> checkPiecesOf(section.file(), in));
            }
        }
    }

    /** For a file that was spoilt on its way, or has been since. Only one that is sound in every piece takes its place. */
    private void replace(Section section, Consumer<Archive> check) {
        Destination place = copy.destination();
        try {
            check.accept(source);
        } catch (ArchiveException failure) {
            if (!failure.mayPass() && copy.inventory().manifests().findUnexpected(backup.id()) == null) {

                place.deleteIfAllowed(List.of(section.file()));
            }
            throw failure;
        }
        byte[] content = download(section);
        if (Arrays.equals(content, download(section))) {
            Mounts.requireMounted(place);
            place.put(section.file(), List.of(content));
            onCopied.accept(content.length);
        }
        if (!passes(check)) {
            throw ArchiveException.refused(
                    section.file() + " does not arrive in the copy as it is in the source. Check both stores");
        }
    }

    private boolean passes(Consumer<Archive> check) {
        try {
            check.accept(copy);
            return true;
        } catch (ArchiveException failure) {
            if (failure.mayPass() && !(failure instanceof RoundReplaced)) {
                throw failure;
            }
            return false;
        }
    }

    private void check(Piece piece, Archive in) {
        filesIn(in).of(backup).readWhole(piece, DataFiles.READ_AHEAD_BYTES_MAX).offerTo(_ -> true);
    }

    private void checkPiecesOf(String file, Archive in) {
        PieceIndex pieces = new PieceIndex(filesIn(source), backup, Span.ALL);
        for (Piece piece; (piece = pieces.nextStored()) != null; ) {
            if (sectionOf(piece).file().equals(file)) {
                check(piece, in);
            }
        }
    }

    private void checkCatalog(Archive in) {
        check(new Piece(Positions.EDGE, Positions.EDGE, backup.catalog()), in);
    }

    private byte[] download(Section section) {
        String name = section.file();
        return Downloads.checked(name, () -> {
            byte[] content = source.destination().readExpected(name, 0, Math.toIntExact(section.fileBytes() + 1));
            if (content == null) {
                throw ArchiveException.missing(name);
            }
            if (content.length != section.fileBytes()) {
                throw ArchiveException.damaged(name, "it does not have the size that was written");
            }
            return content;
        });
    }

    private DataFiles filesIn(Archive archive) {
        return archive.files().forChecking(backup);
    }

    private static Section sectionOf(Piece piece) {
        return requireNonNull(piece.section());
    }
}

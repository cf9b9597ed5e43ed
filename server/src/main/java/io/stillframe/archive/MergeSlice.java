package io.stillframe.archive;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.DataFileWriter;
import io.stillframe.archive.format.Piece;
import io.stillframe.mvcc.Cursor;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes one span of a merged full, in steps. One thread at a time may use it, and none after a failure. */
public final class MergeSlice {
    /** It holds one such file in memory, beside what it reads ahead. */
    public static final int FILE_BYTES = 8 << 20;

    /** How often it looks whether the file is full. */
    private static final int STEP_BYTES = 256 << 10;

    private static final int UPLOAD_ATTEMPTS = 3;

    private final @Nullable StateReader keys;
    private final Key end;
    private final Supplier<DataFileWriter> newFile;
    private final Consumer<List<Piece>> onDone;
    private final List<Piece> pieces = new ArrayList<>();
    private DataFileWriter file;
    private Cursor fileStart;
    private Key last = Key.EMPTY;
    private boolean done;

    /** Without a reader, the slice has no span and no pieces. */
    MergeSlice(@Nullable StateReader keys, Span span, Supplier<DataFileWriter> newFile, Consumer<List<Piece>> onDone) {
        this.keys = keys;
        this.newFile = newFile;
        this.onDone = onDone;
        end = span.end();
        fileStart = Cursor.at(span.start());
        file = newFile.get();
    }

    /** Merges about this many bytes of keys and values, and says how many. */
    public long advance(long bytesWanted) {
        long bytes = 0;
        while (keys != null && !keys.isDone() && bytes < bytesWanted) {
            bytes += keys.advance(Math.min(STEP_BYTES, bytesWanted - bytes), this::add);
            if (keys.isDone()) {
                endFile(end);
            } else if (file.storedBytes() >= FILE_BYTES - STEP_BYTES || file.isPieceFull()) {
                endFile(last.next());
            }
        }
        if (!done && (keys == null || keys.isDone())) {
            onDone.accept(pieces);
            done = true;
        }
        return bytes;
    }

    public boolean isDone() {
        return done;
    }

    private void add(Version version) {
        file.add(version);
        last = version.key();
    }

    private void endFile(Key next) {
        file.endPiece(fileStart, Cursor.at(next));
        pieces.addAll(upload());
        fileStart = Cursor.at(next);
        file = newFile.get();
    }

    /** One of millions of uploads often fails, and should not cost its whole slice. */
    private List<Piece> upload() {
        for (int attempt = 1; ; attempt++) {
            try {
                return file.upload();
            } catch (ArchiveException failure) {
                if (!failure.isRetryable() || attempt == UPLOAD_ATTEMPTS) {
                    throw failure;
                }
            }
        }
    }
}

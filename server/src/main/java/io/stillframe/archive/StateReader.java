package io.stillframe.archive;

import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.format.VersionSource;
import io.stillframe.archive.read.ReadAheadShares;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a span's live keys in steps, so that the caller can pace it. It outlasts folding. One thread at a time may use it. */
public final class StateReader {
    private final Archive archive;
    private final LastingRead read;
    private final long readAheadBytes;
    private final Span span;
    private boolean checksWholePieces;
    private @Nullable Key last;
    private @Nullable VersionSource source;
    private boolean done;

    StateReader(Archive archive, LastingRead read, Span span, long readAheadBytes) {
        this.archive = archive;
        this.read = read;
        this.span = span;
        this.readAheadBytes = readAheadBytes;
    }

    /** See {@link DataFiles#checkingWholePieces}. */
    StateReader checkingWholePieces() {
        checksWholePieces = true;
        return this;
    }

    /** Gives the next versions, until they hold this many bytes of keys and values, and says how many they held. */
    public long advance(long bytesWanted, Consumer<Version> action) {
        long[] bytes = {0};
        done = done
                || read.withChain(chain -> {
                    if (last != null && !span.contains(last.next())) {
                        return true;
                    }
                    VersionSource keys = source != null ? source : open(chain);
                    // One that fails is of no more use.
                    source = null;
                    keys.offerTo(view -> {
                        if (bytes[0] >= bytesWanted) {
                            return false;
                        }
                        Version version = view.toVersion();
                        action.accept(version);
                        last = version.key();
                        bytes[0] += version.logicalBytes();
                        return true;
                    });
                    boolean ended = !keys.hasNext();
                    source = ended ? null : keys;
                    return ended;
                });
        return bytes[0];
    }

    public boolean isDone() {
        return done;
    }

    private VersionSource open(Chain chain) {
        int backups = chain.withLent().size();
        return archive.liveKeys(
                checksWholePieces ? archive.files().checkingWholePieces() : archive.files(),
                chain,
                last == null ? span : span.withStart(last.next()),
                Math.max(ReadAheadShares.bytesLeast(backups), readAheadBytes));
    }
}

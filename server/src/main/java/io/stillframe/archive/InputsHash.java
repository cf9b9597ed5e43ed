package io.stillframe.archive;

import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.chain.ChainOutline;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Mounts;
import io.stillframe.archive.destination.SetupException;
import io.stillframe.archive.format.KeyRefused;
import io.stillframe.archive.format.StateHash;
import io.stillframe.protocol.Span;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Hashes, in steps, what a span holds at a merged full's moment without that full. A damaged chain is no way back, so the
 * next one takes its place. One thread at a time may use it.
 */
final class InputsHash {
    private final MergedFulls merges;
    private final Iterator<ChainOutline> chains;
    private final Span span;
    private StateHash.Builder hash = new StateHash.Builder();
    private @Nullable StateReader keys;

    InputsHash(MergedFulls merges, Iterator<ChainOutline> chains, Span span) {
        this.merges = merges;
        this.chains = chains;
        this.span = span;
    }

    /** Hashes about this many bytes of keys and values, and says how many. */
    long advance(long bytesWanted) {
        while (!isDone()) {
            try {
                if (keys == null) {
                    Chain chain = merges.inventory.manifests().open(chains.next());
                    keys = new StateReader(merges.archive, new LastingRead(merges.archive, chain), span, 0);
                    hash = new StateHash.Builder();
                }
                return keys.advance(bytesWanted, hash::add);
            } catch (KeyRefused refusal) {
                throw new SetupException(String.valueOf(refusal.getMessage()), refusal);
            } catch (ArchiveException failure) {
                if (failure.mayPass()) {
                    throw failure;
                }
                // On a share that is away, every file looks missing.
                Mounts.requireMounted(merges.destination);
                keys = null;
            }
        }
        return 0;
    }

    boolean isDone() {
        return keys == null ? !chains.hasNext() : keys.isDone();
    }

    /** Ask once it is done. False if no chain could be read. */
    boolean differsFrom(StateHash other) {
        return keys != null && !hash.build().equals(other);
    }
}

package io.stillframe.archive;

import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.format.RoundReplaced;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.Collections;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A reading of one state that may outlast its rounds, and goes on with the backups that replace them. Any thread may call. */
final class LastingRead {
    private final Archive archive;
    private volatile Chain chain;

    LastingRead(Archive archive, Chain chain) {
        this.archive = archive;
        this.chain = chain;
    }

    /** Repeats the reading each time that it loses a round. */
    <T> T withChain(Function<Chain, T> reading) {
        while (true) {
            Chain used = chain;
            try {
                return reading.apply(used);
            } catch (RoundReplaced folded) {
                Chain wider = archive.chain(used.ids(), used.asOf());
                if (wider.ids().equals(used.ids())) {
                    throw folded;
                }
                chain = wider;
            }
        }
    }

    /** The span's live keys, each once and in order. */
    Iterator<Version> liveKeys(Span span) {
        return new Iterator<>() {
            private @Nullable Chain opened;
            private Iterator<Version> keys = Collections.emptyIterator();
            private @Nullable Key last;

            @Override
            public boolean hasNext() {
                return withChain(used -> {
                    if (used != opened) {
                        Span rest = last == null ? span : span.withStart(last.next());
                        keys = span.endsAfter(rest.start())
                                ? archive.liveKeys(used, rest)
                                : Collections.emptyIterator();
                        opened = used;
                    }
                    return keys.hasNext();
                });
            }

            @Override
            public Version next() {
                if (!hasNext()) {
                    throw new NoSuchElementException();
                }
                Version version = keys.next();
                last = version.key();
                return version;
            }
        };
    }
}

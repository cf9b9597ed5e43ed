package io.stillframe.archive;

import io.stillframe.archive.format.RoundReplaced;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.function.Consumer;
import java.util.function.Function;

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

    /** Gives each of the span's live keys once, in order. */
    void forEachLiveKey(Span span, Consumer<Version> action) {
        Key[] last = new Key[1];
        withChain(used -> {
            if (last[0] == null || span.contains(last[0].next())) {
                Span rest = last[0] == null ? span : span.withStart(last[0].next());
                archive.liveKeys(used, rest).forEachRemaining(version -> {
                    action.accept(version);
                    last[0] = version.key();
                });
            }
            return true;
        });
    }
}

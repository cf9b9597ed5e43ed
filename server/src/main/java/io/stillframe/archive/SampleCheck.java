package io.stillframe.archive;

import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.StateHash;
import io.stillframe.history.Branches;
import org.jspecify.annotations.Nullable;

/** Compares a {@link Sample} with what the collection would restore, in steps. One thread at a time may use it. */
public final class SampleCheck {
    /**
     * What came of it.
     *
     * @param base the full that the chain starts with, or null if the sample could not be compared
     */
    public record Verdict(@Nullable String base, boolean differs) {}

    private final Sample sample;
    private final StateHash.Builder hash;
    private final @Nullable String base;
    private final @Nullable StateReader keys;

    public SampleCheck(Archive archive, String clusterId, Sample sample) {
        this.sample = sample;
        Chain chain = archive.merges().comparableChain(clusterId, sample);
        Configuration saved = chain == null ? null : archive.configurationOf(chain);
        hash = new StateHash.Builder(
                saved == null ? 0 : new Branches(clusterId, saved.branches()).bornBy(sample.asOf()));
        base = chain == null ? null : chain.ids().getFirst();
        keys = chain == null ? null : new StateReader(archive, new LastingRead(archive, chain), sample.span(), 0);
    }

    /** Hashes about this many bytes of keys and values, and says how many. */
    public long advance(long bytesWanted) {
        return keys == null ? 0 : keys.advance(bytesWanted, hash::add);
    }

    /** Null until all has been hashed. */
    public @Nullable Verdict verdict() {
        if (keys == null) {
            return new Verdict(null, false);
        }
        return keys.isDone() ? new Verdict(base, !hash.build().equals(sample.hash())) : null;
    }
}

package io.stillframe.range.state;

import io.stillframe.protocol.Version;
import io.stillframe.raft.Entry;
import io.stillframe.storage.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * What a write of very many keys does if it is applied. Reading its keys can take seconds, so this is worked out away
 * from the store's writer, which meanwhile serves the other ranges.
 */
public final class LargeWrite {
    final LogCommand.Attempt attempt;
    private final Outcome outcome;
    private final List<Version> versions;

    private LargeWrite(LogCommand.Attempt attempt, Outcome outcome, List<Version> versions) {
        this.attempt = attempt;
        this.outcome = outcome;
        this.versions = versions;
    }

    public static boolean isIn(Entry entry) {
        return entry.kind() == Entry.Kind.DATA && LogCommand.isLargeWrite(entry.payload());
    }

    /** The store must hold all earlier entries of the range, and take no later one until this has been applied. */
    public static LargeWrite evaluate(Entry entry, Store store) {
        LogCommand.Attempt attempt = LogCommand.attemptIn(entry.payload());
        List<Version> versions = new ArrayList<>();
        Outcome outcome = WriteEvaluator.apply(attempt.write(), entry.timestamp(), store::latest, versions::add);
        return new LargeWrite(attempt, outcome, versions);
    }

    Outcome applyTo(Consumer<Version> put) {
        versions.forEach(put);
        return outcome;
    }
}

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
    final LogCommand.OfWrite command;
    private final Outcome outcome;
    private final List<Version> versions;

    private LargeWrite(LogCommand.OfWrite command, Outcome outcome, List<Version> versions) {
        this.command = command;
        this.outcome = outcome;
        this.versions = versions;
    }

    public static boolean isIn(Entry entry) {
        return entry.kind() == Entry.Kind.DATA && LogCommand.isLargeWrite(entry.payload());
    }

    /** The store must hold all earlier entries of the range, and take no later one until this has been applied. */
    public static LargeWrite evaluate(Entry entry, Store store) {
        LogCommand.OfWrite command = (LogCommand.OfWrite) LogCommand.decode(entry.payload());
        List<Version> versions = new ArrayList<>();
        Outcome outcome = WriteEvaluator.apply(command.write(), entry.timestamp(), store::latest, versions::add);
        return new LargeWrite(command, outcome, versions);
    }

    Outcome applyTo(Consumer<Version> put) {
        versions.forEach(put);
        return outcome;
    }
}

package io.stillframe.backup.jobs;

import io.stillframe.archive.Archive;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.Configuration;
import io.stillframe.backup.api.RecoveryCalls;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.Location;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.UnsettledPeriod;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the unsettled periods that a collection has recorded, so that they outlive their cluster. */
public final class SavedUnsettled {
    private SavedUnsettled() {}

    /** The nodes read the collection, since the operator's machine may not reach it. */
    static void serve(Term term) {
        term.leader()
                .handle(
                        RecoveryCalls.ListSavedUnsettled.class,
                        call -> term.archives()
                                .call(
                                        Location.parse(call.uri(), call.keyFile()),
                                        archive -> new Admin.Unsettled(in(archive, call.cluster(), call.asOf()))));
    }

    /**
     * Those of the backup that holds the time. If none does, one may by the time that it is read, so the newest speaks for
     * it. If there is no newest either, whoever reads the collection next will say why.
     */
    public static List<UnsettledPeriod> in(Archive archive, @Nullable String clusterId, long timestamp) {
        Configuration saved = savedAt(archive, clusterId, timestamp);
        saved = saved != null ? saved : savedAt(archive, clusterId, null);
        return saved == null ? List.of() : saved.unsettled();
    }

    private static @Nullable Configuration savedAt(Archive archive, @Nullable String clusterId, @Nullable Long time) {
        try {
            return archive.configurationOf(archive.chain(time, clusterId));
        } catch (ArchiveException refusal) {
            if (refusal.isRetryable()) {
                throw refusal;
            }
            return null;
        }
    }
}
